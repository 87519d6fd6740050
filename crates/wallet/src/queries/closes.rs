//! Questions about channels that are closing.

use tallyfern_wire::directory::RelayStatus;

use crate::borrows::ClosesQuery;
use crate::records::home::Home;

impl ClosesQuery<'_> {
    /// An image of the whole disk matches its mark, and a relay gains by hiding that it is old. So
    /// only the diary can vouch for it, and no timer ends this wait (R8).
    pub fn awaits_towers(&self, home: &Home) -> bool {
        let is_vouched = if home.is_restored() {
            self.recovery.restore.is_none() && !self.diary.awaits_groups()
        } else {
            self.diary_calls.overtaking.is_vouched()
        };
        home.needs_vouching() && !is_vouched
    }

    pub fn is_any_waiting(&self) -> bool {
        self.channels.homes().any(|home| self.awaits_towers(home))
    }

    /// A restore reads all pages anyway.
    pub fn needs_towers_word(&self) -> bool {
        let overtaking = &self.diary_calls.overtaking;
        overtaking.is_page_taken()
            || (overtaking.is_page_waiting() && !self.diary.writer.is_written())
            || self.channels.homes().any(|home| home.needs_vouching() && !home.is_restored())
    }

    /// The file reads before it writes, as a page of its own could take the place of the proof.
    pub fn holds_pages_back(&self) -> bool {
        let overtaking = &self.diary_calls.overtaking;
        overtaking.is_page_taken() || (self.is_home_due() && !overtaking.is_answered())
    }

    /// Whether a later copy may have written in any group: it went by another order of the groups, or
    /// its diary was full and moved to where there was room.
    pub fn may_have_strayed(&self) -> bool {
        self.channels.home.as_ref().is_some_and(|home| home.cover.is_regrouped(self.directory))
            || !self.diary.has_ample_room()
    }

    /// For a page with no relay to show an old image up. Its group may not be the one where a later
    /// copy has taken its place, and the file could then no longer tell that page from its own.
    pub fn must_read_first(&self) -> bool {
        let is_own = |home: &Home| home.is_exposed() && !home.is_restored() && !home.is_forced;
        self.channels.home.as_ref().is_some_and(is_own)
            && self.may_have_strayed()
            && !self.diary_calls.overtaking.is_answered()
    }

    /// A restore can follow a commitment only if the diary has its state.
    pub fn awaits_page(&self) -> bool {
        self.is_home_due()
            && self.ownership.read_only().is_none()
            && !self.diary.writer.has_stored_news()
    }

    fn is_home_due(&self) -> bool {
        self.channels.home.as_ref().is_some_and(Home::needs_vouching)
    }

    pub fn is_abandoned(&self, home: &Home) -> bool {
        self.directory.status(home.ticket.relay) == RelayStatus::Abandoned
    }
}
