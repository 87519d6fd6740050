//! How long this replica's fsyncs have lately taken.

use std::collections::VecDeque;

const REMEMBERED_TICKS: u64 = 200;
/// A leader's disk counts as slow only once it has cost this much, beside its longest stall.
const LASTING_TICKS: u64 = 40;
/// A write that takes this long has stalled.
const STALL_TICKS: u64 = 10;

/// A quick disk's write spans a tick now and then, but fewer than this many of the last 32.
const SPANS_BY_CHANCE: u32 = 10;

#[derive(Default)]
pub(super) struct Syncs {
    /// When each ended, and its length. Those within one tick are left out.
    long: VecDeque<(u64, u64)>,
    /// A bit for each of the last, which is set if that is among them.
    spans: u32,
}

impl Syncs {
    pub fn note(&mut self, ticks: u64, now: u64) {
        self.spans = self.spans << 1 | u32::from(ticks > 0);
        self.long.extend((ticks > 0).then_some((now, ticks)));
        while self.long.pop_front_if(|(ended, _)| now - *ended > REMEMBERED_TICKS).is_some() {}
    }

    /// With the write that has been `under_way` for so many ticks. It may be hung.
    pub fn at_worst(&self, under_way: u64) -> u64 {
        let (sum, squares) = self.sums(under_way);
        match (squares / sum.max(1)).max(under_way) {
            1 if self.spans.count_ones() < SPANS_BY_CHANCE => 0,
            ticks => ticks,
        }
    }

    /// One stall says nothing of what is to come.
    pub fn at_best(&self, under_way: u64) -> u64 {
        let longest = self.lengths(under_way).max().unwrap_or(0);
        let (sum, squares) = self.sums(under_way);
        match sum - longest {
            rest @ LASTING_TICKS.. => (squares - longest * longest) / rest,
            _ => 0,
        }
    }

    /// What recent stalls have cost, if one is under way.
    pub fn stalled(&self, under_way: u64, now: u64) -> Option<u64> {
        let is_recent_stall = |&&(ended, ticks): &&(u64, u64)| {
            ticks >= STALL_TICKS && now - ended <= REMEMBERED_TICKS
        };
        let earlier: u64 = self.long.iter().filter(is_recent_stall).map(|&(_, ticks)| ticks).sum();
        (under_way >= STALL_TICKS).then_some(earlier + under_way)
    }

    /// Their quotient weighs each fsync by its length, as more work waits for a longer one.
    fn sums(&self, under_way: u64) -> (u64, u64) {
        self.lengths(under_way).fold((0, 0), |(sum, squares), it| (sum + it, squares + it * it))
    }

    fn lengths(&self, under_way: u64) -> impl Iterator<Item = u64> {
        self.long.iter().map(|&(_, ticks)| ticks).chain([under_way])
    }
}
