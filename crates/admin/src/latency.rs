//! A histogram of waits.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Latencies {
    /// One for each of [`Self::BOUNDS_MS`], and one for all longer waits. They are not cumulative.
    pub counts: [u64; Latencies::BOUNDS_MS.len() + 1],
    pub sum_ms: u64,
}

/// What a histogram can tell of a quantile.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bound {
    AtMostMs(u64),
    OverMs(u64),
}

impl Latencies {
    pub const BOUNDS_MS: [u64; 16] = [
        25, 50, 100, 200, 400, 600, 800, 1000, 1250, 1500, 2000, 3000, 5000, 10_000, 30_000, 60_000,
    ];

    pub fn record(&mut self, wait_ms: u64) {
        self.record_many(wait_ms, 1);
    }

    pub fn record_many(&mut self, wait_ms: u64, count: u64) {
        let bucket = &mut self.counts[Self::BOUNDS_MS.partition_point(|&bound| bound < wait_ms)];
        *bucket = bucket.saturating_add(count);
        self.sum_ms = self.sum_ms.saturating_add(wait_ms.saturating_mul(count));
    }

    pub fn count(&self) -> u64 {
        self.counts.into_iter().fold(0, u64::saturating_add)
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

    /// As [`Self::quantile_ms`], beside waits that were given up after the times in `in_vain`. Each of
    /// those counts as one that has lasted so long, and no more is assumed (Kaplan and Meier).
    pub fn quantile_beside(&self, in_vain: &Self, share: f64) -> Option<Bound> {
        let all = self.plus(in_vain).count();
        let (mut waiting, mut unpaid_share, mut least_ms) = (all, 1.0, 0);
        for (at, (paid, left)) in self.counts.into_iter().zip(in_vain.counts).enumerate() {
            unpaid_share *= 1.0 - paid as f64 / waiting.max(1) as f64;
            waiting = waiting.saturating_sub(paid).saturating_sub(left);
            match Self::BOUNDS_MS.get(at) {
                Some(&bound) if unpaid_share <= 1.0 - share + 1e-9 => {
                    return Some(Bound::AtMostMs(bound));
                }
                Some(&bound) if waiting > 0 => least_ms = bound,
                _ => break,
            }
        }
        (all > 0).then_some(Bound::OverMs(least_ms))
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
    fn a_wait_that_was_given_up_counts_for_as_long_as_it_lasted() {
        let of = |waits: &[(usize, u64)]| {
            let mut all = Latencies::default();
            waits.iter().flat_map(|&(count, ms)| vec![ms; count]).for_each(|ms| all.record(ms));
            all
        };
        let p99 = |paid, in_vain| of(paid).quantile_beside(&of(in_vain), 0.99);
        assert_eq!(p99(&[], &[]), None);
        assert_eq!(p99(&[(3, 90)], &[(1, 25_000)]), Some(Bound::OverMs(10_000)));
        assert_eq!(p99(&[(99, 90)], &[(1, 25_000)]), Some(Bound::AtMostMs(100)));
        assert_eq!(p99(&[(50, 1400)], &[(50, 300)]), Some(Bound::AtMostMs(1500)));
        assert_eq!(p99(&[(1, 70_000)], &[]), Some(Bound::OverMs(60_000)));
    }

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
