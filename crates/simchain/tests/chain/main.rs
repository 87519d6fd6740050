//! The chain through its public interface.

mod answers;
mod blocks;
mod conversion;
mod crowds;
mod cycling;
mod doors;
mod junk;
mod mempool;
mod padding;
mod pairs;
mod pins;
mod power;
mod replicas;
mod rules;
mod selection;
mod server;
mod slow_links;
mod strangers;
mod txs;
