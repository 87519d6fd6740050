//! How long releases have lately taken to bring their locks.

use std::collections::BTreeMap;

use tallyfern_wire::RelayId;

pub(crate) struct LockTimes {
    /// Of each payer's relay.
    last_ms: BTreeMap<RelayId, u64>,
    /// When the first release went to it since it last answered one.
    asked_ms: BTreeMap<RelayId, u64>,
}

impl LockTimes {
    pub(super) fn new(own: RelayId) -> Self {
        Self { last_ms: BTreeMap::from([(own, 0)]), asked_ms: BTreeMap::new() }
    }

    pub fn note(&mut self, relay: RelayId, took_ms: u64) {
        self.last_ms.insert(relay, took_ms);
    }

    pub fn on_release(&mut self, relay: RelayId, now_ms: u64) {
        self.asked_ms.entry(relay).or_insert(now_ms);
    }

    /// It has locked a payment, or refused to.
    pub fn on_answer(&mut self, relay: RelayId) {
        self.asked_ms.remove(&relay);
    }

    /// How long its locks take now. One that has stalled is likely to stall as long again.
    pub fn expected_ms(&self, relay: RelayId, now_ms: u64) -> u64 {
        let waited_ms = self.asked_ms.get(&relay).map_or(0, |&ms| now_ms.saturating_sub(ms));
        self.last_ms.get(&relay).map_or(0, |&ms| ms).max(2 * waited_ms)
    }

    /// The lower median of the relays, this one among them. So no single slow relay can raise it.
    pub fn usual_ms(&self) -> u64 {
        let mut times = Vec::from_iter(self.last_ms.values().copied());
        *times.select_nth_unstable((self.last_ms.len() - 1) / 2).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_that_sits_on_a_release_is_expected_to_be_slow_until_it_answers() {
        let (mut times, relay) = (LockTimes::new(RelayId(0)), RelayId(1));
        times.note(relay, 100);
        [1000, 1300].into_iter().for_each(|now_ms| times.on_release(relay, now_ms));
        assert_eq!([1040, 1400].map(|now_ms| times.expected_ms(relay, now_ms)), [100, 800]);
        times.on_answer(relay);
        assert_eq!(times.expected_ms(relay, 1400), 100);
    }

    #[test]
    fn only_most_relays_together_make_the_usual_time_long() {
        let mut times = LockTimes::new(RelayId(0));
        let usual = [(1, 900), (2, 50), (3, 60), (1, 900), (2, 700), (3, 800), (2, 40)].map(
            |(relay, took_ms)| {
                times.note(RelayId(relay), took_ms);
                times.usual_ms()
            },
        );
        assert_eq!(usual, [0, 50, 50, 50, 60, 700, 40]);
    }
}
