//! The chain through its public interface.

mod answers;
mod blocks;
mod cycling;
mod mempool;
mod power;
mod rules;
mod server;
mod strangers;
mod txs;
