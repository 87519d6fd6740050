//! The offers that the relay has turned down.

use std::collections::BTreeMap;

use tallyfern_admin::Shortage;
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::{Amount, RelayId};

#[derive(Default)]
pub(crate) struct Rejections {
    counts: Vec<(Rejection, u64)>,
    /// Each with the time of its last rejection.
    shortages: BTreeMap<RelayId, (Shortage, u64)>,
}

impl Rejections {
    pub fn count(&mut self, reason: Rejection) {
        match self.counts.iter_mut().find(|it| it.0 == reason) {
            Some((_, count)) => *count += 1,
            None => self.counts.push((reason, 1)),
        }
    }

    /// `at` must be a relay of the directory.
    pub fn on_shortage(&mut self, at: RelayId, amount: Amount, now_ms: u64) {
        let run = self.shortages.get(&at).filter(|it| lasts(it, now_ms));
        let (payments, smallest) = run.map_or((0, amount), |it| (it.0.payments, it.0.smallest));
        let run = Shortage { at, payments: payments + 1, smallest: smallest.min(amount) };
        self.shortages.insert(at, (run, now_ms));
    }

    pub fn by_reason(&self) -> BTreeMap<String, u64> {
        self.counts.iter().map(|(reason, count)| (format!("{reason:?}"), *count)).collect()
    }

    pub fn shortages(&self, now_ms: u64) -> Vec<Shortage> {
        self.shortages.values().filter(|it| lasts(it, now_ms)).map(|it| it.0).collect()
    }
}

fn lasts((_, last_ms): &(Shortage, u64), now_ms: u64) -> bool {
    now_ms < last_ms + Shortage::ENDS_AFTER_MS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_of_shortages_ends_after_a_pause_and_the_next_counts_afresh() {
        let (mut rejections, at) = (Rejections::default(), RelayId(1));
        rejections.on_shortage(at, 100, 0);
        rejections.on_shortage(at, 900, 1000);
        assert_eq!(rejections.shortages(2000), [Shortage { at, payments: 2, smallest: 100 }]);
        let later_ms = 1000 + Shortage::ENDS_AFTER_MS;
        assert_eq!(rejections.shortages(later_ms), []);
        rejections.on_shortage(at, 900, later_ms);
        assert_eq!(rejections.shortages(later_ms), [Shortage { at, payments: 1, smallest: 900 }]);
    }
}
