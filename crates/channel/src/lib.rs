//! Channel transactions, updates and on-chain resolution.

pub mod records;
mod state;
pub mod tx;

pub use state::{LiveState, State, Terms};
