//! How fast work may start while the servers' own packets queue or get lost.
//!
//! A phone that waits in line sends next to nothing. One that has been let in and is not served
//! repeats itself, dials again, and turns to its towers (R19), and the servers' TCP gives way to all
//! that. So next to nothing starts while commits or the chain are late, and the rate then returns by
//! steps.

use super::lateness::Level;
use crate::timing::WAKES_WORK_MS;

/// Between starts while the line is stopped. Some must go on, or no commit would show the trouble's end.
const TRICKLE_US: u64 = 500_000;
/// The least starts a second that the network is taken to have carried, as a new leader does not know.
const LEAST_GUESS: f64 = 100.0;
/// What a stop leaves of the rate, once in `CUT_EVERY_MS` at most.
const CUT: f64 = 0.7;
const CUT_EVERY_MS: u64 = 1000;
/// The least that all cuts leave of the rate before the trouble.
const FLOOR: f64 = 0.35;
/// The share that the rate loses in a second of queueing.
const EASING: f64 = 0.3;
/// The share that it gains in a second, at first and at most. Most of a wake's packets come a second
/// after its start, so quick growth overshoots.
const GROWTH: (f64, f64) = (0.1, 0.25);
/// After so many seconds with no queue the limit is far off, and each further one adds this to the growth.
const HASTE: (f64, f64) = (2.0, 0.05);
const BURST_US: u64 = 50_000;
/// What a wake starts is never held up, and must not put later wakes off for longer than this.
const MOST_OWED_MS: u64 = 300;
/// A longer time between two looks counts as this, as the relay itself may have stood still.
const LONGEST_STEP_MS: u64 = 300;
/// The brake comes off after so long with nothing late and nobody held back.
const LIFTED_AFTER_MS: u64 = 5000;

#[derive(Default)]
pub(super) struct Brake {
    /// Starts a second, of which earlier ones count ever less.
    recent: f64,
    looked_at_ms: u64,
    started_at_us: u64,
    limit: Option<Limit>,
}

#[derive(Default)]
struct Limit {
    began_ms: u64,
    /// The rate until then.
    before: f64,
    rate: f64,
    is_stopped: bool,
    may_cut_at_ms: u64,
    /// Since the last queue.
    prompt_s: f64,
    free_at_us: u64,
    ends_at_ms: u64,
}

impl Brake {
    /// Call it at each turn.
    pub fn look(&mut self, level: Level, has_line: bool, now_ms: u64) {
        let last_ms = std::mem::replace(&mut self.looked_at_ms, now_ms);
        let passed_ms = now_ms.saturating_sub(last_ms).min(LONGEST_STEP_MS);
        self.recent *= 1.0 - passed_ms as f64 / WAKES_WORK_MS as f64;
        if level == Level::Late {
            self.put_on(now_ms);
        }
        let Some(limit) = &mut self.limit else { return };
        let holds_back = has_line && limit.free_at_us > last_ms * 1000;
        limit.adapt(level, (holds_back, self.recent), passed_ms as f64 / 1000.0, now_ms);
        self.limit.take_if(|it| it.ends_at_ms <= now_ms);
    }

    /// At the rate of late, unless it is on already.
    pub fn put_on(&mut self, now_ms: u64) {
        let rate = self.recent.max(LEAST_GUESS);
        let new = Limit { began_ms: now_ms, before: rate, rate, ..Limit::default() };
        self.limit.get_or_insert(new).ends_at_ms = now_ms + LIFTED_AFTER_MS;
    }

    /// The starts a second that it allows while the line is not stopped.
    pub fn rate(&self) -> Option<u32> {
        self.limit.as_ref().map(|it| it.rate as u32)
    }

    pub fn on_since_ms(&self) -> Option<u64> {
        self.limit.as_ref().map(|it| it.began_ms)
    }

    pub fn free_at_us(&self) -> u64 {
        self.limit.as_ref().map_or(0, |limit| match limit.is_stopped {
            true => self.started_at_us + TRICKLE_US,
            false => limit.free_at_us,
        })
    }

    pub fn charge(&mut self, now_ms: u64) {
        self.recent += 1000.0 / WAKES_WORK_MS as f64;
        self.started_at_us = now_ms * 1000;
        if let Some(Limit { rate, free_at_us, .. }) = &mut self.limit {
            let earliest_us = (now_ms * 1000).saturating_sub(BURST_US);
            let owed_us = (*free_at_us).clamp(earliest_us, (now_ms + MOST_OWED_MS) * 1000);
            *free_at_us = owed_us + (1e6 / *rate) as u64;
        }
    }
}

impl Limit {
    fn floor(&self) -> f64 {
        self.before * FLOOR
    }

    fn adapt(
        &mut self,
        level: Level,
        (holds_back, recent): (bool, f64),
        passed_s: f64,
        now_ms: u64,
    ) {
        let was_stopped = std::mem::replace(&mut self.is_stopped, level == Level::Late);
        self.prompt_s = match level {
            Level::Prompt => self.prompt_s + passed_s,
            Level::Borne => (self.prompt_s - passed_s).max(0.0),
            Level::Queueing | Level::Late => 0.0,
        };
        match level {
            // A rate that has hardly been used says nothing of the network's limit.
            Level::Late
                if !was_stopped && self.may_cut_at_ms <= now_ms && recent > self.floor() =>
            {
                // A rate that has grown may be far above what has been started yet.
                self.rate = self.rate.min(recent.max(self.before)) * CUT;
                self.may_cut_at_ms = now_ms + CUT_EVERY_MS;
            }
            Level::Queueing => self.rate *= 1.0 - EASING * passed_s,
            Level::Prompt | Level::Borne if holds_back => {
                let growth = GROWTH.0 + HASTE.1 * (self.prompt_s - HASTE.0).max(0.0);
                self.rate += self.rate.max(self.before) * growth.min(GROWTH.1) * passed_s;
            }
            Level::Late | Level::Prompt | Level::Borne => {}
        }
        self.rate = self.rate.max(self.floor());
        if holds_back {
            self.ends_at_ms = now_ms + LIFTED_AFTER_MS;
        }
    }
}
