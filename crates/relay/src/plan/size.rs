//! What a trunk takes from a relay, for what it must carry.

use std::ops::RangeInclusive;

use tallyfern_admin::Tally;
use tallyfern_channel::tx::{MAX_FUNDING_COINS, host_cost, lock_cost, reserve};
use tallyfern_wire::Amount;
use tallyfern_wire::channel::ChannelKind;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::purse::MAX_PURSE_NOTES;

const ANY_TRUNK: ChannelKind = ChannelKind::trunk(0, Margins::LONG);
pub(crate) const TRUNK_RESERVE: Amount = reserve(ANY_TRUNK);
/// A cap is this part of a trunk's balance. A smaller one ties less up, and lets less through at once.
pub(super) const CAP_PART: Amount = 5;
pub(super) const SHORT_CAP_PART: Amount = 7;
/// Covers the fee of a splice with as many coins as a funding takes.
pub(crate) const TOP_UP_FEE: Amount = 6000;
/// The smallest trunk that opens with no payee waiting.
pub(crate) const SMALL: Size = Size { balance: 100_000, cap: 100_000 / CAP_PART };
/// A peer is always granted a small cap, so a trunk with less than this is never taken back.
pub(crate) const ALWAYS_ON_TRUNKS: Amount = SMALL.balance / 2;
/// Amounts that agree in so many of their highest bits count as one, which bounds their number.
const CLASS_BITS: u32 = 4;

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

    /// The one payment that takes as much of a trunk as these do together.
    pub fn as_one(payments: impl Iterator<Item = Amount>) -> Amount {
        payments.reduce(|sum, it| sum.saturating_add(it + lock_cost(ANY_TRUNK))).unwrap_or(0)
    }

    /// The most that this can be for the notes of one sale that add up to `amount`.
    pub fn as_sale(amount: Amount) -> Amount {
        amount + amount.min(MAX_PURSE_NOTES as Amount) * lock_cost(ANY_TRUNK)
    }

    /// The largest payment that a trunk with this cap carries.
    pub fn most_under(cap: Amount) -> Amount {
        (cap / 2).saturating_sub(lock_cost(ANY_TRUNK))
    }
}

/// The most that a trunk takes beside the relay's balance.
pub(super) fn overhead() -> Amount {
    host_cost(ANY_TRUNK, 0, 2 * MAX_FUNDING_COINS)
}

/// The most that a phone's channel with no room takes.
pub(crate) fn opening_cost() -> Amount {
    host_cost(ChannelKind::Phone, 0, 2 * MAX_FUNDING_COINS)
}

/// The amounts that count as one with `amount`.
pub(crate) fn class_of(amount: Amount) -> RangeInclusive<Amount> {
    let shift = (Amount::BITS - amount.leading_zeros()).saturating_sub(CLASS_BITS);
    amount >> shift << shift..=amount | ((1 << shift) - 1)
}

/// The most that one of these amounts, which are of one class, can be.
pub(crate) fn largest_in(Tally { count, amount }: Tally) -> Amount {
    let class = class_of(amount / count);
    (amount - (count - 1) * class.start()).min(*class.end())
}
