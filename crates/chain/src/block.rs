//! Blocks, and what a follower hears of them.

use std::sync::Arc;

use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, OutPoint, Transaction};
use serde::{Deserialize, Serialize};
use tallyfern_wire::Height;

/// Past every commitment's lock time (below 0x2100_0000), so that those are final from the start.
const GENESIS_TIME: u32 = 1_700_000_000;
/// Chain time follows height, not a clock, so that runs repeat and mining ahead moves time too.
const BLOCK_INTERVAL_S: u32 = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    pub height: Height,
    pub hash: BlockHash,
    pub parent: BlockHash,
    /// Unix seconds, as lock times count them.
    pub time: u32,
    /// Parents come before their children. The faucet's transactions are `is_coinbase`.
    pub txs: Vec<Transaction>,
}

impl Block {
    pub fn after(parent: Cursor, hash: BlockHash, txs: Vec<Transaction>) -> Self {
        let height = parent.height + 1;
        Self { height, hash, parent: parent.hash, time: time_at(height), txs }
    }

    pub fn cursor(&self) -> Cursor {
        Cursor { height: self.height, hash: self.hash }
    }
}

/// Names one block, on whichever branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub height: Height,
    pub hash: BlockHash,
}

impl Cursor {
    /// The empty block 0, which every chain shares.
    pub fn genesis() -> Self {
        Self { height: 0, hash: BlockHash::all_zeros() }
    }
}

/// A phone's funding, and a tip that had it. A reorg may undo both, but the chain then remembers the
/// block. A chain that has neither runs on old or empty disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    pub funding: OutPoint,
    pub block: Cursor,
}

/// The last spend of a channel's funding, among the blocks that a tower has not read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldSpend {
    pub height: Height,
    /// `None` if it has over [`Self::MAX_TX_BYTES`].
    pub tx: Option<Transaction>,
}

impl OldSpend {
    /// Over twice the largest commitment that a phone signs. Anybody can publish a larger one.
    pub const MAX_TX_BYTES: usize = 2048;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChainEvent {
    Connected(Arc<Block>),
    /// Blocks above `to` are undone.
    Rewound {
        to: Cursor,
    },
    /// Nothing newer exists. Repeated about each second while connected.
    AtTip {
        height: Height,
    },
    /// Nothing newer existed when a page was asked for, which was 5 to 30 s ago.
    WasTip,
    /// The link is lost. It reconnects by itself.
    Lost,
}

fn time_at(height: Height) -> u32 {
    GENESIS_TIME.saturating_add(height.saturating_mul(BLOCK_INTERVAL_S))
}

/// The median time of the eleven blocks that end at `height` (BIP 113).
pub fn median_time(height: Height) -> u32 {
    time_at(if height < 10 { height.div_ceil(2) } else { height - 5 })
}
