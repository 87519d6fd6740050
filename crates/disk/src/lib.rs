//! What replicas and towers need around fjall: a log that is cheap to sync, and care for a disk that
//! fails or spoils their data. See `docs/internals/storage.md`.

pub mod aside;
mod batch;
mod changes;
mod compactor;
mod descriptors;
mod gate;
mod journal;
mod levels;
mod lists;
mod log;
mod opening;
mod remains;
mod scrub;
mod spoiled;
mod store;
mod syncs;
mod tables;
mod versions;
mod view;

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

pub use batch::{Batch, Change, changes};
pub use descriptors::lacks_descriptors;
pub use journal::check_journals_order;
pub use opening::{prepare_store, sparing_journals};
pub use remains::Remains;
pub use scrub::Scrub;
pub use store::LoggedStore;
pub use syncs::{sync_time, syncs};
pub use tables::Tables;
pub use view::{Pairs, View, overlay};

/// What a disk says of a sector that it can no longer read.
const EIO: i32 = 5;

/// What a store's error means to its owner.
#[derive(Debug)]
pub enum Fault {
    /// Another process has the store.
    Locked,
    /// An earlier write, flush or compaction failed, and its cause was logged.
    Poisoned,
    /// The system refused, which says nothing against the data.
    Io(io::Error),
    Damaged(String),
    /// A later release wrote the log.
    Version {
        found: u8,
        supported: u8,
    },
}

impl From<io::Error> for Fault {
    fn from(cause: io::Error) -> Self {
        let is_lost_file = matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists);
        match system_code(&cause) {
            Some(code) if !is_lost_file => Self::Io(io::Error::from_raw_os_error(code)),
            _ => Self::Damaged(cause.to_string()),
        }
    }
}

impl From<fjall::Error> for Fault {
    fn from(error: fjall::Error) -> Self {
        match error {
            fjall::Error::Locked => Self::Locked,
            fjall::Error::Poisoned => Self::Poisoned,
            fjall::Error::Io(cause) | fjall::Error::Storage(fjall::LsmError::Io(cause)) => {
                cause.into()
            }
            other => Self::Damaged(other.to_string()),
        }
    }
}

/// fjall writes its lists by way of `tempfile`, whose errors have the code only in their text.
fn system_code(cause: &io::Error) -> Option<i32> {
    let quoted = || cause.to_string().split_once("(os error ")?.1.split_once(')')?.0.parse().ok();
    cause.raw_os_error().or_else(quoted)
}

fn changed(file: &Path) -> Fault {
    Fault::Damaged(format!("{} has changed since it was written", file.display()))
}

/// For a part of `file` that was written.
fn unreadable(file: &Path, cause: io::Error) -> Fault {
    match cause.kind() {
        ErrorKind::InvalidData | ErrorKind::UnexpectedEof => changed(file),
        kind if kind == ErrorKind::NotFound || cause.raw_os_error() == Some(EIO) => {
            Fault::Damaged(format!("{}: {cause}", file.display()))
        }
        _ => cause.into(),
    }
}

/// Any other error says nothing against the data, which must not be passed over for it.
fn unless_damaged<T>(outcome: Result<T, Fault>) -> Result<Option<T>, Fault> {
    match outcome {
        Err(Fault::Damaged(_)) => Ok(None),
        Err(Fault::Io(cause)) if cause.raw_os_error() == Some(EIO) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// A folder that is not there has none.
fn entries(folder: &Path) -> io::Result<Vec<PathBuf>> {
    match std::fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        listed => listed?.map(|entry| Ok(entry?.path())).collect(),
    }
}

fn journals(store: &Path) -> io::Result<Vec<PathBuf>> {
    let is_journal = |path: &PathBuf| path.extension().is_some_and(|it| it == "jnl");
    Ok(entries(store)?.into_iter().filter(is_journal).collect())
}

/// Releases before 0.4.0 wrote to them. A new store's is long too, though it holds nothing.
pub fn has_journals(store: &Path) -> Result<bool, Fault> {
    let is_long = |path: &PathBuf| path.metadata().is_ok_and(|it| it.len() > 0);
    Ok(journals(store)?.iter().any(is_long))
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;

    #[test]
    fn a_refused_temporary_file_is_no_damage_and_keeps_its_code() {
        let no_folder = tempfile::NamedTempFile::new().unwrap();
        let refusal = lsm_tree::file::rewrite_atomic(&no_folder.path().join("current"), b"");
        let fault = Fault::from(refusal.unwrap_err());
        let Fault::Io(cause) = &fault else { panic!("{fault:?}") };
        assert_eq!(Errno::from_io_error(cause), Some(Errno::NOTDIR));
    }
}
