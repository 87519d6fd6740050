//! Which sets of holds leave a split that can pay its fee. The phone's balance is behind it (R9).

use tallyfern_wire::Amount;
use tallyfern_wire::chain::USUAL_FEE_RATE;
use tallyfern_wire::channel::ChannelKind;

use crate::tx::fees::{OUTPUT_VBYTES, SplitFees};

/// A smaller hold does not pay for its own output.
pub const SMALL_HOLD: Amount = OUTPUT_VBYTES * USUAL_FEE_RATE;

/// Whether the split of exactly these holds pays its fee. A splice may add a seal, so that counts.
pub fn split_is_paid(holds: impl IntoIterator<Item = Amount>) -> bool {
    let add = |(count, total): (usize, Amount), hold| (count + 1, total.saturating_add(hold));
    let (count, total) = holds.into_iter().fold((0, 0), add);
    SplitFees::new(ChannelKind::Phone, count, 0).from_holds <= total
}

/// Whether a channel of the newest kind would pay more for the spends of so many holds.
pub fn need_prepaid_kind(kind: ChannelKind, holds: usize) -> bool {
    let [has, would] = [kind, ChannelKind::PrepaidPhone].map(|it| SplitFees::new(it, holds, 0));
    has.lock_spend_fee < would.lock_spend_fee
}

/// Whether it does so whichever of them remain, as the host chooses that.
pub fn every_split_is_paid(holds: impl IntoIterator<Item = Amount>) -> bool {
    split_is_paid(holds.into_iter().filter(|&hold| hold < SMALL_HOLD))
}
