//! How fast work may start while towers have a backlog.
//!
//! Most of a wake's work comes a second after its greeting, so a rate that only rose and fell with the
//! backlog would swing between a flood and a standstill. This one is a guess at what towers can take,
//! times a factor that falls at once as the backlog grows. The guess follows that factor slowly.

use crate::timing::{
    AIMED_BACKLOG_MS, GUESS_MEMORY_MS, LONGEST_BACKLOG_MS, WAKES_WORK_MS, WAVE_MS,
};

/// Starts a second. Some must go on, or nothing would show that the backlog has ended.
const LEAST_RATE: f64 = 4.0;
/// The factor while there is no backlog.
const HEADROOM: f64 = 1.3;
/// A long backlog is of work that was started earlier, and lowers the guess no faster than this factor.
const LEAST_FOLLOWED: f64 = 0.5;
/// Once what was started at the guess has made no backlog, the guess follows this factor.
const EASED: f64 = 2.75;
const BURST_US: u64 = 100_000;

#[derive(Default)]
pub(super) struct Intake {
    /// Starts a second, of which earlier ones count ever less.
    recent: f64,
    backlog_ms: u64,
    heard_at_ms: u64,
    eased_at_ms: u64,
    limit: Option<Limit>,
    free_at_us: u64,
}

struct Limit {
    guess: f64,
    ends_at_ms: u64,
}

impl Intake {
    /// Call it at each turn.
    pub fn set_backlog(&mut self, backlog_ms: u64, now_ms: u64) {
        let last_ms = std::mem::replace(&mut self.heard_at_ms, now_ms);
        let share = |of_ms| (now_ms.saturating_sub(last_ms) as f64 / of_ms as f64).min(1.0);
        (self.recent, self.backlog_ms) = (self.recent * (1.0 - share(WAKES_WORK_MS)), backlog_ms);
        if self.has_backlog() {
            self.eased_at_ms = now_ms + WAKES_WORK_MS;
        }
        let is_reached = self.limit.is_some() && self.free_at_us > last_ms * 1000;
        if backlog_ms > AIMED_BACKLOG_MS || is_reached {
            let followed = if now_ms < self.eased_at_ms { self.factor() } else { EASED };
            let guess = self.limit.as_ref().map_or(self.recent, |it| it.guess);
            let guess =
                guess * (1.0 + share(GUESS_MEMORY_MS) * (followed.max(LEAST_FOLLOWED) - 1.0));
            self.limit = Some(Limit { guess: guess.max(LEAST_RATE), ends_at_ms: now_ms + WAVE_MS });
        }
        self.limit.take_if(|it| it.ends_at_ms <= now_ms);
    }

    pub fn has_backlog(&self) -> bool {
        self.backlog_ms > 0
    }

    pub fn free_at_us(&self) -> u64 {
        self.free_at_us
    }

    pub fn charge(&mut self, now_ms: u64) {
        self.recent += 1000.0 / WAKES_WORK_MS as f64;
        if let Some(Limit { guess, .. }) = self.limit {
            let start_us = 1e6 / (guess * self.factor()).max(LEAST_RATE);
            // What a wake starts is never held up, and must not put later wakes off for long.
            let owed_us = self.free_at_us.min((now_ms + AIMED_BACKLOG_MS) * 1000);
            self.free_at_us =
                owed_us.max((now_ms * 1000).saturating_sub(BURST_US)) + start_us as u64;
        }
    }

    /// It is 1 at the backlog that is aimed for.
    fn factor(&self) -> f64 {
        let [backlog, aimed, longest] =
            [self.backlog_ms, AIMED_BACKLOG_MS, LONGEST_BACKLOG_MS].map(|ms| ms as f64);
        let falling = HEADROOM / (1.0 + (HEADROOM - 1.0) * backlog / aimed);
        falling * ((longest - backlog) / (longest - aimed)).clamp(0.0, 1.0)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// A wake's work reaches its towers so long after its greeting.
    const LAG_MS: usize = 1000;

    #[derive(Default)]
    struct Model {
        intake: Intake,
        now_ms: u64,
        in_line: f64,
        on_the_way: VecDeque<f64>,
        at_towers: VecDeque<(u64, f64)>,
        longest_ms: u64,
    }

    impl Model {
        /// Gives how many finish in a second, on average.
        fn run(&mut self, seconds: u64, arrivals: f64, capacity: f64) -> f64 {
            let mut finished = 0.0;
            for _ in 0..seconds * 1000 {
                self.now_ms += 1;
                self.in_line += arrivals / 1000.0;
                let backlog_ms = self.at_towers.front().map_or(0, |it| self.now_ms - it.0);
                self.longest_ms = self.longest_ms.max(backlog_ms);
                self.intake.set_backlog(if backlog_ms < 100 { 0 } else { backlog_ms }, self.now_ms);
                let mut started = 0.0;
                while self.in_line >= 1.0 && self.intake.free_at_us() <= self.now_ms * 1000 {
                    self.intake.charge(self.now_ms);
                    (started, self.in_line) = (started + 1.0, self.in_line - 1.0);
                }
                self.on_the_way.push_back(started);
                if self.on_the_way.len() > LAG_MS {
                    let come = self.on_the_way.pop_front().filter(|&it| it > 0.0);
                    self.at_towers.extend(come.map(|it| (self.now_ms, it)));
                }
                let mut time = capacity / 1000.0;
                while let Some((_, work)) = self.at_towers.front_mut().filter(|_| time > 0.0) {
                    let done = work.min(time);
                    (*work, time, finished) = (*work - done, time - done, finished + done);
                    self.at_towers.pop_front_if(|it| it.1 <= 0.0);
                }
            }
            finished / seconds as f64
        }
    }

    #[test]
    fn at_twice_the_capacity_towers_stay_busy_and_no_phone_has_to_turn_to_them() {
        for capacity in [30.0, 200.0, 2000.0] {
            let mut model = Model::default();
            model.run(20, 2.0 * capacity, 4.0 * capacity);
            assert!(model.run(40, 2.0 * capacity, capacity) >= 0.95 * capacity, "{capacity}");
            assert!(model.longest_ms < 2500, "{} ms at {capacity}", model.longest_ms);
        }
    }

    #[test]
    fn the_line_is_gone_soon_after_the_towers_have_time_again() {
        let mut model = Model::default();
        model.run(20, 200.0, 400.0);
        model.run(20, 200.0, 100.0);
        assert!(model.in_line > 1500.0);
        model.run(12, 200.0, 1000.0);
        assert!(model.in_line < 1.0, "{}", model.in_line);
    }
}
