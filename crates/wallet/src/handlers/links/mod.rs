//! Reaching the relay, and keeping the directory current.

mod announce_move;
mod dial_relay;
mod find_directory;
mod flush_link;
mod leave_old_disks;
mod leave_wake_token;
mod refresh_directory;
mod take_directory;
mod take_welcome;
