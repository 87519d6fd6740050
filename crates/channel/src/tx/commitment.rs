//! A commitment, and the transactions that are signed with it: its split and its second stage.

use bitcoin::absolute::LockTime;
use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Txid};
use tallyfern_wire::chain::{COMMITMENT_LOCK_TIME_MARK, COMMITMENT_SEQUENCE_MARK};
use tallyfern_wire::channel::{ChannelKind, ClaimLock, Side, Sides};
use tallyfern_wire::crypto::{Signature, VerifyKey, digest};
use tallyfern_wire::{Amount, RevocationHash, StateNumber, codec};

use super::fees::{
    BUDGET, HOST_SECOND_STAGE_FEE, LOCK_SPEND_FEE, SplitFees, commitment_fee, lock_costs, reserve,
};
use super::funding::{channel_digest, funding_path};
use super::path::{Path, input, joint_digest, output, transaction};
use super::scripts::{Scripts, Wait, anchor, claim_wait, funding_leaf, pay_to_script};
use super::success::PlacedLock;
use crate::{State, Terms};

// A commitment's outputs. Even an empty one is there, so that each has a fixed place.
pub(crate) const VAULT: u32 = 0;
/// A split and a second stage have their anchor here too.
pub(crate) const ANCHOR: u32 = 1;
pub(crate) const OTHER_BALANCE: u32 = 2;
/// Trunk locks, or claim locks, each followed by its hint.
pub(crate) const FIRST_LOCK: u32 = 3;
/// In a split, after the publisher's balance and the anchor.
pub(crate) const FIRST_HOLD: u32 = 2;

/// These make the lock time a moment long past, and switch the relative lock off.
const LOCK_TIME_MARK: u32 = (COMMITMENT_LOCK_TIME_MARK as u32) << 24;
const SEQUENCE_MARK: u32 = (COMMITMENT_SEQUENCE_MARK as u32) << 24;
const LOW_24_BITS: u32 = (1 << 24) - 1;

/// A split, a second stage or a success: one input, which both sides sign.
#[derive(Clone, Debug)]
pub(crate) struct Joint {
    pub tx: Transaction,
    path: Path,
    pub value: Amount,
}

impl Joint {
    pub fn new(tx: Transaction, path: Path, value: Amount) -> Self {
        Self { tx, path, value }
    }

    /// The early split or timeout: the same, with no wait.
    pub fn at_once(&self) -> Self {
        let mut early = self.clone();
        early.tx.input[0].sequence = Sequence::ZERO;
        early.tx.lock_time = LockTime::ZERO;
        early
    }

    pub fn digest(&self) -> [u8; 32] {
        joint_digest(&self.tx, self.path.output(self.value), &self.path.script)
    }

    pub fn signed(&self, signatures: &Sides<Signature>, preimages: &[[u8; 32]]) -> Transaction {
        self.signed_by(&signatures.guest, Some(&signatures.host), preimages)
    }

    /// A success in an older kind of channel takes no signature of the host's.
    pub fn signed_by(
        &self,
        guest: &Signature,
        host: Option<&Signature>,
        preimages: &[[u8; 32]],
    ) -> Transaction {
        let signatures = Vec::from_iter([guest].into_iter().chain(host).map(|it| &it.0[..]));
        let mut tx = self.tx.clone();
        tx.input[0].witness = self.path.witness(&signatures, preimages);
        tx
    }
}

/// The transaction that `publisher` can close the channel with in one state.
///
/// The state must add up to the channel's capacity less its reserve, and keep within the limits
/// on locks.
#[derive(Clone, Debug)]
pub struct Commitment {
    txid: Txid,
    pub(crate) tx: Transaction,
    funding: TxOut,
    keys: Sides<VerifyKey>,
    pub(crate) split: Option<Joint>,
    pub(crate) second_stages: Vec<Joint>,
}

/// What the two commitments of a state have in common.
#[derive(Clone)]
struct Shared {
    input: TxIn,
    lock_time: u32,
    /// In the commitment on a trunk, and in the split otherwise.
    locks: Vec<TxOut>,
    locked: Amount,
    /// A hash of the holds. Without it, a split that was signed for other holds of the same worth
    /// could spend this commitment's vault.
    seal: Option<TxOut>,
}

impl Shared {
    fn new(terms: &Terms, state: &State) -> Self {
        let scripts = terms.scripts();
        let locked = state.locks.iter().map(|lock| lock.amount).sum();
        let split_fees = SplitFees::new(terms.kind, state.locks.len(), state.claims.len());
        let locks = state.locks.iter().map(|lock| {
            let value = match terms.kind {
                ChannelKind::Phone
                | ChannelKind::PrepaidPhone
                | ChannelKind::NoBellPhone
                | ChannelKind::SoloClaimPhone
                | ChannelKind::UnsealedPhone => split_fees.hold_value(lock.amount, locked),
                ChannelKind::Trunk { .. }
                | ChannelKind::LateTimeoutTrunk { .. }
                | ChannelKind::HostPaidTrunk { .. }
                | ChannelKind::UnwaivableTrunk { .. } => lock.amount + LOCK_SPEND_FEE,
            };
            output(value, pay_to_script(&scripts.lock(terms.kind, lock)))
        });
        let masked = state.number ^ number_mask(&terms.keys, terms.funding);
        let sequence = Sequence(SEQUENCE_MARK | ((masked >> 24) as u32 & LOW_24_BITS));
        let seal = (terms.kind.seals_holds() && !state.locks.is_empty()).then(|| {
            output(0, ScriptBuf::new_op_return(digest("holds", &[&codec::encode(&state.locks)])))
        });
        Self {
            seal,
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

    /// Both commitments of a state, by publisher. Each lock's script is built and hashed once.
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
        joint_digest(&self.tx, self.funding.clone(), &funding_leaf(&self.keys))
    }

    /// Present exactly when the state has holds.
    pub fn split_digest(&self) -> Option<[u8; 32]> {
        self.split.as_ref().map(Joint::digest)
    }

    /// One for each claim lock, in order.
    pub fn second_stage_digests(&self) -> Vec<[u8; 32]> {
        self.second_stages.iter().map(Joint::digest).collect()
    }

    /// What the host signs in `Step::successes`.
    pub fn success_digests(pair: &Sides<Self>, terms: &Terms, state: &State) -> Vec<[u8; 32]> {
        let (scripts, kind) = (&terms.scripts(), terms.kind);
        let spends = |(at, claim)| {
            let placed = |side: Side| {
                let outpoint = OutPoint::new(pair[side].txid, claim_index(at));
                let revocation = &state.revocation_hashes[side];
                PlacedLock { scripts, kind, revocation, claim, outpoint }
            };
            let (host, guest) = (placed(Side::Host), placed(Side::Guest));
            let dear =
                [guest.dear_stage(), host.late_rung(Side::Host), guest.late_rung(Side::Guest)];
            host.successes().into_iter().chain(dear.into_iter().flatten())
        };
        let claims = state.claims.iter().enumerate().filter(|_| kind.has_joint_successes());
        claims.flat_map(spends).map(|spend| spend.digest()).collect()
    }

    pub fn signed(&self, signatures: Sides<Signature>) -> Transaction {
        let mut tx = self.tx.clone();
        tx.input[0].witness = funding_path(&self.keys).joint_witness(&signatures, &[]);
        tx
    }

    fn build(terms: &Terms, state: &State, publisher: Side, shared: Shared) -> Self {
        let (scripts, revocation) = (terms.scripts(), &state.revocation_hashes[publisher]);
        let (holds, trunk_locks) = match terms.kind {
            ChannelKind::Phone
            | ChannelKind::PrepaidPhone
            | ChannelKind::NoBellPhone
            | ChannelKind::SoloClaimPhone
            | ChannelKind::UnsealedPhone => (shared.locks, Vec::new()),
            ChannelKind::Trunk { .. }
            | ChannelKind::LateTimeoutTrunk { .. }
            | ChannelKind::HostPaidTrunk { .. }
            | ChannelKind::UnwaivableTrunk { .. } => (Vec::new(), shared.locks),
        };
        let split_fees = SplitFees::new(terms.kind, holds.len(), state.claims.len());
        let for_split = if holds.is_empty() { 0 } else { split_fees.from_reserve };
        let for_claims = state.claims.len() as u64 * BUDGET;
        let trunk_lock_count = trunk_locks.len() as u64;
        // With this hash, the phone's words alone can sweep its vault. It takes the place of a seal.
        let shows_hash = terms.kind.has_bell() && publisher == Side::Guest;
        let shown = || shows_hash.then(|| output(0, ScriptBuf::new_op_return(revocation.0)));
        let seal = shared.seal.or_else(shown);
        let seals = u64::from(seal.is_some());
        let fee = commitment_fee(trunk_lock_count + 2 * state.claims.len() as u64 + seals);
        let spent = fee + for_split + for_claims + trunk_lock_count * LOCK_SPEND_FEE;
        let mut balances = state.balances;
        let mut for_fees = reserve(terms.kind);
        for side in [Side::Host, Side::Guest] {
            // R11 leaves each side more than this.
            let costs = lock_costs(terms.kind, state, side).min(balances[side]);
            balances[side] -= costs;
            for_fees += costs;
        }
        balances.host += for_fees.saturating_sub(spent);

        let (vault_value, vault) = match holds.is_empty() {
            true => (balances[publisher], scripts.revocable(publisher, revocation)),
            false => (
                balances[publisher] + shared.locked + for_split,
                scripts.vault_split(terms.kind, publisher, revocation),
            ),
        };
        let other = output(balances[publisher.other()], scripts.pay_to(publisher.other()));
        let mut outputs = vec![vault.output(vault_value), anchor(), other];
        outputs.extend(trunk_locks);
        let mut claims = Vec::new();
        for claim in &state.claims {
            let leaves = scripts.claim(terms.kind, publisher, revocation, claim);
            let hint = ScriptBuf::new_op_return(leaves.hint().to_byte_array());
            let path = leaves.path_of(publisher);
            outputs.extend([path.output(claim.amount + BUDGET), output(0, hint)]);
            claims.push((claim, path));
        }
        outputs.extend(seal);
        let tx = transaction(shared.lock_time, vec![shared.input], outputs);
        let txid = tx.compute_txid();

        let split = (!holds.is_empty()).then(|| {
            let mut outputs =
                vec![output(balances[publisher], scripts.pay_to(publisher)), anchor()];
            outputs.extend(holds);
            let vault_input = input(OutPoint::new(txid, VAULT), terms.penalty_window);
            Joint {
                tx: transaction(0, vec![vault_input], outputs),
                path: vault,
                value: vault_value,
            }
        });
        let second_stages = claims.into_iter().enumerate().map(|(at, (claim, path))| {
            let outpoint = OutPoint::new(txid, claim_index(at));
            joint_second_stage(&scripts, (publisher, revocation), claim, outpoint, path)
        });
        let funding = output(terms.capacity, terms.funding_script());
        Self { txid, tx, funding, keys: terms.keys, split, second_stages: second_stages.collect() }
    }
}

/// Where a commitment has the claim lock that is number `at` in its state.
pub(crate) fn claim_index(at: usize) -> u32 {
    FIRST_LOCK + 2 * at as u32
}

/// Moves a claim lock to a revocable output, which sits where a commitment has its vault.
pub(crate) fn second_stage(claim: OutPoint, wait: Wait, revocable: TxOut) -> Transaction {
    transaction(wait.until, vec![input(claim, wait.blocks)], vec![revocable, anchor()])
}

/// The phone's pays the lock's whole budget, since it has a short window and no coin to bump with.
/// So it also outranks the commitments of other phones that close at the same time.
pub(crate) fn joint_second_stage(
    scripts: &Scripts,
    (publisher, revocation): (Side, &RevocationHash),
    claim: &ClaimLock,
    outpoint: OutPoint,
    path: Path,
) -> Joint {
    let (fee, wait) = match publisher {
        Side::Host => (HOST_SECOND_STAGE_FEE, claim_wait(claim)),
        Side::Guest => (BUDGET, Wait::default()),
    };
    let value = claim.amount + BUDGET;
    let revocable = scripts.revocable(publisher, revocation).output(value - fee);
    Joint { tx: second_stage(outpoint, wait, revocable), path, value }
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
