//! Wallets' diaries. Their pages have quotas of their own, so none can cost a record its place.

use std::borrow::Cow;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tallyfern_wire::diary::{DiaryName, DiaryPage, Excerpt, PageId, PageSet, Room, Wanted};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{RelayId, codec};

use super::grants::Holder;
use super::room::{Cargo, Resize};
use super::{Archive, DiskState, Filed, Reach, keys};
use crate::store::{Result, Store};

/// What a diary and a page take on disk besides their sealed bytes.
const DIARY_OVERHEAD_BYTES: u64 = 192;
const PAGE_OVERHEAD_BYTES: u64 = 96;
/// A run ends only at a restore, or where pages have gone to another group.
const MAX_RUNS: usize = 256;
/// With each new page. Those that may go are not served meanwhile.
const MAX_DELETED_PAGES: usize = 4096;

/// What is known of a page's writer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// The diary's key has marked it for this tower.
    Writer,
    /// Only its signature can tell.
    Unknown,
    /// The same, but the ticket's relay has brought it as its channel's bulletin.
    Bulletin,
}

/// Who hands a page in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Carrier {
    /// It says that the channel has earned the room.
    TicketsRelay,
    Copier,
    Anybody,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Diary {
    /// Its relay's quota counts the diary.
    pub ticket: Ticket,
    pub contents: Contents,
    bytes: u64,
}

impl Diary {
    pub(super) fn new(ticket: Ticket, contents: Contents, page_bytes: u64) -> Self {
        Self { ticket, contents, bytes: DIARY_OVERHEAD_BYTES + page_bytes }
    }
}

/// What a tower has of one diary.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Contents {
    pub keep_from: PageId,
    pub pages: PageSet,
}

pub(super) fn bytes_of(page: &DiaryPage) -> u64 {
    PAGE_OVERHEAD_BYTES + page.sealed.len() as u64
}

impl<S: Store> Archive<S> {
    pub fn diary(&self, key: &DiaryName) -> Result<Option<Diary>> {
        Ok(self.staged.get(&keys::diary(key))?.map(|row| codec::decode(&row)).transpose()?)
    }

    /// For comparing with a mate.
    pub fn listed_contents(&self, key: &DiaryName) -> Result<Option<Cow<'_, Contents>>> {
        match self.recent_diaries.peek(key) {
            Some(contents) => Ok(Some(Cow::Borrowed(contents))),
            None => Ok(self.diary(key)?.map(|it| Cow::Owned(it.contents))),
        }
    }

    pub fn diaries_after(
        &self,
        key: Option<DiaryName>,
        start: u8,
    ) -> impl Iterator<Item = Result<(DiaryName, Diary)>> {
        keys::diaries_after(key, start).into_iter().flat_map(|keys| self.diaries_in(keys))
    }

    pub(super) fn diaries_in(
        &self,
        keys: Range<Vec<u8>>,
    ) -> impl Iterator<Item = Result<(DiaryName, Diary)>> {
        self.staged.range(keys).map(|entry| {
            let (key, row) = entry?;
            Ok((DiaryName(keys::field(&key, 1)?), codec::decode(&row)?))
        })
    }

    /// For pages that cost their sender nothing. Half of each quota is kept from them.
    fn has_spare_room_for_pages(&self, relay: RelayId, moving_bytes: u64) -> bool {
        let ([of_relay, all], [relays_quota, disks_quota]) =
            (self.used_bytes((relay, Cargo::Pages)), self.quotas_for(Cargo::Pages));
        of_relay + moving_bytes < relays_quota / 2 && all < disks_quota / 2
    }

    /// What a diary can count on under this relay. Others draw on the shared room too, so half of that counts.
    pub fn diary_room(&self, key: &DiaryName, relay: RelayId) -> Result<Room> {
        let shared_bytes = self.shared_bytes_left((relay, Cargo::Pages)) / 2;
        if Room::of(shared_bytes) == Room::Ample {
            return Ok(Room::Ample);
        }
        let size_bytes = self.diary(key)?.map_or(0, |it| it.bytes);
        Ok(Room::of(shared_bytes + self.left_in_diarys_grant((key, relay), size_bytes)?))
    }

    /// How full the fullest quota for pages is.
    pub fn diary_quota_percent(&self) -> u64 {
        let used = self.totals.diary_bytes.keys().map(|&it| self.used_bytes((it, Cargo::Pages)));
        let pairs = used.flat_map(|used| std::iter::zip(used, self.quotas_for(Cargo::Pages)));
        pairs.map(|(used, quota)| used * 100 / quota.max(1)).max().unwrap_or(0)
    }

    pub(super) fn diary_quota(&self) -> u64 {
        self.quotas_for(Cargo::Pages)[1]
    }

    fn diary_page(&self, key: &DiaryName, id: PageId) -> Result<Option<DiaryPage>> {
        let row = self.staged.get(&keys::diary_page(key, id))?;
        Ok(row.map(|row| codec::decode(&row)).transpose()?)
    }

    /// Reads pages until `budget_bytes` is used up.
    pub fn excerpt(
        &self,
        (key, Contents { keep_from, pages }): (&DiaryName, &Contents),
        Wanted { from, held }: &Wanted,
        budget_bytes: &mut u64,
    ) -> Result<Excerpt> {
        let next = pages.first_lacked_by(held, *from.max(keep_from));
        let mut excerpt = Excerpt { pages: Vec::new(), next };
        while let Some(id) = excerpt.next.filter(|_| *budget_bytes > 0) {
            let page = self.diary_page(key, id)?;
            let bytes = page.as_ref().map_or(PAGE_OVERHEAD_BYTES, bytes_of);
            *budget_bytes = budget_bytes.saturating_sub(bytes);
            excerpt.pages.extend(page);
            excerpt.next = pages.first_lacked_by(held, PageId { number: id.number + 1, ..id });
        }
        Ok(excerpt)
    }

    /// A page proves its writer, so it is filed alike from a phone and from a mate (R14). The diary
    /// moves to `ticket`'s relay only with its latest page.
    pub fn file_page(
        &mut self,
        directory: &Directory,
        diary: (&DiaryName, &Ticket),
        page: (&DiaryPage, Origin),
    ) -> Result<Filed> {
        self.file_page_from(directory, diary, page, Carrier::Copier)
    }

    pub fn file_page_from(
        &mut self,
        directory: &Directory,
        (key, ticket): (&DiaryName, &Ticket),
        (page, origin): (&DiaryPage, Origin),
        carrier: Carrier,
    ) -> Result<Filed> {
        let old = match self.diary(key)? {
            None => self.name_diary(directory, (key, ticket), page)?,
            named => named,
        };
        if old.as_ref().is_some_and(|it| it.contents.pages.contains(page.id)) {
            let is_same = self.diary_page(key, page.id)?.as_ref() == Some(page);
            return Ok(if is_same { Filed::Needless } else { Filed::Refused });
        }
        let mut new = old.clone().unwrap_or(Diary::new(*ticket, Contents::default(), 0));
        // Whoever sees a page can send it under another relay's ticket, to part the diary from its grant.
        let moves = ticket.relay != new.ticket.relay
            && Some(page.id) > new.contents.pages.last()
            && (carrier == Carrier::TicketsRelay
                || self.has_grant_for_diary(key, ticket.relay)?
                || !self.has_grant_for_diary(key, new.ticket.relay)?);
        let is_genuine =
            if origin == Origin::Writer { page.is_well_formed() } else { page.is_of(key) };
        if !is_genuine || ((moves || old.is_none()) && !ticket.is_valid(directory)) {
            return Ok(Filed::Refused);
        }
        if page.id < new.contents.keep_from {
            return Ok(Filed::Needless);
        }
        new.ticket = if moves { *ticket } else { new.ticket };
        let (relay, moving_bytes) = (new.ticket.relay, if moves { new.bytes } else { 0 });
        let reach = match carrier {
            Carrier::TicketsRelay if relay == ticket.relay => Reach::Reserve,
            Carrier::Copier => Reach::Quotas,
            _ if self.has_spare_room_for_pages(relay, moving_bytes) => Reach::Quotas,
            _ => Reach::Nothing,
        };
        new.contents.keep_from = new.contents.keep_from.max(page.keep_from);
        let Contents { keep_from, pages } = &mut new.contents;
        let gone = std::iter::from_fn(|| pages.pop_before(*keep_from)).take(MAX_DELETED_PAGES);
        let gone: Vec<_> = gone.collect();
        for &id in &gone {
            new.bytes -= self.diary_page(key, id)?.as_ref().map_or(0, bytes_of);
        }
        new.contents.pages.insert(page.id);
        new.bytes += bytes_of(page);
        let holder = match origin {
            Origin::Writer => Some(Holder::Diary(*key)),
            Origin::Bulletin if old.is_none() => Some(Holder::Bulletin(ticket.tag)),
            Origin::Bulletin | Origin::Unknown => None,
        };
        if !self.take_diary_room((old.as_ref(), &new), (carrier, reach), holder)? {
            return Ok(Filed::Full);
        }
        gone.into_iter().for_each(|id| self.staged.delete(keys::diary_page(key, id)));
        let row = codec::append(page, Vec::with_capacity(bytes_of(page) as usize));
        self.staged.put(keys::diary_page(key, page.id), row);
        self.put_diary(key, old.as_ref(), &new);
        Ok(Filed::Stored)
    }

    pub(super) fn put_diary(&mut self, key: &DiaryName, old: Option<&Diary>, new: &Diary) {
        self.staged.put(keys::diary(key), codec::encode(new));
        let used = &mut self.totals.diary_bytes;
        old.inspect(|old| *used.entry(old.ticket.relay).or_default() -= old.bytes);
        *used.entry(new.ticket.relay).or_default() += new.bytes;
        self.grown_diaries.push(*key);
        self.recent_diaries.insert(*key, new.contents.clone());
    }

    /// A page that frees more than it takes always has room, so a full diary can shrink.
    fn take_diary_room(
        &mut self,
        (old, new): (Option<&Diary>, &Diary),
        (carrier, reach): (Carrier, Reach),
        holder: Option<Holder>,
    ) -> Result<bool> {
        if self.disk != DiskState::Sound || new.contents.pages.run_count() > MAX_RUNS {
            return Ok(false);
        }
        let (account, had) = ((new.ticket.relay, Cargo::Pages), old.map_or(0, |old| old.bytes));
        let old_bytes = old.filter(|old| old.ticket.relay == account.0).map_or(0, |old| old.bytes);
        let resize = Resize { account, old_bytes, new_bytes: new.bytes };
        let ([of_relay, all], [relays_quota, disks_quota]) =
            (self.used_bytes(account), self.quotas_for(Cargo::Pages));
        let fits_disk = new.bytes <= had || all - had + new.bytes <= disks_quota;
        let fits_quotas = of_relay + resize.growth() <= relays_quota && fits_disk;
        Ok(resize.growth() == 0
            || self.take_room(resize, (fits_quotas, reach), holder)?
            || (carrier == Carrier::Copier
                && self.take_room_as_mates_have(resize, new.bytes.saturating_sub(had))))
    }
}
