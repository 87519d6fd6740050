//! How new the relay's height is. A block or a heartbeat may have waited in a queue for any time,
//! so only the answer to a question of the relay's own can tell (R21).

use tallyfern_wire::Height;

use crate::Relay;
use crate::relay::Timer;

/// The tip is read about each second. Past this, the relay's height may be old.
const FRESH_MS: u64 = 4000;
const STEADY_BLOCKS: Height = 30;
/// A read with no answer by then has failed.
pub(crate) const READ_MS: u64 = 2000;

/// One read is under way at a time, and is named by when it was asked.
#[derive(Default)]
pub(crate) struct TipReads {
    is_wanted: bool,
    asked_ms: Option<u64>,
    /// An answer whose block the relay has yet to read.
    ahead: Option<(u64, Height)>,
    /// The relay has every block that existed at this time.
    whole_at_ms: Option<u64>,
    highest_read: Height,
    /// When it last read a block of a backlog, over a link that was good enough for reads.
    caught_up_ms: Option<u64>,
    /// The last read failed, or its answer was too old to use.
    has_failed: bool,
    /// How many blocks it has seen come since it began to lead, and when the last came.
    new_blocks: (Height, u64),
}

impl TipReads {
    pub fn want(&mut self) {
        self.is_wanted = true;
    }

    /// A slow link brings blocks in backlogs too, and never a fresh height.
    pub fn on_backlog(&mut self, now_ms: u64) {
        if self.has_failed {
            self.want();
        } else {
            self.caught_up_ms = Some(now_ms);
        }
    }

    fn on_answer(&mut self, asked_ms: u64, now_ms: u64, tip: Option<Height>) {
        self.has_failed = tip.is_none() || now_ms > asked_ms + FRESH_MS;
        self.ahead = tip.map(|tip| (asked_ms, tip)).or(self.ahead);
    }

    pub fn on_new_block(&mut self, now_ms: u64) {
        self.new_blocks = (self.new_blocks.0.saturating_add(1), now_ms);
    }

    /// Its height is fresh, or on the way there. No other leader would be there sooner.
    pub fn hears_chain(&self, now_ms: u64) -> bool {
        self.whole_at_ms.max(self.caught_up_ms).is_some_and(|at_ms| now_ms <= at_ms + FRESH_MS)
    }

    pub fn on_chain_lost(&mut self) {
        (self.ahead, self.whole_at_ms) = (None, None);
    }

    pub fn on_height(&mut self, height: Height) {
        self.highest_read = self.highest_read.max(height);
        let reached = self.ahead.take_if(|(_, tip)| *tip <= height);
        self.whole_at_ms = self.whole_at_ms.max(reached.map(|(asked_ms, _)| asked_ms));
    }
}

impl Relay {
    /// Locks are offered only on a fresh height, or they might leave no time (R2).
    pub(crate) fn is_fresh(&self) -> bool {
        self.chain.tip.whole_at_ms.is_some_and(|at_ms| self.now_ms <= at_ms + FRESH_MS)
    }

    /// Whether the rush after a start is over, and blocks keep coming.
    pub(crate) fn is_steady(&self) -> bool {
        let (blocks, last_ms) = self.chain.tip.new_blocks;
        blocks >= STEADY_BLOCKS && self.now_ms <= last_ms + 3 * self.settings.directory.block_ms
    }

    /// The lowest that the chain can be. In mid-reorg the relay's own height is lower still.
    pub(crate) fn lowest_tip(&self) -> Height {
        self.chain.tip.highest_read.max(self.height())
    }

    /// The highest that the chain should be by now, if the relay can tell without asking.
    pub(crate) fn highest_tip(&self) -> Option<Height> {
        let known = self.chain.tip.ahead.map_or(0, |(_, tip)| tip).max(self.height());
        let unheard = FRESH_MS.div_ceil(self.settings.directory.block_ms.max(1)) as Height;
        (self.is_fresh() && !self.chain.is_catching_up).then_some(known + unheard)
    }

    pub(crate) fn on_tip(&mut self, asked_ms: u64, tip: Option<Height>) {
        let height = self.height();
        self.chain.tip.on_answer(asked_ms, self.now_ms, tip);
        if tip.is_some() {
            self.chain.tip.on_height(height);
        }
        if self.chain.tip.asked_ms.take_if(|it| *it == asked_ms).is_some() {
            self.judge_releases(tip);
        }
    }

    pub(crate) fn give_up_late_read(&mut self) {
        if let Some(asked_ms) = self.chain.tip.asked_ms
            && self.is_due(asked_ms + READ_MS, Timer::Tip)
        {
            self.on_tip(asked_ms, None);
        }
    }

    /// Last in a turn, so that one read serves all of the turn's releases.
    pub(crate) fn read_tip_if_wanted(&mut self) {
        let reads = &mut self.chain.tip;
        if reads.asked_ms.is_none() && std::mem::take(&mut reads.is_wanted) {
            reads.asked_ms = Some(self.now_ms);
            self.turn.read_tip = reads.asked_ms;
            self.releases.on_tip_asked();
            self.is_due(self.now_ms + READ_MS, Timer::Tip);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A block of a backlog comes each second, and the reads end as `has_answer` says.
    fn hears_chain_after_10_s(reads: &mut TipReads, from_ms: u64, has_answer: bool) -> bool {
        for now_ms in (from_ms..).step_by(1000).take(10) {
            reads.on_answer(now_ms - 100, now_ms, has_answer.then_some(1000));
            reads.on_backlog(now_ms);
        }
        reads.hears_chain(from_ms + 10_000)
    }

    #[test]
    fn a_backlog_counts_as_the_chain_only_while_reads_are_answered() {
        let mut reads = TipReads::default();
        assert!(hears_chain_after_10_s(&mut reads, 1000, true));
        assert!(!hears_chain_after_10_s(&mut reads, 11_000, false));
        assert!(reads.is_wanted, "it would never learn that the link is back");
        assert!(hears_chain_after_10_s(&mut reads, 21_000, true));
    }
}
