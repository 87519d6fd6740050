//! What one session has asked about closes and notes, so that it asks nothing twice or too often.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::phone::Verdict;
use tallyfern_wire::{PaymentHash, StateNumber};

use crate::parts::purse::asks::NoteAsks;
use crate::records::home::Line;

#[derive(Default)]
pub(crate) struct Inquiries {
    /// The channel has nothing left to do before a friendly close.
    is_parting: bool,
    asked_to_leave: Option<StateNumber>,
    next_for_news_ms: u64,
    asked_letters: BTreeSet<(Line, PaymentHash)>,
    waived_claims: BTreeSet<PaymentHash>,
    /// A relay tells each once in a session, and a restore may not be able to judge it yet.
    put_off_verdicts: BTreeMap<PaymentHash, Verdict>,
    awaits_waivers: bool,
    next_for_waivers_ms: u64,
    pub notes: NoteAsks,
}

impl Inquiries {
    pub fn is_parting(&self) -> bool {
        self.is_parting
    }

    pub fn set_parting(&mut self, is_parting: bool) {
        self.is_parting = is_parting;
    }

    /// Tells whether this is the first time in that state.
    pub fn ask_to_leave(&mut self, state: StateNumber) -> bool {
        self.asked_to_leave.replace(state) != Some(state)
    }

    /// The spliced channel counts its states afresh.
    pub fn switch_channel(&mut self) {
        self.asked_to_leave = None;
    }

    /// Tells whether this is the first time.
    pub fn ask_for_letter(&mut self, line: Line, hash: PaymentHash) -> bool {
        self.asked_letters.insert((line, hash))
    }

    /// Likewise.
    pub fn waive_claim(&mut self, hash: PaymentHash) -> bool {
        self.waived_claims.insert(hash)
    }

    pub fn put_off_verdict(&mut self, hash: PaymentHash, verdict: Verdict) {
        self.put_off_verdicts.insert(hash, verdict);
    }

    pub fn take_put_off_verdicts(&mut self) -> BTreeMap<PaymentHash, Verdict> {
        std::mem::take(&mut self.put_off_verdicts)
    }

    pub fn awaits_waivers(&self) -> bool {
        self.awaits_waivers
    }

    /// `None` while a question is out.
    pub fn next_for_waivers_ms(&self) -> Option<u64> {
        (!self.awaits_waivers).then_some(self.next_for_waivers_ms)
    }

    pub fn ask_for_waivers(&mut self) {
        self.awaits_waivers = true;
    }

    pub fn on_waivers(&mut self, next_ms: u64) {
        (self.awaits_waivers, self.next_for_waivers_ms) = (false, next_ms);
    }

    pub fn next_for_news_ms(&self) -> u64 {
        self.next_for_news_ms
    }

    pub fn pause_news(&mut self, until_ms: u64) {
        self.next_for_news_ms = until_ms;
    }
}
