//! The draft that waits for the phone's answer (R27).

use tallyfern_wire::channel::Step;

/// The one that a session has not answered, if any.
#[derive(Default)]
pub(crate) struct Drafts {
    waiting: Option<Draft>,
}

impl Drafts {
    pub fn is_waiting(&self) -> bool {
        self.waiting.is_some()
    }

    pub fn keep(&mut self, draft: Draft) {
        self.waiting = Some(draft);
    }

    pub fn take(&mut self) -> Option<Draft> {
        self.waiting.take()
    }
}

pub(crate) struct Draft {
    pub step: Step,
    pub came_ms: u64,
    pub is_in_greeting: bool,
}
