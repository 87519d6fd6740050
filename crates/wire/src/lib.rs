//! Ids, keys, messages, invoices and deadlines: everything that two nodes must agree on.

pub mod chain;
pub mod channel;
pub mod codec;
pub mod config;
pub mod crypto;
pub mod deadlines;
pub mod directory;
mod ids;
pub mod limits;

pub use ids::*;
