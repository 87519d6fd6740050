//! Questions about channels that are closing.

use tallyfern_wire::directory::RelayStatus;

use crate::borrows::ClosesQuery;
use crate::records::home::Home;
use crate::timing::RELAYS_WORD_MS;

impl ClosesQuery<'_> {
    /// An image of the whole disk matches its mark, and only the relay or the diary can show it up. But
    /// nobody can hold a close back for longer than this (R19).
    pub fn awaits_relays_word(&self) -> bool {
        // A relay that is abandoned, or has halted, has no more to say.
        let is_due = |home: &Home| {
            home.is_exposed() && home.phase.will_publish() && !self.is_abandoned(home)
        };
        let is_early = self.context.is_online()
            && self.context.now_ms() < self.context.online_since_ms() + RELAYS_WORD_MS
            && !self.visits.has_heard_of_halt();
        let has_word = self
            .link
            .session()
            .is_some_and(|it| it.is_welcomed() && !self.conversation().is_visiting());
        self.channels.homes().any(is_due) && is_early && !has_word
    }

    pub fn is_abandoned(&self, home: &Home) -> bool {
        self.directory.status(home.ticket.relay) == RelayStatus::Abandoned
    }
}
