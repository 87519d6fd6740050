//! The diary: sealed pages at the towers, which tell a restored wallet what the lost one knew.
//!
//! `noting` turns the wallet's changes into entries, the `writer` makes pages of them, and the
//! `courier` gets those stored. After a restore the `reader` gathers pages into a `reading`, and
//! `recalling` takes that into the wallet. See `docs/diary.md`.

mod courier;
mod entry;
mod keys;
mod noting;
mod overtaken;
mod reader;
mod reading;
mod recalling;
mod retelling;
mod sending;
mod states;
mod transfers;
mod writer;

use serde::{Deserialize, Serialize};
use tallyfern_wire::GroupId;
use tallyfern_wire::crypto::Secret;

use self::courier::Courier;
use self::keys::DiaryKeys;
use self::overtaken::Overtaking;
use self::reader::Reader;
use self::reading::Reading;
use self::retelling::{Pace, Retelling};
use self::transfers::RecalledTransfers;
use self::writer::Writer;
use crate::account::Home;
use crate::{LinkId, Output, Wallet};

/// What the account stores.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Diary {
    writer: Writer,
    /// From a restore until a quorum of every group has shown its pages.
    reading: Option<Box<Reading>>,
    /// The lost phone's channels that have the money only if the chain has their funding.
    possible_homes: Vec<Home>,
    /// The last restore has read a diary that names every channel which these words have had.
    names_all: bool,
    transfers: RecalledTransfers,
}

impl Diary {
    /// For a file whose history, up to this number, is from before diaries.
    pub fn of_upgrade(next_number: u64) -> Self {
        let mut diary = Self::default();
        diary.writer.retell(Vec::new(), Some(Retelling::of_upgrade(next_number)));
        diary
    }

    /// If so, a silent relay can have no channel that the wallet does not know.
    pub fn names_all(&self) -> bool {
        self.names_all
    }

    /// Whether the history that was read has this channel's close already.
    pub fn has_end_of(&self, home: &Home) -> bool {
        home.is_restored() && self.transfers.has_close_of(home.ticket.tag)
    }

    pub fn possible_homes(&self) -> impl Iterator<Item = &Home> {
        self.possible_homes.iter()
    }

    /// Whether two towers have what a restore needs to get this channel's money.
    pub fn has_channel(&self, home: &Home) -> bool {
        self.writer.has_stored_channel((home.line, home.index))
    }

    /// How many entries about channels two towers have yet to get.
    pub fn unstored_channels(&self) -> usize {
        self.writer.unstored_channels()
    }

    /// Whether a restore has yet to take in what towers have.
    pub fn is_unread(&self) -> bool {
        self.reading.as_ref().is_some_and(|it| !it.is_recalled())
    }

    /// Whether two towers have a page that this restore has written.
    pub fn has_stored_volume(&self) -> bool {
        self.reading.as_ref().is_none_or(|it| it.is_for_close()) && self.writer.has_stored_volume()
    }

    pub fn begin_volume(&mut self, generation: u64) {
        self.writer.begin_volume(generation);
    }
}

/// What lasts only while the phone has coverage.
#[derive(Default)]
pub(crate) struct DiaryCalls {
    keys: Option<DiaryKeys>,
    courier: Courier,
    reader: Reader,
    overtaking: Overtaking,
    pace: Pace,
}

impl DiaryCalls {
    fn keys(&mut self, seed: &Secret) -> &mut DiaryKeys {
        self.keys.get_or_insert_with(|| DiaryKeys::new(seed))
    }

    pub fn has_link(&self, link: LinkId) -> bool {
        self.courier.has_link(link) || self.reader.has_link(link) || self.overtaking.has_link(link)
    }
}

impl Wallet {
    /// A restore writes nothing until it has a volume of its own.
    fn keeps_diary(&self) -> bool {
        self.read_only().is_none() && !self.awaits_generation()
    }

    /// Whether this coverage may yet get pages stored, or bring those that a close needs.
    pub(crate) fn has_diary_work(&self) -> bool {
        self.has_pages_to_store() || self.expects_pages_for_close()
    }

    fn has_pages_to_store(&self) -> bool {
        let writer = &self.account.diary.writer;
        self.keeps_diary()
            && writer.ticket().is_some()
            && !writer.is_written()
            && self.coverage.as_ref().is_none_or(|it| !it.diary.courier.is_stuck())
    }

    fn diary_keys(&mut self) -> &mut DiaryKeys {
        let seed = self.setup.seed;
        self.covered().diary.keys(&seed)
    }

    fn diary_groups(&mut self) -> Vec<GroupId> {
        let directory = self.setup.directory.clone();
        self.diary_keys().group_order(&directory)
    }

    pub(crate) fn is_diary_link(&self, link: LinkId) -> bool {
        self.coverage.as_ref().is_some_and(|it| it.diary.has_link(link))
    }

    pub(crate) fn on_diary_frame(&mut self, link: LinkId, bytes: &[u8]) {
        self.on_courier_frame(link, bytes);
        self.on_reader_frame(link, bytes);
        self.on_later_pages(link, bytes);
    }

    pub(crate) fn on_diary_closed(&mut self, link: LinkId) {
        let (directory, now_ms) = (self.setup.directory.clone(), self.now_ms);
        let DiaryCalls { courier, reader, overtaking, .. } = &mut self.covered().diary;
        courier.on_closed(link, (&directory, now_ms));
        reader.fail(link, now_ms);
        overtaking.forget(link);
    }

    pub(crate) fn end_diary_calls(&mut self) {
        let DiaryCalls { courier, reader, overtaking, .. } =
            std::mem::take(&mut self.covered().diary);
        let links = courier.into_links().chain(reader.into_links()).chain(overtaking.into_links());
        links.for_each(|link| self.output(Output::Close { link }));
    }
}
