//! Reading what is left of damaged stores back into the tower. Its mates supply the rest.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use tallyfern_disk::aside::{self, DAMAGED, SALVAGED, folder};
use tallyfern_wire::Tag;
use tallyfern_wire::crypto::DhPublic;
use tokio::sync::mpsc::Sender;
use tokio::sync::oneshot;

use super::store_folder;
use crate::Tower;
use crate::archive::{Archive, Copies, Quotas, Shelf, ShelfName, Writer, keys};
use crate::repair::PAGE_BYTES;
use crate::store::{DiskStore, Result};

/// Tags are hashes, so this skips a 4,096th of all shelves past a place that cannot be read.
const SKIPPED_TAGS: u128 = 1 << 116;
const PAUSE: Duration = Duration::from_millis(50);
/// After a quota has kept records out, all is read again this much later.
const QUOTA_RETRY: Duration = Duration::from_secs(60 * 60);

/// For the shift to carry out between its inputs.
pub(super) type Errand = Box<dyn FnOnce(&mut Tower<DiskStore>) -> Result<()> + Send>;

/// Its methods give `None` once the shift has ended. The next begins again.
struct Salvage {
    errands: Sender<Errand>,
    has_lacked_room: bool,
}

pub(super) fn set_aside(data_dir: &Path) -> Result<()> {
    Ok(aside::put(data_dir, &store_folder(data_dir)).map(drop)?)
}

/// A folder is renamed once all that can be read of it is durable in the new store, and is then
/// the operator's to delete. Until then the tower looks breaches up in it.
pub(super) fn run(data_dir: &Path, errands: Sender<Errand>) {
    Salvage { errands, has_lacked_room: false }.run(data_dir);
}

impl Salvage {
    fn run(&mut self, data_dir: &Path) -> Option<()> {
        let (mut numbers, mut archives) = (Vec::new(), Vec::new());
        for number in aside::numbers(data_dir, DAMAGED) {
            let from = folder(data_dir, DAMAGED, number);
            let open = || Archive::open(DiskStore::open_to_salvage(&from)?, Quotas::UNLIMITED);
            match self.read(open)? {
                Ok(archive) => {
                    numbers.push(number);
                    archives.push(Arc::new(archive));
                }
                Err(error) => {
                    tracing::warn!(folder = %from.display(), %error, "cannot be salvaged")
                }
            }
        }
        if archives.is_empty() {
            return Some(());
        }
        let consulted = archives.clone();
        self.ask(|tower| tower.consult(consulted))?;
        self.take_all(&archives)?;
        self.ask(|tower| tower.consult(Vec::new()))?;
        drop(archives);
        for number in numbers {
            let to = folder(data_dir, SALVAGED, number);
            match fs::rename(folder(data_dir, DAMAGED, number), &to) {
                Ok(()) => tracing::info!(folder = %to.display(), "took all that could be read"),
                Err(error) => tracing::warn!(folder = %to.display(), %error, "cannot be renamed"),
            }
        }
        Some(())
    }

    fn take_all(&mut self, archives: &[Arc<Archive<DiskStore>>]) -> Option<()> {
        loop {
            archives.iter().try_for_each(|archive| self.take_store(archive))?;
            if !std::mem::take(&mut self.has_lacked_room) {
                break;
            }
            tracing::warn!("a quota keeps out records of a damaged store");
            let since = Instant::now();
            while since.elapsed() < QUOTA_RETRY {
                self.pause()?;
            }
        }
        let mark = self.ask(|tower| Ok(tower.archive().mark()))?;
        while !self.ask(move |tower| Ok(tower.archive().is_durable(mark)))? {
            self.pause()?;
        }
        Some(())
    }

    fn take_store(&mut self, archive: &Archive<DiskStore>) -> Option<()> {
        for section in keys::SECTIONS {
            let mut tag = 0;
            let mut unread = keys::shelves_after(section, None);
            while let Some(range) = unread {
                unread = match self.read(|| archive.shelves_in(range.clone()).next().transpose())? {
                    Ok(None) => None,
                    Ok(Some((name, shelf))) => {
                        self.take_shelf(archive, name, &shelf)?;
                        tag = u128::from_be_bytes(name.tag.0);
                        keys::shelves_after(section, Some(&name))
                    }
                    Err(_) => tag.checked_add(SKIPPED_TAGS).map(|next| {
                        tag = next;
                        keys::shelves_from(section, &Tag(next.to_be_bytes()))
                    }),
                };
            }
        }
        Some(())
    }

    fn take_shelf(
        &mut self,
        archive: &Archive<DiskStore>,
        name: ShelfName,
        shelf: &Shelf,
    ) -> Option<()> {
        // What is left of a damaged run proves nothing to a mate, but still punishes.
        let loose_name = match name.writer {
            Writer::Stamp(key) => ShelfName { writer: Writer::Uploader(DhPublic(key.0)), ..name },
            Writer::Uploader(_) | Writer::Mate(..) => name,
        };
        let (mut next, mut page_bytes, mut stride) = (Some(0), PAGE_BYTES, 0);
        while let Some(from) = next {
            let read =
                match self.read(|| archive.copies(&name, shelf, from, &mut { page_bytes }))? {
                    Err(_) if page_bytes == 0 => self
                        .read(|| archive.records(shelf, from, &mut 0))?
                        .map(|page| (loose_name, Copies::Unstamped(shelf.relay, page))),
                    copies => copies.map(|copies| (name, copies)),
                };
            match read {
                Ok((name, copies)) => {
                    (next, stride) = (copies.resume(), 0);
                    self.hand_over(name, Arc::new(copies))?;
                }
                // Near damage, go a record at a time, and over it in growing strides.
                Err(_) => {
                    next = Some(from + stride).filter(|&state| state <= shelf.next_state);
                    (page_bytes, stride) = (0, stride + 1 + stride / 8);
                }
            }
        }
        Some(())
    }

    /// Waits for as long as the disk cannot take them.
    fn hand_over(&mut self, name: ShelfName, copies: Arc<Copies>) -> Option<()> {
        loop {
            let copies = copies.clone();
            if let Some(are_all_in) = self.ask(move |tower| tower.salvage(&name, &copies))? {
                self.has_lacked_room |= !are_all_in;
                return Some(());
            }
            self.pause()?;
        }
    }

    /// A want of descriptors must not pass for damage, which is skipped.
    fn read<T>(&self, read: impl Fn() -> Result<T>) -> Option<Result<T>> {
        while !self.errands.is_closed() {
            match read() {
                Err(error) if error.is_shortage() => self.pause()?,
                outcome => return Some(outcome),
            }
        }
        None
    }

    fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Tower<DiskStore>) -> Result<T> + Send + 'static,
    ) -> Option<T> {
        let (asker, answer) = oneshot::channel();
        let errand: Errand = Box::new(|tower| question(tower).map(|it| _ = asker.send(it)));
        self.errands.blocking_send(errand).ok()?;
        answer.blocking_recv().ok()
    }

    fn pause(&self) -> Option<()> {
        (!self.errands.is_closed()).then(|| sleep(PAUSE))
    }
}
