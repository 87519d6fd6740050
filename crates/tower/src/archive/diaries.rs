//! Wallets' diaries. Their pages have quotas of their own, so none can cost a record its place.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tallyfern_wire::diary::{DiaryName, DiaryPage, Excerpt, PageId, PageSet, Wanted};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{RelayId, codec};

use super::{Archive, DiskState, Filed, keys};
use crate::store::{Result, Store};

/// Diaries may take this part of a relay's quota and of the disk's, on top of what records take.
const QUOTA_PART: u64 = 4;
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

    pub fn diaries_after(
        &self,
        key: Option<DiaryName>,
    ) -> impl Iterator<Item = Result<(DiaryName, Diary)>> {
        self.diaries_in(keys::diaries_after(key))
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
        self.diary_bytes_of(relay) + moving_bytes < self.diary_quota_of_a_relay() / 2
            && self.totals.all_diary_bytes() < self.diary_quota() / 2
    }

    pub(super) fn diary_quota(&self) -> u64 {
        self.quotas.disk_bytes / QUOTA_PART
    }

    fn diary_quota_of_a_relay(&self) -> u64 {
        self.quotas.relay_bytes / QUOTA_PART
    }

    fn diary_bytes_of(&self, relay: RelayId) -> u64 {
        self.totals.diary_bytes.get(&relay).copied().unwrap_or(0)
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
        self.file_page_if_room(directory, diary, page, |_| true)
    }

    /// `is_earned_at` is asked about the relay whose room the page would take, which need not be
    /// the ticket's.
    pub fn file_page_if_room(
        &mut self,
        directory: &Directory,
        (key, ticket): (&DiaryName, &Ticket),
        (page, origin): (&DiaryPage, Origin),
        is_earned_at: impl Fn(RelayId) -> bool,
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
        let moves = ticket.relay != new.ticket.relay && Some(page.id) > new.contents.pages.last();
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
        if !is_earned_at(relay) && !self.has_spare_room_for_pages(relay, moving_bytes) {
            return Ok(Filed::Full);
        }
        new.contents.keep_from = new.contents.keep_from.max(page.keep_from);
        let Contents { keep_from, pages } = &mut new.contents;
        let gone = std::iter::from_fn(|| pages.pop_before(*keep_from)).take(MAX_DELETED_PAGES);
        let gone: Vec<_> = gone.collect();
        for &id in &gone {
            new.bytes -= self.diary_page(key, id)?.as_ref().map_or(0, bytes_of);
        }
        new.contents.pages.insert(page.id);
        new.bytes += bytes_of(page);
        if !self.has_room_for_diary(old.as_ref(), &new) {
            return Ok(Filed::Full);
        }
        gone.into_iter().for_each(|id| self.staged.delete(keys::diary_page(key, id)));
        self.staged.put(keys::diary_page(key, page.id), codec::encode(page));
        self.put_diary(key, old.as_ref(), &new);
        Ok(Filed::Stored)
    }

    pub(super) fn put_diary(&mut self, key: &DiaryName, old: Option<&Diary>, new: &Diary) {
        self.staged.put(keys::diary(key), codec::encode(new));
        let used = &mut self.totals.diary_bytes;
        old.inspect(|old| *used.entry(old.ticket.relay).or_default() -= old.bytes);
        *used.entry(new.ticket.relay).or_default() += new.bytes;
        self.grown_diaries.push(*key);
    }

    /// A page that frees more than it takes always has room, so a full diary can shrink.
    fn has_room_for_diary(&self, old: Option<&Diary>, new: &Diary) -> bool {
        let (relay, had) = (new.ticket.relay, old.map_or(0, |old| old.bytes));
        let relay_had = old.filter(|old| old.ticket.relay == relay).map_or(0, |old| old.bytes);
        let of_relay = self.diary_bytes_of(relay);
        let uses = [
            (had, had, self.quotas.ticket_bytes),
            (of_relay, relay_had, self.diary_quota_of_a_relay()),
            (self.totals.all_diary_bytes(), had, self.diary_quota()),
        ];
        let fits = |(used, had, quota): (u64, u64, u64)| {
            new.bytes <= had || used - had + new.bytes <= quota
        };
        self.disk == DiskState::Sound
            && new.contents.pages.run_count() <= MAX_RUNS
            && uses.into_iter().all(fits)
    }
}
