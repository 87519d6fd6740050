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
use fjall::{Database, SeqNo};
use tallyfern_disk::{JournalWrite, whole_writes};

const SECTOR: [u8; 512] = [0; 512];
/// So that a receipt's mark shares no sector with the write before it.
const RECEIPT_PADDING_BYTES: usize = 4096;
/// A mark is a run of one byte, and a text. Strangers choose what blocks hold, but no such run can
/// reach the journal: fjall compresses each value of 4 KiB or more, and no record's key has 512 bytes.
const MARK_RUN_BYTES: usize = 4096 + 512;
/// Not 0xff, in which the compressor writes long lengths. Repeated, this one would stand for a match
/// that the last match could have taken in.
const MARK_BYTE: u8 = 7;
const MARK_TEXT: &[u8] = b"all before this is on the disk";
/// More than fjall writes before a key, and less than any write.
const FRAMING_BYTES: usize = 40;
/// fjall panics if it counts on from there.
const SEQUENCE_LIMIT: SeqNo = 1 << 63;

/// No record has this key. A receipt is a write that deletes it.
pub(super) fn receipt_key() -> Vec<u8> {
    [&[MARK_BYTE; RECEIPT_PADDING_BYTES + MARK_RUN_BYTES], MARK_TEXT].concat()
}

/// Refuses journals of which fjall would drop or hide a write that was not torn, and changes none.
pub(super) fn check_whole(folder: &Path) -> anyhow::Result<()> {
    let journals = journals(folder)?;
    let mut least = 0;
    for path in &journals {
        let (bytes, mut kept) = (fs::read(path)?, 0);
        let damage = |kept| format!("it is damaged: {} past byte {kept}", path.display());
        for JournalWrite { sequence, end } in whole_writes(&bytes) {
            ensure!((least..SEQUENCE_LIMIT).contains(&sequence), damage(kept));
            (least, kept) = (sequence + 1, end);
        }
        // The rest is room that was never written.
        let mut sectors = bytes[kept..].chunks(SECTOR.len());
        let written = sectors.rposition(|it| !SECTOR.starts_with(it)).map_or(0, |last| last + 1);
        let lost = &bytes[kept..bytes.len().min(kept + written * SECTOR.len())];
        let is_torn = Some(path) == journals.last() && !has_later_receipt(lost);
        ensure!(lost.is_empty() || is_torn, damage(kept));
    }
    Ok(())
}

/// Other than one that `writes` begin with.
fn has_later_receipt(writes: &[u8]) -> bool {
    let mark = &receipt_key()[RECEIPT_PADDING_BYTES..];
    let later = writes.get(FRAMING_BYTES + RECEIPT_PADDING_BYTES..).unwrap_or_default();
    later.windows(mark.len()).any(|it| it.ends_with(MARK_TEXT) && it == mark)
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
