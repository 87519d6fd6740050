//! When a phone that has had no height asks again, and when it dials towers for one.
//!
//! No money waits for a question, and what keeps one phone from its answer mostly keeps thousands.

use std::collections::BTreeSet;

use tallyfern_wire::GroupId;

use crate::retries::Pause;
use crate::timing::{CALL_RETRIES, FIRST_CALL_MS, QUESTION_RETRIES};

/// Since the last quorum.
#[derive(Default)]
pub(crate) struct Asking {
    questions: u32,
    before_question: Pause,
    calls: u32,
    /// `None` until a call has been wanted.
    before_call: Option<Pause>,
    /// The groups whose own word, through the relay, was that they lack the chain.
    behind: BTreeSet<GroupId>,
}

impl Asking {
    pub fn before_question(&self) -> Pause {
        self.before_question
    }

    pub fn on_question(&mut self, now_ms: u64) {
        self.questions = self.questions.saturating_add(1);
        self.before_question = QUESTION_RETRIES.pause(self.questions, now_ms);
    }

    /// Between two calls, it asks about its first groups and its latest in turn.
    pub fn is_turn_of_first(&self) -> bool {
        self.questions.is_multiple_of(2)
    }

    pub fn has_called(&self) -> bool {
        self.calls > 0
    }

    /// The first call leaves time for answers that are only late.
    pub fn before_call(&mut self, now_ms: u64) -> Pause {
        *self.before_call.get_or_insert(Pause::up_to(FIRST_CALL_MS, now_ms))
    }

    /// The relay has said that none will come. It lets only a few such phones in at a time.
    pub fn hasten_first_call(&mut self) {
        if !self.has_called() {
            self.before_call = Some(Pause::default());
        }
    }

    pub fn on_call(&mut self, now_ms: u64) {
        self.before_call = Some(CALL_RETRIES.pause(self.calls.saturating_mul(2), now_ms));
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
