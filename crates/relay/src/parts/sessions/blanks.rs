//! Which letters a blank draft could have, and how long its signature waits for their locks (R32).

use std::collections::{BTreeMap, VecDeque};

use tallyfern_wire::limits::{MAX_ANNOUNCED_LETTERS, SLOW_LINK_MS};
use tallyfern_wire::{PaymentHash, RelayId};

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
/// Most stalls of a payer's relay are over by then.
const LATE_PAUSE_MS: u64 = 1000;
/// The pause after a blank draft that has failed doubles up to this.
const LONGEST_PAUSE_MS: u64 = 64 * WARY_MS;
/// It is short again once so many have been backed.
const FORGIVEN_AFTER: u32 = 32;
/// So is one relay's, once it has been over for this long.
const FORGIVEN_AFTER_MS: u64 = 60_000;

#[derive(Default)]
struct Pause {
    until_ms: u64,
    /// How long the last one was, unless that is forgiven.
    last_ms: u64,
}

impl Pause {
    fn begin(&mut self, least_ms: u64, now_ms: u64) {
        self.last_ms = (2 * self.last_ms).clamp(least_ms, LONGEST_PAUSE_MS);
        self.until_ms = now_ms + self.last_ms;
    }

    fn is_over(&self, now_ms: u64) -> bool {
        self.until_ms <= now_ms
    }
}

#[derive(Default)]
pub(super) struct Blanks {
    /// The latest letters that the phone was sent, and when.
    told: VecDeque<(u64, PaymentHash)>,
    /// Since when its signature has waited. Time in the relay's own line does not count.
    signed_ms: Option<u64>,
    /// A blank draft has been sent in this session, so none stands from an earlier one.
    has_drafted: bool,
    pause: Pause,
    backed_in_a_row: u32,
    /// Payers' relays that have refused a lock or been late. Only their own letters pause.
    shunned: BTreeMap<RelayId, Pause>,
}

impl Blanks {
    pub fn on_refusal(&mut self, origin: RelayId, now_ms: u64) {
        let pause = self.shunned.entry(origin).or_default();
        pause.until_ms = pause.until_ms.max(now_ms + WARY_MS);
    }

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

    /// The letters that are released or likely to be, each with the time at which its release is passed
    /// on. `None` if no blank draft is to go now.
    pub fn likely_letters(&self, now_ms: u64) -> Option<BTreeMap<PaymentHash, u64>> {
        let letters @ Letters { shown, blanks, .. } = &self.letters;
        // Only the phone can measure its link, so a greeting stays short.
        let most = if self.is_ready() { MOST_LETTERS } else { FIRST_PLACES };
        let is_short = shown.in_line().next().is_none() && shown.in_places().nth(most).is_none();
        let is_short = is_short || (self.is_greeted() && shown.busy_places().is_some());
        let is_free = blanks.pause.is_over(now_ms) && letters.blocked.is_none();
        (is_short && is_free && !shown.is_narrow()).then_some(())?;
        let round_trip_ms = self.presence.round_trip_ms();
        let told = blanks.told.iter().map(|&(at_ms, hash)| (hash, at_ms + round_trip_ms));
        let told = told.filter(|(_, due_ms)| now_ms <= due_ms + PHONE_ANSWER_MS);
        let unanswered = told.chain(letters.unsent.iter().map(|&it| (it, now_ms + round_trip_ms)));
        let unanswered = unanswered.filter(|(it, _)| shown.has(it) && shown.token(it).is_none());
        let released = letters.without_locks().filter(|it| letters.expects_lock(it));
        let released = released.map(|it| (it, letters.sent_at_ms(&it).unwrap_or(now_ms)));
        Some(unanswered.chain(released).chain(letters.locked().map(|it| (it, 0))).collect())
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

    /// In a later session the phone repeats its signature at once, ahead of its releases.
    pub fn awaits_release(&self, hash: &PaymentHash) -> bool {
        !self.blanks.has_drafted && self.shown.has(hash) && self.shown.token(hash).is_none()
    }

    /// Those are late after this. A long greeting takes a second flight.
    pub fn releases_due_ms(&self) -> Option<u64> {
        Some(self.blanks.signed_ms? + self.shown.round_trip_ms? + PHONE_ANSWER_MS)
    }

    pub fn on_blank_drafted(&mut self) {
        self.blanks.has_drafted = true;
        self.stop_awaiting_backing();
    }

    pub fn stop_awaiting_backing(&mut self) {
        self.blanks.signed_ms = None;
    }

    pub fn on_blank_backed(&mut self) {
        self.blanks.backed_in_a_row += 1;
        if self.blanks.backed_in_a_row >= FORGIVEN_AFTER {
            (self.blanks.pause.last_ms, self.blanks.backed_in_a_row) = (0, 0);
        }
    }

    /// The phone has refused it, or one of its payments has failed. That costs a busy payee a round trip, and any stranger's
    /// letter can cause it.
    pub fn on_blank_failed(&mut self, now_ms: u64) {
        self.blanks.pause.begin(WARY_MS, now_ms);
        self.blanks.backed_in_a_row = 0;
    }

    /// The phone has refused one only to let its offers go first.
    pub fn resume_blanks(&mut self) {
        self.blanks.pause = Pause::default();
    }

    /// It has caused a miss. For a while its letters go into a draft only once they are locked.
    pub fn on_late_lock(&mut self, origin: RelayId, now_ms: u64) {
        let pause = self.blanks.shunned.entry(origin).or_default();
        if pause.until_ms + FORGIVEN_AFTER_MS <= now_ms {
            pause.last_ms = 0;
        }
        if pause.is_over(now_ms) {
            pause.begin(LATE_PAUSE_MS, now_ms);
        }
    }

    pub fn shuns(&self, origin: RelayId, now_ms: u64) -> bool {
        self.blanks.shunned.get(&origin).is_some_and(|it| !it.is_over(now_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_that_is_late_again_and_again_is_shunned_ever_longer_until_it_has_been_prompt() {
        let (mut letters, late, mut now_ms) = (Letters::default(), RelayId(1), 0);
        let pauses_ms = [0, 0, 5000, FORGIVEN_AFTER_MS].map(|prompt_ms| {
            now_ms += prompt_ms;
            (0..3).for_each(|_| letters.on_late_lock(late, now_ms));
            assert!(!letters.shuns(RelayId(2), now_ms));
            let pause_ms = (0..).find(|ms| !letters.shuns(late, now_ms + ms)).unwrap();
            now_ms += pause_ms;
            pause_ms
        });
        assert_eq!(pauses_ms, [1000, 2000, 4000, 1000]);
    }
}
