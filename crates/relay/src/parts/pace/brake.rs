//! How fast work may start. It is the relay's only limit on that.
//!
//! A phone that waits in line sends next to nothing. One that has been let in and is not served
//! repeats itself, dials again, and turns to its towers (R19), and the servers' TCP gives way to all
//! that. So next to nothing starts while commits or the chain are late, and the rate then returns by
//! steps. While the relay or its towers are short of CPU, the rate falls until they keep up.

use super::lateness::Level;
use super::load::Load;
use crate::timing::WAKES_WORK_MS;

/// What starting costs in the end, at the very least: a greeting or an update, and each payment. The
/// real cost shows only a round trip later, and these bound what can be started before that.
const START_US: u64 = 200;
const PAYMENT_US: u64 = 20;
/// Between starts while the line is stopped. Some must go on, or no commit would show the trouble's end.
const TRICKLE_US: u64 = 500_000;
/// The least starts a second that the network is taken to have carried, as a new leader does not know.
const LEAST_GUESS: f64 = 100.0;
/// The same for towers that have a backlog, which shows what they can take.
const LEAST_TOWERS_GUESS: f64 = 4.0;
/// A new leader's first burst of starts counts as if it had taken this share of `WAKES_WORK_MS`.
const LEAST_SEEN: f64 = 0.4;
/// Slow turns leave so many starts a second, as a machine may be slow whatever starts.
const LEAST_SWAMPED: f64 = 80.0;
/// What a stop leaves of the rate, once in `CUT_EVERY_MS` at most. The first such time has no cut, as
/// machines stand still for a moment whatever starts.
const CUT: f64 = 0.7;
const CUT_EVERY_MS: u64 = 1000;
/// The least that all cuts leave of the rate before the trouble.
const FLOOR: f64 = 0.35;
/// The share that the rate loses in a second of queueing.
const EASING: f64 = 0.3;
/// A queue that outlasts so many such seconds is of others' making, as on a busy machine. Relays with
/// no brake on bear it, and one that eased further would only leave its share to them.
const LONGEST_EASING_S: f64 = 1.5;
/// And in a second of the towers' backlog, which has lowered it at once as well. Any more, and it swings.
const TOWERS_EASING: f64 = 0.12;
/// The share that it gains in a second, at first and at most. Most of a wake's packets come a second
/// after its start, so quick growth overshoots.
const GROWTH: (f64, f64) = (0.1, 0.25);
/// After so many seconds with no queue the limit is far off, and each further one adds this to the growth.
const HASTE: (f64, f64) = (2.0, 0.05);
/// So much time's worth may start at once, up to so many.
const BURST: (u64, u64) = (50_000, 100);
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
    /// How much of the time that `recent` covers has been looked at. A new leader has seen little.
    seen: f64,
    looked_at_ms: u64,
    started_at_us: u64,
    free_at_us: u64,
    /// See [`Load::share`].
    share: f64,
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
    /// This stop has had no cut yet.
    owes_cut: bool,
    /// Since the last long spell with no queue.
    eased_s: f64,
    /// Since the last queue.
    prompt_s: f64,
    ends_at_ms: u64,
}

impl Brake {
    /// Call it at each turn.
    pub fn look(&mut self, level: Level, load: &Load, has_line: bool, now_ms: u64) {
        let last_ms = std::mem::replace(&mut self.looked_at_ms, now_ms);
        let passed_ms = now_ms.saturating_sub(last_ms).min(LONGEST_STEP_MS);
        let kept = 1.0 - passed_ms as f64 / WAKES_WORK_MS as f64;
        (self.recent, self.seen) = (self.recent * kept, 1.0 - (1.0 - self.seen) * kept);
        self.share = load.share();
        if level == Level::Late || load.is_swamped() {
            self.put_on(now_ms);
        } else if load.has_long_backlog() {
            self.put_on_at(LEAST_TOWERS_GUESS, now_ms);
        }
        let Some(limit) = &mut self.limit else { return };
        let (passed_s, holds_back) =
            (passed_ms as f64 / 1000.0, has_line && self.free_at_us > last_ms * 1000);
        limit.note(level, self.recent, passed_s, now_ms);
        match level {
            Level::Late => {}
            _ if load.is_swamped() && limit.rate > LEAST_SWAMPED => limit.ease(EASING, passed_s),
            Level::Queueing if limit.eased_s < LONGEST_EASING_S => limit.ease(EASING, passed_s),
            _ if load.has_long_backlog() => limit.ease(TOWERS_EASING, passed_s),
            _ if holds_back => limit.grow(passed_s),
            Level::Prompt | Level::Borne | Level::Queueing => {}
        }
        if holds_back {
            limit.ends_at_ms = now_ms + LIFTED_AFTER_MS;
        }
        self.limit.take_if(|it| it.ends_at_ms <= now_ms);
    }

    /// At the rate of late, unless it is on already.
    pub fn put_on(&mut self, now_ms: u64) {
        self.put_on_at(LEAST_GUESS, now_ms);
    }

    fn put_on_at(&mut self, least_rate: f64, now_ms: u64) {
        let rate = (self.recent / self.seen.max(LEAST_SEEN)).max(least_rate);
        let may_cut_at_ms = now_ms + CUT_EVERY_MS;
        let new = Limit { began_ms: now_ms, before: rate, rate, may_cut_at_ms, ..Limit::default() };
        self.limit.get_or_insert(new).ends_at_ms = now_ms + LIFTED_AFTER_MS;
    }

    /// Whether or not it is on.
    pub fn pause_until(&mut self, at_us: u64) {
        self.free_at_us = self.free_at_us.max(at_us);
    }

    /// The starts a second that it allows while the line is not stopped.
    pub fn rate(&self) -> Option<u32> {
        self.limit.as_ref().map(|it| it.rate as u32)
    }

    pub fn on_since_ms(&self) -> Option<u64> {
        self.limit.as_ref().map(|it| it.began_ms)
    }

    pub fn free_at_us(&self) -> u64 {
        let is_stopped = self.limit.as_ref().is_some_and(|it| it.is_stopped);
        self.free_at_us.max(if is_stopped { self.started_at_us + TRICKLE_US } else { 0 })
    }

    pub fn charge(&mut self, payments: usize, now_ms: u64) {
        self.recent += 1000.0 / WAKES_WORK_MS as f64;
        self.started_at_us = now_ms * 1000;
        let gap_us = self.limit.as_ref().map_or(0, |it| (1e6 / (it.rate * self.share)) as u64);
        let gap_us = gap_us.clamp(START_US, TRICKLE_US);
        let earliest_us = self.started_at_us.saturating_sub(BURST.0.min(BURST.1 * gap_us));
        let owed_us = self.free_at_us.clamp(earliest_us, (now_ms + MOST_OWED_MS) * 1000);
        self.free_at_us = owed_us + gap_us.max(START_US + PAYMENT_US * payments as u64);
    }
}

impl Limit {
    fn floor(&self) -> f64 {
        self.before * FLOOR
    }

    fn note(&mut self, level: Level, recent: f64, passed_s: f64, now_ms: u64) {
        let was_stopped = std::mem::replace(&mut self.is_stopped, level == Level::Late);
        self.prompt_s = match level {
            Level::Prompt => self.prompt_s + passed_s,
            Level::Borne => (self.prompt_s - passed_s).max(0.0),
            Level::Queueing | Level::Late => 0.0,
        };
        self.eased_s = match level {
            Level::Queueing => self.eased_s + passed_s,
            _ if self.prompt_s >= HASTE.0 => 0.0,
            _ => self.eased_s,
        };
        // A rate that has hardly been used says nothing of the network's limit.
        self.owes_cut =
            self.is_stopped && if was_stopped { self.owes_cut } else { recent > self.floor() };
        if self.owes_cut && self.may_cut_at_ms <= now_ms {
            self.owes_cut = false;
            // A rate that has grown may be far above what has been started yet.
            self.rate = (self.rate.min(recent.max(self.before)) * CUT).max(self.floor());
            self.may_cut_at_ms = now_ms + CUT_EVERY_MS;
        }
    }

    fn ease(&mut self, easing: f64, passed_s: f64) {
        self.rate = (self.rate * (1.0 - easing * passed_s)).max(self.floor());
        self.prompt_s = 0.0;
    }

    fn grow(&mut self, passed_s: f64) {
        let haste = (HASTE.1 * (self.prompt_s - HASTE.0).max(0.0)).min(GROWTH.1 - GROWTH.0);
        let base = self.rate.max(self.before);
        self.rate += (base * GROWTH.0 + base.max(LEAST_GUESS) * haste) * passed_s;
    }
}
