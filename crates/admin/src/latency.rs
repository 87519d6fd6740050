//! A histogram of waits.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Latencies {
    /// One for each of [`Self::BOUNDS_MS`], and one for all longer waits. They are not cumulative.
    pub counts: [u64; Latencies::BOUNDS_MS.len() + 1],
    pub sum_ms: u64,
}

impl Latencies {
    pub const BOUNDS_MS: [u64; 16] = [
        25, 50, 100, 200, 400, 600, 800, 1000, 1250, 1500, 2000, 3000, 5000, 10_000, 30_000, 60_000,
    ];

    pub fn record(&mut self, wait_ms: u64) {
        self.counts[Self::BOUNDS_MS.partition_point(|&bound| bound < wait_ms)] += 1;
        self.sum_ms = self.sum_ms.saturating_add(wait_ms);
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// The bound that this share of the waits is within. `u64::MAX` if it is past the last.
    pub fn quantile_ms(&self, share: f64) -> Option<u64> {
        let (rank, mut seen) = ((self.count() as f64 * share).ceil().max(1.0) as u64, 0);
        let bucket = self.counts.iter().position(|count| {
            seen += count;
            seen >= rank
        })?;
        Some(Self::BOUNDS_MS.get(bucket).copied().unwrap_or(u64::MAX))
    }

    pub fn plus(&self, other: &Self) -> Self {
        self.zip(other, u64::saturating_add)
    }

    /// What has been recorded since `earlier`, a copy of the same histogram.
    pub fn since(&self, earlier: &Self) -> Self {
        self.zip(earlier, u64::saturating_sub)
    }

    fn zip(&self, other: &Self, combine: fn(u64, u64) -> u64) -> Self {
        let counts = std::array::from_fn(|at| combine(self.counts[at], other.counts[at]));
        Self { counts, sum_ms: combine(self.sum_ms, other.sum_ms) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_is_never_below_the_true_one() {
        let mut waits = Latencies::default();
        assert_eq!(waits.quantile_ms(0.5), None);
        (0..98).for_each(|_| waits.record(100));
        let earlier = waits;
        [101, 70_000].into_iter().for_each(|wait_ms| waits.record(wait_ms));
        let quantiles = [0.5, 0.99, 1.0].map(|share| waits.quantile_ms(share).unwrap());
        assert_eq!(quantiles, [100, 200, u64::MAX]);
        assert_eq!(waits.since(&earlier).count(), 2);
    }
}
