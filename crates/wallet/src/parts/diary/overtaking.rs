//! The question to towers whether a later copy of this file has written (R8).

use std::collections::BTreeSet;

use tallyfern_wire::directory::Directory;
use tallyfern_wire::{GroupId, TowerId};

use crate::context::Context;
use crate::effects::Effects;
use crate::io::LinkId;
use crate::parts::diary::reader::Reader;

/// For one close or one taken page, within one spell of coverage. An answer is never stored, as
/// another copy may write at any time.
#[derive(Default)]
pub(crate) struct Overtaking {
    pub calls: Reader,
    /// The towers that have no such page.
    clear: BTreeSet<TowerId>,
    /// Of the directory under which they said so.
    regroupings: u32,
    /// The calls whose next answer is about the relay's bulletin.
    awaited_bulletins: BTreeSet<LinkId>,
    stage: Stage,
    is_page_taken: bool,
    is_page_waiting: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Asking,
    Answered,
    /// And towers have stored this file's own pages since.
    Vouched,
}

impl Overtaking {
    /// Towers say that a page's place is taken. Only that page can prove it.
    pub fn note_taken_page(&mut self) {
        (self.is_page_taken, self.stage) = (true, Stage::Asking);
        self.clear.clear();
    }

    pub fn is_page_taken(&self) -> bool {
        self.is_page_taken
    }

    pub fn ask_before_page(&mut self, context: &Context, effects: &mut Effects) {
        if !std::mem::replace(&mut self.is_page_waiting, true) {
            effects.wake_now(context);
        }
    }

    pub fn is_page_waiting(&self) -> bool {
        self.is_page_waiting
    }

    pub fn await_bulletin(&mut self, link: LinkId) {
        self.awaited_bulletins.retain(|&it| self.calls.has_link(it));
        self.awaited_bulletins.insert(link);
    }

    /// Tells whether the call's answer is about the bulletin.
    pub fn take_bulletin(&mut self, link: LinkId) -> bool {
        self.awaited_bulletins.remove(&link)
    }

    /// Pages may have been copied to towers that had none.
    pub fn follow_groups(&mut self, directory: &Directory) {
        if std::mem::replace(&mut self.regroupings, directory.regroupings()) != self.regroupings {
            self.clear.clear();
        }
    }

    pub fn note_clear(&mut self, tower: TowerId) {
        self.clear.insert(tower);
    }

    pub fn is_clear(&self, tower: TowerId) -> bool {
        self.clear.contains(&tower)
    }

    /// Whether too few of the group's towers are left to have stored a page.
    pub fn rules_out(&self, group: GroupId, directory: &Directory) -> bool {
        directory.group(group).filter(|it| !self.is_clear(it.id)).count()
            < directory.quorum(group).max(1)
    }

    /// Tells whether towers had called a page's place taken.
    pub fn note_answered(&mut self) -> bool {
        self.stage = Stage::Answered;
        std::mem::take(&mut self.is_page_taken)
    }

    pub fn is_answered(&self) -> bool {
        self.stage != Stage::Asking
    }

    pub fn note_vouched(&mut self) {
        self.stage = Stage::Vouched;
    }

    pub fn is_vouched(&self) -> bool {
        self.stage == Stage::Vouched
    }
}
