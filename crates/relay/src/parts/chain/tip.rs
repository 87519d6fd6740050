//! How new the relay's height is. A block or a heartbeat may have waited in a queue for any time,
//! so only the answer to a question of the relay's own can tell (R21).

use tallyfern_wire::Height;
use tallyfern_wire::payment::Face;

use super::Chain;
use crate::config::Settings;
use crate::timing::{
    LONGEST_TIP_READ_MS, NEAR_CUTOFF_BLOCKS, STEADY_BLOCKS, TIP_FRESH_MS, TIP_READ_MS,
    TOP_UP_BLOCKS,
};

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
    /// How long the last two answers took. One slow answer may be a hiccup.
    round_trips_ms: [u64; 2],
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
        // A later read has overtaken it.
        if self.whole_at_ms.max(self.ahead.map(|(at_ms, _)| at_ms)) > Some(asked_ms) {
            return;
        }
        self.has_failed = tip.is_none() || now_ms > asked_ms + TIP_FRESH_MS;
        if let Some(tip) = tip {
            self.round_trips_ms = [self.round_trips_ms[1], now_ms.saturating_sub(asked_ms)];
            self.ahead = Some((asked_ms, tip));
        }
    }

    fn read_ms(&self) -> u64 {
        let [earlier, last] = self.round_trips_ms;
        (earlier.min(last) * 3 / 2).clamp(TIP_READ_MS, LONGEST_TIP_READ_MS)
    }

    fn fresh_ms(&self) -> u64 {
        self.read_ms() * TIP_FRESH_MS / TIP_READ_MS
    }

    pub fn on_new_block(&mut self, now_ms: u64) {
        self.new_blocks = (self.new_blocks.0.saturating_add(1), now_ms);
    }

    /// Its height is fresh, or on the way there. No other leader would be there sooner.
    pub fn hears_chain(&self, now_ms: u64) -> bool {
        self.whole_at_ms.max(self.caught_up_ms).is_some_and(|at_ms| now_ms <= at_ms + TIP_FRESH_MS)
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

impl Chain {
    pub fn want_tip(&mut self) {
        self.tip.want();
    }

    pub fn hears_chain(&self, now_ms: u64) -> bool {
        self.tip.hears_chain(now_ms)
    }

    /// How long a read is awaited.
    pub fn tip_read_ms(&self) -> u64 {
        self.tip.read_ms()
    }

    /// When the read that is under way was asked.
    pub fn tip_asked_ms(&self) -> Option<u64> {
        self.tip.asked_ms
    }

    /// Tells whether a read is wanted, and can begin.
    pub fn begin_tip_read(&mut self, now_ms: u64) -> bool {
        let begins = self.tip.asked_ms.is_none() && std::mem::take(&mut self.tip.is_wanted);
        if begins {
            self.tip.asked_ms = Some(now_ms);
        }
        begins
    }

    /// Tells whether this ends the read that is under way.
    pub fn on_tip(&mut self, asked_ms: u64, tip: Option<Height>, now_ms: u64) -> bool {
        self.tip.on_answer(asked_ms, now_ms, tip);
        if tip.is_some() {
            self.tip.on_height(self.height());
        }
        self.tip.asked_ms.take_if(|it| *it == asked_ms).is_some()
    }

    pub fn cannot_await_top_up(&self, face: Face, settings: &Settings) -> bool {
        settings.margins().cutoff(face.expiry) <= self.height() + TOP_UP_BLOCKS
    }

    pub fn is_far_from_cutoff(&self, face: Face, settings: &Settings, now_ms: u64) -> bool {
        self.highest_tip(settings, now_ms)
            .is_some_and(|tip| tip + NEAR_CUTOFF_BLOCKS < settings.margins().cutoff(face.expiry))
    }

    /// Locks are offered only on a fresh height, or they might leave no time (R2).
    pub fn is_fresh(&self, now_ms: u64) -> bool {
        self.tip.whole_at_ms.is_some_and(|at_ms| now_ms <= at_ms + self.tip.fresh_ms())
    }

    /// The blocks that a far chain's fresh height may lack, beyond those that the margins allow for.
    pub fn distance_blocks(&self, settings: &Settings) -> Height {
        (self.tip.fresh_ms() - TIP_FRESH_MS).div_ceil(settings.directory.block_ms.max(1)) as Height
    }

    /// Whether the rush after a start is over, and blocks keep coming.
    pub fn is_steady(&self, settings: &Settings, now_ms: u64) -> bool {
        let (blocks, last_ms) = self.tip.new_blocks;
        blocks >= STEADY_BLOCKS && now_ms <= last_ms + 3 * settings.directory.block_ms
    }

    /// The lowest that the chain can be. In mid-reorg the relay's own height is lower still.
    pub fn lowest_tip(&self) -> Height {
        self.tip.highest_read.max(self.height())
    }

    /// The highest that the chain should be by now, if the relay can tell without asking.
    fn highest_tip(&self, settings: &Settings, now_ms: u64) -> Option<Height> {
        let known = self.tip.ahead.map_or(0, |(_, tip)| tip).max(self.height());
        let unheard = self.tip.fresh_ms().div_ceil(settings.directory.block_ms.max(1)) as Height;
        (self.is_fresh(now_ms) && !self.is_catching_up()).then_some(known + unheard)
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
