//! The `tallyfern` binary, used as a person would use it.

mod bad_input;
mod collecting;
mod crashes;
mod damage;
mod demo;
mod deploying;
mod funds;
mod handover;
mod history;
mod installing;
mod keys;
mod leaving;
mod marks;
mod names;
mod outdated;
mod paying;
mod relays;
mod releases;
mod remote;
mod requests;
mod restoring;
mod retries;
mod rig;
mod scenarios;
mod scripts;
mod support;
