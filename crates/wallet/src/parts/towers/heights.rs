//! The height that towers last gave, and how long it serves.

use tallyfern_wire::Height;
use tallyfern_wire::deadlines::Margins;

use crate::records::life::{head_start, leeway};
use crate::timing::{HEIGHT_LIFETIME_MS, IDLE_QUESTION_MS, NEWS_MS, UNHEARD_MS};

/// The lowest and highest of a quorum's answers. Each use takes the one that is safe for it.
#[derive(Clone, Copy)]
pub(crate) struct Heights {
    pub low: Height,
    pub high: Height,
}

/// A height that may be too old to reveal by. Ask for a fresh one in the same flight.
#[derive(Clone, Copy)]
pub(crate) struct Reckoning {
    pub heights: Heights,
    /// How many of its blocks only the clock has counted.
    counted: Height,
    /// The answer came less than a block ago, so another question would bring no better one.
    is_news: bool,
    pub came_ms: u64,
}

impl Reckoning {
    /// The height to count a payment's life from, or `None` if towers must be asked first. Had the
    /// chain stood still, the time to collect would be 1% longer at most. `tip` is the last that the
    /// chain gave.
    pub fn start_of(self, life: Height, margins: Margins, tip: Option<Height>) -> Option<Height> {
        let ahead = head_start(life, margins);
        let untrusted = self.counted.saturating_sub(leeway(life, margins) - ahead);
        let Heights { low, high } = self.heights;
        let now = tip.unwrap_or(0).clamp(low - untrusted, high);
        (untrusted == 0 || self.is_news).then_some(now.saturating_add(ahead))
    }

    /// Whether the towers differ by over 1% of the time to collect. One may have just lost the chain,
    /// or the other may lie, and only the chain can say which.
    pub fn is_disputed(self, life: Height, margins: Margins) -> bool {
        self.heights.high - self.heights.low > margins.blocks_to_collect(life) / 100
    }
}

#[derive(Default)]
pub(crate) struct KnownHeight {
    /// With the time of the request, as the relay may have sat on the answers (R19).
    known: Option<(Heights, u64)>,
    /// When that answer came.
    came_ms: u64,
    /// When towers last gave a height, or the phone turned to the chain for want of one.
    heard_ms: Option<u64>,
    /// When towers were last asked that have said that they lack the chain.
    behind_ms: Option<u64>,
    /// It was given for the channel before a splice, so it says nothing of this one's funding.
    is_inherited: bool,
    /// The lowest that towers or the chain have given in this wake, which began no later.
    woke_by: Option<Height>,
}

impl KnownHeight {
    pub fn is_known(&self) -> bool {
        self.known.is_some()
    }

    pub fn woke_by(&self) -> Option<Height> {
        self.woke_by
    }

    pub fn note_awake_at(&mut self, height: Height) {
        self.woke_by = self.woke_by.into_iter().chain([height]).min();
    }

    pub fn fresh(&self, now_ms: u64, block_ms: u64) -> Option<Heights> {
        self.no_older_than(2 * HEIGHT_LIFETIME_MS, now_ms, block_ms).map(|it| it.heights)
    }

    pub fn reckoned(&self, now_ms: u64, block_ms: u64) -> Option<Reckoning> {
        self.no_older_than(IDLE_QUESTION_MS + UNHEARD_MS, now_ms, block_ms)
    }

    pub fn next_question_ms(&self, is_wanted: bool) -> u64 {
        let lifetime_ms = if is_wanted { HEIGHT_LIFETIME_MS } else { IDLE_QUESTION_MS };
        self.known.filter(|_| !self.is_inherited).map_or(0, |(_, asked_ms)| asked_ms + lifetime_ms)
    }

    pub fn inherit(&mut self, old: Self) {
        (self.known, self.woke_by, self.is_inherited) = (old.known, old.woke_by, true);
    }

    /// `since_ms` is the start of the coverage. While towers keep saying that they lack the chain, that
    /// counts as their word for up to `grace_ms`: the chain is then most likely down.
    pub fn overdue_ms(&self, since_ms: u64, grace_ms: u64) -> u64 {
        let due_ms = self.heard_ms.map_or(since_ms, |ms| ms + IDLE_QUESTION_MS);
        self.behind_ms.unwrap_or(0).clamp(due_ms, due_ms + grace_ms) + UNHEARD_MS
    }

    pub fn hear_of_no_chain(&mut self, asked_ms: u64) {
        self.behind_ms = self.behind_ms.max(Some(asked_ms));
    }

    pub fn take(&mut self, heights: Heights, asked_ms: u64, now_ms: u64) {
        self.is_inherited = false;
        self.note_awake_at(heights.high);
        if self.known.is_none_or(|(_, known_ms)| known_ms <= asked_ms) {
            (self.known, self.heard_ms) = (Some((heights, asked_ms)), Some(asked_ms));
            self.came_ms = now_ms;
        }
    }

    pub fn forget(&mut self) {
        self.known = None;
    }

    /// The phone has other word of its channel.
    pub fn hear_otherwise(&mut self, now_ms: u64) {
        self.heard_ms = Some(now_ms);
    }

    fn no_older_than(&self, limit_ms: u64, now_ms: u64, block_ms: u64) -> Option<Reckoning> {
        let (Heights { low, high }, asked_ms) = self.known?;
        let age_ms = Some(now_ms.saturating_sub(asked_ms)).filter(|&ms| ms < limit_ms)?;
        let counted = (age_ms / block_ms.max(1)) as Height;
        let (low, high) = (low.saturating_add(counted), high.saturating_add(counted));
        let is_news = now_ms.saturating_sub(self.came_ms) < block_ms && age_ms < NEWS_MS;
        Some(Reckoning { heights: Heights { low, high }, counted, is_news, came_ms: self.came_ms })
    }
}
