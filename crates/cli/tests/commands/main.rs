//! The `tallyfern` binary, used as a person would use it.

mod bad_input;
mod crashes;
mod demo;
mod deploying;
mod funds;
mod installing;
mod keys;
mod names;
mod paying;
mod relays;
mod releases;
mod remote;
mod requests;
mod restoring;
mod rig;
mod scenarios;
mod scripts;
mod support;
