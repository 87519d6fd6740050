//! Facts about the chain, as protocol logic takes them.

use std::sync::Arc;

use bitcoin::key::TweakedPublicKey;
use bitcoin::opcodes::all::{OP_CHECKSIG, OP_CHECKSIGVERIFY, OP_PUSHBYTES_32};
use bitcoin::{OutPoint, Script, ScriptBuf, Transaction, TxIn, Txid};
use serde::{Deserialize, Serialize};

use crate::crypto::VerifyKey;
use crate::{Amount, Height, Preimage};

/// The usual fee, for each virtual byte.
pub const USUAL_FEE_RATE: Amount = 1;

/// A confirmed transaction that spends some output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spend {
    pub height: Height,
    /// Shared, as one padded transaction may spend many outputs that a node watches.
    pub tx: Arc<Transaction>,
    /// The txid, if `tx` is only a part of the transaction.
    #[serde(skip)]
    part_of: Option<Txid>,
}

impl Spend {
    pub fn new(height: Height, tx: impl Into<Arc<Transaction>>) -> Self {
        Self { height, tx: tx.into(), part_of: None }
    }

    /// A padded transaction, of which `part` has only what bears on the outputs that were asked about.
    pub fn in_part(height: Height, txid: Txid, part: Transaction) -> Self {
        Self { height, tx: part.into(), part_of: Some(txid) }
    }

    pub fn is_whole(&self) -> bool {
        self.part_of.is_none()
    }

    /// That of the transaction in the block, which `tx` has only if it is whole.
    pub fn txid(&self) -> Txid {
        self.part_of.unwrap_or_else(|| self.tx.compute_txid())
    }

    pub fn inputs(&self) -> impl Iterator<Item = OutPoint> {
        self.tx.input.iter().map(|input| input.previous_output)
    }
}

/// What confirmed blocks say of one output. The mempool does not count.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutputStatus {
    Unknown,
    Unspent { height: Height, amount: Amount },
    Spent(Spend),
}

/// All that could be a preimage in the transaction's witnesses.
pub fn shown_preimages(tx: &Transaction) -> impl Iterator<Item = Preimage> {
    let items = tx.input.iter().flat_map(|input| &input.witness);
    items.filter_map(|item| item.try_into().ok()).map(Preimage)
}

/// Bitcoin nodes relay no transaction that makes a smaller coin. This chain has no such rule.
pub const DUST_LIMIT: Amount = 330;

/// An unspent output that pays to one key's [`coin_script`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Coin {
    pub outpoint: OutPoint,
    pub amount: Amount,
}

/// The script of a plain coin, or `None` if `key` is not on the curve.
pub fn coin_script(key: &VerifyKey) -> Option<ScriptBuf> {
    key.point().map(TweakedPublicKey::dangerous_assume_tweaked).map(ScriptBuf::new_p2tr_tweaked)
}

/// The top byte of a commitment's lock time. The rest holds half of its masked state number.
pub const COMMITMENT_LOCK_TIME_MARK: u8 = 0x20;
/// The top byte of a commitment's sequence. The rest holds the other half.
pub const COMMITMENT_SEQUENCE_MARK: u8 = 0x80;

/// Whether `tx` spends a funding-shaped leaf and carries a commitment's marks.
pub fn is_commitment(tx: &Transaction) -> bool {
    tx.lock_time.to_consensus_u32().to_be_bytes()[0] == COMMITMENT_LOCK_TIME_MARK
        && tx.input.iter().any(|input| {
            input.sequence.0.to_be_bytes()[0] == COMMITMENT_SEQUENCE_MARK
                && funding_leaf(input).is_some()
        })
}

/// The Taproot leaf that `input` spends, if it is `<key> CHECKSIGVERIFY <key> CHECKSIG`.
/// An annex does not hide it.
pub fn funding_leaf(input: &TxIn) -> Option<&Script> {
    let leaf = input.witness.taproot_leaf_script()?.script;
    let bytes: &[u8; 68] = leaf.as_bytes().try_into().ok()?;
    let shape = [OP_PUSHBYTES_32, OP_CHECKSIGVERIFY, OP_PUSHBYTES_32, OP_CHECKSIG];
    ([bytes[0], bytes[33], bytes[34], bytes[67]] == shape.map(|op| op.to_u8())).then_some(leaf)
}

/// Where a phone's funding has its bell.
pub const BELL: u32 = 1;
/// The leaf of a bell, and of a summons's output, starts by pushing and dropping this.
pub const BELL_MARK: [u8; 4] = *b"bell";

/// Whether `input` spends a bell, or a summons's output.
pub fn has_bell_leaf(input: &TxIn) -> bool {
    let leaf = input.witness.taproot_leaf_script().map(|leaf| leaf.script.as_bytes());
    leaf.and_then(|leaf| leaf.get(1..=BELL_MARK.len())) == Some(&BELL_MARK)
}

/// Whether `tx` spends a bell and nothing else. A splice spends the funding too.
pub fn is_summons(tx: &Transaction) -> bool {
    matches!(&tx.input[..], [input] if has_bell_leaf(input))
}

/// Whether `tx` spends a funding and a summons's output.
pub fn is_exit(tx: &Transaction) -> bool {
    matches!(&tx.input[..], [funding, summoned] if funding_leaf(funding).is_some()
        && has_bell_leaf(summoned)
        && summoned.previous_output.txid != funding.previous_output.txid)
}

/// The fewest blocks from a summons to its exit: 36 hours with the usual penalty window. A relative
/// lock can say no more than 65,535.
pub fn summons_blocks(penalty_window: u16) -> u16 {
    penalty_window.saturating_mul(36)
}
