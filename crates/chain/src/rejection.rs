//! Why the chain says no.

use bitcoin::{OutPoint, Txid};
use serde::{Deserialize, Serialize};
use tallyfern_wire::{Amount, Height};

/// Why a transaction, and with it its package, was not taken. One that lost only to other offers may
/// still be in the next block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("the transaction has no inputs or no outputs")]
    Empty,
    #[error("weight {weight} is over the limit of {limit}")]
    TooHeavy { weight: u64, limit: u64 },
    #[error("a package holds 1 to {limit} transactions, not {txs}")]
    PackageSize { txs: usize, limit: usize },
    #[error("an amount or a sum is more than all the money there is")]
    AmountOutOfRange,
    #[error("only the faucet makes coins from nothing")]
    Coinbase,
    #[error("input {0} is spent twice")]
    DuplicateInput(OutPoint),
    #[error("input {0} is in neither the chain nor the mempool")]
    MissingInput(OutPoint),
    #[error("input {0} is already spent")]
    AlreadySpent(OutPoint),
    #[error("outputs of {outputs} exceed inputs of {inputs}")]
    Overspends { inputs: Amount, outputs: Amount },
    #[error("lock time {lock_time} has not passed for block {next_height}")]
    LockTime { lock_time: u32, next_height: Height },
    #[error("the relative lock on input {0} has not passed")]
    RelativeLock(OutPoint),
    #[error("the script of input {input} of {txid} failed")]
    Script { txid: Txid, input: usize },
    #[error("fee {fee} is below the minimum of {required}")]
    FeeTooLow { fee: Amount, required: Amount },
    #[error("fee {fee} cannot replace {conflict}: that takes {required}")]
    ReplacementTooCheap { conflict: Txid, fee: Amount, required: Amount },
    #[error("input {0} comes from a transaction that this one would replace")]
    SpendsReplaced(OutPoint),
    #[error("more than {limit} unconfirmed ancestors")]
    TooManyAncestors { limit: usize },
    #[error("it needs {slots} slots, and a block has {block_txs}")]
    TooManySlots { slots: u64, block_txs: u32 },
    #[error("the mempool is full of transactions that pay as much or more")]
    MempoolFull,
    #[error("its inputs times its bytes are {cost}, which is over the limit of {limit}")]
    TooCostly { cost: u64, limit: u64 },
    #[error("the mempool can replace no more until the next block")]
    TooManyReplacements,
}

/// Why a request other than a broadcast was not carried out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{0}")]
pub struct Refusal(pub String);

impl Refusal {
    /// A chain remembers even the blocks that a reorg undoes, so this one has empty or old disks.
    pub fn unknown_block() -> Self {
        Self(
            "the chain lacks blocks that it once had; its operator must put its latest disks back"
                .into(),
        )
    }

    pub fn unless_within(what: &str, value: u64, limit: u64) -> Result<(), Self> {
        if (1..=limit).contains(&value) {
            return Ok(());
        }
        Err(Self(format!("{what} must be from 1 to {limit}, not {value}")))
    }
}

impl From<Rejection> for Refusal {
    fn from(rejection: Rejection) -> Self {
        Self(rejection.to_string())
    }
}
