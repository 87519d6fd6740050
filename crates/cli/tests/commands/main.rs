//! The `tallyfern` binary, used as a person would use it.

mod bad_input;
mod crashes;
mod demo;
mod funds;
mod paying;
mod relays;
mod releases;
mod restoring;
mod rig;
