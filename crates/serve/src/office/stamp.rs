//! Ties the office's log to its file.
//!
//! SQLite replays any log that lies beside a database, even over a backup that was put in its place.
//! So whoever opens the office first puts a random number in its `user_version`, which SQLite never
//! changes, and in `NAME.wallet-office-stamp`. A log counts only beside the file with that number.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rusqlite::Connection;
use tallyfern_wire::crypto::Secret;

use super::{OWNER_ONLY, VERSION, beside, unusable};
use crate::Refusal;

/// SQLite only raises a file's schema cookie, and `.backup` counts its copy's from 1.
const LEAST_COOKIE: u32 = 0x4000_0000;
/// By which other programs may have raised the cookie that 0.8.0 took for a stamp.
const MAX_SCHEMA_CHANGES: u32 = 1000;
/// The length of a stamp from when its office is found to be a copy until the office itself says so.
const OF_A_COPY: usize = 1;

/// The first bytes of an SQLite file, whatever its log says.
#[derive(Clone, Copy)]
pub(super) struct Header([u8; 64]);

impl Header {
    /// `None` for a file that is still empty.
    pub fn of(office: &Path) -> io::Result<Option<Self>> {
        let mut bytes = [0; 64];
        match File::open(office)?.read_exact(&mut bytes) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
            read => read.map(|()| Some(Self(bytes))),
        }
    }

    /// False for what `VACUUM INTO` has made.
    pub fn has_had_log(self) -> bool {
        self.0[18] == 2
    }

    fn number_at(self, at: usize) -> u32 {
        u32::from_be_bytes(*self.0[at..].first_chunk().expect("it lies in the header"))
    }

    /// A copy that is made while the office is open has its number too, and is told by the rest.
    fn fits(self, stamp: Option<&[u8]>) -> bool {
        let (cookie, user_version) = (self.number_at(40), self.number_at(60));
        let numbers = stamp.map(|it| Vec::from_iter(it.as_chunks().0.iter().copied()));
        self.has_had_log()
            && match numbers.as_deref() {
                // 0.7.0 wrote no stamp. Its cookie is 4, once its tables have reached the file.
                None => matches!(cookie, 0 | 4),
                Some([]) => true,
                Some(&[then]) => cookie.wrapping_sub(u32::from_be_bytes(then)) < MAX_SCHEMA_CHANGES,
                Some(&[then, number, ..]) => {
                    user_version == u32::from_be_bytes(number) && cookie >= u32::from_be_bytes(then)
                }
            }
    }
}

pub(super) fn log_of(office: &Path) -> io::Result<Option<PathBuf>> {
    Ok(Some(beside(office, "-wal")?).filter(|log| fs::metadata(log).is_ok_and(|it| it.len() > 0)))
}

/// Tells whether the office is the file that was last used here. If not, it must have no log.
pub(super) fn check_log(office: &Path) -> io::Result<bool> {
    let stamp = match fs::read(beside(office, "-stamp")?) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        read => Some(read?),
    };
    let fits = Header::of(office)?.is_none_or(|it| it.fits(stamp.as_deref()));
    match log_of(office)? {
        Some(log) if !fits => Err(io::Error::other(format!(
            "the log beside it may be another file's. If the two belong together, run `sqlite3 FILE \
             'PRAGMA wal_checkpoint'`. If you have just put a backup here, move the log to another \
             folder and keep it: {}",
            log.display()
        ))),
        _ => Ok(fits && stamp.is_none_or(|it| it.len() != OF_A_COPY)),
    }
}

/// Each connection keeps a shared lock on it.
pub struct Stamp {
    file: File,
    is_first: bool,
}

impl Stamp {
    /// Call it before SQLite opens the office. It also gives what [`check_log`] does.
    pub fn check(office: &Path) -> io::Result<(Self, bool)> {
        let path = beside(office, "-stamp")?;
        let unstamped = match (!path.exists()).then(|| check_log(office)) {
            // Another process has begun the stamp and the log meanwhile.
            Some(_) if path.exists() => None,
            checked => checked.transpose()?,
        };
        let file = File::options().write(true).create(true).mode(OWNER_ONLY).open(&path)?;
        if unstamped.is_some() {
            // A power cut must not leave a new log with no stamp.
            File::open(path.with_file_name("."))?.sync_all()?;
        }
        match file.try_lock() {
            // Closing the office's file would drop the locks of this process's other connections.
            Err(TryLockError::WouldBlock) => {
                return file.lock_shared().map(|()| (Self { file, is_first: false }, true));
            }
            locked => locked?,
        }
        let is_in_place = check_log(office)? && unstamped != Some(false);
        let stamp = Self { file, is_first: true };
        if !is_in_place {
            stamp.cut_to(OF_A_COPY)?;
        }
        Ok((stamp, is_in_place))
    }

    /// A stamp with no number refuses no log that the office begins.
    fn cut_to(&self, length: usize) -> io::Result<()> {
        self.file.set_len(length as u64).and_then(|()| self.file.sync_all())
    }

    /// The stamp is empty until the office's own file has the new number, so a crash refuses no true log.
    pub fn renew(&self, office: &Connection) -> Result<(), Refusal> {
        if !self.is_first {
            return Ok(());
        }
        self.cut_to(0).map_err(unusable)?;
        let [high, middle, low, ..] = Secret::random().0;
        let number = [high >> 1, middle, low, VERSION];
        office.pragma_update(None, "user_version", i32::from_be_bytes(number))?;
        let cookie: u32 = office.pragma_query_value(None, "schema_version", |row| row.get(0))?;
        if cookie < LEAST_COOKIE {
            office.pragma_update(None, "schema_version", LEAST_COOKIE)?;
        }
        let (busy, logged, moved): (i64, i64, i64) =
            office.query_row("PRAGMA wal_checkpoint(PASSIVE)", [], |row| row.try_into())?;
        if busy == 0 && moved == logged {
            self.file
                .write_all_at([LEAST_COOKIE.to_be_bytes(), number].as_flattened(), 0)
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
    fn a_backup_is_still_a_copy_after_its_first_opening_is_cut_short() {
        let (office, folder) = office();
        let copy = folder.path().join("copy");
        office.connection.execute("VACUUM INTO ?", [copy.to_str()]).unwrap();
        assert!(!Stamp::check(&copy).unwrap().1);
        Connection::open(&copy).unwrap().execute_batch("PRAGMA journal_mode = WAL").unwrap();
        assert!(!Office::at(&copy, &Secret([1; 32])).unwrap().was_in_place());
    }

    #[test]
    fn a_true_log_is_replayed_though_another_program_has_added_a_table() {
        for is_of_0_8_0 in [false, true] {
            let (office, folder) = office();
            let path = |name: &str| folder.path().join(name);
            if is_of_0_8_0 {
                fs::write(path("office-stamp"), LEAST_COOKIE.to_be_bytes()).unwrap();
            }
            tokens::add(&office, Token::owner()).unwrap();
            let tool = "CREATE TABLE _tool (id INTEGER); PRAGMA wal_checkpoint(TRUNCATE)";
            office.connection.execute_batch(tool).unwrap();
            tokens::remove(&office, &Token::owner().name).unwrap();
            for end in ["", "-wal", "-stamp"] {
                fs::copy(path(&format!("office{end}")), path(&format!("killed{end}"))).unwrap();
            }
            assert_eq!(count_tokens(&path("killed")), Ok(0));
        }
    }

    #[test]
    fn a_log_is_not_replayed_over_a_plain_copy_from_an_earlier_run() {
        let (office, folder) = office();
        let path = |name: &str| folder.path().join(name);
        drop(office);
        fs::copy(path("office"), path("replaced")).unwrap();
        let office = Office::at(&path("office"), &Secret([1; 32])).unwrap();
        tokens::add(&office, Token::owner()).unwrap();
        for end in ["-wal", "-stamp"] {
            fs::copy(path(&format!("office{end}")), path(&format!("replaced{end}"))).unwrap();
        }
        let refusal = count_tokens(&path("replaced")).unwrap_err();
        assert!(refusal.ends_with("-wal") && !refusal.contains("elete"), "{refusal}");
    }

    #[test]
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
        reused.write_all_at(&1u32.to_be_bytes(), 40).unwrap();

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
