//! Whether the servers' own packets queue or get lost, as the relay's commits and reads of the chain
//! show it. Only what the relay times itself counts, so no phone or peer has a say.
//!
//! A long way, slow disks and jitter are none of the callers' making. The way is the least time of
//! late, the replicas report their disks, and jitter is learnt. As in CoDel, a queue differs from
//! jitter in that it leaves no commit quick.

use crate::timing::TIP_FRESH_MS;

/// Beyond the usual time and its jitter, this much is the first sign of a queue.
const QUEUED_MS: u64 = 40;
const LATE_COMMIT_MS: u64 = 100;
/// No jitter excuses this, as phones would turn to their towers.
const STALLED_COMMIT_MS: u64 = 1000;
/// One lost packet makes a commit so much later, and says nothing of the next.
const RESEND_MS: u64 = 200;
/// A queue stands once so many commits in a row have not been quick.
const STANDING_COMMITS: u32 = 8;
/// Jitter that has ended is forgotten after one or two of these.
const JITTER_PERIOD_MS: u64 = 4000;
/// After one or two of these, it is the way that has become longer. A jam must not outlast one.
const WAY_PERIOD_MS: u64 = 30_000;
/// And sooner if the line has been stopped for this long, and these many commits in a row are alike.
const STEADY: (u64, usize) = (4000, 4);
/// A new leader may have been elected in a queue, and takes its way for no longer than this.
const FIRST_WAY_MS: u64 = 100;

/// Late reads count as a queue for the first of these, if none was late for the second before them.
const LATE_READS_MS: (u64, u64) = (2000, 3000);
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
    commits: Commits,
    reads: Reads,
    late_since_ms: Option<u64>,
}

impl Lateness {
    pub fn on_commit(&mut self, took_ms: u64, now_ms: u64) {
        let has_stood_still = self.late_since_ms.is_some_and(|ms| ms + STEADY.0 <= now_ms);
        self.commits.note(took_ms, has_stood_still, now_ms);
    }

    pub fn on_towers_answered(&mut self, now_ms: u64) {
        self.reads.served_ms = Some(now_ms);
    }

    /// The next commit has been awaited for `awaited_ms`.
    pub fn look(&mut self, awaited_ms: u64, delays: Delays, now_ms: u64) -> Level {
        self.commits.delays = delays;
        let level = self.commits.judge(awaited_ms).max(self.reads.judge(delays.chain_ms, now_ms));
        self.late_since_ms = (level == Level::Late).then(|| self.late_since_ms.unwrap_or(now_ms));
        level
    }
}

#[derive(Default)]
struct Commits {
    /// What the last ones took, the latest first. Each began after the one before it had ended.
    took_ms: [u64; STEADY.1],
    delays: Delays,
    way: Recent,
    jitter: Jitter,
}

impl Commits {
    fn note(&mut self, took_ms: u64, has_stood_still: bool, now_ms: u64) {
        self.took_ms.rotate_right(1);
        self.took_ms[0] = took_ms;
        if has_stood_still && self.took_ms.iter().all(|ms| ms.abs_diff(took_ms) <= took_ms / 5) {
            self.way = Recent::default();
        } else if self.way.best(u64::min).is_none() {
            self.way.note(FIRST_WAY_MS, u64::min, WAY_PERIOD_MS, now_ms);
        }
        self.way.note(took_ms, u64::min, WAY_PERIOD_MS, now_ms);
        self.jitter.note(took_ms.saturating_sub(self.usual_ms()), now_ms);
    }

    fn usual_ms(&self) -> u64 {
        let way_ms = self.way.best(u64::min).unwrap_or(STALLED_COMMIT_MS);
        // A turn may wait for one write, and then has its own.
        way_ms.max(self.delays.way_ms + 2 * self.delays.disks_ms)
    }

    fn judge(&self, awaited_ms: u64) -> Level {
        let took_ms = self.took_ms[0].min(self.took_ms[1]);
        let ms = took_ms.max(awaited_ms.saturating_sub(RESEND_MS)).saturating_sub(self.usual_ms());
        if ms < QUEUED_MS {
            Level::Prompt
        } else if ms < STALLED_COMMIT_MS && self.jitter.explains(ms) {
            Level::Borne
        } else if ms < LATE_COMMIT_MS {
            Level::Queueing
        } else {
            Level::Late
        }
    }
}

/// How late commits are between quick ones. A queue teaches it nothing, as it leaves none quick.
#[derive(Default)]
struct Jitter {
    peaks: Recent,
    /// Since the last quick commit: how many others, and the latest of them.
    spell: (u32, u64),
}

impl Jitter {
    fn ms(&self) -> u64 {
        self.peaks.best(u64::max).unwrap_or(0)
    }

    fn note(&mut self, late_ms: u64, now_ms: u64) {
        let (known_ms, (commits, peak_ms)) = (self.ms(), self.spell);
        if late_ms >= QUEUED_MS + known_ms / 2 {
            self.spell = (commits.saturating_add(1), peak_ms.max(late_ms));
            return;
        }
        let is_jitter = commits < STANDING_COMMITS && peak_ms < STALLED_COMMIT_MS;
        let most_ms = if is_jitter { 2 * known_ms + QUEUED_MS } else { 0 };
        self.peaks.note(peak_ms.max(late_ms).min(most_ms), u64::max, JITTER_PERIOD_MS, now_ms);
        self.spell = (0, 0);
    }

    fn explains(&self, late_ms: u64) -> bool {
        self.spell.0 < STANDING_COMMITS && late_ms < QUEUED_MS + self.ms()
    }
}

#[derive(Default)]
struct Reads {
    /// When they began to be late now and then, and when one last was.
    late_ms: Option<(u64, u64)>,
    /// When a quorum of towers last answered a phone.
    served_ms: Option<u64>,
}

impl Reads {
    fn judge(&mut self, late_ms: u64, now_ms: u64) -> Level {
        if late_ms < QUEUED_MS {
            return Level::Prompt;
        }
        let goes_on = self.late_ms.filter(|&(_, last_ms)| now_ms < last_ms + LATE_READS_MS.1);
        let since_ms = goes_on.map_or(now_ms, |(since_ms, _)| since_ms);
        self.late_ms = Some((since_ms, now_ms));
        // Towers that answer so long into a silence have the chain, and payees can be paid.
        let ago_ms = self.served_ms.map(|served_ms| now_ms.saturating_sub(served_ms));
        let serves = ago_ms.is_some_and(|ms| ms < TIP_FRESH_MS && ms + TIP_FRESH_MS < late_ms);
        if late_ms >= STALLED_READ_MS && !serves {
            Level::Late
        } else if now_ms < since_ms + LATE_READS_MS.0 {
            Level::Queueing
        } else {
            Level::Borne
        }
    }
}

/// The least or the greatest figure of this period and the last that had any.
#[derive(Default)]
struct Recent {
    periods: [Option<u64>; 2],
    ends_ms: u64,
}

impl Recent {
    fn note(&mut self, figure: u64, pick: fn(u64, u64) -> u64, period_ms: u64, now_ms: u64) {
        if self.ends_ms <= now_ms {
            (self.periods, self.ends_ms) = ([self.periods[1], None], now_ms + period_ms);
        }
        self.periods[1] = Some(self.periods[1].map_or(figure, |it| pick(it, figure)));
    }

    fn best(&self, pick: fn(u64, u64) -> u64) -> Option<u64> {
        self.periods.into_iter().flatten().reduce(pick)
    }
}
