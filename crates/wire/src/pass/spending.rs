//! What a wallet has paid within the last day. Blocks measure that, as all relays agree on them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Amount, Height};

/// Sums are stored by it, so it is the same at any pace of the chain.
const HOUR_BLOCKS: Height = 1800;
const DAY_MS: u64 = 86_400_000;

/// An hour at the usual 2 s a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hour(u32);

/// The hours in which a payment still counts: the present one, and as many before it as make a day.
#[derive(Clone, Copy)]
pub struct Day {
    first: Hour,
    last: Hour,
}

impl Day {
    pub fn up_to(height: Height, block_ms: u64) -> Self {
        let hours = DAY_MS.div_ceil(block_ms.max(1).saturating_mul(HOUR_BLOCKS.into())) as u32;
        let last = height / HOUR_BLOCKS;
        Self { first: Hour(last.saturating_sub(hours)), last: Hour(last) }
    }

    pub fn last_hour(self) -> Hour {
        self.last
    }

    pub fn counts(self, hour: Hour) -> bool {
        hour >= self.first
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spending(BTreeMap<Hour, Amount>);

impl Spending {
    pub fn within(&self, day: Day) -> Amount {
        self.0.range(day.first..).fold(0, |sum, (_, &it)| it.saturating_add(sum))
    }

    pub fn add(&mut self, hour: Hour, amount: Amount) {
        let sum = self.0.entry(hour).or_default();
        *sum = sum.saturating_add(amount);
    }

    pub fn has_any_before(&self, day: Day) -> bool {
        self.0.first_key_value().is_some_and(|(&hour, _)| !day.counts(hour))
    }

    pub fn forget_before(&mut self, day: Day) {
        self.0.retain(|&hour, _| day.counts(hour));
    }

    pub fn take_back(&mut self, hour: Hour, amount: Amount) {
        self.0.entry(hour).and_modify(|sum| *sum = sum.saturating_sub(amount));
        self.0.retain(|_, sum| *sum > 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payment_counts_for_a_whole_day_and_is_then_forgotten_at_any_pace_of_the_chain() {
        for block_ms in [2000, 500, 10] {
            let (mut spent, day) = (Spending::default(), (DAY_MS / block_ms) as Height);
            let at = |height| Day::up_to(height, block_ms);
            spent.add(at(1799).last_hour(), 5);
            spent.add(at(1800).last_hour(), 20);
            spent.take_back(at(1800).last_hour(), 10);
            assert_eq!([1799, 1800, 3600].map(|it| spent.within(at(it + day))), [15, 10, 0]);
            assert!(spent.has_any_before(at(1800 + day)));
            spent.forget_before(at(1800 + day));
            assert_eq!(spent.0.len(), 1);
        }
    }
}
