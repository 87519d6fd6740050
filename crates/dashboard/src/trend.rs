//! What the relays have done lately, from their leaders' running totals.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use tallyfern_admin::{Bound, Latencies, RelayView};
use tallyfern_wire::RelayId;

pub const SPAN: Duration = Duration::from_secs(300);
/// What counts as now.
pub const MOMENT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    pub saved: u64,
    pub delivered: u64,
    pub refunded: u64,
    pub rejected: u64,
    pub wake_to_paid: Latencies,
    pub waits_in_vain: Latencies,
}

/// Between two rounds of asking.
pub struct Step {
    pub end: Instant,
    pub length: Duration,
    by_relay: BTreeMap<RelayId, Work>,
}

/// One process's lead in one term. Its totals start from zero, but for the ended payments.
type Reign = (u32, u64);

#[derive(Default)]
pub struct Trend {
    last_round: Option<Instant>,
    totals: BTreeMap<RelayId, (Reign, Work)>,
    /// Oldest first.
    pub steps: VecDeque<Step>,
}

impl Trend {
    pub fn record(&mut self, now: Instant, relays: &[RelayView]) {
        self.record_totals(now, relays.iter().filter_map(totals));
    }

    fn record_totals(&mut self, now: Instant, all: impl Iterator<Item = (RelayId, Reign, Work)>) {
        let mut by_relay = BTreeMap::new();
        for (relay, reign, total) in all {
            // The first totals that are seen of a relay may be days old.
            let Some((last_reign, last)) = self.totals.insert(relay, (reign, total)) else {
                continue;
            };
            let Work { delivered, refunded, .. } = last;
            let start = if reign == last_reign {
                last
            } else {
                Work { delivered, refunded, ..Work::default() }
            };
            by_relay.insert(relay, total.since(&start));
        }
        if let Some(start) = self.last_round.replace(now) {
            self.steps.push_back(Step { end: now, length: now - start, by_relay });
        }
        self.steps.retain(|step| now - step.end < SPAN);
    }

    pub fn of(&self, relay: RelayId) -> Work {
        self.steps.iter().filter_map(|step| step.by_relay.get(&relay).copied()).sum()
    }

    /// All relays' work in about the last `span`, and the time that it really covers.
    pub fn within(&self, span: Duration) -> (Work, Duration) {
        let is_recent = |step: &&Step| self.last_round.is_some_and(|now| now - step.end < span);
        let steps = || self.steps.iter().filter(is_recent);
        (steps().filter_map(Step::work).sum(), steps().map(|step| step.length).sum())
    }

    pub fn length(&self) -> Duration {
        self.steps.iter().map(|step| step.length).sum()
    }
}

impl Step {
    /// `None` if no leader answered, which is not the same as no work.
    pub fn work(&self) -> Option<Work> {
        (!self.by_relay.is_empty()).then(|| self.by_relay.values().copied().sum())
    }
}

fn totals(relay: &RelayView) -> Option<(RelayId, Reign, Work)> {
    let (report, leader) = (&relay.replicas[relay.leader?], relay.leader_status()?);
    let work = Work {
        saved: leader.saved,
        delivered: leader.all_time.delivered,
        refunded: leader.all_time.refunded,
        rejected: leader.rejected.values().sum(),
        waits_in_vain: leader.waits_in_vain,
        wake_to_paid: leader.wake_to_paid,
    };
    Some((relay.id, (report.status.as_ref()?.run, report.replica()?.term), work))
}

impl Work {
    pub fn wait(&self, share: f64) -> Option<Bound> {
        self.wake_to_paid.quantile_beside(&self.waits_in_vain, share)
    }

    fn since(&self, earlier: &Self) -> Self {
        Self {
            saved: self.saved.saturating_sub(earlier.saved),
            delivered: self.delivered.saturating_sub(earlier.delivered),
            refunded: self.refunded.saturating_sub(earlier.refunded),
            rejected: self.rejected.saturating_sub(earlier.rejected),
            waits_in_vain: self.waits_in_vain.since(&earlier.waits_in_vain),
            wake_to_paid: self.wake_to_paid.since(&earlier.wake_to_paid),
        }
    }
}

impl std::iter::Sum for Work {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, more| Self {
            saved: sum.saved.saturating_add(more.saved),
            delivered: sum.delivered.saturating_add(more.delivered),
            refunded: sum.refunded.saturating_add(more.refunded),
            rejected: sum.rejected.saturating_add(more.rejected),
            waits_in_vain: sum.waits_in_vain.plus(&more.waits_in_vain),
            wake_to_paid: sum.wake_to_paid.plus(&more.wake_to_paid),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_is_counted_once_through_a_silence_and_a_new_leader_and_then_forgotten() {
        let (mut trend, start) = (Trend::default(), Instant::now());
        let mut round = |second, answer: Option<(u64, u64)>| {
            let totals = answer.map(|(term, delivered)| {
                (RelayId(0), (7, term), Work { delivered, ..Work::default() })
            });
            trend.record_totals(start + Duration::from_secs(second), totals.into_iter());
            trend.within(SPAN).0.delivered
        };
        assert_eq!(round(0, Some((1, 1000))), 0);
        assert_eq!(round(2, Some((1, 1010))), 10);
        assert_eq!(round(4, None), 10);
        assert_eq!(round(6, Some((1, 1015))), 15);
        assert_eq!(round(8, Some((2, 1018))), 18);
        assert_eq!(round(307, Some((2, 1018))), 3);
        assert_eq!(trend.within(MOMENT).0.delivered, 0);
    }

    #[test]
    fn a_new_leaders_own_totals_count_from_zero() {
        let (mut trend, start) = (Trend::default(), Instant::now());
        for (second, term, saved) in [(0, 1, 1000), (2, 1, 1010), (4, 2, 3)] {
            let totals = (RelayId(0), (7, term), Work { saved, ..Work::default() });
            trend.record_totals(start + Duration::from_secs(second), [totals].into_iter());
        }
        assert_eq!(trend.within(SPAN).0.saved, 13);
    }
}
