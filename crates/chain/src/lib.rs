//! The chain's interface: blocks, limits, the protocol and its clients.
//!
//! Nodes use [`ChainClient`], and [`ChainControl`] stages faults. `tallyfern-simchain` serves both.

mod block;
mod client;
mod directory;
pub mod faucet;
pub mod lean;
pub mod package;
pub mod protocol;
mod rejection;

pub use block::{Anchor, Block, ChainEvent, Cursor, OldSpend, median_time};
pub use client::{ChainAddresses, ChainClient, ChainControl, ChainError, Look};
pub use directory::KnownDirectory;
pub use faucet::{FaucetId, MAX_FAUCET_OUTPUTS, MAX_SMALL_GRANT};
pub use lean::{is_plain, without_padding};
pub use package::{MAX_CHECK_COST, MAX_PACKAGE_TXS, MAX_WEIGHT};
pub use rejection::{Refusal, Rejection};
pub use tallyfern_wire::chain::Coin;
