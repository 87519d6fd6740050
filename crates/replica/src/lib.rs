//! A key-value state replicated by Raft. See `docs/internals/replication.md`.
//!
//! The owner of a [`Replica`] reads its events. On `Leading` it scans the state and proposes
//! batches, without waiting between them. On `Committed` it sends what waited for the proposals up
//! to that number. On `Deposed` it forgets all that is not committed. The events end only if
//! storage fails: after [`Error::Damaged`], call `condemn_store` and start again.
//!
//! [`Machine`] is the whole logic, with no clock, socket or write of its own.

mod applying;
mod batch;
mod delta;
mod driver;
mod error;
mod folder;
mod latest;
mod layout;
mod logged;
mod machine;
mod state;
pub mod store;

use std::path::PathBuf;

use tallyfern_wire::crypto::Secret;

pub use batch::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
pub use driver::{LINK_LIMITS, Liaison, Observer, Replica};
pub use error::Error;
pub use folder::go_on_from_third;
pub use layout::Identity;
pub use machine::{
    AWAY_AFTER, Cause, Machine, Move, Output, Standing, TICK, Tuning, Vitals, Write,
};
pub use state::StateView;
pub use store::Bytes;
pub use tallyfern_disk::{Batch, Change};

#[derive(Clone, Debug)]
pub struct Config {
    /// This replica's place in `addresses`.
    pub index: usize,
    /// The Raft address of each replica: 1, 3 or 4.
    pub addresses: Vec<String>,
    /// By index, how often each has been moved to another machine. Missing ones are 0.
    pub seats: Vec<u32>,
    pub data_dir: PathBuf,
    /// Shared by the group.
    pub key: Secret,
}

#[derive(Debug)]
pub enum Event {
    /// This replica leads and has applied all of earlier terms. `state` is a consistent view of it.
    Leading { term: u64, state: StateView },
    /// All proposals of `term` up to `sequence` are durable on a majority.
    Committed { term: u64, sequence: u64 },
    /// This replica no longer leads. A proposal not reported as committed may or may not survive.
    Deposed,
}
