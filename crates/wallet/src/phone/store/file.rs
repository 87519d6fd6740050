//! Opening and locking a wallet's file.

use std::fs::{self, File};
use std::io;
use std::ops::{Deref, DerefMut};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, OpenFlags};
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;

use crate::phone::Problem;

pub const APPLICATION_ID: i32 = i32::from_be_bytes(*b"TFwl");
pub const SCHEMA_VERSION: i64 = 5;
pub const OWNER_ONLY: u32 = 0o600;
/// Long enough for another command to finish a payment.
const LOCK_WAIT: Duration = Duration::from_secs(5);
/// A program that this process starts has its locks too, for a moment.
const CLOSING_WAIT: Duration = Duration::from_millis(100);
const LOCK_PAUSE: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Format {
    Blank,
    /// Version 1.
    Unencrypted,
    /// Version 2, which kept no books.
    Bookless,
    /// Version 3, with no index of what it has received.
    Unindexed,
    /// Version 4, with no tally.
    Untallied,
    Current,
}

/// A connection that leaves the log alone as it closes, if another process has the wallet's lock or
/// shares it through a fork. SQLite's own locks are not inherited, and are lost if the writer's
/// process so much as copies the files. SQLite would then remove a log that is still being written.
pub struct Database {
    connection: Connection,
    wallet: PathBuf,
    /// A log that no writer has, and that may belong to another file, stays too.
    has_unchecked_log: bool,
    /// After the connection, so that it is released last.
    lock: Option<File>,
}

impl Database {
    fn new(connection: Connection, wallet: PathBuf) -> Self {
        let has_unchecked_log = has_log(&wallet) && share_lock(&wallet, Duration::ZERO).is_ok();
        Self { connection, wallet, has_unchecked_log, lock: None }
    }

    /// Makes this the one connection that may write the wallet.
    pub fn take_lock(&mut self) -> Result<(), Problem> {
        self.lock = Some(lock(&self.wallet)?);
        self.has_unchecked_log = has_log(&self.wallet);
        Ok(())
    }

    pub fn give_lock_up(&mut self) {
        self.lock = None;
    }

    pub fn has_unchecked_log(&self) -> bool {
        self.has_unchecked_log
    }

    pub fn trust_log(&mut self) {
        self.has_unchecked_log = false;
    }

    /// The lock's file stays, as another process may be waiting on it.
    pub fn remove(mut self) -> Result<(), Problem> {
        let connection = std::mem::replace(&mut self.connection, Connection::open_in_memory()?);
        drop(connection);
        Ok(fs::remove_file(&self.wallet)?)
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        // Only by letting go can a writer tell whether a forked process has its lock too.
        let wait = self.lock.take().map_or(Duration::ZERO, |_own| CLOSING_WAIT);
        let shared = share_lock(&self.wallet, wait);
        if shared.is_err() || self.has_unchecked_log {
            let _ = self.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true);
        }
        self.lock = shared.ok().flatten();
    }
}

impl Deref for Database {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.connection
    }
}

impl DerefMut for Database {
    fn deref_mut(&mut self) -> &mut Connection {
        &mut self.connection
    }
}

pub fn connect(path: &Path) -> Result<Database, Problem> {
    // An absolute path is never taken for a URI or for ":memory:".
    let path = match fs::canonicalize(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Err(Problem::Missing),
        path => path?,
    };
    if !path.is_file() {
        return Err(Problem::NotAWallet);
    }
    let connection = Connection::open_with_flags(&path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
    let connection = Database::new(connection, path);
    connection.busy_timeout(LOCK_WAIT)?;
    // On Apple's systems a plain fsync stops at the drive's cache. Android has no folder for
    // temporary files, and during an upgrade they would hold plain text.
    connection.execute_batch(
        "PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA temp_store = MEMORY",
    )?;
    Ok(connection)
}

/// For a disk that takes no write, and so no index of the log. It takes no lock either.
pub fn connect_read_only(path: &Path) -> Result<Database, Problem> {
    let path = fs::canonicalize(path)?;
    let log = beside(&path, "-wal");
    // SQLite cannot read without a log unless it is told that the file never changes.
    let options = if fs::exists(log)? { "vfs=unix-none" } else { "immutable=1" };
    let escaped = percent_encode(path.as_os_str().as_encoded_bytes(), NON_ALPHANUMERIC);
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    let connection = Connection::open_with_flags(format!("file:{escaped}?{options}"), flags)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE; PRAGMA temp_store = MEMORY")?;
    Ok(Database::new(connection, path))
}

/// An error for any database but a wallet that this release can read.
pub fn format(connection: &Connection) -> Result<Format, Problem> {
    let query = "SELECT application_id, user_version, (SELECT count(*) FROM sqlite_schema)
        FROM pragma_application_id, pragma_user_version";
    let header: (i32, i64, i64) = connection.query_row(query, [], |row| row.try_into())?;
    match header {
        (0, 0, 0) => Ok(Format::Blank),
        (APPLICATION_ID, 1, _) => Ok(Format::Unencrypted),
        (APPLICATION_ID, 2, _) => Ok(Format::Bookless),
        (APPLICATION_ID, 3, _) => Ok(Format::Unindexed),
        (APPLICATION_ID, 4, _) => Ok(Format::Untallied),
        (APPLICATION_ID, SCHEMA_VERSION, _) => Ok(Format::Current),
        (APPLICATION_ID, found, _) => Err(Problem::Version { found, supported: SCHEMA_VERSION }),
        _ => Err(Problem::NotAWallet),
    }
}

/// As [`connect`], for a file that holds a wallet already.
pub fn connect_to_wallet(path: &Path) -> Result<(Database, Format), Problem> {
    let connection = connect(path)?;
    match format(&connection)? {
        Format::Blank => Err(Problem::Blank),
        format => Ok((connection, format)),
    }
}

/// Two writers would sign different states under one number. The lock has a file of its own, as
/// closing a second descriptor of the database would drop SQLite's locks.
pub fn lock(wallet: &Path) -> Result<File, Problem> {
    lock_within(&lock_path(wallet)?, LOCK_WAIT)?.ok_or(Problem::InUse)
}

pub fn lock_if_free(wallet: &Path) -> Result<Option<File>, Problem> {
    Ok(lock_within(&lock_path(wallet)?, Duration::ZERO)?)
}

fn lock_path(wallet: &Path) -> io::Result<PathBuf> {
    Ok(beside(&fs::canonicalize(wallet)?, "-lock"))
}

fn beside(wallet: &Path, suffix: &str) -> PathBuf {
    let mut path = wallet.as_os_str().to_owned();
    path.push(suffix);
    path.into()
}

fn has_log(wallet: &Path) -> bool {
    fs::metadata(beside(wallet, "-wal")).is_ok_and(|it| it.len() > 0)
}

/// Keeps writers out, and fails if there is one. `None` if the wallet has no lock that can be used.
fn share_lock(wallet: &Path, wait: Duration) -> Result<Option<File>, Problem> {
    let Ok(file) = File::open(beside(wallet, "-lock")) else { return Ok(None) };
    let shared = flock_within(file, FlockOperation::NonBlockingLockShared, wait);
    shared.map_or(Ok(None), |file| file.map(Some).ok_or(Problem::InUse))
}

/// `None` if another keeps it for too long.
pub fn lock_file(path: &Path) -> io::Result<Option<File>> {
    lock_within(path, LOCK_WAIT)
}

fn lock_within(path: &Path, wait: Duration) -> io::Result<Option<File>> {
    let mut options = File::options();
    let file = options.read(true).write(true).create(true).mode(OWNER_ONLY).open(path)?;
    flock_within(file, FlockOperation::NonBlockingLockExclusive, wait)
}

fn flock_within(file: File, how: FlockOperation, wait: Duration) -> io::Result<Option<File>> {
    let started = Instant::now();
    loop {
        // The standard library's `try_lock` is not implemented on every phone's system.
        match flock(&file, how) {
            Ok(()) => return Ok(Some(file)),
            Err(Errno::WOULDBLOCK) if started.elapsed() >= wait => return Ok(None),
            Err(Errno::WOULDBLOCK) => std::thread::sleep(LOCK_PAUSE),
            Err(error) => return Err(error.into()),
        }
    }
}

/// Syncs the write-ahead log, and moves all of it into the file.
pub fn empty_log(connection: &Connection) -> Result<(), Problem> {
    let is_busy = connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0))?;
    if is_busy { Err(Problem::InUse) } else { Ok(()) }
}
