//! Channel transactions, updates and on-chain resolution.

mod batch;
mod changes;
mod channel;
pub mod closing;
pub mod holds;
mod keys;
mod memo;
mod mirror;
mod open;
mod recalled;
pub mod records;
mod shachain;
mod signing;
mod state;
pub mod tx;

pub use batch::ClaimBatch;
pub use changes::require;
pub use channel::{Channel, Completed, Examined, Progress, SignedPlan};
pub use keys::{ChannelKeys, first_revocation_hashes};
pub use mirror::Unheard;
pub use open::{Basis, Draft, Funded, OpenError, Stake};
pub use state::{LiveState, State, Terms};

/// The other side broke the protocol. It costs that side its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Violation(pub &'static str);
