//! The `tallyfern` binary, used as a person would use it.

mod bad_input;
mod crashes;
mod paying;
mod rig;
