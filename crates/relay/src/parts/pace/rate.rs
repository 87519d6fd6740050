//! How fast work may start. The rate halves while turns are slow or inputs queue, and else doubles.

use crate::timing::{DOUBLING_MS, OVERLOAD_PAUSE_US, STRAINED_MS, WAVE_MS};

/// What starting costs in the end, at the very least: a greeting or an update, and each payment. The
/// real cost shows only a round trip later, and these bound what can be started before that.
const START_US: u64 = 200;
const PAYMENT_US: u64 = 20;
const BURST_US: u64 = 20_000;
const MAX_DOUBLINGS: u64 = 6;
/// However slow turns are, each may start so many. A relay that is short of CPU then paces itself:
/// the more it has started, the longer its turns take.
const LEAST_BURST_STARTS: u64 = 8;

#[derive(Default)]
pub(super) struct Rate {
    /// Nothing starts before this.
    free_at_us: u64,
    /// Nor in this turn, however long it takes.
    is_overloaded: bool,
    was_slow: bool,
    strain_ms: u64,
    strained_until_ms: u64,
    turn_ended_ms: u64,
}

impl Rate {
    pub fn on_overload(&mut self, now_ms: u64) {
        self.pause_until(now_ms * 1000 + OVERLOAD_PAUSE_US);
        (self.is_overloaded, self.was_slow) = (true, true);
    }

    pub fn on_slow_turn(&mut self) {
        self.was_slow = true;
    }

    pub fn pause_until(&mut self, at_us: u64) {
        self.free_at_us = self.free_at_us.max(at_us);
    }

    pub fn free_at_us(&self) -> u64 {
        self.free_at_us
    }

    pub fn is_free(&self, now_ms: u64) -> bool {
        !self.is_overloaded && self.free_at_us <= now_ms * 1000
    }

    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }

    pub fn was_strained(&self, now_ms: u64) -> bool {
        now_ms < self.strained_until_ms
    }

    pub fn charge(&mut self, payments: usize, now_ms: u64) {
        let start_us = START_US << (self.strain_ms / DOUBLING_MS);
        let burst_us = BURST_US.max((LEAST_BURST_STARTS - 1) * start_us);
        self.pause_until((now_ms * 1000).saturating_sub(burst_us));
        self.free_at_us += start_us + PAYMENT_US * payments as u64;
    }

    pub fn end_turn(&mut self, now_ms: u64) {
        // The relay may have been idle for most of a longer time, or stalled.
        let passed_ms = now_ms.saturating_sub(self.turn_ended_ms).min(DOUBLING_MS);
        self.strain_ms = match self.was_slow {
            true => (self.strain_ms + passed_ms).min(MAX_DOUBLINGS * DOUBLING_MS),
            false => self.strain_ms.saturating_sub(passed_ms),
        };
        if self.strain_ms >= STRAINED_MS {
            self.strained_until_ms = now_ms + WAVE_MS;
        }
        (self.is_overloaded, self.was_slow, self.turn_ended_ms) = (false, false, now_ms);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_long_overload_work_starts_a_little_at_a_time() {
        let mut rate = Rate::default();
        let mut starts_after = |turns_ms: std::ops::Range<u64>, is_overloaded: bool| {
            for now_ms in turns_ms.clone().step_by(100) {
                is_overloaded.then(|| rate.on_overload(now_ms));
                rate.end_turn(now_ms);
            }
            let now_ms = turns_ms.end;
            let start = || rate.is_free(now_ms).then(|| rate.charge(0, now_ms));
            std::iter::from_fn(start).count()
        };
        assert_eq!(starts_after(1000..1100, false), 101);
        assert_eq!(starts_after(1100..1200, true), 101);
        assert_eq!(starts_after(1200..3000, true), 7);
        assert_eq!(starts_after(3000..4500, false), 101);
    }

    #[test]
    fn one_stall_is_no_strain_and_a_lasting_overload_is_remembered() {
        let mut rate = Rate::default();
        let mut is_strained = |now_ms, is_overloaded: bool| {
            is_overloaded.then(|| rate.on_overload(now_ms));
            rate.end_turn(now_ms);
            rate.was_strained(now_ms)
        };
        assert!(!is_strained(5000, true) && !is_strained(5300, false));
        assert!(!is_strained(5600, true) && is_strained(5900, true));
        assert!(is_strained(15_000, false) && !is_strained(20_000, false));
    }
}
