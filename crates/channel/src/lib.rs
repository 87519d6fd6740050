//! Channel transactions, updates and on-chain resolution.

mod state;

pub use state::{LiveState, State, Terms};
