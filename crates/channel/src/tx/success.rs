//! The phone's spends of a claim lock. Each is signed whole, so that nobody can add a coin to it
//! and then withdraw both. A fee is raised by a dearer rung, or by a child.
//!
//! The host's signature binds the phone to these too. A channel from before 0.6.0 lacks it.

use bitcoin::OutPoint;
use tallyfern_wire::channel::{ChannelKind, ClaimLock, Side};
use tallyfern_wire::deadlines::SETTLE_BLOCKS;
use tallyfern_wire::{Amount, RevocationHash};

use super::bidding::RACE_FEE_RATE;
use super::commitment::Joint;
use super::fees::BUDGET;
use super::late::{has_late_claim, late_fee, late_wait};
use super::path::{input, output, transaction};
use super::scripts::{Scripts, anchor, claim_wait};

/// Where a success in the host's commitment pays the phone.
pub(crate) const PAYOUT: u32 = 0;
/// Where a thrifty one has the rest of the budget.
pub(crate) const REST: u32 = 1;

/// An upper bound on the size of a thrifty success is this, and `HASH_VBYTES` for each payment.
const THRIFTY_VBYTES: u64 = 216;
const HASH_VBYTES: u64 = 18;

/// The most that a dear second stage takes from its lock. With the budget, that is the deadline
/// fee of the largest lock. A phone that publishes a revoked state can burn no more.
const DEAR_MOST: Amount = 3 * BUDGET;
/// Less would not be worth a signature.
const DEAR_LEAST: Amount = BUDGET / 4;
/// Blocks from the commitment to a dear second stage. If the state is revoked, the fee is the
/// host's money, so the host's penalty gets to go first.
pub(crate) const DEAR_DELAY: u16 = SETTLE_BLOCKS as u16;

/// A claim lock in one of the two commitments of its state.
#[derive(Clone, Copy)]
pub(crate) struct PlacedLock<'a> {
    pub scripts: &'a Scripts<'a>,
    pub kind: ChannelKind,
    pub revocation: &'a RevocationHash,
    pub claim: &'a ClaimLock,
    pub outpoint: OutPoint,
}

impl PlacedLock<'_> {
    /// In the host's commitment, cheapest first. The last pays the whole budget.
    ///
    /// Only that one has an output that the host can spend at once. With a child on a cheaper one,
    /// the host could pin it, or bring it back in place of the last.
    pub fn successes(self) -> Vec<Joint> {
        let Self { scripts, kind, revocation, claim, outpoint } = self;
        let leaves = scripts.claim(kind, Side::Host, revocation, claim);
        let path = leaves.path_of(Side::Guest);
        let rest = thrifty_fee(claim.hashes.len())
            .map(|fee| scripts.revocable(Side::Host, revocation).output(BUDGET - fee));
        let rung = |second| {
            let outputs = vec![output(claim.amount, scripts.pay_to(Side::Guest)), second];
            let tx = transaction(0, vec![input(outpoint, 0)], outputs);
            Joint::new(tx, path.clone(), claim.amount + BUDGET)
        };
        rest.into_iter().chain([anchor()]).map(rung).collect()
    }

    /// In the phone's commitment, where all of its money waits and can pay for no child. No record
    /// has it, so nobody else can spend the phone's money on it.
    pub fn dear_stage(self) -> Option<Joint> {
        let Self { scripts, kind, revocation, claim, outpoint } = self;
        let own_fee = has_dear_stage(claim).then(|| (claim.amount / 2).min(DEAR_MOST))?;
        let leaves = scripts.claim(kind, Side::Guest, revocation, claim);
        let staged = scripts.revocable(Side::Guest, revocation).output(claim.amount - own_fee);
        let tx = transaction(0, vec![input(outpoint, DEAR_DELAY)], vec![staged, anchor()]);
        Some(Joint::new(tx, leaves.path_of(Side::Guest), claim.amount + BUDGET))
    }

    /// A success or a second stage, by the commitment's `publisher`.
    pub fn late_rung(self, publisher: Side) -> Option<Joint> {
        let Self { scripts, kind, revocation, claim, outpoint } = self;
        let value = has_late_claim(kind, claim).then_some(claim.amount + BUDGET)?;
        let rest = value - late_fee(value, success_vbytes(claim.hashes.len()));
        let payout = match publisher {
            Side::Host => output(rest, scripts.pay_to(Side::Guest)),
            Side::Guest => scripts.revocable(Side::Guest, revocation).output(rest),
        };
        let wait = late_wait(claim_wait(claim));
        let tx = transaction(wait.until, vec![input(outpoint, wait.blocks)], vec![payout]);
        let path = scripts.claim(kind, publisher, revocation, claim).path_of(Side::Guest);
        Some(Joint::new(tx, path, value))
    }
}

/// How many successes a lock of `hashes` payments has in the host's commitment.
pub(crate) fn success_count(hashes: usize) -> usize {
    1 + usize::from(thrifty_fee(hashes).is_some())
}

pub(crate) fn has_dear_stage(claim: &ClaimLock) -> bool {
    claim.amount / 2 >= DEAR_LEAST
}

/// The deadline fee, if that leaves half of the budget.
fn thrifty_fee(hashes: usize) -> Option<Amount> {
    let fee = success_vbytes(hashes) * RACE_FEE_RATE;
    (fee <= BUDGET / 2).then_some(fee)
}

fn success_vbytes(hashes: usize) -> u64 {
    THRIFTY_VBYTES + HASH_VBYTES * hashes as u64
}
