//! What lets a relay forget a payment. Each waits until towers have all that the wallet knew then.

use std::collections::VecDeque;

use tallyfern_wire::diary::PageId;
use tallyfern_wire::limits::{MAX_HOLDS, MAX_MAILBOX};
use tallyfern_wire::phone::ToRelay;

use crate::io::LinkId;
use crate::parts::diary::writer::Writer;

/// More are not said in this session. The relay then keeps their payments, and tells of them again.
const MOST: usize = MAX_MAILBOX + 2 * MAX_HOLDS;

/// Of one session, as a relay tells each ending again in the next.
#[derive(Default)]
pub(crate) struct LastWords {
    session: Option<LinkId>,
    /// Oldest first, each with the page that follows its cut. `None` until that is sealed.
    waiting: VecDeque<(Option<PageId>, ToRelay)>,
}

impl LastWords {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    fn follow(&mut self, session: Option<LinkId>) {
        if std::mem::replace(&mut self.session, session) != session {
            self.waiting.clear();
        }
    }

    pub fn add(&mut self, session: Option<LinkId>, message: &ToRelay) {
        self.follow(session);
        if session.is_some() && self.waiting.len() < MOST {
            self.waiting.push_back((None, message.clone()));
        }
    }

    /// `writer` must have been told all of the turn's changes.
    pub fn take_due(&mut self, session: Option<LinkId>, writer: &Writer) -> Vec<ToRelay> {
        self.follow(session);
        let is_sealed = |end: Option<PageId>| end.is_some_and(|it| it.volume == writer.volume());
        let unsealed = self.waiting.iter_mut().rev().take_while(|it| !is_sealed(it.0));
        if let Some(end) = writer.sealed_end() {
            unsealed.for_each(|it| it.0 = Some(end));
        }
        let is_stored = |end| is_sealed(end) && end <= Some(writer.first_unstored());
        let due = self.waiting.iter().take_while(|it| is_stored(it.0)).count();
        self.waiting.drain(..due).map(|(_, message)| message).collect()
    }
}
