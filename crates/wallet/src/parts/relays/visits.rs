//! Going back to earlier relays (R3).

use std::collections::BTreeSet;

use tallyfern_wire::RelayId;

use crate::context::Context;
use crate::timing::VISIT_BACKOFF;

/// So that an awake phone hears an outcome within 30 s.
const NEWS_PAUSE_MS: u64 = 16_000;

#[derive(Default)]
pub(crate) struct Revisit {
    at_ms: Option<u64>,
    pause_ms: u64,
}

/// The earlier relays that this coverage goes to, and what it has heard from relays.
#[derive(Default)]
pub(crate) struct Visits {
    /// Earlier relays to hear from before the current one.
    planned: BTreeSet<RelayId>,
    /// Those that this coverage has yet to try, as it went to the current one first.
    put_off: BTreeSet<RelayId>,
    revisit: Revisit,
    /// An earlier relay holds payments for the wallet. That counts after a leave in mid-move.
    has_letters_behind: bool,
    /// The relay that is being visited has said so.
    has_letters_here: bool,
    /// Those of which the user has been told that.
    named: BTreeSet<RelayId>,
    has_heard_of_halt: bool,
}

impl Visits {
    /// Whether this coverage has yet to give `relay` its chance.
    pub fn has_yet_to_visit(&self, relay: RelayId, context: &Context) -> bool {
        !context.is_online() || self.includes(relay)
    }

    pub fn revisit_soon(&mut self) {
        self.revisit = Revisit::default();
    }

    /// A relay has answered, and has a payment that is still open.
    pub fn expect_more_news(&mut self) {
        self.revisit.pause_ms = self.revisit.pause_ms.min(NEWS_PAUSE_MS / 2);
    }

    pub fn has_revisited(&self) -> bool {
        self.revisit.pause_ms > 0
    }

    pub fn plan(&mut self, relays: BTreeSet<RelayId>) {
        self.planned = relays;
        self.put_off.clear();
    }

    pub fn current(&self) -> Option<RelayId> {
        self.planned.first().copied()
    }

    pub fn end_current(&mut self) {
        self.planned.pop_first();
        self.has_letters_here = false;
    }

    pub fn put_all_off(&mut self) {
        self.put_off = std::mem::take(&mut self.planned);
    }

    pub fn put_off(&self) -> &BTreeSet<RelayId> {
        &self.put_off
    }

    pub fn includes(&self, relay: RelayId) -> bool {
        self.planned.contains(&relay) || self.put_off.contains(&relay)
    }

    fn next_pause_ms(&self) -> u64 {
        VISIT_BACKOFF.next_ms(self.revisit.pause_ms)
    }

    /// Gives when the next round of visits is due. Its pause begins with the first call.
    pub fn time_revisit(&mut self, now_ms: u64) -> u64 {
        *self.revisit.at_ms.get_or_insert(now_ms + self.next_pause_ms())
    }

    pub fn revisit(&mut self, relays: BTreeSet<RelayId>) {
        self.revisit = Revisit { at_ms: None, pause_ms: self.next_pause_ms() };
        self.plan(relays);
    }

    pub fn note_letters_behind(&mut self, has_any: bool) {
        self.has_letters_behind |= has_any;
        self.has_letters_here = has_any;
    }

    pub fn has_letters_here(&self) -> bool {
        self.has_letters_here
    }

    /// Tells whether the user has yet to hear of this relay's letters.
    pub fn name_once(&mut self, relay: RelayId) -> bool {
        self.named.insert(relay)
    }

    pub fn has_letters_behind(&self) -> bool {
        self.has_letters_behind
    }

    /// Tells whether that is news.
    pub fn hear_of_halt(&mut self) -> bool {
        !std::mem::replace(&mut self.has_heard_of_halt, true)
    }
}
