//! A damaged store is never deleted. It goes into a numbered folder, which is the operator's to delete.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use crate::{Fault, entries, journals, log, opening};

pub const DAMAGED: &str = "damaged";
/// A damaged store from which its owner has taken all that can be read.
pub const SALVAGED: &str = "salvaged";

pub fn folder(data_dir: &Path, state: &str, number: u32) -> PathBuf {
    data_dir.join(format!("{state}-{number}"))
}

/// Of the folders in that state.
pub fn numbers(data_dir: &Path, state: &str) -> Vec<u32> {
    let number = |path: &PathBuf| {
        path.file_name()?.to_str()?.strip_prefix(state)?.strip_prefix('-')?.parse().ok()
    };
    entries(data_dir).unwrap_or_default().iter().filter_map(number).collect()
}

pub fn count(data_dir: &Path) -> usize {
    numbers(data_dir, DAMAGED).len() + numbers(data_dir, SALVAGED).len()
}

/// Makes `store` the next damaged folder.
pub fn put(data_dir: &Path, store: &Path) -> io::Result<PathBuf> {
    let is_free =
        |&number: &u32| [DAMAGED, SALVAGED].iter().all(|it| !folder(data_dir, it, number).exists());
    let target = folder(data_dir, DAMAGED, (1..).find(is_free).unwrap_or_default());
    fs::rename(store, &target)?;
    File::open(data_dir)?.sync_all().map(|()| target)
}

/// For a store that shares its folder with other files. It is safe to repeat if it is cut short.
pub fn move_files(from: &Path, to: &Path) -> Result<(), Fault> {
    let _lock = opening::lock(from)?;
    let named = ["version", "keyspaces"].into_iter().chain(log::FILE_NAMES).map(|it| from.join(it));
    for path in named.filter(|it| it.exists()).chain(journals(from)?) {
        fs::rename(&path, to.join(path.file_name().expect("it has just been named")))?;
    }
    Ok(File::open(to)?.sync_all()?)
}
