//! Opening fjall after a power cut.
//!
//! fjall drops a last write that lacks its end. One that lacks a page in its middle it takes for
//! damage, though that was never acknowledged either. And it takes much damage for the journal's end,
//! and drops all that follows. So each write is followed by a *receipt*, which changes no record:
//! what lies before one was whole on the disk, and must be read whole.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use fjall::Database;

const SECTOR: [u8; 512] = [0; 512];
const RECEIPT_END: &[u8] = b"all before this is on the disk";
/// So that the end of a receipt shares no sector with the write before it.
const RECEIPT_PADDING_BYTES: usize = 4096;
/// More than fjall writes on either side of a key, and less than that and another write.
const FRAMING_BYTES: usize = 64;

/// No record has this key. A receipt is a write that deletes it.
pub(super) fn receipt_key() -> Vec<u8> {
    [&[0xff; RECEIPT_PADDING_BYTES], RECEIPT_END].concat()
}

/// Refuses journals of which fjall would drop a write that was not torn, and changes none.
pub(super) fn check_whole(folder: &Path) -> anyhow::Result<()> {
    let journals = journals(folder)?;
    for path in &journals {
        let mut bytes = fs::read(path)?;
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
        let is_newest = Some(path) == journals.last();
        let durable = if is_newest { bytes_before_receipt(&bytes) } else { bytes.len() };
        if durable > 0 {
            let kept = bytes_kept(&bytes, &folder.with_extension("trial"))?;
            ensure!(kept >= durable, "it is damaged: {} past byte {kept}", path.display());
        }
    }
    Ok(())
}

/// A little less than that, and 0 if the journal ends in no receipt.
fn bytes_before_receipt(journal: &[u8]) -> usize {
    let tail = journal.len().saturating_sub(RECEIPT_END.len() + FRAMING_BYTES);
    let found = journal[tail..].windows(RECEIPT_END.len()).position(|it| it == RECEIPT_END);
    found.map_or(0, |at| (tail + at).saturating_sub(RECEIPT_PADDING_BYTES + FRAMING_BYTES))
}

/// fjall cuts a journal off as it reads it, so it is given a copy, in an empty store.
fn bytes_kept(journal: &[u8], trial: &Path) -> anyhow::Result<usize> {
    if trial.exists() {
        fs::remove_dir_all(trial)?;
    }
    let (open, copy) = (|| Database::builder(trial).open(), trial.join("0.jnl"));
    drop(open()?);
    fs::write(&copy, journal)?;
    let read = open_dropping_torn_write(trial, open).map(drop);
    let kept = fs::metadata(copy)?.len();
    fs::remove_dir_all(trial)?;
    read.map_err(|error| super::disk::explain(error.into()))?;
    Ok(kept.try_into()?)
}

/// A journal that is damaged in any other way stays as it was found.
pub(super) fn open_dropping_torn_write(
    folder: &Path,
    open: impl Fn() -> fjall::Result<Database>,
) -> fjall::Result<Database> {
    let refusal = match open() {
        Err(refusal @ fjall::Error::JournalRecovery(_)) => refusal,
        opened => return opened,
    };
    let Some(path) = journals(folder)?.pop() else { return Err(refusal) };
    let bytes = fs::read(&path)?;
    // The rest is room that was never written.
    let Some(last) = bytes.iter().rposition(|&byte| byte != 0) else { return Err(refusal) };
    if !bytes[..last].chunks(SECTOR.len()).any(|sector| sector == SECTOR) {
        return Err(refusal);
    }
    let journal = File::options().write(true).open(path)?;
    journal.write_all_at(&[0], last as u64)?;
    match open() {
        Err(refusal @ fjall::Error::JournalRecovery(_)) => {
            journal.write_all_at(&bytes[last..=last], last as u64)?;
            Err(refusal)
        }
        opened => opened,
    }
}

/// Oldest first.
fn journals(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let numbered = |entry: fs::DirEntry| {
        let number: u64 = entry.file_name().to_str()?.strip_suffix(".jnl")?.parse().ok()?;
        Some((number, entry.path()))
    };
    let entries = fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()?;
    Ok(BTreeMap::from_iter(entries.into_iter().filter_map(numbered)).into_values().collect())
}
