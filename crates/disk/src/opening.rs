//! What fjall does not check when it opens a store, and then makes worse.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use xxhash_rust::xxh3::xxh3_128;

use crate::{Fault, changed, entries, journals};

/// Ends each whole write in a journal.
const TRAILER: &[u8] = b"FJL\x03";
const PAGE: &[u8] = &[0; 4096];

/// Call it before opening. fjall keeps a checksum of each list of tables but never looks at it, and
/// it deletes the tables that a damaged list leaves out.
pub(crate) fn check_manifests(store: &Path) -> Result<(), Fault> {
    // A running owner replaces them at any time, and fjall refuses its store anyway.
    let lock = File::open(store.join("lock")).ok();
    if lock.as_ref().is_some_and(|lock| lock.try_lock().is_err()) {
        return Ok(());
    }
    let checked = entries(&store.join("keyspaces"))?.iter().try_for_each(|it| check_manifest(it));
    // Closing is not enough while a child that is being started has a copy of the file.
    lock.map(|lock| lock.unlock()).transpose()?;
    checked
}

fn check_manifest(keyspace: &Path) -> Result<(), Fault> {
    let current = keyspace.join("current");
    if !current.exists() {
        // Its making may have been cut short, but then it has no tables.
        let is_empty = !keyspace.is_dir() || entries(&keyspace.join("tables"))?.is_empty();
        return if is_empty { Ok(()) } else { Err(changed(keyspace)) };
    }
    let bytes = fs::read(&current)?;
    let (number, checksum) = bytes.split_first_chunk().ok_or_else(|| changed(&current))?;
    let manifest = keyspace.join(format!("v{}", u64::from_le_bytes(*number)));
    let is_whole = checksum.starts_with(&xxh3_128(&fs::read(&manifest)?).to_le_bytes());
    if is_whole { Ok(()) } else { Err(changed(&manifest)) }
}

/// For a store of a release before 0.4.0 that has no other copy. fjall takes a record that it cannot parse for the torn end
/// of its journal, and cuts the file there. If that loses whole writes, they are put back.
pub fn sparing_journals<T, E: From<Fault>>(
    store: &Path,
    open: impl FnOnce() -> Result<T, E>,
) -> Result<T, E> {
    let read = |path| Ok((fs::read(&path)?, path));
    let before = journals(store).and_then(|all| all.into_iter().map(read).collect());
    let before: Vec<_> = before.map_err(Fault::from)?;
    let opened = open();
    for (bytes, path) in before {
        // One that has gone is in the tables.
        let Ok(kept) = path.metadata().map(|it| it.len() as usize) else { continue };
        let cut = bytes.get(kept..).unwrap_or_default();
        // Most of it is room that was never written.
        let pages =
            cut.chunks(PAGE.len()).rposition(|it| !PAGE.starts_with(it)).map_or(0, |it| it + 1);
        if cut.windows(TRAILER.len()).take(pages * PAGE.len()).any(|it| it == TRAILER) {
            drop(opened);
            let restored = File::options().append(true).open(&path);
            restored
                .and_then(|mut it| it.write_all(cut).and(it.sync_all()))
                .map_err(Fault::from)?;
            let cause =
                format!("{} breaks off at byte {kept}, before later writes", path.display());
            return Err(Fault::Damaged(cause).into());
        }
    }
    opened
}
