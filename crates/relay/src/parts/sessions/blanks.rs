//! When a session may have a blank draft, and how long its signature waits for the locks (R32).

use tallyfern_wire::PaymentHash;

use super::letters::Letters;
use super::showing::FIRST_PLACES;
use crate::timing::RELEASE_OVERDUE_MS;

#[derive(Default)]
pub(super) struct Blanks {
    /// The phone has said nothing since its last letter, and has had no blank draft for it.
    has_fresh_letters: bool,
    /// Since when its signature has waited. Time in the relay's own line does not count.
    signed_ms: Option<u64>,
}

impl Blanks {
    pub fn on_letter(&mut self) {
        self.has_fresh_letters = true;
    }
}

impl Letters {
    /// All that wait for the phone, if a blank draft could still reach it before it answers them.
    ///
    /// A longer backlog is claimed in batches that fit the link, and only the phone can measure that.
    pub fn fresh(&self) -> Option<impl Iterator<Item = &PaymentHash>> {
        let is_short = self.shown.in_line().next().is_none()
            && self.shown.in_places().nth(FIRST_PLACES).is_none();
        let is_untouched = !self.has_attempts() && self.nearest_ready().is_none();
        (self.blanks.has_fresh_letters && is_short && is_untouched && self.blocked.is_none())
            .then(|| self.shown.in_places())
    }

    pub fn end_fresh(&mut self) {
        self.blanks.has_fresh_letters = false;
    }

    /// Whether it has been released, and its payer's relay has not refused the lock.
    pub fn expects_lock(&self, hash: &PaymentHash) -> bool {
        self.attempts.contains_key(hash) && !self.failed.contains(hash)
    }

    /// When the relay gives up on the locks for a blank draft that the phone has signed. A miss costs
    /// the late payments nothing more than it costs others that `are_held_up` to wait.
    pub fn backing_due_ms(&mut self, are_held_up: bool, usual_lock_ms: u64, now_ms: u64) -> u64 {
        let wait_ms = if are_held_up { self.gather_ms(usual_lock_ms) } else { RELEASE_OVERDUE_MS };
        *self.blanks.signed_ms.get_or_insert(now_ms) + wait_ms
    }

    pub fn stop_awaiting_backing(&mut self) {
        self.blanks.signed_ms = None;
    }
}
