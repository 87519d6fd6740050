//! Pauses that double with each failure.

use std::collections::BTreeMap;

#[derive(Clone, Copy)]
pub(crate) struct Backoff {
    first_ms: u64,
    longest_ms: u64,
}

impl Backoff {
    pub const fn between(first_ms: u64, longest_ms: u64) -> Self {
        assert!(0 < first_ms && first_ms <= longest_ms);
        Self { first_ms, longest_ms }
    }

    pub fn doubled_ms(self, times: u32) -> u64 {
        self.first_ms.saturating_mul(2u64.saturating_pow(times)).min(self.longest_ms)
    }

    /// The pause that follows one of `last_ms`, which is 0 before the first.
    pub fn next_ms(self, last_ms: u64) -> u64 {
        (2 * last_ms).clamp(self.first_ms, self.longest_ms)
    }
}

/// From half of `ms` to all of it, so that phones which have failed together part.
pub(crate) fn spread_ms(ms: u64, lot: u8) -> u64 {
    ms / 2 + ms * u64::from(lot) / 512
}

/// The servers that have failed, each with its own pause.
pub(crate) struct Pauses<Server>(BTreeMap<Server, Pause>);

/// They sort by their ends.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Pause {
    until_ms: u64,
    length_ms: u64,
    failures: u32,
}

impl<Server> Default for Pauses<Server> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Server: Ord> Pauses<Server> {
    pub fn of(&self, server: Server) -> Option<Pause> {
        self.0.get(&server).copied()
    }

    pub fn not_before_ms(&self, server: Server) -> u64 {
        self.of(server).map_or(0, |pause| pause.until_ms)
    }

    /// What a call is given. It doubles with each failure, as the link may be slower than was thought.
    pub fn patience_ms(&self, server: Server, patience: Backoff) -> u64 {
        patience.doubled_ms(self.of(server).map_or(0, |pause| pause.failures))
    }

    /// Counts `server` among those that have failed, and puts no call off.
    pub fn doubt(&mut self, server: Server) {
        self.0.entry(server).or_default();
    }

    pub fn on_failure(&mut self, server: Server, backoff: Backoff, now_ms: u64) {
        let pause = self.0.entry(server).or_default();
        pause.length_ms = backoff.next_ms(pause.length_ms);
        pause.until_ms = now_ms + pause.length_ms;
        pause.failures = pause.failures.saturating_add(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_doubles_up_to_its_bound_however_many_failures_there_are() {
        let backoff = Backoff::between(100, 500);
        assert_eq!(
            [0, 1, 2, 3, u32::MAX].map(|it| backoff.doubled_ms(it)),
            [100, 200, 400, 500, 500]
        );
        assert_eq!([0, 100, 400, 500].map(|it| backoff.next_ms(it)), [100, 200, 500, 500]);
    }
}
