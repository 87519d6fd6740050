//! The room that the diary has left at its towers. Money leaves the wallet only once towers have
//! every page so far, so a wallet begins no payment whose pages could take the last of that room.

use serde::{Deserialize, Serialize};
use tallyfern_wire::diary::{DiaryPage, Room};

/// Enough to withdraw and close, and to do both again after a restore.
const WAY_OUT_BYTES: u64 = 16 << 10;
/// For the end of an open payment, and for an entry that has no page yet.
const ENTRY_BYTES: u64 = 128;
/// For a new payment: its terms with the longest memo, its steps, and its share of the padding.
const PAYMENT_BYTES: u64 = 1024;

/// It is stored, as a wake begins its payments before any page is answered.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RoomLeft {
    room: Room,
    /// A stored page. Towers answer its repeat with their room, and it takes none.
    probe: Option<DiaryPage>,
    /// Of the largest terms since no payment was open. A restore writes all open terms again.
    terms_bytes: u64,
}

impl RoomLeft {
    pub fn on_stored(&mut self, page: &DiaryPage, room: Room) {
        self.note(room);
        let is_smaller = self.probe.as_ref().is_none_or(|it| page.sealed.len() < it.sealed.len());
        if room != Room::Ample && is_smaller {
            self.probe = Some(page.clone());
        }
    }

    pub fn note(&mut self, room: Room) {
        self.room = room;
        self.probe.take_if(|_| room == Room::Ample);
    }

    pub fn on_terms(&mut self, bytes: usize) {
        self.terms_bytes = self.terms_bytes.max(bytes as u64);
    }

    pub fn on_all_ended(&mut self) {
        self.terms_bytes = 0;
    }

    pub fn room(&self) -> Room {
        self.room
    }

    pub fn probe(&self) -> Option<&DiaryPage> {
        self.probe.as_ref()
    }

    /// How many more payments fit, beside so many `entries` and the pages that are not stored.
    pub fn places<'a>(
        &self,
        entries: usize,
        unstored: impl Iterator<Item = &'a DiaryPage>,
    ) -> usize {
        let Room::Bytes(bytes) = self.room else { return usize::MAX };
        let sealed: usize = unstored.map(|it| it.sealed.len()).sum();
        // Padding and the payment's step add up to half.
        let entry_bytes = ENTRY_BYTES.max(self.terms_bytes * 3 / 2);
        let owed = WAY_OUT_BYTES + entries as u64 * entry_bytes + sealed as u64;
        (bytes.saturating_sub(owed) / PAYMENT_BYTES) as usize
    }
}
