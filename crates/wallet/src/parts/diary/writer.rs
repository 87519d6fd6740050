//! What the wallet has told its diary, and what two towers have yet to get. It is stored.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::{Nonce, sha256};
use tallyfern_wire::diary::{DiaryPage, PageId, Room};
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{GroupId, Height, PaymentHash, codec, upgrade};

use crate::parts::diary::deliveries::DeliveredRun;
use crate::parts::diary::entry::{Begun, ChannelName, ChannelStage, Entry, Progress, Subject};
use crate::parts::diary::keys::{DiaryKeys, MAX_ENTRY_BYTES};
use crate::parts::diary::pieces::Piece;
use crate::parts::diary::retelling::Retelling;
use crate::parts::diary::room::RoomLeft;
use crate::records::ids::IdSet;
use crate::records::revision::Revision;

/// Ninety days. A page may go once all that it says has been over for so long.
pub(crate) const KEPT_BLOCKS: Height = 90 * 43_200;
/// Pages on their way at once. While so many are unstored, further entries wait, and those with one
/// subject merge.
const WINDOW: usize = 6;
/// So many entries take a slow link several pages, one after the other.
const SLOW_BACKLOG: usize = 64;
/// About 1 KiB, as a page holds up what follows it.
const SHORT_PAGE_RUNS: usize = 96;
const CHANNELS: Range<Subject> = Subject::Channel((0, 0))..Subject::Payment(0);

/// When an entry needs a page.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Haste {
    /// A restore would work it out, so it waits for some other entry's page.
    #[default]
    None,
    /// Once no page is on its way.
    Soon,
    /// It leaves in the same flight as the update that it tells of.
    Now,
}

/// Stands for the last entry about something that is still open.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Print([u8; 4]);

impl Print {
    pub fn of(value: &impl Serialize) -> Self {
        Self(*sha256(&codec::encode(value)).first_chunk().expect("a hash is longer"))
    }
}

/// Pages from `first` on have all that was open when it was written, and all that has come since.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Chapter {
    first: PageId,
    /// `None` until the wallet has learnt a height in it.
    began: Option<Height>,
    /// It has every id that the wallet has used, once the retelling is over.
    has_all_ids: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Writer {
    next: PageId,
    keep_from: PageId,
    chapter: Chapter,
    /// It has no head until the chapter has been told all that is open.
    told: BTreeMap<Subject, Print>,
    /// The Unix second at which each open payment or transfer began, by its number.
    began: BTreeMap<u64, u64>,
    unwritten: BTreeMap<Subject, Entry>,
    haste: Haste,
    retelling: Option<Retelling>,
    /// Each with the channels whose fundings wait for it.
    unstored: VecDeque<(DiaryPage, Vec<ChannelName>)>,
    /// The lines of finished payments until towers have them, each with the page that follows its cut.
    #[serde(with = "upgrade::added_since_0_7")]
    finished: Vec<(Option<PageId>, [Entry; 2])>,
    /// For each cut that towers lack: the page that follows it, and its first payment.
    #[serde(with = "upgrade::added_since_0_7")]
    unstored_payments: Vec<(PageId, u64)>,
    /// A payment has ended with no stored page. A later channel has no trail to it, so a gap must show.
    #[serde(with = "upgrade::added_since_0_7")]
    has_trail: bool,
    /// Of the latest channel. Towers take no diary without one.
    ticket: Option<Ticket>,
    /// The last page that each group has been seen to store.
    groups: BTreeMap<GroupId, PageId>,
    /// The first page with the latest `keep_from`, and the groups that have older pages and lack it.
    notice: Option<(DiaryPage, BTreeSet<GroupId>)>,
    /// The unstored page that has only deliveries in brief, and those.
    #[serde(with = "upgrade::added_since_0_8")]
    short_page: Option<(PageId, Vec<DeliveredRun>)>,
    #[serde(with = "upgrade::added_since_0_9")]
    room: RoomLeft,
    /// A group that has stored the repeat of a page, and is to get the next page too.
    #[serde(with = "upgrade::added_since_0_9")]
    next_group: Option<GroupId>,
    /// All that towers lack is retold. After a restart that is not known.
    #[serde(skip)]
    has_only_past: bool,
    /// The lines that have begun since the last cut. After a restart that is not known.
    #[serde(skip)]
    unsealed: BTreeSet<u64>,
    /// The lines that the short page withdraws, unless more has been told of them since.
    #[serde(skip)]
    withdrawing: BTreeSet<u64>,
}

impl Writer {
    pub fn volume(&self) -> u64 {
        self.next.volume
    }

    pub fn next_page(&self) -> PageId {
        self.next
    }

    pub fn ticket(&self) -> Option<Ticket> {
        self.ticket
    }

    /// Each payment that towers lack goes into the new volume. Its pages are left to their writer.
    pub fn begin_volume(&mut self, volume: u64) {
        self.next = PageId { volume, number: 0 };
        self.unstored.clear();
        self.unstored_payments.clear();
        (self.has_trail, self.short_page) = (false, None);
        self.withdrawing.clear();
        self.begin_chapter(None);
        self.finished.iter_mut().for_each(|(end, _)| *end = None);
        let lines = Vec::from_iter(self.finished.iter().flat_map(|(_, line)| line.clone()));
        lines.into_iter().for_each(|entry| self.tell(entry, None, Haste::Soon));
    }

    /// Takes up what a restore has read.
    pub fn resume(&mut self, ticket: Option<Ticket>, groups: &BTreeMap<GroupId, PageId>) {
        self.ticket = self.ticket.or(ticket);
        if !groups.is_empty() {
            // Another copy of this file has told its lines, which would be there twice.
            self.retelling = self.retelling.map(Retelling::with_ids_only);
        }
        groups.iter().for_each(|(&group, &last)| self.note_group(group, last));
    }

    fn begin_chapter(&mut self, began: Option<Height>) {
        self.chapter = Chapter { first: self.next, began, has_all_ids: false };
        self.told.clear();
    }

    pub fn has_told_all(&self) -> bool {
        self.told.contains_key(&Subject::Head)
    }

    pub fn is_chapter_due(&self, height: Height) -> bool {
        let is_over = |began: Height| height.saturating_sub(began) >= KEPT_BLOCKS;
        self.has_told_all()
            && self.is_written()
            && self.retelling.is_none()
            && self.chapter.began.is_none_or(is_over)
    }

    /// The chapter before the one that ends here has been over for `KEPT_BLOCKS`, so it may go.
    /// But this one must have all its ids first, and is then due again.
    pub fn turn_chapter(&mut self, height: Height) {
        if self.chapter.began.is_none() {
            self.chapter.began = Some(height);
        } else if !std::mem::replace(&mut self.chapter.has_all_ids, true) {
            self.retelling = Some(Retelling::IDS);
        } else {
            self.keep_from = self.chapter.first;
            self.begin_chapter(Some(height));
        }
    }

    /// The past waits until towers have all the news.
    pub fn due_retelling(&self) -> Option<Retelling> {
        self.retelling.filter(|_| self.has_told_all() && self.is_written())
    }

    pub fn retell(&mut self, entries: Vec<Entry>, rest: Option<Retelling>) {
        let had_stored_news = self.has_stored_news();
        entries.into_iter().for_each(|entry| self.tell(entry, None, Haste::Soon));
        (self.retelling, self.has_only_past) = (rest, had_stored_news);
    }

    /// Whether an upgrade or a rewriting has yet to tell lines that no page has.
    pub fn has_untold_history(&self) -> bool {
        self.has_untold_ids()
            || matches!(self.retelling, Some(Retelling::Lines { before: 1.., .. }))
    }

    pub fn retell_ids(&mut self) {
        self.retelling.get_or_insert(Retelling::IDS);
    }

    /// Releases up to 0.9.0 dropped an entry that was larger than a page, and counted it as stored.
    /// Only a state or a set of ids could be so large.
    pub fn retell_large_entries(&mut self) {
        // With no head the next turn tells all that it lacks.
        self.told.retain(|it, _| !matches!(it, Subject::Head | Subject::Standing(_)));
        self.retell_ids_afresh();
    }

    /// One that is under way has passed the newest lines, so it begins again.
    pub fn retell_ids_afresh(&mut self) {
        self.retelling = Some(self.retelling.map_or(Retelling::IDS, Retelling::with_all_ids));
    }

    /// Whether an upgrade or a rewriting has yet to tell some ids.
    pub fn has_untold_ids(&self) -> bool {
        matches!(self.retelling, Some(Retelling::Ids { lines_before: 1.., .. }))
    }

    pub fn has_retold_all(&self) -> bool {
        self.retelling.is_none() && self.has_told_all() && self.is_written()
    }

    pub fn keep_from(&self) -> PageId {
        self.keep_from
    }

    pub fn has_used_group(&self, is_so: impl Fn(GroupId) -> bool) -> bool {
        self.groups.keys().copied().any(is_so)
    }

    /// Begins to tell again all that is open, every id, and the latest lines below `next_number`.
    /// Gives the first page of that.
    pub fn rewrite(&mut self, next_number: u64, is_gone: impl Fn(GroupId) -> bool) -> PageId {
        self.groups.retain(|&group, _| !is_gone(group));
        self.told.clear();
        self.chapter.has_all_ids = false;
        self.retelling = Some(Retelling::of_upgrade(next_number));
        self.next
    }

    pub fn print(&self, subject: Subject) -> Option<Print> {
        self.told.get(&subject).copied()
    }

    pub fn open_channels(&self) -> impl Iterator<Item = ChannelName> {
        let all = self.told.range(CHANNELS);
        all.filter_map(|(it, _)| if let Subject::Channel(name) = it { Some(*name) } else { None })
    }

    pub fn awaited(&self) -> impl Iterator<Item = PaymentHash> {
        let all = self.told.range(Subject::Awaited(PaymentHash([0; 32]))..);
        all.map_while(|(it, _)| if let Subject::Awaited(hash) = it { Some(*hash) } else { None })
    }

    /// `print` is `None` for the last entry about its subject.
    pub fn tell(&mut self, mut entry: Entry, print: Option<Print>, haste: Haste) {
        let subject = entry.subject();
        if let (Entry::Ids(ids), Some(Entry::Ids(more))) =
            (&mut entry, self.unwritten.get(&subject))
        {
            *ids = IdSet::union([&*ids, more]);
        }
        match print {
            Some(print) => self.told.insert(subject, print),
            None => self.told.remove(&subject),
        };
        if let Subject::Progress(number) = subject {
            self.withdrawing.remove(&number);
        }
        if let Entry::Payment(..) = entry {
            self.room.on_terms(codec::encode(&entry).len());
        }
        if let Entry::Channel(_, channel) = &entry {
            self.ticket = Some(channel.ticket);
        }
        self.haste = self.haste.max(haste);
        self.has_only_past &= haste == Haste::None;
        self.unwritten.insert(subject, entry);
    }

    pub fn tell_revision(&mut self, revision: Revision) {
        let entry = Entry::Revision(revision);
        if !self.unwritten.contains_key(&entry.subject()) {
            self.tell(entry, None, Haste::Soon);
        }
    }

    pub fn forget_channel(&mut self, name: ChannelName) {
        self.told.remove(&Subject::Channel(name));
    }

    /// Gives the time at which it began, which is `now_s` if that is not known yet.
    pub fn begin(&mut self, number: u64, now_s: u64) -> u64 {
        if !self.began.contains_key(&number) {
            self.unsealed.insert(number);
        }
        *self.began.entry(number).or_insert(now_s)
    }

    /// For an open payment. One that towers have as withdrawn counts too.
    pub fn is_on_no_page(&self, number: u64) -> bool {
        !self.began.contains_key(&number) || self.unsealed.contains(&number)
    }

    /// Whether a restore would find no line for an order whose last step is `withdrawal`.
    pub fn has_withdrawn(&self, number: u64, withdrawal: Progress) -> bool {
        self.is_on_no_page(number) || self.has_stored_line(number, withdrawal)
    }

    /// For a line that is on no page, or that towers have as withdrawn. Its number can then be told
    /// again as a new payment's.
    pub fn forget_line(&mut self, number: u64) {
        for subject in [Subject::Payment, Subject::Progress, Subject::Ticket] {
            self.unwritten.remove(&subject(number));
        }
        self.end(number);
    }

    /// The payment or transfer has had its last entry.
    pub fn end(&mut self, number: u64) {
        self.told.remove(&Subject::Progress(number));
        self.told.remove(&Subject::Ticket(number));
        self.began.remove(&number);
        self.unsealed.remove(&number);
        self.withdrawing.remove(&number);
        if self.began.is_empty() {
            self.room.on_all_ended();
        }
    }

    /// A file that keeps no diary just now has not told this end. Its next volume does.
    pub fn end_payment(&mut self, number: u64, begun: Begun, progress: Progress) {
        let is_told = self.print(Subject::Progress(number)) == Some(Print::of(&progress));
        let is_owed = if is_told { !self.is_written() } else { progress.step.is_proved() };
        if let Some(&began_s) = self.began.get(&number).filter(|_| is_owed && !begun.is_in_purse())
        {
            let line = [Entry::Payment(number, began_s, begun), Entry::Progress(number, progress)];
            self.finished.push((self.sealed_end().filter(|_| is_told), line));
        }
        self.end(number);
    }

    /// Whether two towers have all that needs a page.
    pub fn is_written(&self) -> bool {
        self.haste == Haste::None && self.unstored.is_empty()
    }

    /// As [`Self::is_written`], but for the past, whose portions follow each other with no gap.
    pub fn has_stored_news(&self) -> bool {
        self.has_only_past || self.is_written()
    }

    /// Whether deliveries would wait long for a slow link to carry all that is unwritten.
    pub fn wants_short_page(&self) -> bool {
        self.short_page.is_none() && self.unwritten.len() >= SLOW_BACKLOG
    }

    /// A bare number means something only to a restore that has the payment's terms.
    pub fn can_name(&self, number: u64) -> bool {
        self.told.contains_key(&Subject::Progress(number)) && self.has_stored_payments(number)
    }

    /// `heard` are as for [`DeliveredRun::all_of`]. Their full entries stay unwritten.
    pub fn seal_short_page(&mut self, keys: &DiaryKeys, nonce: Nonce, heard: &[(u64, Height)]) {
        let runs = Vec::from_iter(DeliveredRun::all_of(heard).take(SHORT_PAGE_RUNS));
        let page = self.seal_ahead(keys, nonce, runs.iter().copied().map(Entry::Delivered));
        self.short_page = Some((page.id, runs));
    }

    /// As the short page, for orders that may not be offered again before towers have this.
    pub fn seal_withdrawals(&mut self, keys: &DiaryKeys, nonce: Nonce, lines: &[(u64, Progress)]) {
        let lines = &lines[..lines.len().min(SHORT_PAGE_RUNS)];
        let entries = lines.iter().map(|&(number, step)| Entry::Progress(number, step));
        self.withdrawing = lines.iter().map(|it| it.0).collect();
        self.short_page = Some((self.seal_ahead(keys, nonce, entries).id, Vec::new()));
    }

    /// Makes a page that may overtake those before it.
    pub fn seal_ahead(
        &mut self,
        keys: &DiaryKeys,
        nonce: Nonce,
        entries: impl IntoIterator<Item = Entry>,
    ) -> DiaryPage {
        let ahead = (!self.unstored.is_empty()).then_some(Entry::Ahead);
        let entries = Vec::from_iter(entries.into_iter().chain(ahead));
        let page = keys.seal([self.next, self.keep_from], &entries, nonce);
        self.unstored.push_back((page.clone(), Vec::new()));
        self.next.number += 1;
        page
    }

    pub fn short_page(&self) -> Option<&DiaryPage> {
        let (id, _) = self.short_page.as_ref()?;
        self.unstored().find(|page| page.id == *id)
    }

    /// Gives the short page's deliveries, if that is the one which is `stored`.
    pub fn end_short_page(&mut self, stored: PageId) -> Vec<DeliveredRun> {
        let Some((_, runs)) = self.short_page.take_if(|it| it.0 == stored) else {
            return Vec::new();
        };
        std::mem::take(&mut self.withdrawing).into_iter().for_each(|it| self.forget_line(it));
        runs
    }

    /// The page after the last cut, unless an entry still needs one.
    pub fn sealed_end(&self) -> Option<PageId> {
        (self.haste == Haste::None).then_some(self.next)
    }

    pub fn has_stored_volume(&self) -> bool {
        self.groups.values().any(|last| last.volume == self.next.volume)
    }

    fn first_unwritten_payment(&self) -> Option<u64> {
        match self.unwritten.range(Subject::Payment(0)..).next()? {
            (&Subject::Payment(number), _) => Some(number),
            _ => None,
        }
    }

    /// Whether towers have each payment up to this one that has been told.
    pub fn has_stored_payments(&self, last: u64) -> bool {
        let sealed = self.unstored_payments.iter().map(|it| it.1);
        sealed.chain(self.first_unwritten_payment()).all(|first| first > last)
    }

    /// Whether towers lack the end of a claim that has finished.
    pub fn has_unstored_claims(&self) -> bool {
        let is_claim = |it: &Entry| matches!(it, Entry::Payment(.., Begun::Claimed { .. }));
        self.finished.iter().any(|(_, [begun, _])| is_claim(begun))
    }

    /// Whether towers have a payment whose last entries were its terms and `progress`.
    pub fn has_stored_line(&self, number: u64, progress: Progress) -> bool {
        self.print(Subject::Progress(number)) == Some(Print::of(&progress))
            && self.has_stored_payments(number)
    }

    pub fn note_trail(&mut self) {
        self.has_trail = true;
    }

    pub fn has_stored_channel(&self, name: ChannelName) -> bool {
        let subject = Subject::Channel(name);
        self.told.contains_key(&subject)
            && !self.unwritten.contains_key(&subject)
            && self.unstored.iter().all(|(_, channels)| !channels.contains(&name))
    }

    pub fn unstored_channels(&self) -> usize {
        self.channels_on_pages() + self.unwritten.range(CHANNELS).count()
    }

    fn channels_on_pages(&self) -> usize {
        BTreeSet::from_iter(self.unstored.iter().flat_map(|(_, channels)| channels)).len()
    }

    /// On a slow link a cut follows the last one, unless a funding waits for it.
    pub fn is_cut_due(&self, is_slow: bool) -> bool {
        let has_channel = self.unwritten.range(CHANNELS).next().is_some();
        match self.haste {
            Haste::None => false,
            Haste::Now if has_channel => self.channels_on_pages() < WINDOW,
            Haste::Now if !is_slow => self.unstored.len() < WINDOW,
            Haste::Soon | Haste::Now => self.unstored.is_empty(),
        }
    }

    /// Those that are to be on their way. On a slow link that is one, and any that a funding waits for.
    pub fn due_pages(&self, is_slow: bool) -> impl Iterator<Item = &DiaryPage> {
        let awaited = self.unstored.iter().filter(|(_, channels)| !channels.is_empty());
        let others = self.unstored.iter().filter(|(_, channels)| channels.is_empty());
        let others = others.take(if is_slow { 1 } else { WINDOW });
        awaited.chain(others).take(WINDOW).map(|(page, _)| page)
    }

    /// How soon the next cut is needed, if it has only further steps of what is told already.
    pub fn haste_of_steps(&self) -> Option<Haste> {
        let is_step = |it: &Subject| matches!(it, Subject::Progress(_) | Subject::Standing(_));
        self.unwritten.keys().all(is_step).then_some(self.haste)
    }

    /// Makes pages of all that is unwritten, so that no later entry can keep one of them waiting.
    pub fn seal_cut(
        &mut self,
        keys: &DiaryKeys,
        mut nonce: impl FnMut() -> Nonce,
        most_bytes: usize,
    ) {
        let new = BTreeSet::from_iter(self.unwritten.range(CHANNELS).map(|(subject, _)| *subject));
        // A restore can follow a channel only with its first state.
        let channel = |it: &Entry| match *it {
            Entry::Channel(name, _) | Entry::Standing(name, _) => {
                new.contains(&Subject::Channel(name)).then_some(name)
            }
            _ => None,
        };
        let withdraws = |it: &&Entry| matches!(it, Entry::Standing(_, it) if it.stage == ChannelStage::Withdrawing);
        let withdrawing =
            Vec::from_iter(self.unwritten.values().filter(withdraws).filter_map(channel));
        let first_payment = self.first_unwritten_payment();
        self.unsealed.clear();
        while !self.unwritten.is_empty() {
            let (entries, bytes) = self.take_entries(most_bytes);
            let channels = Vec::from_iter(entries.iter().filter_map(channel));
            let pages = if bytes <= MAX_ENTRY_BYTES {
                vec![entries]
            } else {
                let pieces = Piece::all_of(&entries, nonce());
                pieces.into_iter().map(|it| vec![Entry::Piece(it)]).collect()
            };
            for mut entries in pages {
                if !channels.is_empty() && !self.unstored.is_empty() && !self.has_trail {
                    entries.push(Entry::Ahead);
                }
                let page = keys.seal([self.next, self.keep_from], &entries, nonce());
                self.next.number += 1;
                self.unstored.push_back((page, channels.clone()));
            }
        }
        self.unstored_payments.extend(first_payment.map(|number| (self.next, number)));
        self.finished.iter_mut().for_each(|(end, _)| *end = end.or(Some(self.next)));
        // The withdrawal's id may be on any earlier page.
        self.unstored.iter_mut().for_each(|(_, channels)| channels.extend(&withdrawing));
        self.haste = Haste::None;
    }

    /// The first entries, with their bytes: `most_bytes` of them, or else only one.
    fn take_entries(&mut self, most_bytes: usize) -> (Vec<Entry>, usize) {
        let (mut entries, mut used) = (Vec::new(), 0);
        while let Some(first) = self.unwritten.first_entry() {
            let bytes = codec::encode(first.get()).len();
            if used > 0 && used + bytes > most_bytes.min(MAX_ENTRY_BYTES) {
                break;
            }
            entries.push(first.remove());
            used += bytes;
        }
        (entries, used)
    }

    pub fn unstored(&self) -> impl Iterator<Item = &DiaryPage> {
        self.unstored.iter().map(|(page, _)| page)
    }

    /// Where pages begin that this file has not seen stored.
    pub fn first_unstored(&self) -> PageId {
        self.unstored().next().map_or(self.next, |page| page.id)
    }

    /// The last page of this volume that has no unstored one before it.
    pub fn stored_through(&self) -> Option<PageId> {
        let PageId { volume, number } = self.first_unstored();
        Some(PageId { volume, number: number.checked_sub(1)? })
    }

    /// Whether this file cannot have written it, though it is of this file's volume (R7).
    pub fn is_by_another(&self, page: &DiaryPage) -> bool {
        page.id.volume == self.volume()
            && (page.id >= self.next || self.unstored().any(|it| it.id == page.id && it != page))
    }

    pub fn room(&self) -> &RoomLeft {
        &self.room
    }

    /// How many more payments the wallet may begin.
    pub fn free_places(&self) -> usize {
        self.room.places(self.began.len() + self.unwritten.len(), self.unstored())
    }

    /// A quorum of `group` has the page. If that is a probe, the diary goes where it has more room.
    pub fn note_room(&mut self, id: PageId, group: GroupId, room: Room) {
        if let Some((page, _)) = self.unstored.iter().find(|(page, _)| page.id == id) {
            // A new page must show up each image that takes the room for ample, before the diary moves.
            if self.room.room() == Room::Ample && room != Room::Ample {
                self.told.remove(&Subject::Head);
            }
            self.room.on_stored(page, room);
        } else if room > self.room.room() && self.free_places() == 0 {
            self.room.note(room);
            self.next_group = Some(group);
        }
    }

    /// Towers have refused a page. The answer to the next try tells of their room again.
    pub fn note_no_room(&mut self) {
        self.room.note(Room::Bytes(0));
    }

    /// The group that stored the latest page.
    fn last_group(&self) -> Option<GroupId> {
        let latest = self.groups.iter().max_by_key(|(_, last)| **last).map(|(group, _)| *group);
        self.next_group.or(latest)
    }

    /// It stays with the group that it has spilled to, so that its pages lie in few runs.
    pub fn groups_in_turn(&self, mut order: Vec<GroupId>) -> Vec<GroupId> {
        let start = order.iter().position(|&group| Some(group) == self.last_group());
        order.rotate_left(start.unwrap_or(0));
        order
    }

    /// The page that tells groups which pages may go, and each group that has yet to hear.
    pub fn notices(&self) -> impl Iterator<Item = (&DiaryPage, GroupId)> {
        self.notice.iter().flat_map(|(page, groups)| groups.iter().map(move |it| (page, *it)))
    }

    /// A quorum of `group` has the page. `home` has inherited the pages of groups that have retired.
    pub fn on_stored(&mut self, id: PageId, group: GroupId, home: GroupId) {
        let at = self.unstored.iter().position(|(page, _)| page.id == id);
        if let Some((page, _)) = at.and_then(|at| self.unstored.remove(at)) {
            let told = self.notice.as_ref().map(|(page, _)| page.keep_from).unwrap_or_default();
            if page.keep_from > told {
                self.notice = Some((page, self.groups.keys().copied().chain([home]).collect()));
            }
            self.note_group(group, id);
            self.next_group = None;
            let unstored = self.first_unstored();
            self.unstored_payments.retain(|&(end, _)| end > unstored);
            self.has_trail &= !self.has_stored_payments(u64::MAX);
            self.finished.retain(|(end, _)| end.is_none_or(|end| end > unstored));
        }
        if let Some((page, groups)) = &mut self.notice
            && id >= page.id
            && groups.remove(&group)
            && self.groups.get(&group).is_some_and(|&last| last < page.keep_from)
        {
            self.groups.remove(&group);
        }
    }

    fn note_group(&mut self, group: GroupId, page: PageId) {
        let last = self.groups.entry(group).or_default();
        *last = page.max(*last);
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::RelayId;
    use tallyfern_wire::crypto::Secret;

    use super::*;
    use crate::parts::diary::entry::Head;

    const HOME: GroupId = GroupId(0);
    const SPILL: GroupId = GroupId(1);

    /// Writes one page, which `group` stores.
    fn write(writer: &mut Writer, group: GroupId) -> DiaryPage {
        let head = Head {
            relay: RelayId(0),
            next_channel: 0,
            room: 0,
            past_relays: Vec::new(),
            moves: 0,
            names_all: true,
            last_closed: None,
            has_gap: false,
        };
        writer.tell(Entry::Head(head), Some(Print::of(&0)), Haste::Soon);
        writer.seal_cut(&DiaryKeys::new(&Secret([1; 32])), || [0; 12], usize::MAX);
        let page = writer.unstored().last().unwrap().clone();
        writer.on_stored(page.id, group, HOME);
        page
    }

    #[test]
    fn a_channels_page_excuses_no_gap_that_has_a_payment_which_has_ended() {
        for has_ended in [false, true] {
            let (mut writer, keys) = (Writer::default(), DiaryKeys::new(&Secret([1; 32])));
            let payment = Entry::Payment(0, 0, codec::decode_padded(&[0; 999]).unwrap());
            let first_state = Entry::Standing((0, 0), codec::decode_padded(&[0; 9]).unwrap());
            for (subject, entry) in [(Subject::Payment(0), payment), (CHANNELS.start, first_state)]
            {
                writer.unwritten.insert(subject, entry);
                writer.seal_cut(&keys, || [0; 12], usize::MAX);
                has_ended.then(|| writer.note_trail());
            }
            let entries = keys.open(writer.unstored().last().unwrap()).unwrap();
            assert_eq!(matches!(entries.last(), Some(Entry::Ahead)), !has_ended);
        }
    }

    fn pass(writer: &mut Writer, height: Height) -> bool {
        while writer.is_chapter_due(height) {
            writer.turn_chapter(height);
            writer.retell(Vec::new(), None);
        }
        !writer.has_told_all()
    }

    #[test]
    fn a_page_is_let_go_only_ninety_days_after_all_that_was_open_has_been_written_again() {
        let mut writer = Writer::default();
        write(&mut writer, SPILL);
        assert!(!pass(&mut writer, 50) && !pass(&mut writer, 49 + KEPT_BLOCKS));
        assert!(pass(&mut writer, 50 + KEPT_BLOCKS), "all that is open is told again");
        assert!(!writer.is_chapter_due(10 * KEPT_BLOCKS), "that is not stored yet");
        let second = write(&mut writer, HOME);
        assert_eq!((second.keep_from, writer.notices().count()), (PageId::default(), 0));

        assert!(
            !pass(&mut writer, 49 + 2 * KEPT_BLOCKS) && pass(&mut writer, 50 + 2 * KEPT_BLOCKS)
        );
        let third = write(&mut writer, HOME);
        assert_eq!(third.keep_from, second.id);
        assert!(writer.notices().eq([(&third, SPILL)]), "a group that it has left is told too");
        writer.on_stored(third.id, SPILL, HOME);
        assert_eq!((writer.notices().count(), writer.last_group()), (0, Some(HOME)));
    }
}
