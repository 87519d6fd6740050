//! Opening a store, and giving up a damaged one, so that the replica starts empty and copies the others' state.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use tallyfern_disk::{aside, sparing_journals};

use crate::layout::Header;
use crate::store::{DiskStore, Store};
use crate::{Config, Error, Identity};

/// An empty folder that says that the store must go, and then takes its files.
const CONDEMNED: &str = "condemned";
/// An empty file. It outlasts restarts until the new store holds all that the old one may have.
const REFILLING: &str = "refilling";
/// A file that the operator makes when two stores are lost. It counts until the replica has recovered.
pub(crate) const GO_ON: &str = "go-on";
/// A disk that spoils one store after another must not be filled with them.
const MAX_SET_ASIDE: usize = 3;

impl Config {
    /// The store for [`Replica::start_on`](crate::Replica::start_on), which `open` takes from the data folder.
    pub fn open_store(
        &self,
        open: impl FnOnce(&Path) -> Result<DiskStore, Error>,
    ) -> Result<DiskStore, Error> {
        let (folder, identity) = (&self.data_dir, self.identity());
        identity.check()?;
        if identity.size == 1 {
            // With nothing to copy from, it had better serve unless the damage is in its way.
            return sparing_journals(folder, || open(folder));
        }
        set_aside_if_condemned(folder)?;
        let store = open(folder)?;
        // Another's folder is not this replica's to condemn.
        Header::open(&*store.view(), identity)?;
        store.reread(None).map(|()| store)
    }

    pub(crate) fn identity(&self) -> Identity {
        let name = self.key.derive("replica group", &[]);
        let group = std::array::from_fn(|index| name.0[index]);
        Identity { group, index: self.index, size: self.addresses.len() }
    }

    /// Call it on [`Error::Damaged`], and start the replica again if it gives true. An only replica
    /// has nobody to copy from, so it keeps its store.
    pub fn condemn_store(&self) -> Result<bool, Error> {
        if self.addresses.len() == 1 {
            return Ok(false);
        }
        if aside::count(&self.data_dir) >= MAX_SET_ASIDE {
            return Err(Error::DamagedAgain(MAX_SET_ASIDE));
        }
        fs::create_dir_all(self.data_dir.join(CONDEMNED))?;
        Ok(File::open(&self.data_dir)?.sync_all().map(|()| true)?)
    }
}

/// Carries out a condemnation, or finishes one that was cut short.
fn set_aside_if_condemned(data_dir: &Path) -> Result<(), Error> {
    let condemned = data_dir.join(CONDEMNED);
    if condemned.is_dir() {
        File::create(data_dir.join(REFILLING))?;
        remove_if_there(&data_dir.join(GO_ON))?;
        File::open(data_dir)?.sync_all()?;
        aside::move_files(data_dir, &condemned).map_err(|it| Error::in_folder(it, data_dir))?;
        let folder = aside::put(data_dir, &condemned)?;
        tracing::warn!(folder = %folder.display(), "set the damaged store aside");
    }
    Ok(())
}

pub(crate) fn is_refilling(data_dir: &Path) -> bool {
    data_dir.join(REFILLING).exists()
}

/// Tells a running replica to copy the third, if it and another have lost their stores.
pub fn go_on_from_third(data_dir: &Path) -> io::Result<()> {
    File::create(data_dir.join(GO_ON)).map(drop)
}

pub(crate) fn is_to_go_on(data_dir: &Path) -> bool {
    data_dir.join(GO_ON).exists()
}

/// For a replica that has recovered. Marks that came back after a power cut would pass for lost stores.
pub(crate) fn remove_marks(data_dir: &Path) -> io::Result<()> {
    unlink_marks(data_dir)?;
    File::open(data_dir)?.sync_all()
}

/// The part of their removal that waits for no fsync, and that a kill cannot undo.
pub(crate) fn unlink_marks(data_dir: &Path) -> io::Result<()> {
    [GO_ON, REFILLING].iter().try_for_each(|name| remove_if_there(&data_dir.join(name)))
}

fn remove_if_there(file: &Path) -> io::Result<()> {
    if file.exists() { fs::remove_file(file) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Linux refuses to sync this folder, which shows whether that is tried.
    #[test]
    fn marks_count_as_removed_only_once_their_folder_is_synced() {
        let refusal = remove_marks(Path::new("/proc/self")).map_err(|it| it.kind());
        assert_eq!(refusal, Err(io::ErrorKind::InvalidInput));
    }
}
