//! Whether the relay or its towers are short of CPU, as the brake needs to know it.

use crate::timing::{LONGEST_BACKLOG_MS, STRAINED_MS, WAVE_MS};

/// A backlog this long keeps towers busy through a lull, and costs a wake twice as much.
const AIMED_BACKLOG_MS: u64 = 300;
/// Beside the fall towards the longest backlog, one this long halves the rate.
const HALVING_BACKLOG_MS: f64 = 2000.0;
/// A longer time between two turns counts as this, as the relay may have been idle, or stalled once.
const LONGEST_TURN_MS: u64 = STRAINED_MS / 2;
/// So that a long overload is over within a second of its last slow turn.
const MOST_STRAIN_MS: u64 = 3 * STRAINED_MS;

#[derive(Default)]
pub(super) struct Load {
    /// How long most towers keep this relay's frames waiting.
    backlog_ms: u64,
    /// Inputs have been queueing, so nothing starts in this turn, however long it takes.
    is_overloaded: bool,
    was_slow: bool,
    /// The time in slow turns, less that in quick ones.
    strain_ms: u64,
    strained_until_ms: u64,
    turn_ended_ms: u64,
}

impl Load {
    pub fn on_overload(&mut self) {
        (self.is_overloaded, self.was_slow) = (true, true);
    }

    pub fn on_slow_turn(&mut self) {
        self.was_slow = true;
    }

    pub fn set_backlog(&mut self, backlog_ms: u64) {
        self.backlog_ms = backlog_ms;
    }

    pub fn end_turn(&mut self, now_ms: u64) {
        let passed_ms = now_ms.saturating_sub(self.turn_ended_ms).min(LONGEST_TURN_MS);
        self.strain_ms = match self.was_slow {
            true => (self.strain_ms + passed_ms).min(MOST_STRAIN_MS),
            false => self.strain_ms.saturating_sub(passed_ms),
        };
        if self.strain_ms >= STRAINED_MS {
            self.strained_until_ms = now_ms + WAVE_MS;
        }
        (self.is_overloaded, self.was_slow, self.turn_ended_ms) = (false, false, now_ms);
    }

    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }

    /// Most turns have been slow for longer than others take a machine's cores.
    pub fn is_swamped(&self) -> bool {
        self.strain_ms >= 2 * STRAINED_MS
    }

    pub fn was_strained(&self, now_ms: u64) -> bool {
        now_ms < self.strained_until_ms
    }

    pub fn has_backlog(&self) -> bool {
        self.backlog_ms > 0
    }

    pub fn has_long_backlog(&self) -> bool {
        self.backlog_ms > AIMED_BACKLOG_MS
    }

    /// What the towers' backlog leaves of the brake's rate. Most of a wake's work reaches them a second
    /// after its greeting, so a line that only stopped and went would swing between flood and standstill.
    pub fn share(&self) -> f64 {
        let backlog_ms = self.backlog_ms as f64;
        let left = (1.0 - backlog_ms / LONGEST_BACKLOG_MS as f64).max(0.0);
        left / (1.0 + backlog_ms / HALVING_BACKLOG_MS)
    }
}
