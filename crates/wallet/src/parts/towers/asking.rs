//! When a phone that has had no height asks again, and when it dials towers for one.
//!
//! No money waits for a question, and what keeps one phone from its answer mostly keeps thousands.

use std::collections::BTreeSet;

use tallyfern_wire::GroupId;

use crate::backoff::spread_ms;
use crate::timing::{CALL_BACKOFF, FIRST_CALL_MS, QUESTION_BACKOFF};

/// These get a phone past three dead groups.
const QUICK_QUESTIONS: u32 = 4;

/// Since the last quorum.
#[derive(Default)]
pub(crate) struct Asking {
    questions: u32,
    next_question_ms: u64,
    calls: u32,
    /// `None` until a call has been wanted.
    next_call_ms: Option<u64>,
    /// The groups whose own word, through the relay, was that they lack the chain.
    behind: BTreeSet<GroupId>,
}

impl Asking {
    pub fn next_question_ms(&self) -> u64 {
        self.next_question_ms
    }

    /// `lot` differs between phones.
    pub fn on_question(&mut self, now_ms: u64, lot: u8) {
        self.questions = self.questions.saturating_add(1);
        if let Some(slow) = self.questions.checked_sub(QUICK_QUESTIONS) {
            self.next_question_ms = now_ms + spread_ms(QUESTION_BACKOFF.doubled_ms(slow), lot);
        }
    }

    /// Between two calls, it asks about its first groups and its latest in turn.
    pub fn is_turn_of_first(&self) -> bool {
        self.questions.is_multiple_of(2)
    }

    pub fn has_called(&self) -> bool {
        self.calls > 0
    }

    /// The first call leaves time for answers that are only late.
    pub fn next_call_ms(&mut self, now_ms: u64, lot: u8) -> u64 {
        *self.next_call_ms.get_or_insert(now_ms + spread_ms(FIRST_CALL_MS, lot))
    }

    /// The relay has said that none will come. It lets only a few such phones in at a time.
    pub fn hasten_first_call(&mut self) {
        if !self.has_called() {
            self.next_call_ms = Some(0);
        }
    }

    pub fn on_call(&mut self, now_ms: u64, lot: u8) {
        let pause_ms = CALL_BACKOFF.doubled_ms(self.calls.saturating_mul(2));
        self.next_call_ms = Some(now_ms + spread_ms(pause_ms, lot));
        self.calls = self.calls.saturating_add(1);
    }

    pub fn note_behind(&mut self, group: GroupId) {
        self.behind.insert(group);
    }

    /// Whether the group has just said what it would say if it were dialled.
    pub fn take_behind(&mut self, group: GroupId) -> bool {
        self.behind.remove(&group)
    }
}
