//! What one session has asked its relay about notes. No relay stores a question, so each is repeated.

use std::collections::BTreeMap;

use tallyfern_wire::PaymentHash;
use tallyfern_wire::purse::SpendId;

use crate::backoff::Backoff;

const REPEATS: Backoff = Backoff::between(2000, 64_000);
const TRIES: u32 = 3;
/// After a note was rejected, as for a relay that is short of funds.
const REFILL_PAUSE_MS: u64 = 600_000;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Ask {
    /// For the notes of one purse.
    Backing(Vec<PaymentHash>),
    /// Likewise.
    HandBack(Vec<PaymentHash>),
    Assign(SpendId),
}

#[derive(Default)]
pub(crate) struct NoteAsks {
    made: BTreeMap<Ask, Made>,
    refill_at_ms: u64,
}

#[derive(Default)]
struct Made {
    times: u32,
    answers: u32,
    answer_by_ms: u64,
    again_at_ms: u64,
    is_denied: bool,
}

impl NoteAsks {
    pub fn keep_only(&mut self, wanted: &[Ask]) {
        self.made = wanted.iter().filter_map(|ask| self.made.remove_entry(ask)).collect();
    }

    pub fn due_at_ms(&self, ask: &Ask) -> u64 {
        self.made.get(ask).map_or(0, |it| it.again_at_ms)
    }

    /// When fewer than `count` asks will be waiting for an answer that is not overdue.
    pub fn has_fewer_open_at_ms(&self, count: usize) -> u64 {
        let mut times = Vec::from_iter(self.made.values().map(|it| it.answer_by_ms));
        times.sort_unstable();
        times.into_iter().nth_back(count - 1).unwrap_or(0)
    }

    /// `answer_by_ms` allows for the link. Gives the time to ask again.
    pub fn make(&mut self, ask: Ask, answer_by_ms: u64) -> u64 {
        let made = self.made.entry(ask).or_default();
        made.answer_by_ms = answer_by_ms;
        made.again_at_ms = answer_by_ms + REPEATS.doubled_ms(made.times);
        made.times += 1;
        made.again_at_ms
    }

    pub fn count_answer(&mut self, ask: &Ask) -> u32 {
        self.made.get_mut(ask).map_or(0, |made| {
            made.answers = made.times.min(made.answers + 1);
            made.answers
        })
    }

    /// It is still repeated, and no sync waits for it. Tells whether that is new.
    pub fn deny(&mut self, ask: &Ask) -> bool {
        self.made.get_mut(ask).is_some_and(|it| !std::mem::replace(&mut it.is_denied, true))
    }

    /// As [`Self::deny`], for the backing of this note's purse.
    pub fn put_off_backing(&mut self, note: &PaymentHash) {
        for (ask, made) in &mut self.made {
            made.is_denied |= matches!(ask, Ask::Backing(notes) if notes.contains(note));
        }
    }

    /// As when a relay is down.
    pub fn is_unanswered(&self, ask: &Ask) -> bool {
        self.made.get(ask).is_some_and(|it| it.times >= it.answers + TRIES)
    }

    pub fn is_denied(&self, ask: &Ask) -> bool {
        self.made.get(ask).is_some_and(|it| it.is_denied)
    }

    pub fn pause_refills(&mut self, now_ms: u64) {
        self.refill_at_ms = now_ms + REFILL_PAUSE_MS;
    }

    pub fn may_refill(&self, now_ms: u64) -> bool {
        self.refill_at_ms <= now_ms
    }
}
