//! Late rungs: spends that pay a flood's fee out of their own output, and need nobody's coin.
//!
//! That fee can be the phone's money, and a colluding tower has every rung. So a late rung is valid
//! only in a window's last blocks, when towers' coins have had all the others.

use tallyfern_wire::Amount;
use tallyfern_wire::chain::USUAL_FEE_RATE;
use tallyfern_wire::channel::{ChannelKind, ClaimLock};

use super::fees::BUDGET;
use super::scripts::Wait;

/// At this rate, the reserve in a cheat's vault still pays for the penalty.
const FEE_RATE: Amount = 360 * USUAL_FEE_RATE;
/// Leaves 28 blocks of a claim window, and 56 of a penalty window.
const WINDOW_PARTS: u16 = 32;

pub(crate) fn has_late_rungs(kind: ChannelKind) -> bool {
    kind.has_bell()
}

/// A smaller lock could not double its budget, and is not worth the signatures.
pub(crate) fn has_late_claim(kind: ChannelKind, claim: &ClaimLock) -> bool {
    has_late_rungs(kind) && claim.amount >= 2 * BUDGET
}

/// Of an output of `value`, at most the budget and half of the rest.
pub(crate) fn late_fee(value: Amount, vbytes: u64) -> Amount {
    (value - value.saturating_sub(BUDGET).div_ceil(2)).min(vbytes * FEE_RATE)
}

/// For an output that the other side can take after `theirs`.
pub(crate) fn late_wait(theirs: Wait) -> Wait {
    let lead = (theirs.blocks / WINDOW_PARTS).max(1);
    Wait {
        until: theirs.until.saturating_sub(lead.into()),
        blocks: theirs.blocks.saturating_sub(lead),
    }
}
