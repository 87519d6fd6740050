//! A commitment, and the transactions that are signed with it: its split and its second stage.

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Txid};
use tallyfern_wire::channel::{ChannelKind, ClaimLock, Side, Sides};
use tallyfern_wire::crypto::{Signature, VerifyKey};
use tallyfern_wire::{Amount, StateNumber};

use super::fees::{
    BUDGET, HOST_SECOND_STAGE_FEE, LOCK_SPEND_FEE, SplitFees, commitment_fee,
    guest_second_stage_fee, reserve,
};
use super::funding::{channel_digest, funding_path};
use super::path::{Path, input, output, transaction};
use super::scripts::{Wait, anchor, claim_wait};
use crate::{State, Terms};

// A commitment's outputs. Even an empty one is there, so that each has a fixed place.
pub(crate) const VAULT: u32 = 0;
/// A split and a second stage have their anchor here too.
pub(crate) const ANCHOR: u32 = 1;
pub(crate) const OTHER_BALANCE: u32 = 2;
pub(crate) const CLAIM: u32 = 3;
pub(crate) const CLAIM_HINT: u32 = 4;
pub(crate) const FIRST_TRUNK_LOCK: u32 = 3;
/// In a split, after the publisher's balance and the anchor.
pub(crate) const FIRST_HOLD: u32 = 2;

/// Top bytes that make the lock time a moment long past, and switch the relative lock off.
const LOCK_TIME_MARK: u32 = 0x20 << 24;
const SEQUENCE_MARK: u32 = 0x80 << 24;
const LOW_24_BITS: u32 = (1 << 24) - 1;

/// A transaction with one input, which both sides sign.
#[derive(Clone, Debug)]
pub(crate) struct Joint {
    pub tx: Transaction,
    path: Path,
    value: Amount,
}

impl Joint {
    pub fn digest(&self) -> [u8; 32] {
        self.path.joint_digest(&self.tx, self.value)
    }

    pub fn signed(&self, signatures: &Sides<Signature>, preimages: &[[u8; 32]]) -> Transaction {
        let mut tx = self.tx.clone();
        tx.input[0].witness = self.path.joint_witness(signatures, preimages);
        tx
    }

    /// Spends `value` at `outpoint` through `path`, once `wait` is over.
    fn new(outpoint: OutPoint, value: Amount, path: Path, wait: Wait, outputs: Vec<TxOut>) -> Self {
        let tx = transaction(wait.until, vec![input(outpoint, wait.blocks)], outputs);
        Self { tx, path, value }
    }
}

/// The transaction that `publisher` can close the channel with in one state.
///
/// The state must add up to the channel's capacity less its reserve, and keep within the limits
/// on locks.
#[derive(Clone, Debug)]
pub struct Commitment {
    txid: Txid,
    pub(crate) joint: Joint,
    pub(crate) split: Option<Joint>,
    pub(crate) second_stage: Option<Joint>,
}

/// What the two commitments of a state have in common.
#[derive(Clone)]
struct Shared {
    funding: Path,
    input: TxIn,
    lock_time: u32,
    /// In the commitment on a trunk, and in the split otherwise.
    locks: Vec<TxOut>,
    locked: Amount,
}

impl Shared {
    fn new(terms: &Terms, state: &State) -> Self {
        let scripts = terms.scripts();
        let locked = state.locks.iter().map(|lock| lock.amount).sum();
        let split_fees = SplitFees::new(state.locks.len());
        let locks = state.locks.iter().map(|lock| {
            let value = match terms.kind {
                ChannelKind::Phone => split_fees.hold_value(lock.amount, locked),
                ChannelKind::Trunk { .. } => lock.amount + LOCK_SPEND_FEE,
            };
            output(value, scripts.lock(terms.kind, lock).to_p2wsh())
        });
        let masked = state.number ^ number_mask(&terms.keys, terms.funding);
        let sequence = Sequence(SEQUENCE_MARK | ((masked >> 24) as u32 & LOW_24_BITS));
        Self {
            funding: funding_path(&terms.keys),
            input: TxIn { sequence, ..input(terms.funding, 0) },
            lock_time: LOCK_TIME_MARK | (masked as u32 & LOW_24_BITS),
            locks: locks.collect(),
            locked,
        }
    }
}

impl Commitment {
    pub fn new(terms: &Terms, state: &State, publisher: Side) -> Self {
        Self::build(terms, state, publisher, Shared::new(terms, state))
    }

    /// Both commitments of a state, by publisher. Cheaper than two calls of `new`: the funding
    /// key is tweaked once, and each lock's script is hashed once.
    pub fn pair(terms: &Terms, state: &State) -> Sides<Self> {
        let shared = Shared::new(terms, state);
        Sides {
            host: Self::build(terms, state, Side::Host, shared.clone()),
            guest: Self::build(terms, state, Side::Guest, shared),
        }
    }

    pub fn txid(&self) -> Txid {
        self.txid
    }

    /// Like the other digests, computed at each call.
    pub fn digest(&self) -> [u8; 32] {
        self.joint.digest()
    }

    /// Present exactly when the state has holds.
    pub fn split_digest(&self) -> Option<[u8; 32]> {
        self.split.as_ref().map(Joint::digest)
    }

    /// Present exactly when the state has a claim lock.
    pub fn second_stage_digest(&self) -> Option<[u8; 32]> {
        self.second_stage.as_ref().map(Joint::digest)
    }

    pub fn signed(&self, signatures: Sides<Signature>) -> Transaction {
        self.joint.signed(&signatures, &[])
    }

    fn build(terms: &Terms, state: &State, publisher: Side, shared: Shared) -> Self {
        let (scripts, revocation) = (terms.scripts(), &state.revocation_hashes[publisher]);
        let (holds, trunk_locks) = match terms.kind {
            ChannelKind::Phone => (shared.locks, Vec::new()),
            ChannelKind::Trunk { .. } => (Vec::new(), shared.locks),
        };
        let for_split = if holds.is_empty() { 0 } else { SplitFees::new(holds.len()).from_reserve };
        let for_claim = state.claim.as_ref().map_or(0, |claim| claim_fees(claim, publisher));
        let trunk_lock_count = trunk_locks.len() as u64;
        let fee = commitment_fee(trunk_lock_count + if state.claim.is_some() { 2 } else { 0 });
        let spent = fee + for_split + for_claim + trunk_lock_count * LOCK_SPEND_FEE;
        let mut balances = state.balances;
        balances.host += reserve(terms.kind).saturating_sub(spent);

        let (vault_value, vault) = match holds.is_empty() {
            true => (balances[publisher], scripts.revocable(publisher, revocation)),
            false => (
                balances[publisher] + shared.locked + for_split,
                scripts.vault_split(publisher, revocation),
            ),
        };
        let other = output(balances[publisher.other()], scripts.pay_to(publisher.other()));
        let mut outputs = vec![vault.output(vault_value), anchor(), other];
        outputs.extend(trunk_locks);
        let claim = state.claim.as_ref().map(|claim| {
            let leaves = scripts.claim(publisher, revocation, claim);
            let hint = ScriptBuf::new_op_return(leaves.hint().to_byte_array());
            let path = leaves.path_of(publisher);
            outputs.extend([path.output(claim.amount + for_claim), output(0, hint)]);
            (claim, path)
        });
        let tx = transaction(shared.lock_time, vec![shared.input], outputs);
        let txid = tx.compute_txid();

        let split = (!holds.is_empty()).then(|| {
            let mut outputs =
                vec![output(balances[publisher], scripts.pay_to(publisher)), anchor()];
            outputs.extend(holds);
            let at = OutPoint::new(txid, VAULT);
            Joint::new(at, vault_value, vault, scripts.penalty_wait(), outputs)
        });
        let second_stage = claim.map(|(claim, path)| {
            let value = claim.amount + for_claim;
            let (fee, wait) = match publisher {
                Side::Host => (HOST_SECOND_STAGE_FEE, claim_wait(claim)),
                Side::Guest => (for_claim, Wait::default()),
            };
            let revocable = scripts.revocable(publisher, revocation).output(value - fee);
            Joint::new(OutPoint::new(txid, CLAIM), value, path, wait, vec![revocable, anchor()])
        });
        let joint = Joint { tx, path: shared.funding, value: terms.capacity };
        Self { txid, joint, split, second_stage }
    }
}

/// What the reserve adds to a claim lock: the towers' budget, or the phone's prepaid second stage.
fn claim_fees(claim: &ClaimLock, publisher: Side) -> Amount {
    match publisher {
        Side::Host => BUDGET,
        Side::Guest => guest_second_stage_fee(claim.hashes.len()),
    }
}

fn number_mask(keys: &Sides<VerifyKey>, funding: OutPoint) -> u64 {
    let digest = channel_digest("state number mask", keys, funding);
    u64::from_le_bytes(*digest.first_chunk().expect("a digest is longer")) >> 16
}

/// The state number that `tx` carries, if it is marked as a commitment.
pub(crate) fn read_number(keys: &Sides<VerifyKey>, tx: &Transaction) -> Option<StateNumber> {
    let [input] = tx.input.as_slice() else { return None };
    let (high, low) = (input.sequence.0, tx.lock_time.to_consensus_u32());
    let marked = high & !LOW_24_BITS == SEQUENCE_MARK && low & !LOW_24_BITS == LOCK_TIME_MARK;
    let masked = u64::from(high & LOW_24_BITS) << 24 | u64::from(low & LOW_24_BITS);
    marked.then(|| masked ^ number_mask(keys, input.previous_output))
}
