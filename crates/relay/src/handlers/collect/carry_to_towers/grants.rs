//! Having towers keep room for each funded channel and its diary, which no one else can fill.

use tallyfern_wire::diary::DiaryName;
use tallyfern_wire::tower::{Grant, Granted};
use tallyfern_wire::{ConnectionId, TowerId};

use crate::borrows::CarryToTowersHandler;

impl CarryToTowersHandler<'_> {
    /// Ahead of whatever the phone has for its towers, as its next upload may go directly.
    pub(super) fn grant_room(&mut self, connection: ConnectionId, diary: Option<DiaryName>) {
        let tag = self.sessions[&connection].tag().filter(|tag| self.channels.open(tag).is_some());
        let Some(tag) = tag else { return };
        let is_renewal = self.channels.seen(&tag).has_had_grant;
        for diary in std::iter::once(None).chain(diary.map(Some)) {
            let grant = Grant { tag, diary, is_renewal };
            self.towers.grant(grant, &self.settings.directory, self.context.now_ms);
        }
    }

    /// On one tower's word, strangers would get the grants that are kept for renewals.
    pub fn on_granted(&mut self, tower: TowerId, Granted(tag): Granted) {
        if self.towers.on_grant_kept(tag, tower) {
            self.channels.note_grant(&tag);
        }
    }
}
