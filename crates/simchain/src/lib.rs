//! The simulated chain.
//!
//! [`run`] serves a [`Ledger`] from disk to `tallyfern-chain`'s clients. Tests and simulators drive
//! one directly.

mod ledger;
mod server;
mod store;

pub use ledger::*;
pub use server::{Config, Replicas, Server, read_blocks, run};
pub use store::{MemoryStore, Read, Store, Writes};
