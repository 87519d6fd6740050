//! Reading what is left of damaged stores back into the tower. Its mates supply the rest.

use std::cell::Cell;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use tallyfern_disk::aside::{self, DAMAGED, SALVAGED, folder};
use tokio::sync::mpsc::Sender;
use tokio::sync::oneshot;

use super::store_folder;
use crate::Tower;
use crate::archive::{Damaged, Salvaged, Taker};
use crate::store::{DiskStore, Result};

const PAUSE: Duration = Duration::from_millis(50);
/// After a quota has kept records out, all is read again this much later.
const QUOTA_RETRY: Duration = Duration::from_secs(60 * 60);

/// For the shift to carry out between its inputs.
pub(super) type Errand = Box<dyn FnOnce(&mut Tower<DiskStore>) -> Result<()> + Send>;
type Wreck = Arc<Damaged<DiskStore>>;

/// Its methods give `None` once the shift has ended. The next begins again.
struct Salvage {
    errands: Sender<Errand>,
    has_lacked_room: Cell<bool>,
}

pub(super) fn set_aside(data_dir: &Path) -> Result<()> {
    Ok(aside::put(data_dir, &store_folder(data_dir)).map(drop)?)
}

/// A folder is renamed once all that can be taken of it is durable in the new store. Until then the
/// tower looks breaches up in it, and after that too if it has nameless shelves. A tower that
/// `only_watches` could not set a damaged store aside, so it reads its own in that way as well.
pub(super) fn run(data_dir: &Path, only_watches: bool, errands: Sender<Errand>) {
    Salvage { errands, has_lacked_room: false.into() }.run(data_dir, only_watches);
}

impl Salvage {
    fn run(&self, data_dir: &Path, only_watches: bool) -> Option<()> {
        let (mut unsalvaged, mut wrecks) = (Vec::new(), Vec::new());
        for number in aside::numbers(data_dir, DAMAGED) {
            let wreck = self.open(folder(data_dir, DAMAGED, number), DiskStore::open_to_salvage)?;
            unsalvaged.extend(wreck.clone().map(|wreck| (number, wreck)));
            wrecks.extend(wreck);
        }
        let salvaged = aside::numbers(data_dir, SALVAGED).into_iter();
        let salvaged = salvaged.map(|number| folder(data_dir, SALVAGED, number));
        for other in only_watches.then(|| store_folder(data_dir)).into_iter().chain(salvaged) {
            wrecks.extend(self.open(other, DiskStore::open_past_damage)?);
        }
        if wrecks.is_empty() {
            return Some(());
        }
        // Finding the strays of a large store takes a while, for which no other breach should wait.
        self.consult(&wrecks)?;
        wrecks.iter().try_for_each(|wreck| wreck.find_strays(self))?;
        self.consult(&wrecks)?;
        if only_watches {
            return Some(());
        }
        let (numbers, unsalvaged): (Vec<_>, Vec<_>) = unsalvaged.into_iter().unzip();
        self.take_all(&unsalvaged)?;
        wrecks.drain(..unsalvaged.len());
        for (number, wreck) in numbers.into_iter().zip(unsalvaged) {
            wrecks.push(self.rename(data_dir, number, wreck)?);
        }
        wrecks.retain(|wreck| wreck.nameless_shelves() > 0);
        self.consult(&wrecks)
    }

    fn open(&self, from: PathBuf, open: fn(&Path) -> Result<DiskStore>) -> Option<Option<Wreck>> {
        loop {
            match open(&from).and_then(Damaged::open) {
                Ok(wreck) => return Some(Some(Arc::new(wreck))),
                Err(error) if error.is_shortage() => self.pause()?,
                Err(error) => {
                    tracing::warn!(folder = %from.display(), %error, "cannot be salvaged");
                    return Some(None);
                }
            }
        }
    }

    /// Gives the wreck as it can be read from now on.
    fn rename(&self, data_dir: &Path, number: u32, wreck: Wreck) -> Option<Wreck> {
        let (to, nameless_shelves) = (folder(data_dir, SALVAGED, number), wreck.nameless_shelves());
        if let Err(error) = fs::rename(folder(data_dir, DAMAGED, number), &to) {
            tracing::warn!(folder = %to.display(), %error, "cannot be renamed");
            return Some(wreck);
        }
        tracing::info!(folder = %to.display(), nameless_shelves, "took all that could be read");
        if nameless_shelves == 0 {
            return Some(wreck);
        }
        let moved = self.open(to, DiskStore::open_past_damage)?.unwrap_or(wreck);
        moved.find_strays(self).map(|()| moved)
    }

    fn consult(&self, wrecks: &[Wreck]) -> Option<()> {
        let wrecks = wrecks.to_vec();
        self.ask(|tower| tower.consult(wrecks))
    }

    fn take_all(&self, wrecks: &[Wreck]) -> Option<()> {
        loop {
            wrecks.iter().try_for_each(|wreck| wreck.give_all(self))?;
            if !self.has_lacked_room.take() {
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

impl Taker for Salvage {
    /// A want of descriptors must not pass for damage, which is skipped.
    fn read<T>(&self, read: impl Fn() -> Result<T>) -> Option<Result<T>> {
        while !self.errands.is_closed() {
            match read() {
                Err(error) if !error.is_damage() => self.pause()?,
                outcome => return Some(outcome),
            }
        }
        None
    }

    /// Waits for as long as the disk cannot take it.
    fn take(&self, piece: Salvaged) -> Option<()> {
        let piece = Arc::new(piece);
        loop {
            let piece = piece.clone();
            if let Some(is_all_in) = self.ask(move |tower| tower.salvage(&piece))? {
                self.has_lacked_room.update(|before| before || !is_all_in);
                return Some(());
            }
            self.pause()?;
        }
    }
}
