//! Writing the diary to the towers, and reading it back.

mod file_dockets;
mod note_changes;
mod read_pages;
mod write_pages;
