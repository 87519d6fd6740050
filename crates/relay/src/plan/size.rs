//! What a trunk takes from a relay, for what it must carry.

use tallyfern_channel::tx::{MAX_FUNDING_COINS, host_cost, lock_cost, reserve};
use tallyfern_wire::Amount;
use tallyfern_wire::channel::ChannelKind;
use tallyfern_wire::deadlines::Margins;

const ANY_TRUNK: ChannelKind = ChannelKind::trunk(0, Margins::LONG);
pub(crate) const TRUNK_RESERVE: Amount = reserve(ANY_TRUNK);
/// A cap is this part of a trunk's balance. A smaller one ties less up, and lets less through at once.
pub(super) const CAP_PART: Amount = 5;
pub(super) const SHORT_CAP_PART: Amount = 7;
/// Covers the fee of a splice with as many coins as a funding takes.
pub(crate) const TOP_UP_FEE: Amount = 6000;
/// The smallest trunk that opens with no payee waiting.
pub(crate) const SMALL: Size = Size { balance: 100_000, cap: 100_000 / CAP_PART };

/// One relay's part in a trunk. The other brings at least the cap (R11).
#[derive(Clone, Copy)]
pub(crate) struct Size {
    pub balance: Amount,
    pub cap: Amount,
}

impl Size {
    /// The least that carries `payment`. Each direction has half of a cap.
    pub fn bare(payment: Amount) -> Self {
        let lock = if payment == 0 { 0 } else { payment + lock_cost(ANY_TRUNK) };
        // A host takes no guest that brings less than the host's reserve.
        Self { balance: (3 * lock + 1).max(TRUNK_RESERVE), cap: 2 * lock }
    }
}

/// The most that a trunk takes beside the relay's balance.
pub(super) fn overhead() -> Amount {
    host_cost(ANY_TRUNK, 0, 2 * MAX_FUNDING_COINS)
}
