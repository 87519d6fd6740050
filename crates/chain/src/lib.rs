//! The chain interface and the simulated chain.
//!
//! Nodes use [`ChainClient`]. [`run`] serves a [`Ledger`] from disk, tests and simulators drive
//! one directly, and [`ChainControl`] stages faults.

mod block;
mod client;
mod lean;
mod ledger;
mod protocol;
mod rejection;
mod server;
mod store;

pub use block::{Block, ChainEvent, Cursor};
pub use client::{ChainClient, ChainControl, ChainError, Look};
pub use lean::without_padding;
pub use ledger::*;
pub use rejection::{Refusal, Rejection};
pub use server::{Config, Server, read_blocks, run};
pub use store::{MemoryStore, Read, Store, Writes};
pub use tallyfern_wire::chain::Coin;
