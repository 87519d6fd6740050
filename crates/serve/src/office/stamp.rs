//! Ties the office's log to its file.
//!
//! SQLite replays any log that lies beside a database, even over a backup that was put in its place.
//! So whoever opens the office first gives it a random schema cookie, which no backup inherits, and
//! writes that to `NAME.wallet-office-stamp`. A log counts only beside a file with that cookie.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use rusqlite::Connection;
use tallyfern_wire::crypto::Secret;

use super::{OWNER_ONLY, beside, unusable};
use crate::Refusal;

/// In the header of an SQLite file.
const COOKIE_AT: u64 = 40;

/// Each connection keeps a shared lock on it.
pub struct Stamp {
    file: File,
    is_first: bool,
}

fn cookie_in(file: &File, at: u64) -> io::Result<Option<[u8; 4]>> {
    let mut cookie = [0; 4];
    match file.read_exact_at(&mut cookie, at) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        read => read.map(|()| Some(cookie)),
    }
}

impl Stamp {
    /// Call it before SQLite opens the office.
    pub fn check(office: &Path) -> io::Result<Self> {
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(OWNER_ONLY);
        let file = options.open(beside(office, "-stamp")?)?;
        match file.try_lock() {
            // Closing the office's file would drop the locks of this process's other connections.
            Err(TryLockError::WouldBlock) => {
                return file.lock_shared().map(|()| Self { file, is_first: false });
            }
            locked => locked?,
        }
        let (log, stamp) = (beside(office, "-wal")?, cookie_in(&file, 0)?);
        let has_log = fs::metadata(&log).is_ok_and(|it| it.len() > 0);
        if has_log
            && stamp.is_some()
            && cookie_in(&File::open(office)?, COOKIE_AT)?.is_some_and(|it| Some(it) != stamp)
        {
            return Err(io::Error::other(format!(
                "the log beside it belongs to the file that it has replaced. Delete {}",
                log.display()
            )));
        }
        Ok(Self { file, is_first: true })
    }

    /// The stamp is empty until the office's own file has the new cookie, so a crash refuses no true log.
    pub fn renew(&self, office: &Connection) -> Result<(), Refusal> {
        if !self.is_first {
            return Ok(());
        }
        self.file.set_len(0).and_then(|()| self.file.sync_all()).map_err(unusable)?;
        let [low, middle, high, ..] = Secret::random().0;
        let cookie = [0x40, high, middle, low];
        office.pragma_update(None, "schema_version", i32::from_be_bytes(cookie))?;
        let (busy, logged, moved): (i64, i64, i64) =
            office.query_row("PRAGMA wal_checkpoint(PASSIVE)", [], |row| row.try_into())?;
        if busy == 0 && moved == logged {
            self.file
                .write_all_at(&cookie, 0)
                .and_then(|()| self.file.sync_all())
                .map_err(unusable)?;
        }
        self.file.lock_shared().map_err(unusable)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Office;
    use crate::office::tests::office;
    use crate::tokens::{self, Token};

    #[test]
    fn a_log_is_replayed_over_its_own_file_and_not_over_a_backup() {
        let (office, folder) = office();
        let path = |name: &str| folder.path().join(name);
        tokens::add(&office, Token::owner()).unwrap();
        for (copy, end) in ["killed", "replaced"]
            .into_iter()
            .flat_map(|it| ["", "-wal", "-stamp"].map(|end| (it, end)))
        {
            fs::copy(path(&format!("office{end}")), path(&format!("{copy}{end}"))).unwrap();
        }
        tokens::remove(&office, &Token::owner().name).unwrap();
        office.connection.execute("VACUUM INTO ?", [path("backup").to_str()]).unwrap();
        fs::copy(path("backup"), path("replaced")).unwrap();

        let count = |name| {
            Office::at(&path(name), &Secret([1; 32])).map(|it| tokens::list(&it).unwrap().len())
        };
        assert_eq!(count("killed").unwrap(), 1);
        assert!(count("replaced").unwrap_err().to_string().ends_with("replaced-wal"));
        fs::remove_file(path("replaced-wal")).unwrap();
        assert_eq!(count("replaced").unwrap(), 0);
    }

    #[test]
    #[should_panic = "the old log is replayed"]
    fn a_log_with_no_stamp_is_not_replayed_over_a_backup() {
        let (office, folder) = office();
        let replaced = folder.path().join("replaced");
        tokens::add(&office, Token::owner()).unwrap();
        let log = fs::read(folder.path().join("office-wal")).unwrap();
        tokens::remove(&office, &Token::owner().name).unwrap();
        office.connection.query_row("PRAGMA wal_checkpoint", [], |_| Ok(())).unwrap();
        fs::copy(folder.path().join("office"), &replaced).unwrap();
        fs::write(folder.path().join("replaced-wal"), log).unwrap();
        let count = Office::at(&replaced, &Secret([1; 32])).and_then(|it| tokens::list(&it));
        let count = count.map(|it| it.len()).map_err(|it| it.to_string());
        let is_right = count.as_ref().map_or_else(|it| it.ends_with("-wal"), |it| *it == 0);
        assert!(is_right, "the old log is replayed: {count:?}");
    }
}
