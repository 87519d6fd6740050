//! The book's file by itself, without SQLite's log.
//!
//! A backup can be copied over the file while the log stays. SQLite then lays the log's pages over the
//! old ones, and the mixture has the latest count. So the mark is never raised past the file's own count.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use rusqlite::{Connection, ErrorCode, OpenFlags};

use crate::BookError;
use crate::book::{FILE, LOCK_WAIT};
use crate::mark::counts_in;

/// Moves all that is committed into the file.
pub(crate) fn catch_up(book: &Connection) -> Result<(), BookError> {
    let until = Instant::now() + LOCK_WAIT;
    // SQLite waits for readers and writers, but not for another connection's checkpoint.
    while book.query_row("PRAGMA wal_checkpoint(FULL)", [], |row| row.get(0))? {
        if Instant::now() > until {
            return Err(io::Error::from(io::ErrorKind::TimedOut).into());
        }
        thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}

/// Whether it is a backup, so that the log may be another book's. It changes neither.
pub(crate) fn is_old(folder: &Path) -> Result<bool, BookError> {
    let (path, marked) = (folder.join(FILE), counts_in(folder)?.into_iter().max().unwrap_or(0));
    let name = percent_encode(path.as_os_str().as_bytes(), NON_ALPHANUMERIC);
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    let alone = Connection::open_with_flags(format!("file:{name}?immutable=1"), flags)?;
    match state_of(&alone)? {
        // In mid-checkpoint the file is whole only with its log. A backup is whole by itself.
        None => Ok(false),
        Some((_, count)) if count >= marked => Ok(false),
        Some((2.., _)) => Ok(true),
        // Version 1 raised its mark with the change still in the log.
        Some(_) => {
            let mixture = Connection::open_with_flags(&path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
            mixture.busy_timeout(LOCK_WAIT)?;
            Ok(state_of(&mixture)?.is_none_or(|(version, _)| version > 1))
        }
    }
}

/// The format's version and the count of changes. `None` if the pages do not fit together.
fn state_of(book: &Connection) -> rusqlite::Result<Option<(u8, u64)>> {
    let query = "SELECT user_version, count FROM pragma_user_version, changes";
    match book.query_row(query, [], |row| row.try_into()) {
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt) => Ok(None),
        state => state.map(Some),
    }
}

/// No connection may be open.
pub(crate) fn drop_log(folder: &Path) -> io::Result<()> {
    let remove = |suffix| match fs::remove_file(folder.join(format!("{FILE}-{suffix}"))) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    };
    ["wal", "shm"].into_iter().try_for_each(remove)
}
