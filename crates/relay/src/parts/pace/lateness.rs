//! Whether the servers' own packets queue or get lost, as the relay's commits and reads of the chain
//! show it. Only what the relay times itself counts, so no phone or peer has a say.
//!
//! A long way, slow disks and jitter are none of the callers' making. The way is the least time of
//! late, the replicas report their disks, and jitter is learnt. As in CoDel, a queue differs from
//! jitter in that it leaves no commit quick.

use crate::timing::TIP_FRESH_MS;

const COMMITS: Limits = Limits { queued_ms: 40, learnt_ms: 15, period_ms: 6000 };
const LATE_COMMIT_MS: u64 = 100;
/// No jitter excuses this, as phones would turn to their towers.
const STALLED_COMMIT_MS: u64 = 1000;
/// One lost packet makes a commit so much later, and says nothing of the next.
const RESEND_MS: u64 = 200;
/// A queue stands once no commit has been quick for one or two of these.
const STANDING_PERIOD_MS: u64 = 1500;
/// After one or two of these, it is the way that has become longer.
const WAY_PERIOD_MS: u64 = 8000;
/// And sooner if the line has been stopped for this long, and these many commits in a row are alike.
const STEADY: (u64, usize) = (4000, 4);
/// A new leader may have been elected in a queue, and takes its way for no longer than this.
const FIRST_WAY_MS: u64 = 100;

const READS: Limits = Limits { queued_ms: 25, learnt_ms: 40, period_ms: 3000 };
/// Anyone can slow the chain, so only this stops the line. Towers stop answering a second later (R13).
const STALLED_READ_MS: u64 = 2000;

/// What a replica times beside the relay's logic.
#[derive(Clone, Copy, Debug, Default)]
pub struct Delays {
    /// The round trip to the furthest other replica, with no queue.
    pub way_ms: u64,
    /// What a write has lately taken on the slowest replica's disk.
    pub disks_ms: u64,
    /// By how much the last read of the tip, or the one under way, is later than usual.
    pub chain_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Level {
    Prompt,
    /// Late, but within the jitter.
    Borne,
    Queueing,
    Late,
}

#[derive(Default)]
pub(super) struct Lateness {
    /// What the last commits took, the latest first. Each began after the one before it had ended.
    commits_ms: [u64; STEADY.1],
    way: Recent,
    standing: Recent,
    commit_jitter: Jitter,
    read_jitter: Jitter,
    late_since_ms: Option<u64>,
    /// When a quorum of towers last answered a phone.
    served_ms: Option<u64>,
    looked_at_ms: u64,
}

impl Lateness {
    pub fn on_commit(&mut self, took_ms: u64, now_ms: u64) {
        self.commits_ms.rotate_right(1);
        self.commits_ms[0] = took_ms;
        let is_steady = self.commits_ms.iter().all(|ms| ms.abs_diff(took_ms) <= took_ms / 5);
        if is_steady && self.late_since_ms.is_some_and(|ms| ms + STEADY.0 <= now_ms) {
            self.way = Recent::default();
        } else if self.way.best(f64::min).is_none() {
            self.way.note(FIRST_WAY_MS.min(took_ms) as f64, f64::min, WAY_PERIOD_MS, now_ms);
        }
        self.way.note(took_ms as f64, f64::min, WAY_PERIOD_MS, now_ms);
        self.standing.note(took_ms as f64, f64::min, STANDING_PERIOD_MS, now_ms);
    }

    pub fn on_towers_answered(&mut self, now_ms: u64) {
        self.served_ms = Some(now_ms);
    }

    /// The next commit has been awaited for `awaited_ms`.
    pub fn look(&mut self, awaited_ms: u64, delays: Delays, now_ms: u64) -> Level {
        let passed_ms = now_ms.saturating_sub(std::mem::replace(&mut self.looked_at_ms, now_ms));
        let step = (passed_ms.min(1000), now_ms);
        let commits = self.judge_commits(awaited_ms, delays, step);
        let level = commits.max(self.judge_reads(delays.chain_ms, step));
        self.late_since_ms = (level == Level::Late).then(|| self.late_since_ms.unwrap_or(now_ms));
        level
    }

    fn judge_commits(&mut self, awaited_ms: u64, delays: Delays, step: (u64, u64)) -> Level {
        let least_ms = |it: &Recent| it.best(f64::min).map(|ms| ms as u64);
        // A turn may wait for one write, and then has its own.
        let way_ms = least_ms(&self.way).unwrap_or(STALLED_COMMIT_MS).max(delays.way_ms);
        let usual_ms = way_ms + 2 * delays.disks_ms;
        let ms = (self.commits_ms[0].min(self.commits_ms[1]))
            .max(awaited_ms.saturating_sub(RESEND_MS))
            .saturating_sub(usual_ms);
        if ms >= STALLED_COMMIT_MS {
            self.commit_jitter.learn(0, COMMITS, step);
            return Level::Late;
        }
        let standing_ms = least_ms(&self.standing).unwrap_or(0).saturating_sub(usual_ms);
        let stands = standing_ms >= COMMITS.queued_ms + self.commit_jitter.ms() * 3 / 4;
        let level = self.commit_jitter.judge(ms, COMMITS);
        self.commit_jitter.learn(if stands { 0 } else { ms }, COMMITS, step);
        match level {
            Level::Prompt => level,
            Level::Borne if !stands => level,
            _ if ms < LATE_COMMIT_MS => Level::Queueing,
            _ => Level::Late,
        }
    }

    fn judge_reads(&mut self, ms: u64, step @ (_, now_ms): (u64, u64)) -> Level {
        if ms < STALLED_READ_MS {
            let level = self.read_jitter.judge(ms, READS);
            self.read_jitter.learn(ms, READS, step);
            return level;
        }
        self.read_jitter.learn(0, READS, step);
        // Towers that answer so long into the silence have the chain, and payees can be paid.
        let ago_ms = self.served_ms.map(|served_ms| now_ms.saturating_sub(served_ms));
        match ago_ms.is_some_and(|ago_ms| ago_ms < TIP_FRESH_MS && ago_ms + TIP_FRESH_MS < ms) {
            true => Level::Prompt,
            false => Level::Late,
        }
    }
}

#[derive(Clone, Copy)]
struct Limits {
    /// Beyond the usual time and its jitter.
    queued_ms: u64,
    /// What the jitter may gain in a second, beside half of itself. A queue grows faster.
    learnt_ms: u64,
    /// Jitter that has ended is forgotten after one or two of these.
    period_ms: u64,
}

#[derive(Default)]
struct Jitter(Recent);

impl Jitter {
    fn ms(&self) -> u64 {
        self.0.best(f64::max).unwrap_or(0.0) as u64
    }

    fn judge(&self, late_ms: u64, limits: Limits) -> Level {
        match late_ms.checked_sub(limits.queued_ms) {
            None => Level::Prompt,
            Some(ms) if ms < self.ms() * 3 / 2 => Level::Borne,
            Some(_) => Level::Queueing,
        }
    }

    fn learn(&mut self, late_ms: u64, limits: Limits, (passed_ms, now_ms): (u64, u64)) {
        let known_ms = self.0.best(f64::max).unwrap_or(0.0);
        let gain_ms = limits.learnt_ms as f64 + known_ms / 2.0;
        let most_ms = known_ms + gain_ms * passed_ms as f64 / 1000.0;
        self.0.note(most_ms.min(late_ms as f64), f64::max, limits.period_ms, now_ms);
    }
}

/// The least or the greatest figure of this period and the last that had any.
#[derive(Default)]
struct Recent {
    periods: [Option<f64>; 2],
    ends_ms: u64,
}

impl Recent {
    fn note(&mut self, figure: f64, pick: fn(f64, f64) -> f64, period_ms: u64, now_ms: u64) {
        if self.ends_ms <= now_ms {
            (self.periods, self.ends_ms) = ([self.periods[1], None], now_ms + period_ms);
        }
        self.periods[1] = Some(self.periods[1].map_or(figure, |it| pick(it, figure)));
    }

    fn best(&self, pick: fn(f64, f64) -> f64) -> Option<f64> {
        self.periods.into_iter().flatten().reduce(pick)
    }
}
