//! The diary: sealed pages at the towers, which tell a restored wallet what the lost one knew.
//!
//! The handler `note_changes` turns the wallet's changes into entries, the `writer` makes pages of them, and
//! the `courier` gets those stored. After a restore the `reader` gathers pages into a `reading`, and
//! the handler `take_diary` takes that into the wallet. See `docs/reference/diary.md`.

pub(crate) mod assurance;
mod bounds;
pub(crate) mod calls;
pub(crate) mod courier;
pub(crate) mod deliveries;
pub(crate) mod dockets;
mod doubting;
pub(crate) mod entry;
pub(crate) mod grants;
pub(crate) mod keys;
pub(crate) mod last_words;
pub(crate) mod overtaking;
mod pieces;
mod proof;
pub(crate) mod reader;
pub(crate) mod reading;
pub(crate) mod retelling;
mod room;
pub(crate) mod states;
pub(crate) mod suspects;
pub(crate) mod transfers;
pub(crate) mod writer;

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::Nonce;
use tallyfern_wire::diary::{DiaryPage, PageId, Room};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::sale::Moment;
use tallyfern_wire::{GroupId, Height, PaymentHash, RelayId, Tag, TowerId, upgrade};

use crate::context::Context;
use crate::effects::Effects;
use crate::parts::contacts::Contacts;
use crate::parts::diary::deliveries::DeliveredRun;
use crate::parts::diary::dockets::shelf::Shelf;
use crate::parts::diary::doubting::Doubting;
use crate::parts::diary::entry::{Begun, Entry, Progress, Subject};
use crate::parts::diary::keys::DiaryKeys;
use crate::parts::diary::proof::Proof;
use crate::parts::diary::reading::{Reading, RecalledChannel};
use crate::parts::diary::retelling::Retelling;
use crate::parts::diary::transfers::RecalledTransfers;
use crate::parts::diary::writer::{Haste, Print, Writer};
use crate::parts::profile::DatedProfile;
use crate::parts::stored::Stored;
use crate::records::doubt::Doubt;
use crate::records::home::Home;
use crate::records::payment::Payment;
use crate::records::revision::Revision;
use crate::records::transfer::Transfer;

/// What the account stores.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Diary {
    pub writer: Writer,
    /// From a restore until a quorum of every group has shown its pages.
    pub reading: Option<Box<Reading>>,
    /// The lost phone's channels that have the money only if the chain has their funding.
    pub possible_homes: Vec<Home>,
    /// The last restore has read a diary that names every channel which these words have had.
    names_all: bool,
    pub transfers: RecalledTransfers,
    proof: Proof,
    #[serde(with = "upgrade::added_since_0_7")]
    doubting: Doubting,
    #[serde(with = "upgrade::added_since_0_9")]
    shelf: Shelf,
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

    /// Whether a backup has shown more than the pages that were read.
    pub fn is_behind(&self) -> bool {
        self.proof.doubts().contains(&Doubt::LostPages)
    }

    pub fn possible_homes(&self) -> impl Iterator<Item = &Home> {
        self.possible_homes.iter()
    }

    /// Whether two towers have what a restore needs to get this channel's money. A splice publishes
    /// no state, so only a page can then prove the claims that have ended in the channel before it.
    pub fn has_channel(&self, home: &Home) -> bool {
        let is_splice = home.line != home.index;
        self.writer.has_stored_channel((home.line, home.index))
            && !(is_splice && self.writer.has_unstored_claims())
    }

    /// By the towers' last word.
    pub fn has_ample_room(&self) -> bool {
        self.writer.room().room() == Room::Ample
    }

    /// For a file of a release that could not read an entry in pieces, such as a published state.
    pub fn read_again_for_close(&mut self) {
        self.reading.take_if(|it| it.is_for_close());
        self.reading.get_or_insert_with(|| Reading::for_close().into());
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
}

pub(crate) struct PaymentNews {
    pub number: u64,
    pub begun: Option<Begun>,
    /// Of a sent payment, which may have waited in the outbox for days.
    pub ordered: Option<Moment>,
    pub progress: Progress,
    pub print: Print,
    pub haste: Haste,
}

pub(crate) type StoredDiary = Stored<Diary>;

impl StoredDiary {
    /// The turn's finished payments have been noted for the last time.
    pub fn end_in_diary(&mut self, payments: &[Payment]) {
        for Payment { number, direction, .. } in payments.iter().filter(|it| !it.is_open()) {
            if self.writer.print(Subject::Progress(*number)).is_some() {
                let (begun, progress) = entry::finished_line(direction);
                self.edit().writer.end_payment(*number, begun, progress);
            }
        }
    }

    /// For one that is withdrawn. Its number is told again as a new payment's.
    pub fn forget_line(&mut self, number: u64) {
        self.edit().writer.forget_line(number);
    }

    /// A lost phone that turns up can still close. Only then does it write the keys of its own commitment.
    pub fn read_diary_for_close(&mut self, context: &Context, effects: &mut Effects) {
        self.read_for_close();
        effects.wake_now(context);
    }

    pub fn tell(
        &mut self,
        payments: Vec<PaymentNews>,
        others: Vec<(Entry, Option<Print>, Haste)>,
        now_s: u64,
    ) {
        let writer = &mut self.edit().writer;
        for PaymentNews { number, begun, ordered, progress, print, haste } in payments {
            if let Some(begun) = begun {
                // A date that was in doubt at the order may since have proved to be ahead.
                let began_s = writer
                    .begin(number, ordered.map_or(now_s, |it| now_s.min(it.unix_ms() / 1000)));
                writer.tell(Entry::Payment(number, began_s, begun), None, haste);
            }
            writer.tell(Entry::Progress(number, progress), Some(print), haste);
        }
        for (entry, print, haste) in others {
            if let (Entry::Standing(name, _), None) = (&entry, print) {
                writer.forget_channel(*name);
            }
            writer.tell(entry, print, haste);
        }
    }

    /// Once in each chapter, and whenever it is set.
    pub fn tell_profile(&mut self, profile: &DatedProfile) {
        let print = || Some(Print::of(&profile.set_ms));
        if profile.set_ms > 0
            && self.writer.has_told_all()
            && self.writer.print(Subject::Profile) != print()
        {
            self.edit().writer.tell(Entry::Profile(profile.clone().into()), print(), Haste::Soon);
        }
    }

    /// Likewise.
    pub fn tell_contacts(&mut self, contacts: &Contacts) {
        for (number, dated) in contacts.dated() {
            let print = Some(Print::of(&dated.set_ms));
            if self.writer.has_told_all() && self.writer.print(Subject::Contact(number)) != print {
                let entry = Entry::Contact(number, dated.clone().into());
                self.edit().writer.tell(entry, print, Haste::Soon);
            }
        }
    }

    pub fn tell_transfer(&mut self, transfer: Transfer, closed: Option<Tag>, now_s: u64) {
        let writer = &mut self.edit().writer;
        let began_s = writer.begin(transfer.number, now_s);
        writer.tell(Entry::Transfer(began_s, transfer, closed), None, Haste::Soon);
        if !transfer.is_under_way() {
            writer.end(transfer.number);
        }
    }

    pub fn tell_declined(&mut self, hash: PaymentHash) {
        self.edit().writer.tell(Entry::Awaited(hash, None), None, Haste::Soon);
    }

    pub fn tell_revision(&mut self, revision: Revision) {
        self.edit().writer.tell_revision(revision);
    }

    pub fn finish_tower(&mut self, tower: TowerId) {
        self.edit().reading.iter_mut().for_each(|it| it.finish_tower(tower));
    }

    /// `None` if the diary is not being read. It is stored with the next write.
    pub fn add_read_page(
        &mut self,
        page: &DiaryPage,
        entries: Vec<Entry>,
        group: GroupId,
    ) -> Option<()> {
        self.edit_in_passing().reading.as_mut()?.add(page, entries, group);
        Some(())
    }

    pub fn store_read_pages(&mut self) {
        self.edit();
    }

    pub fn read_for_close(&mut self) {
        self.widened_reading();
    }

    /// Any other reading shows a later restore too.
    pub fn look_for_later_restore(&mut self) {
        let volume = self.writer.volume();
        self.edit().reading.get_or_insert_with(|| Reading::after(volume).into());
    }

    /// The reading that is under way, or a new one. It wants the pages of every volume.
    fn widened_reading(&mut self) -> &mut Reading {
        let reading = &mut self.edit().reading;
        reading.take_if(|it| it.skips_volumes());
        reading.get_or_insert_with(|| Reading::for_close().into())
    }

    /// Goes on from where the lost phone stopped.
    pub fn resume(&mut self, reading: &Reading, channels: &[RecalledChannel]) {
        let ticket = channels.last().map(|it| it.channel.ticket);
        self.edit().writer.resume(ticket, reading.groups());
        self.edit().transfers.note_ended(channels);
    }

    pub fn keep_possible_home(&mut self, home: Home) {
        let (tag, possible) = (home.ticket.tag, &mut self.edit().possible_homes);
        possible.retain(|it| it.ticket.tag != tag);
        possible.push(home);
    }

    /// The file has open channels at `relays`.
    pub fn begin_reading(&mut self, relays: impl Iterator<Item = RelayId>) {
        let diary = self.edit();
        diary.begin_doubting(relays);
        diary.reading = Some(Box::default());
        diary.names_all = false;
        diary.transfers.forget_closes();
    }

    /// The old phone may have written more before its relay heard of the restore.
    pub fn read_again(&mut self, directory: &Directory) {
        self.widened_reading().read_all(directory);
    }

    pub fn take_reading(&mut self) -> Option<Box<Reading>> {
        self.edit().reading.take()
    }

    pub fn read_on(&mut self, reading: Box<Reading>) {
        self.edit().reading = Some(reading);
    }

    pub fn on_recalled(&mut self, names_all: bool) {
        self.edit().names_all = names_all;
    }

    pub fn reopen_line(&mut self, number: u64, began_s: u64) {
        self.edit().writer.begin(number, began_s);
    }

    pub fn take_possible_home(&mut self, at: usize) -> Home {
        self.edit().possible_homes.remove(at)
    }

    pub fn keep_spliced_home(&mut self, old: Home) {
        self.edit().possible_homes.push(old);
    }

    pub fn retell(&mut self, entries: Vec<Entry>, rest: Option<Retelling>) {
        self.edit().writer.retell(entries, rest);
    }

    pub fn retell_ids_afresh(&mut self) {
        self.edit().writer.retell_ids_afresh();
    }

    pub fn turn_chapter(&mut self, height: Height) {
        self.edit().writer.turn_chapter(height);
    }

    pub fn seal_cut(&mut self, keys: &DiaryKeys, nonce: impl FnMut() -> Nonce, most_bytes: usize) {
        self.edit().writer.seal_cut(keys, nonce, most_bytes);
    }

    pub fn seal_short_page(&mut self, keys: &DiaryKeys, nonce: Nonce, heard: &[(u64, Height)]) {
        self.edit().writer.seal_short_page(keys, nonce, heard);
    }

    pub fn seal_withdrawals(&mut self, keys: &DiaryKeys, nonce: Nonce, lines: &[(u64, Progress)]) {
        self.edit().writer.seal_withdrawals(keys, nonce, lines);
    }

    pub fn seal_ahead(&mut self, keys: &DiaryKeys, nonce: Nonce, entry: Entry) -> DiaryPage {
        self.edit().writer.seal_ahead(keys, nonce, [entry])
    }

    /// See [`Shelf::take_ids`].
    pub fn take_docket_ids(&mut self, open: impl Iterator<Item = PageId>) -> [PageId; 2] {
        let volume = self.writer.volume();
        self.edit().shelf.take_ids(volume, open)
    }

    pub fn is_heralded(&self, number: u64) -> bool {
        self.shelf.is_heralded(number)
    }

    pub fn note_heralded(&mut self, last: u64) {
        self.edit().shelf.note_heralded(last);
    }

    /// Until the diary has all that the wallet knows now.
    pub fn keep_docket(&mut self, docket: PageId) {
        self.edit().shelf.keep(docket);
    }

    /// Call it once the turn's changes are told. A reading may yet bring dockets of earlier volumes.
    pub fn let_dockets_go(&mut self) {
        let has_all = self.reading.is_none() && self.writer.has_told_all();
        if let Some(shelf) = has_all.then(|| self.shelf.following(&self.writer)).flatten() {
            self.edit().shelf = shelf;
        }
    }

    /// As [`Self::add_read_page`].
    pub fn add_read_docket(&mut self, page: &DiaryPage, entries: Vec<Entry>) -> Option<()> {
        self.edit_in_passing().reading.as_mut()?.add_docket(page, entries);
        Some(())
    }

    /// Gives the deliveries that it has, if it is a short page.
    pub fn on_stored(&mut self, page: PageId, group: GroupId, home: GroupId) -> Vec<DeliveredRun> {
        let writer = &mut self.edit().writer;
        writer.on_stored(page, group, home);
        writer.end_short_page(page)
    }

    /// Call it before [`Self::on_stored`].
    pub fn note_room(&mut self, page: PageId, group: GroupId, room: Room) {
        self.edit().writer.note_room(page, group, room);
    }

    pub fn note_no_room(&mut self) {
        if self.writer.room().room() != Room::Bytes(0) {
            self.edit().writer.note_no_room();
        }
    }

    pub fn begin_volume(&mut self, volume: u64) {
        self.edit().end_volume();
        self.edit().writer.begin_volume(volume);
        self.edit().shelf.begin_volume();
    }

    /// Two files must not go on to the same one.
    pub fn leave_volume(&mut self, effects: &mut Effects) {
        let step = 1 + u64::from(u16::from_le_bytes(effects.draw_bytes()));
        self.begin_volume(self.writer.volume().saturating_add(step));
    }

    pub fn recall_close(&mut self, closed: Option<Tag>) {
        self.edit().transfers.closes.extend(closed);
    }
}
