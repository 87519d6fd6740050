//! Ties the office's log to its file.
//!
//! SQLite replays any log that lies beside a database, even over a backup that was put in its place.
//! So whoever opens the office first gives it a random schema cookie, which no backup inherits, and
//! writes that to `NAME.wallet-office-stamp`. A log counts only beside a file with that cookie.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rusqlite::Connection;
use tallyfern_wire::crypto::Secret;

use super::{OWNER_ONLY, beside, unusable};
use crate::Refusal;

/// In the header of an SQLite file.
const COOKIE_AT: u64 = 40;
/// Likewise. It is 2 from before a file's first log, and 1 in what `VACUUM INTO` has made.
const LOG_MODE_AT: u64 = 18;
/// The first byte of each random cookie.
const STAMPED: u8 = 0x40;

/// Each connection keeps a shared lock on it.
pub struct Stamp {
    file: File,
    is_first: bool,
}

fn field_in(file: &File, at: u64) -> io::Result<Option<[u8; 4]>> {
    let mut cookie = [0; 4];
    match file.read_exact_at(&mut cookie, at) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        read => read.map(|()| Some(cookie)),
    }
}

fn log_of(office: &Path) -> io::Result<Option<PathBuf>> {
    Ok(Some(beside(office, "-wal")?).filter(|log| fs::metadata(log).is_ok_and(|it| it.len() > 0)))
}

/// 0.7.0's cookie is 4, once its tables have reached the file. SQLite gives a backup another.
fn is_from_backup(office: &Path) -> io::Result<bool> {
    let file = File::open(office)?;
    let is_original =
        matches!(field_in(&file, COOKIE_AT)?, None | Some([0, 0, 0, 0 | 4] | [STAMPED, ..]));
    Ok(!is_original || matches!(field_in(&file, LOG_MODE_AT)?, Some([1, ..])))
}

/// 0.7.0 wrote no stamp. Only the owner knows whether its log began before or after a backup was put back.
fn open_stamp(office: &Path) -> io::Result<File> {
    let (path, mut options) = (beside(office, "-stamp")?, File::options());
    options.read(true).write(true).create(true).mode(OWNER_ONLY);
    if path.exists() {
        return options.open(path);
    }
    // Another process may have begun the stamp and the log meanwhile.
    if let Some(log) = log_of(office)?.filter(|_| !path.exists())
        && is_from_backup(office)?
    {
        return Err(io::Error::other(format!(
            "it comes from a backup, and the log beside it may be another file's. If the two belong together, run \
            `sqlite3 FILE 'PRAGMA wal_checkpoint'`. If you have just put a backup here, delete {}",
            log.display()
        )));
    }
    let file = options.open(&path)?;
    // A power cut must not leave a new log with no stamp.
    File::open(path.with_file_name("."))?.sync_all()?;
    Ok(file)
}

impl Stamp {
    /// Call it before SQLite opens the office.
    pub fn check(office: &Path) -> io::Result<Self> {
        let file = open_stamp(office)?;
        match file.try_lock() {
            // Closing the office's file would drop the locks of this process's other connections.
            Err(TryLockError::WouldBlock) => {
                return file.lock_shared().map(|()| Self { file, is_first: false });
            }
            locked => locked?,
        }
        if let Some(stamp) = field_in(&file, 0)?
            && let Some(log) = log_of(office)?
            && field_in(&File::open(office)?, COOKIE_AT)?.is_some_and(|it| it != stamp)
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

    fn count_tokens(office: &Path) -> Result<usize, String> {
        let tokens = Office::at(office, &Secret([1; 32])).and_then(|it| tokens::list(&it));
        tokens.map(|it| it.len()).map_err(|it| it.to_string())
    }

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

        let count = |name| count_tokens(&path(name));
        assert_eq!(count("killed").unwrap(), 1);
        assert!(count("replaced").unwrap_err().ends_with("replaced-wal"));
        fs::remove_file(path("replaced-stamp")).unwrap();
        assert!(count("replaced").unwrap_err().ends_with("replaced-wal"));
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
        let count = count_tokens(&replaced);
        let is_right = count.as_ref().map_or_else(|it| it.ends_with("-wal"), |it| *it == 0);
        assert!(is_right, "the old log is replayed: {count:?}");
    }

    #[test]
    fn a_log_of_0_7_0_is_replayed_over_its_own_file_and_not_over_a_backup() {
        let (office, folder) = office();
        let path = |name: &str| folder.path().join(name);
        let checkpoint = "PRAGMA wal_checkpoint(TRUNCATE)";
        office.connection.pragma_update(None, "schema_version", 4).unwrap();
        office.connection.execute_batch(checkpoint).unwrap();
        office.connection.execute("VACUUM INTO ?", [path("replaced").to_str()]).unwrap();
        tokens::add(&office, Token::owner()).unwrap();
        for (file, copy) in [("", "killed"), ("", "reused")]
            .into_iter()
            .chain(["killed", "reused", "replaced"].map(|it| ("-wal", it)))
        {
            fs::copy(path(&format!("office{file}")), path(&format!("{copy}{file}"))).unwrap();
        }
        // This one had come from a `.backup` before the log began.
        let reused = File::options().write(true).open(path("reused")).unwrap();
        reused.write_all_at(&1u32.to_be_bytes(), COOKIE_AT).unwrap();

        assert_eq!(count_tokens(&path("killed")), Ok(1));
        for name in ["replaced", "replaced", "reused"] {
            assert!(count_tokens(&path(name)).is_err_and(|it| it.ends_with("-wal")), "{name}");
        }
        fs::remove_file(path("replaced-wal")).unwrap();
        assert_eq!(count_tokens(&path("replaced")), Ok(0));
        Connection::open(path("reused")).unwrap().execute_batch("PRAGMA wal_checkpoint").unwrap();
        assert_eq!(count_tokens(&path("reused")), Ok(1));
    }
}
