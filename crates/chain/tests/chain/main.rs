//! The chain through its public interface.

mod blocks;
mod mempool;
mod rules;
mod server;
mod txs;
