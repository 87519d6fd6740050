//! How long releases have lately taken to bring their locks.

use std::collections::BTreeMap;

use tallyfern_wire::RelayId;

/// The last time of each payer's relay.
pub(crate) struct LockTimes(BTreeMap<RelayId, u64>);

impl LockTimes {
    pub(super) fn new(own: RelayId) -> Self {
        Self(BTreeMap::from([(own, 0)]))
    }

    pub fn note(&mut self, relay: RelayId, took_ms: u64) {
        self.0.insert(relay, took_ms);
    }

    /// The lower median of the relays, this one among them. So no single slow relay can raise it.
    pub fn usual_ms(&self) -> u64 {
        let mut times = Vec::from_iter(self.0.values().copied());
        *times.select_nth_unstable((self.0.len() - 1) / 2).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
