//! Asking towers, while a close waits for a silent relay, whether a later copy of this file has written (R8).

use std::collections::BTreeSet;

use tallyfern_wire::codec;
use tallyfern_wire::diary::{DiaryRequest, Excerpt, PageSet, Wanted};
use tallyfern_wire::tower::ToTower;

use crate::{LinkId, Output, Wallet};

/// One page proves it, and the file may have stored a few of its own in the same places.
const MOST_BYTES: u32 = 2048;

/// For one spell of coverage. Each tower is asked once.
#[derive(Default)]
pub(super) struct Overtaking {
    has_asked: bool,
    ungreeted: BTreeSet<LinkId>,
    greeted: BTreeSet<LinkId>,
}

impl Overtaking {
    pub fn has_link(&self, link: LinkId) -> bool {
        self.ungreeted.contains(&link) || self.greeted.contains(&link)
    }

    pub fn forget(&mut self, link: LinkId) {
        self.ungreeted.remove(&link);
        self.greeted.remove(&link);
    }

    pub fn into_links(self) -> impl Iterator<Item = LinkId> {
        self.ungreeted.into_iter().chain(self.greeted)
    }
}

impl Wallet {
    pub(crate) fn ask_for_later_pages(&mut self) {
        let Some(group) = self.account.diary.writer.last_group() else { return };
        if !self.awaits_relays_word()
            || std::mem::replace(&mut self.covered().diary.overtaking.has_asked, true)
        {
            return;
        }
        let wanted = Wanted::new(self.account.diary.writer.first_unstored(), &PageSet::default());
        let directory = self.setup.directory.clone();
        for tower in directory.towers.iter().filter(|tower| tower.group == group) {
            let (link, keys) = (self.dial_for_diary(tower), self.diary_keys());
            let (diary, proof, wanted) = (keys.name(), keys.reading_proof(tower), wanted.clone());
            let read = DiaryRequest::Read { diary, proof, wanted, most_bytes: MOST_BYTES };
            self.output(Output::Send { link, bytes: codec::encode(&ToTower::Diary(read.into())) });
            self.covered().diary.overtaking.ungreeted.insert(link);
        }
    }

    pub(super) fn on_later_pages(&mut self, link: LinkId, bytes: &[u8]) {
        let calls = &mut self.covered().diary.overtaking;
        if calls.ungreeted.remove(&link) {
            calls.greeted.insert(link);
        } else if calls.greeted.remove(&link) {
            self.output(Output::Close { link });
            let Excerpt { pages, .. } = codec::decode_padded(bytes).unwrap_or_default();
            let (name, writer) = (self.diary_keys().name(), &self.account.diary.writer);
            if pages.iter().any(|page| writer.is_by_another(page) && page.is_of(&name)) {
                self.on_overtaken();
            }
        }
    }

    /// A file that is being restored has taken over from the later copy, and only must not publish.
    fn on_overtaken(&mut self) {
        if self.account.recovery.is_some() {
            self.account.edit().ended.iter_mut().for_each(|home| home.is_old = true);
        } else {
            self.on_later_copy("its towers have pages that a later copy wrote");
        }
    }
}
