//! Opening fjall after a power cut.
//!
//! fjall drops a last write that lacks its end. One that lacks a page in its middle it takes for
//! damage, though that was never acknowledged either.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use fjall::Database;

const SECTOR: [u8; 512] = [0; 512];

/// A journal that is damaged in any other way stays as it was found.
pub(super) fn open_dropping_torn_write(
    folder: &Path,
    open: impl Fn() -> fjall::Result<Database>,
) -> fjall::Result<Database> {
    let refusal = match open() {
        Err(refusal @ fjall::Error::JournalRecovery(_)) => refusal,
        opened => return opened,
    };
    let Some(path) = newest_journal(folder)? else { return Err(refusal) };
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

fn newest_journal(folder: &Path) -> io::Result<Option<PathBuf>> {
    let numbered = |entry: fs::DirEntry| {
        let number: u64 = entry.file_name().to_str()?.strip_suffix(".jnl")?.parse().ok()?;
        Some((number, entry.path()))
    };
    let entries = fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()?;
    Ok(entries.into_iter().filter_map(numbered).max().map(|(_, path)| path))
}
