//! What the host's reserve pays for. Both sides build transactions from these numbers, so
//! changing one changes the protocol.

use tallyfern_wire::Amount;
use tallyfern_wire::chain::USUAL_FEE_RATE;
use tallyfern_wire::channel::{ChannelKind, Side};
use tallyfern_wire::limits::{MAX_CLAIM_LOCKS, MAX_TRUNK_LOCKS};

use crate::State;

/// What pre-signed transactions with a deadline pay without a child.
pub(crate) const PREPAID_FEE_RATE: Amount = 2 * USUAL_FEE_RATE;

// Upper bounds on sizes.
pub(crate) const FRAME_VBYTES: u64 = 13;
pub(crate) const OUTPUT_VBYTES: u64 = 43;
pub(crate) const COIN_INPUT_VBYTES: u64 = 58;
const COMMITMENT_VBYTES: u64 = 212;
const SECOND_STAGE_VBYTES: u64 = 190;
const SPLIT_VBYTES: u64 = 180;
const SUMMONS_VBYTES: u64 = 170;
const EXIT_VBYTES: u64 = 260;

/// What a tower may spend on one penalty or claim: over 60 times the usual fee of a plain penalty,
/// and more than the usual fee of the largest claim.
pub const BUDGET: Amount = 12_000 * USUAL_FEE_RATE;
/// Added to a lock's output, so that a lock of any amount is worth taking at the usual rate.
pub(crate) const LOCK_SPEND_FEE: Amount = 160 * USUAL_FEE_RATE;
/// What a hold adds to a transaction that spends several.
pub(crate) const HOLD_INPUT_FEE: Amount = 104 * USUAL_FEE_RATE;
/// What the holds of one split get beyond that, for waivers and the rest of those transactions. A
/// phone can keep it, so it does not grow with their number.
const HOLDS_MARGIN: Amount = 3_200 * USUAL_FEE_RATE;
/// What a waiver adds to a hold's spend.
pub(crate) const HOLD_WAIVER_FEE: Amount = 19 * USUAL_FEE_RATE;
/// What a waived lock leaves for the fee of its return: four times the usual.
pub(crate) const WAIVER_FEE: Amount = 680 * USUAL_FEE_RATE;

pub(crate) const SUMMONS_FEE: Amount = SUMMONS_VBYTES * PREPAID_FEE_RATE;
pub(crate) const EXIT_FEE: Amount = EXIT_VBYTES * PREPAID_FEE_RATE;
/// Pays for the summons, and leaves it the smallest Taproot output that is not dust.
pub const BELL_VALUE: Amount = SUMMONS_FEE + 330;

/// What the host puts into a bell and its output. A splice gives that back.
pub(crate) const fn bell_cost(kind: ChannelKind) -> Amount {
    if kind.has_bell() { BELL_VALUE + OUTPUT_VBYTES * PREPAID_FEE_RATE } else { 0 }
}

/// The part of a channel's capacity that the host sets aside for chain fees. What a close does not
/// use returns to the host.
pub const fn reserve(kind: ChannelKind) -> Amount {
    match kind {
        ChannelKind::Phone
        | ChannelKind::PrepaidPhone
        | ChannelKind::NoBellPhone
        | ChannelKind::SoloClaimPhone
        | ChannelKind::UnsealedPhone => {
            // One budget for the vault, which a split uses instead, and one for each claim lock.
            let claims = MAX_CLAIM_LOCKS as u64;
            // An older kind's seal comes out of the vault's budget.
            let seals = (kind.has_bell() || matches!(kind, ChannelKind::NoBellPhone)) as u64;
            commitment_fee(2 * claims + seals) + (1 + claims) * BUDGET
        }
        ChannelKind::Trunk { .. } | ChannelKind::LateTimeoutTrunk { .. } => {
            commitment_fee(0) + BUDGET
        }
        ChannelKind::HostPaidTrunk { .. } | ChannelKind::UnwaivableTrunk { .. } => {
            let locks = 2 * MAX_TRUNK_LOCKS as u64;
            commitment_fee(locks) + locks * LOCK_SPEND_FEE + BUDGET
        }
    }
}

/// What a lock's offerer pays for its output and its spend, if it is published. Where that is 0,
/// the reserve pays.
pub const fn lock_cost(kind: ChannelKind) -> Amount {
    match kind {
        ChannelKind::Trunk { .. } | ChannelKind::LateTimeoutTrunk { .. } => {
            OUTPUT_VBYTES * PREPAID_FEE_RATE + LOCK_SPEND_FEE
        }
        _ => 0,
    }
}

/// What `side` pays for its locks in a published commitment of `state`.
pub(crate) fn lock_costs(kind: ChannelKind, state: &State, side: Side) -> Amount {
    match lock_cost(kind) {
        0 => 0,
        cost => cost * state.locks.iter().filter(|lock| lock.offered_by == side).count() as Amount,
    }
}

/// `extra_outputs` are those beyond the vault, the other side's balance and the anchor.
pub(crate) const fn commitment_fee(extra_outputs: u64) -> Amount {
    (COMMITMENT_VBYTES + extra_outputs * OUTPUT_VBYTES) * PREPAID_FEE_RATE
}

/// The host's second stage shows no preimages, and the host has coins to bump it with.
pub(crate) const HOST_SECOND_STAGE_FEE: Amount = SECOND_STAGE_VBYTES * PREPAID_FEE_RATE;

/// How a split is paid for. It has no deadline, so it pays the usual rate.
#[derive(Clone, Copy)]
pub(crate) struct SplitFees {
    /// All that the reserve puts in.
    pub from_reserve: Amount,
    /// What the reserve adds to each hold's output.
    pub lock_spend_fee: Amount,
    /// What is left for the holds to pay between them, when there are hundreds.
    pub from_holds: Amount,
}

impl SplitFees {
    pub fn new(kind: ChannelKind, holds: usize, claims: usize) -> Self {
        let holds = holds as u64;
        // The holds' seal in the commitment is paid from the same budget.
        let seal = if kind.seals_holds() { OUTPUT_VBYTES * PREPAID_FEE_RATE } else { 0 };
        let budget = BUDGET - seal;
        let fee = (SPLIT_VBYTES + holds * OUTPUT_VBYTES) * USUAL_FEE_RATE;
        let affordable = fee + holds * LOCK_SPEND_FEE <= budget;
        let (budget, lock_spend_fee) = match kind {
            _ if affordable => (budget, LOCK_SPEND_FEE),
            ChannelKind::PrepaidPhone => {
                let budget = budget + MAX_CLAIM_LOCKS.saturating_sub(claims) as u64 * BUDGET;
                let share = budget.saturating_sub(fee) / holds;
                (budget, share.min(HOLD_INPUT_FEE + HOLDS_MARGIN / holds))
            }
            _ => (budget, 0),
        };
        Self {
            from_reserve: fee.min(budget) + holds * lock_spend_fee,
            lock_spend_fee,
            from_holds: fee.saturating_sub(budget),
        }
    }

    /// The output of a hold of `amount`, among holds that add up to `total`.
    pub fn hold_value(&self, amount: Amount, total: Amount) -> Amount {
        if self.from_holds == 0 {
            return amount + self.lock_spend_fee;
        }
        let share =
            (u128::from(amount) * u128::from(self.from_holds)).div_ceil(total.max(1).into());
        amount.saturating_sub(share.try_into().unwrap_or(Amount::MAX))
    }
}
