//! Giving up a damaged store, so that the replica starts empty and copies the others' state.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use tallyfern_disk::aside;

use crate::{Config, Error};

/// An empty folder that says that the store must go, and then takes its files.
const CONDEMNED: &str = "condemned";
/// An empty file. It outlasts restarts until the new store holds all that the old one may have.
const REFILLING: &str = "refilling";
/// A disk that spoils one store after another must not be filled with them.
const MAX_SET_ASIDE: usize = 3;

impl Config {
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
pub(crate) fn set_aside_if_condemned(data_dir: &Path) -> Result<(), Error> {
    let condemned = data_dir.join(CONDEMNED);
    if condemned.is_dir() {
        File::create(refill_mark(data_dir))?;
        File::open(data_dir)?.sync_all()?;
        aside::move_files(data_dir, &condemned).map_err(|it| Error::in_folder(it, data_dir))?;
        let folder = aside::put(data_dir, &condemned)?;
        tracing::warn!(folder = %folder.display(), "set the damaged store aside");
    }
    Ok(())
}

pub(crate) fn refill_mark(data_dir: &Path) -> PathBuf {
    data_dir.join(REFILLING)
}
