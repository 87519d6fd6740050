//! The chain interface and the simulated chain.

mod block;
mod ledger;
mod rejection;
mod store;

pub use block::{Block, ChainEvent, Cursor};
pub use ledger::*;
pub use rejection::{Refusal, Rejection};
pub use store::{MemoryStore, Read, Store, Writes};
pub use tallyfern_wire::chain::Coin;
