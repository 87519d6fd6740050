//! Reading an archive of which any row may be missing, or older than it should be.
//!
//! A record's key has only its shelf's id. The shelf's row gives its tag, and so does its ticket. If
//! both are gone, the shelf is *nameless*, and every breach tries its records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::OnceLock;

use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::diary::{DiaryName, DiaryPage};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::envelope::{Record, RecordKind};
use tallyfern_wire::stamp::Run;
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{RelayId, StateNumber, Tag, codec};

use super::keys::{self, CLAIMS, STATE_LIMIT};
use super::nameless::HalfName;
use super::records::decode_record;
use super::shelf::decode_shelf;
use super::{Archive, Copies, Filed, Origin, Quotas, Room, Shelf, ShelfName, Totals, Writer};
use crate::repair::PAGE_BYTES;
use crate::store::{Result, Store};

/// The latest so many are tried. Each costs two reads at every close on the chain, and more would
/// delay the penalties whose records can be found.
const MAX_NAMELESS_SHELVES: usize = 1024;

/// A piece of a damaged archive, for the new one to file.
pub enum Salvaged {
    Runs(ShelfName, Copies),
    /// What no whole run holds proves nothing to a mate, but still punishes.
    Records(ShelfName, RelayId, Vec<Record>),
    Keyless(ShelfName, Box<(Ticket, Run)>),
    DiaryPage(DiaryName, Box<(Ticket, DiaryPage)>),
    NamelessPage(HalfName, DiaryPage),
}

/// Takes what is salvaged. Its methods give `None` to end the work.
pub(crate) trait Taker {
    /// Does the reading, again if it fails for a cause other than damage.
    fn read<T>(&self, read: impl Fn() -> Result<T>) -> Option<Result<T>>;
    fn take(&self, piece: Salvaged) -> Option<()>;
}

pub(crate) struct Damaged<S> {
    archive: Archive<S>,
    strays: OnceLock<Strays>,
}

/// The shelves that have lost their row.
#[derive(Default)]
struct Strays {
    ticketed: BTreeMap<(Tag, u64), Ticket>,
    nameless: BTreeSet<u64>,
}

impl<S: Store> Damaged<S> {
    /// It refuses only a later release's archive.
    pub fn open(store: S) -> Result<Self> {
        match Totals::read(&store) {
            Err(error) if !error.is_damage() => return Err(error),
            _ => {}
        }
        let archive = Archive::new(store, Totals::empty(), Quotas::UNLIMITED);
        Ok(Self { archive, strays: OnceLock::new() })
    }

    /// All that may be for this state of this channel.
    pub fn records_for(
        &self,
        tag: &Tag,
        stamped: Option<ShelfName>,
        state: StateNumber,
    ) -> Vec<Record> {
        let stamped = stamped.and_then(|name| self.archive.shelf(&name).ok().flatten());
        let unstamped = self.archive.unstamped_shelves(tag).unwrap_or_default();
        let mut ids =
            Vec::from_iter(stamped.iter().chain(unstamped.iter().map(|it| &it.1)).map(|it| it.id));
        if let Some(Strays { ticketed, nameless }) = self.strays.get() {
            ids.extend(ticketed.range((*tag, 0)..=(*tag, u64::MAX)).map(|((_, id), _)| id));
            ids.extend(nameless.iter().rev().take(MAX_NAMELESS_SHELVES));
        }
        let places = ids.into_iter().flat_map(|id| [(id, RecordKind::Penalty), (id, CLAIMS)]);
        let read = |(id, kind)| {
            let row = self.archive.staged.get(&keys::record(id, kind, state)).ok()??;
            decode_record(kind, state, row).ok()
        };
        places.filter_map(read).collect()
    }

    pub fn nameless_shelves(&self) -> usize {
        self.strays.get().map_or(0, |it| it.nameless.len())
    }

    /// Until this is done, only shelves that have their row are read.
    pub fn find_strays(&self, taker: &impl Taker) -> Option<()> {
        let (mut named, mut strays) = (BTreeSet::new(), Strays::default());
        self.each_shelf(taker, |_, shelf| Some(_ = named.insert(shelf.id)))?;
        self.each_row(taker, keys::all_tickets(), |key, row| {
            if let (Ok(id), Ok(ticket)) = (keys::shelf_id(key), codec::decode::<Ticket>(&row))
                && named.insert(id)
            {
                strays.ticketed.insert((ticket.tag, id), ticket);
            }
            Some(())
        })?;
        for kind in [RecordKind::Penalty, CLAIMS] {
            let unnamed_from = |id| (id..).find(|id| !named.contains(id)).expect("ids abound");
            let mut from = unnamed_from(0);
            while let Some((key, _)) = self.first_row(taker, keys::records_since(from, kind))?
                && let Ok(id) = keys::shelf_id(&key)
            {
                strays.nameless.extend(Some(id).filter(|id| !named.contains(id)));
                from = unnamed_from(id + 1);
            }
        }
        Some(_ = self.strays.set(strays))
    }

    /// Hands over all but the nameless shelves.
    pub fn give_all(&self, taker: &impl Taker) -> Option<()> {
        self.each_shelf(taker, |name, shelf| {
            if name.is_stamped() {
                self.give_runs(taker, name, &shelf)?;
            }
            self.give_records(taker, name, &shelf)
        })?;
        for (&(tag, id), ticket) in self.strays.get().iter().flat_map(|it| &it.ticketed) {
            let name = ShelfName { tag, writer: Writer::of_stray(id) };
            self.give_records(
                taker,
                name,
                &Shelf { id, ..self.archive.blank_shelf(&name, ticket.relay) },
            )?;
        }
        self.give_pages(taker)
    }

    fn give_runs(&self, taker: &impl Taker, name: ShelfName, shelf: &Shelf) -> Option<()> {
        let mut next = Some(0);
        while let Some(from) = next
            && let Ok(runs) =
                taker.read(|| self.archive.copies(&name, shelf, from, &mut { PAGE_BYTES }))?
        {
            next = runs.resume();
            taker.take(Salvaged::Runs(name, runs))?;
        }
        match taker.read(|| self.archive.keyless_run(&name))? {
            Ok(keyless) => taker.take(Salvaged::Keyless(name, keyless.into())),
            Err(_) => Some(()),
        }
    }

    fn give_records(&self, taker: &impl Taker, name: ShelfName, shelf: &Shelf) -> Option<()> {
        let mut next = Some(0);
        while let Some(from) = next.filter(|&it| it < STATE_LIMIT)
            && let Ok(page) =
                taker.read(|| self.archive.records(shelf, from, &mut { PAGE_BYTES }))?
        {
            next = page.resume;
            taker.take(Salvaged::Records(name, shelf.relay, page.items))?;
        }
        Some(())
    }

    fn give_pages(&self, taker: &impl Taker) -> Option<()> {
        self.each_row(taker, keys::all_diary_pages(), |key, row| {
            let (Ok(half), Ok(page)) = (keys::diary_of_page(key), codec::decode(&row)) else {
                return Some(());
            };
            taker.take(match taker.read(|| self.archive.heading(half))? {
                Ok(Some((name, ticket))) => Salvaged::DiaryPage(name, (ticket, page).into()),
                _ => Salvaged::NamelessPage(half, page),
            })
        })
    }

    fn each_shelf(
        &self,
        taker: &impl Taker,
        mut visit: impl FnMut(ShelfName, Shelf) -> Option<()>,
    ) -> Option<()> {
        let mut sections = keys::SECTIONS.into_iter().map(keys::section);
        sections.try_for_each(|section| {
            self.each_row(taker, section, |key, row| {
                let shelf = keys::shelf_name(key).and_then(|it| Ok((it, decode_shelf(&it, row)?)));
                shelf.map_or(Some(()), |(name, shelf)| visit(name, shelf))
            })
        })
    }

    fn each_row(
        &self,
        taker: &impl Taker,
        mut unread: Range<Vec<u8>>,
        mut visit: impl FnMut(&[u8], Vec<u8>) -> Option<()>,
    ) -> Option<()> {
        while let Some((key, row)) = self.first_row(taker, unread.clone())? {
            visit(&key, row)?;
            unread.start = [key, vec![0]].concat();
        }
        Some(())
    }

    fn first_row(
        &self,
        taker: &impl Taker,
        keys: Range<Vec<u8>>,
    ) -> Option<Option<(Vec<u8>, Vec<u8>)>> {
        let row = taker.read(|| self.archive.staged.range(keys.clone()).next().transpose())?;
        Some(row.ok().flatten())
    }
}

impl Writer {
    /// A tag can have several strays, whose records must not displace each other.
    fn of_stray(shelf_id: u64) -> Self {
        let mut key = [0; 32];
        key[..8].copy_from_slice(&shelf_id.to_be_bytes());
        Self::Uploader(DhPublic(key))
    }
}

impl<S: Store> Archive<S> {
    pub fn file_salvaged(&mut self, directory: &Directory, piece: &Salvaged) -> Result<Filed> {
        match piece {
            Salvaged::Runs(name, runs) => self.file_copies(directory, name, runs, None),
            Salvaged::Records(name, relay, records) => self.file_loose(name, *relay, records),
            Salvaged::Keyless(name, it) => self.file_keyless(name, (&it.0, true), &it.1, Room::Any),
            Salvaged::DiaryPage(name, it) => {
                self.file_page(directory, (name, &it.0), (&it.1, Origin::Unknown))
            }
            Salvaged::NamelessPage(half, page) => self.file_nameless(directory, *half, page),
        }
    }

    /// A stamped shelf takes only whole runs, so the records that it lacks go on one beside it.
    fn file_loose(
        &mut self,
        name: &ShelfName,
        relay: RelayId,
        records: &[Record],
    ) -> Result<Filed> {
        let Writer::Stamp(key) = name.writer else {
            return self.file_unstamped(name, relay, records, None);
        };
        let (stamped, mut loose) = (self.shelf(name)?, Vec::new());
        for record in records {
            let has = |kind| stamped.map_or(Ok(None), |it| self.record(&it, kind, record.state));
            // A revoked state's penalty takes its claim locks too.
            if has(record.kind)?.is_none() && has(RecordKind::Penalty)?.is_none() {
                loose.push(record.clone());
            }
        }
        let beside = ShelfName { writer: Writer::Uploader(DhPublic(key.0)), ..*name };
        self.file_unstamped(&beside, relay, &loose, None)
    }
}

#[cfg(test)]
mod tests;
