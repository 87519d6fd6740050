//! What a wallet has paid within the last day. Blocks measure that, as all relays agree on them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::deadlines::DEFAULT_EXPIRY_BLOCKS;
use crate::{Amount, Height};

const HOURS_A_DAY: u32 = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hour(u32);

impl Hour {
    pub fn of(height: Height) -> Self {
        Self(height / (DEFAULT_EXPIRY_BLOCKS / HOURS_A_DAY))
    }

    pub fn is_within_day_of(self, now: Self) -> bool {
        self >= now.day_before()
    }

    /// The first that still counts. So a payment counts for 24 to 25 hours.
    fn day_before(self) -> Self {
        Self(self.0.saturating_sub(HOURS_A_DAY))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spending(BTreeMap<Hour, Amount>);

impl Spending {
    pub fn of_last_day(&self, now: Hour) -> Amount {
        self.0.range(now.day_before()..).fold(0, |sum, (_, &it)| it.saturating_add(sum))
    }

    /// It keeps only the day that ends with its latest hour.
    pub fn add(&mut self, hour: Hour, amount: Amount) {
        let sum = self.0.entry(hour).or_default();
        *sum = sum.saturating_add(amount);
        let latest = self.0.last_key_value().map_or(hour, |(&it, _)| it);
        self.0.retain(|&it, _| it >= latest.day_before());
    }

    pub fn add_all(&mut self, other: &Self) {
        other.0.iter().for_each(|(&hour, &amount)| self.add(hour, amount));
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
    fn a_payment_counts_for_a_whole_day_and_is_then_forgotten() {
        let (mut spent, day) = (Spending::default(), DEFAULT_EXPIRY_BLOCKS);
        spent.add(Hour::of(1799), 5);
        spent.add(Hour::of(1800), 20);
        spent.take_back(Hour::of(1800), 10);
        let sums = [1799, 1800, 3600].map(|it| spent.of_last_day(Hour::of(it + day)));
        assert_eq!(sums, [15, 10, 0]);
        (0..100).for_each(|hour| spent.add(Hour(hour), 1));
        assert_eq!(spent.0.len(), 25);
    }
}
