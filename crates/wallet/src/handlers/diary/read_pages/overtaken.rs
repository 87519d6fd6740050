//! Asking towers, while a close waits for a silent relay, whether a later copy of this file has written (R8).

use tallyfern_wire::codec;
use tallyfern_wire::diary::{DiaryRequest, Excerpt, PageSet, Wanted};
use tallyfern_wire::tower::ToTower;

use crate::borrows::ReadPagesHandler;
use crate::io::{LinkId, Output};

/// One page proves it, and the file may have stored a few of its own in the same places.
const MOST_BYTES: u32 = 2048;

impl ReadPagesHandler<'_> {
    pub fn ask_for_later_pages(&mut self) {
        let Some(group) = self.diary.writer.last_group() else { return };
        if !self.closes().awaits_relays_word() || !self.diary_calls.overtaking.begin() {
            return;
        }
        let wanted = Wanted::new(self.diary.writer.first_unstored(), &PageSet::default());
        let directory = self.directory.clone();
        for tower in directory.towers.iter().filter(|tower| tower.group == group) {
            let (link, keys) =
                (self.dial_for_diary(tower), self.diary_calls.keys(&self.settings.seed));
            let (diary, proof, wanted) = (keys.name(), keys.reading_proof(tower), wanted.clone());
            let read = DiaryRequest::Read { diary, proof, wanted, most_bytes: MOST_BYTES };
            self.effects
                .output(Output::Send { link, bytes: codec::encode(&ToTower::Diary(read.into())) });
            self.diary_calls.overtaking.on_dial(link);
        }
    }

    pub fn on_later_pages(&mut self, link: LinkId, bytes: &[u8]) {
        if self.diary_calls.overtaking.on_frame(link) {
            self.effects.output(Output::Close { link });
            let Excerpt { pages, .. } = codec::decode_padded(bytes).unwrap_or_default();
            let (name, writer) =
                (self.diary_calls.keys(&self.settings.seed).name(), &self.diary.writer);
            if pages.iter().any(|page| writer.is_by_another(page) && page.is_of(&name)) {
                self.on_overtaken();
            }
        }
    }

    /// A file that is being restored has taken over from the later copy, and only must not publish.
    fn on_overtaken(&mut self) {
        if self.recovery.restore.is_some() {
            self.channels.mark_ended_as_old();
        } else {
            self.yield_to_successor()
                .on_later_copy("its towers have pages that a later copy wrote");
        }
    }
}
