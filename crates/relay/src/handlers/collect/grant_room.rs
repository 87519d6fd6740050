//! Having towers keep room for each funded channel and its diary, which no one else can fill.

use tallyfern_wire::diary::DiaryName;
use tallyfern_wire::tower::{Grant, Remark};
use tallyfern_wire::{Tag, TowerId};

use crate::borrows::GrantRoomHandler;

impl GrantRoomHandler<'_> {
    /// `spliced` is the channel that it replaces.
    pub fn on_opened(&mut self, tag: Tag, spliced: Option<Tag>) {
        let grants = self.towers.grants_mut();
        let diary = grants.take_diary(&tag).or(spliced.and_then(|old| grants.take_diary(&old)));
        self.grant_room(tag, diary);
    }

    /// Call it ahead of whatever the phone has for its towers, as its next upload may go directly.
    pub fn grant_room(&mut self, tag: Tag, diary: Option<DiaryName>) {
        let Some(record) = self.channels.get(&tag) else { return };
        if !record.is_open() {
            return diary.into_iter().for_each(|it| self.towers.grants_mut().note_diary(tag, it));
        }
        let (is_renewal, mut rounds) = (record.has_had_grant, record.grant_rounds);
        for (diary, sent) in std::iter::once(None).chain(diary.map(Some)).zip(&mut rounds) {
            let (grant, directory) = (Grant { tag, diary, is_renewal }, &self.settings.directory);
            *sent = self.towers.grant(grant, *sent, directory, self.context.now_ms).or(*sent);
        }
        if rounds != record.grant_rounds {
            self.channels.note_grant_rounds(&tag, rounds);
        }
    }

    pub fn on_answer(&mut self, tower: TowerId, answer: Remark) {
        let grants = self.towers.grants_mut();
        match answer {
            Remark::Refused => grants.on_refusal(tower, self.context.now_ms),
            // On one tower's word, strangers would get the grants that are kept for renewals.
            Remark::Kept(tag) if grants.on_kept(tag, tower) => self.channels.note_grant(&tag),
            Remark::Kept(_) | Remark::Filled(..) => {}
            Remark::Backlog(ms) => self.towers.on_backlog(tower, ms, self.context.now_ms),
        }
    }
}
