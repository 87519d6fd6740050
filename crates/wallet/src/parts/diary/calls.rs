//! The diary's calls to towers.

use tallyfern_wire::crypto::Secret;
use tallyfern_wire::directory::Directory;

use crate::context::Context;
use crate::effects::Effects;
use crate::io::{LinkId, Output};
use crate::parts::diary::courier::Courier;
use crate::parts::diary::keys::DiaryKeys;
use crate::parts::diary::last_words::LastWords;
use crate::parts::diary::overtaking::Overtaking;
use crate::parts::diary::reader::Reader;
use crate::parts::diary::retelling::Pace;

/// What lasts only while the phone has coverage.
#[derive(Default)]
pub(crate) struct DiaryCalls {
    keys: Option<DiaryKeys>,
    pub courier: Courier,
    pub last_words: LastWords,
    pub reader: Reader,
    pub overtaking: Overtaking,
    pub pace: Pace,
}

impl DiaryCalls {
    pub fn keys(&mut self, seed: &Secret) -> &mut DiaryKeys {
        self.keys.get_or_insert_with(|| DiaryKeys::new(seed))
    }

    pub fn has_link(&self, link: LinkId) -> bool {
        self.courier.has_link(link)
            || self.reader.has_link(link)
            || self.overtaking.calls.has_link(link)
    }

    pub fn end_diary_calls(&mut self, effects: &mut Effects) {
        let DiaryCalls { courier, last_words, reader, overtaking, .. } = std::mem::take(self);
        self.last_words = last_words;
        let links =
            courier.into_links().chain(reader.into_links()).chain(overtaking.calls.into_links());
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
        let Self { courier, reader, overtaking, .. } = self;
        courier.on_closed(link, (directory, now_ms));
        reader.fail(link, now_ms);
        overtaking.calls.fail(link, now_ms);
    }
}
