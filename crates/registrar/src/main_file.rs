//! The book's file by itself, without SQLite's log.
//!
//! A backup can be copied over the file while the log stays. SQLite then lays the log's pages over the
//! old ones, and the mixture has the latest count. So a second mark has a count that the file has reached.

use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::{fs, io};

use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use rusqlite::{Connection, ErrorCode, OpenFlags};

use crate::BookError;
use crate::book::FILE;
use crate::mark::counts_in;

const PREFIX: &str = "filed-";

/// Tells whether the file now has all that was committed. It waits for nobody. The log begins anew
/// only once that is so, and until then it has every page that the file lacks.
pub(crate) fn catch_up(book: &Connection) -> bool {
    let counts = book.query_row("PRAGMA wal_checkpoint(PASSIVE)", [], |row| row.try_into());
    counts.is_ok_and(|(is_busy, logged, moved): (bool, i64, i64)| !is_busy && logged == moved)
}

/// Take the book's write lock first, and sync the folder afterwards.
pub(crate) fn set_mark(folder: &Path, count: u64) -> io::Result<()> {
    let path_of = |count| folder.join(format!("{PREFIX}{count}"));
    match counts_in(folder, PREFIX)?.into_iter().max() {
        Some(last) => fs::rename(path_of(last), path_of(last.max(count))),
        None => File::create(path_of(count)).map(drop),
    }
}

/// Whether it is a backup, so that the log may be another book's. It changes neither.
pub(crate) fn is_old(folder: &Path) -> Result<bool, BookError> {
    let (path, filed) = (folder.join(FILE), counts_in(folder, PREFIX)?.into_iter().max());
    let name = percent_encode(path.as_os_str().as_bytes(), NON_ALPHANUMERIC);
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    let Some(filed) = filed else { return Ok(false) };
    let alone = Connection::open_with_flags(format!("file:{name}?immutable=1"), flags)?;
    match alone.query_row("SELECT count FROM changes", [], |row| row.get::<_, u64>(0)) {
        Ok(count) => Ok(count < filed),
        // In mid-checkpoint the file is whole only with its log. A backup is whole by itself.
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

/// Lets an old file be used as it is. No connection may be open.
pub(crate) fn set_log_aside(folder: &Path) -> io::Result<()> {
    for suffix in ["wal", "shm"] {
        let path = folder.join(format!("{FILE}-{suffix}"));
        if path.try_exists()? {
            fs::rename(&path, folder.join(format!("set-aside-{suffix}")))?;
        }
    }
    Ok(())
}
