//! The diary's calls to towers.

use tallyfern_wire::crypto::Secret;
use tallyfern_wire::directory::Directory;

use crate::context::Context;
use crate::effects::Effects;
use crate::io::{LinkId, Output};
use crate::parts::diary::courier::Courier;
use crate::parts::diary::dockets::filing::Filing;
use crate::parts::diary::keys::DiaryKeys;
use crate::parts::diary::last_words::LastWords;
use crate::parts::diary::overtaking::Overtaking;
use crate::parts::diary::reader::Reader;
use crate::parts::diary::retelling::Pace;

/// Which of a wallet's two diaries a page belongs to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Load {
    Page,
    Docket,
}

/// What lasts only while the phone has coverage.
#[derive(Default)]
pub(crate) struct DiaryCalls {
    keys: Option<DiaryKeys>,
    docket_keys: Option<DiaryKeys>,
    pub courier: Courier,
    pub filing: Filing,
    pub last_words: LastWords,
    pub reader: Reader,
    pub overtaking: Overtaking,
    pub pace: Pace,
}

impl DiaryCalls {
    pub fn keys(&mut self, seed: &Secret) -> &mut DiaryKeys {
        self.keys.get_or_insert_with(|| DiaryKeys::new(seed))
    }

    /// For reading.
    pub fn keys_to(&mut self, load: Load, seed: &Secret) -> &mut DiaryKeys {
        match load {
            Load::Page => self.keys(seed),
            Load::Docket => self.docket_keys.get_or_insert_with(|| DiaryKeys::of_dockets(seed)),
        }
    }

    /// For writing.
    pub fn keys_of(&mut self, load: Load, seed: &Secret) -> &mut DiaryKeys {
        self.keys_to(if self.filing.is_in_diary() { Load::Page } else { load }, seed)
    }

    pub fn courier_of(&mut self, load: Load) -> &mut Courier {
        match load {
            Load::Page => &mut self.courier,
            Load::Docket => &mut self.filing.courier,
        }
    }

    pub fn has_link(&self, link: LinkId) -> bool {
        self.courier.has_link(link)
            || self.filing.courier.has_link(link)
            || self.reader.has_link(link)
            || self.overtaking.calls.has_link(link)
    }

    pub fn end_diary_calls(&mut self, effects: &mut Effects) {
        let DiaryCalls { courier, filing, last_words, reader, overtaking, .. } =
            std::mem::take(self);
        self.last_words = last_words;
        let links =
            courier.into_links().chain(reader.into_links()).chain(overtaking.calls.into_links());
        let links = links.chain(filing.courier.into_links());
        links.for_each(|link| effects.output(Output::Close { link }));
    }

    /// The history is compared with what a turn brings only before the turn, so this takes another.
    pub fn recall_soon(&mut self, is_whole: bool, context: &Context, effects: &mut Effects) {
        self.reader.recall_soon(is_whole);
        effects.wake_now(context);
    }

    pub fn on_page_uncarried(&mut self, number: u32, context: &Context) {
        let (now_ms, courier) = (context.now_ms(), &mut self.courier);
        if courier.errand(number).is_some_and(|it| it.through.is_some()) {
            courier.give_up(number, now_ms);
        }
    }

    pub fn on_closed(&mut self, link: LinkId, directory: &Directory, now_ms: u64) {
        let Self { courier, filing, reader, overtaking, .. } = self;
        filing.courier.on_closed(link, (directory, now_ms));
        courier.on_closed(link, (directory, now_ms));
        reader.fail(link, now_ms);
        overtaking.calls.fail(link, now_ms);
    }
}
