//! Which letters a blank draft could have, and how long its signature waits for their locks (R32).

use std::collections::{BTreeSet, VecDeque};

use tallyfern_wire::PaymentHash;
use tallyfern_wire::limits::{MAX_ANNOUNCED_LETTERS, SLOW_LINK_MS};

use super::Session;
use super::letters::Letters;
use super::showing::FIRST_PLACES;
use crate::parts::channels::Channels;
use crate::timing::{PHONE_ANSWER_MS, RELEASE_OVERDUE_MS, WARY_MS};

/// One late lock holds all of them up. A longer backlog goes in batches of what is locked, unless its
/// payee has lately claimed as many.
const MOST_LETTERS: usize = 256;
/// A letter that has gone unanswered for longer is not kept for a backlog's sake.
const LONGEST_ANSWER_MS: u64 = SLOW_LINK_MS + PHONE_ANSWER_MS;
/// A backlog's locks take this much longer than one does.
const LOCKS_IN_A_MS: usize = 4;
/// The pause after a blank draft that has failed doubles so many times.
const MOST_DOUBLINGS: u32 = 6;
/// It is short again once so many have been backed.
const FORGIVEN_AFTER: u32 = 32;

#[derive(Default)]
pub(super) struct Blanks {
    /// The latest letters that the phone was sent, and when.
    told: VecDeque<(u64, PaymentHash)>,
    /// Since when its signature has waited. Time in the relay's own line does not count.
    signed_ms: Option<u64>,
    paused_until_ms: u64,
    failures: u32,
    backed_in_a_row: u32,
}

impl Blanks {
    pub fn on_told(&mut self, hash: PaymentHash, now_ms: u64) {
        let is_old = |&(at_ms, _): &(u64, _)| at_ms + LONGEST_ANSWER_MS < now_ms;
        while self.told.len() >= MOST_LETTERS && self.told.pop_front_if(|it| is_old(it)).is_some() {
        }
        if self.told.len() == MAX_ANNOUNCED_LETTERS {
            self.told.pop_front();
        }
        self.told.push_back((now_ms, hash));
    }
}

impl Session {
    /// Whether a busy payee's draft is to follow the letters that follow its welcome, and have them all.
    pub fn drafts_behind_backlog(&self, channels: &Channels) -> bool {
        let channel = self.tag.and_then(|tag| channels.open(&tag));
        (self.letters.shown.busy_places().is_some() && self.letters.unsent.len() > FIRST_PLACES)
            && (self.agenda.offer_count() == 0 && self.letters.notes().is_empty())
            && channel.is_some_and(|it| it.draft_base().is_some())
    }

    /// The letters that are locked, and those that should be by the time that the phone's signature is
    /// needed. They were sent at least `least_age_ms` ago. `None` if no blank draft is to go now.
    pub fn likely_letters(&self, least_age_ms: u64, now_ms: u64) -> Option<BTreeSet<PaymentHash>> {
        let letters @ Letters { shown, blanks, .. } = &self.letters;
        // Only the phone can measure its link, so a greeting stays short.
        let most = if self.is_ready() { MOST_LETTERS } else { FIRST_PLACES };
        let is_short = shown.in_line().next().is_none() && shown.in_places().nth(most).is_none();
        let is_short = is_short || (self.is_greeted() && shown.busy_places().is_some());
        let is_free = blanks.paused_until_ms <= now_ms && letters.blocked.is_none();
        (is_short && is_free && !shown.is_narrow()).then_some(())?;
        let answer_ms = self.presence.round_trip_ms() + PHONE_ANSWER_MS;
        let told = blanks
            .told
            .iter()
            .filter(|(at_ms, _)| (least_age_ms..=answer_ms).contains(&(now_ms - at_ms)));
        let unanswered = told.map(|(_, hash)| hash).chain(&letters.unsent);
        let unanswered = unanswered.filter(|it| shown.has(it) && shown.token(it).is_none());
        let released = letters.attempts.keys().filter(|it| letters.expects_lock(it));
        Some(BTreeSet::from_iter(unanswered.chain(released).copied().chain(letters.locked())))
    }
}

impl Letters {
    /// Whether it has been released, and its payer's relay has not refused the lock.
    pub fn expects_lock(&self, hash: &PaymentHash) -> bool {
        self.attempts.contains_key(hash) && !self.failed.contains(hash)
    }

    /// When the relay gives up on the locks for a blank draft that the phone has signed. A miss gains
    /// nothing unless other payments `are_held_up`.
    pub fn backing_due_ms(&mut self, are_held_up: bool, usual_lock_ms: u64, now_ms: u64) -> u64 {
        let backlog_ms = (self.shown.in_places().len() / LOCKS_IN_A_MS) as u64;
        let wait_ms =
            if are_held_up { self.lock_wait_ms(usual_lock_ms) } else { RELEASE_OVERDUE_MS };
        *self.blanks.signed_ms.get_or_insert(now_ms) + wait_ms + backlog_ms
    }

    pub fn stop_awaiting_backing(&mut self) {
        self.blanks.signed_ms = None;
    }

    pub fn on_blank_backed(&mut self) {
        self.blanks.backed_in_a_row += 1;
        if self.blanks.backed_in_a_row >= FORGIVEN_AFTER {
            (self.blanks.failures, self.blanks.backed_in_a_row) = (0, 0);
        }
    }

    /// It was refused or signed blank. Either costs a busy payee a round trip, and any stranger's
    /// letter can cause it.
    pub fn on_blank_failed(&mut self, now_ms: u64) {
        let Blanks { paused_until_ms, failures, backed_in_a_row, .. } = &mut self.blanks;
        *paused_until_ms = now_ms + (WARY_MS << *failures);
        (*failures, *backed_in_a_row) = ((*failures + 1).min(MOST_DOUBLINGS), 0);
    }
}
