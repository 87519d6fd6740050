//! How many offers may stand at once, so that a long outbox goes in updates that each finish soon.

use tallyfern_wire::limits::MAX_BATCH;

use crate::timing::{LEAST_TOOK_MS, NARROW_DIAL_MS, OFFER_BATCH_MS};

/// At 8 kbit/s they take about that long.
const LEAST_OFFERS: usize = 12;
/// A slow dial does not show that the link is narrow too. Beside letters, nothing is risked on that.
const FIRST_OFFERS: usize = 2 * LEAST_OFFERS;
/// A dial and its answer are about as long as this many offers.
const DIAL_OFFERS: usize = 4;
/// While a payment is coming in on a slow link, a batch is this many times smaller.
const BESIDE_LETTERS: usize = 3;
/// Unless the link has been timed at this many.
const WIDE_OFFERS: usize = 60;

#[derive(Default)]
pub(crate) struct Pace {
    /// `None` until a batch has been timed.
    offers: Option<usize>,
    timed: Option<Batch>,
    /// The offers that the dial has carried.
    early: usize,
    has_tried_wider: bool,
    /// The batch that is timed has another ahead of it, so it cannot show that the link is narrow.
    is_trying_wider: bool,
}

struct Batch {
    offers: usize,
    sent_ms: u64,
    round_trip_ms: u64,
}

impl Pace {
    /// On the narrowest link, the record of an update that is under way would wait behind a full
    /// batch until it was overdue, and its direct copies would then jam the link.
    pub fn most(&self, dial_took_ms: u64, has_letters: bool, is_updating: bool) -> usize {
        let first = if has_letters { LEAST_OFFERS } else { FIRST_OFFERS };
        let most = self
            .offers
            .unwrap_or_else(|| in_a_batch(DIAL_OFFERS + self.early, dial_took_ms).max(first));
        let gives_way = (has_letters || is_updating) && most < WIDE_OFFERS;
        if gives_way && dial_took_ms >= NARROW_DIAL_MS { most / BESIDE_LETTERS } else { most }
    }

    /// Whether a batch has been timed at the most that may stand.
    pub fn is_wide(&self) -> bool {
        self.offers == Some(MAX_BATCH)
    }

    /// Tells whether to time a batch that goes behind another. That is done once, if only the dial
    /// has told of the link.
    pub fn try_wider(&mut self) -> bool {
        let is_due = self.offers.is_none() && self.timed.is_none() && !self.has_tried_wider;
        self.has_tried_wider |= is_due;
        self.is_trying_wider |= is_due;
        is_due
    }

    pub fn on_dial(&mut self, offers: usize) {
        self.early = offers;
    }

    /// `offers` have just left. Tells whether the batch is to be timed, by a ping behind it.
    pub fn on_sent(&mut self, offers: usize, sent_ms: u64, round_trip_ms: u64) -> bool {
        let is_timed = self.timed.is_none();
        self.timed.get_or_insert(Batch { offers, sent_ms, round_trip_ms });
        is_timed
    }

    /// The relay has answered a ping of `pinged_ms`.
    pub fn on_pong(&mut self, pinged_ms: u64, now_ms: u64) {
        let Some(batch) = self.timed.take_if(|it| it.sent_ms <= pinged_ms) else { return };
        let took_ms = now_ms.saturating_sub(batch.sent_ms + batch.round_trip_ms);
        let offers = in_a_batch(batch.offers, took_ms.max(LEAST_TOOK_MS));
        if !std::mem::take(&mut self.is_trying_wider) || offers >= WIDE_OFFERS {
            self.offers = Some(offers);
        }
    }
}

fn in_a_batch(offers: usize, took_ms: u64) -> usize {
    (offers * OFFER_BATCH_MS as usize / took_ms.max(1) as usize).clamp(LEAST_OFFERS, MAX_BATCH)
}
