//! Channel transactions, updates and on-chain resolution.

mod state;
pub mod tx;

pub use state::{LiveState, State, Terms};
