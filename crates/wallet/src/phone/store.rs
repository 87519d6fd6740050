//! A wallet's file: one SQLite database.

use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rusqlite::{Connection, OpenFlags, Params, TransactionBehavior, params};
use tallyfern_wire::codec;
use tallyfern_wire::crypto::{Secret, sha256};
use tallyfern_wire::directory::{DIRECTORY_VERSION, Directory};

use super::{Error, Problem, Words};
use crate::{Payment, Setup, Turn, Wallet};

const APPLICATION_ID: i32 = i32::from_be_bytes(*b"TFwl");
const SCHEMA_VERSION: i64 = 1;
const SCHEMA: &str = "
    CREATE TABLE parts (name TEXT PRIMARY KEY, body BLOB NOT NULL) STRICT;
    CREATE TABLE payments (
        number INTEGER PRIMARY KEY,
        order_id INTEGER UNIQUE,
        is_open INTEGER NOT NULL,
        created_ms INTEGER NOT NULL,
        body BLOB NOT NULL
    ) STRICT;
    CREATE INDEX open_payments ON payments (number) WHERE is_open;";
const PUT_PART: &str = "INSERT OR REPLACE INTO parts VALUES (?, ?)";
/// A wallet that starts its restore afresh gets its payments again, under new numbers.
const PUT_PAYMENT: &str = "INSERT INTO payments VALUES (?, ?, ?, ?, ?)
    ON CONFLICT (number) DO UPDATE SET is_open = excluded.is_open, body = excluded.body
    ON CONFLICT (order_id) DO UPDATE
    SET number = excluded.number, is_open = excluded.is_open, body = excluded.body";

const OWNER_ONLY: u32 = 0o600;
const CHECKSUM_BYTES: usize = 8;
/// Long enough for another command to finish a payment.
const LOCK_WAIT: Duration = Duration::from_secs(5);
const LOCK_PAUSE: Duration = Duration::from_millis(20);

/// A payment, and when this wallet first stored it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// From the Unix epoch.
    pub created_ms: u64,
    pub payment: Payment,
}

/// Read access to a wallet's file. It works while a [`super::Phone`] has the file open.
pub struct Store {
    path: PathBuf,
    connection: Connection,
    /// After the connection, so that it is released last.
    lock: Option<File>,
}

impl Store {
    pub fn open(path: &Path) -> Result<Self, Error> {
        let opened = || {
            let connection = connect(path)?;
            if is_blank(&connection)? { Err(Problem::Blank) } else { Ok(connection) }
        };
        Ok(Self { path: path.into(), connection: at(path, opened)?, lock: None })
    }

    /// The wallet as it is stored now. Nothing that is done to it is kept.
    pub fn wallet(&self) -> Result<Wallet, Error> {
        at(&self.path, || {
            let _one_moment = self.connection.unchecked_transaction()?;
            let setup = Setup {
                directory: Arc::new(codec::decode_versioned(
                    DIRECTORY_VERSION,
                    &self.part("directory")?,
                )?),
                seed: self.read_words()?.seed(),
                entropy: Secret::random(),
            };
            let open = self.entries("WHERE is_open", [])?.into_iter().map(|entry| entry.payment);
            Ok(Wallet::restore(setup, &self.part("account")?, open.collect())?)
        })
    }

    pub fn words(&self) -> Result<Words, Error> {
        at(&self.path, || self.read_words())
    }

    fn read_words(&self) -> Result<Words, Problem> {
        let words = String::from_utf8_lossy(&self.part("words")?).parse();
        words.or(Err(Problem::Damaged("its words cannot be read".into())))
    }

    /// The payment that this wallet made under `id`, finished or not.
    pub fn order(&self, id: u64) -> Result<Option<Entry>, Error> {
        at(&self.path, || Ok(self.entries("WHERE order_id = ?", [id.cast_signed()])?.pop()))
    }

    /// Up to `limit` payments, newest first. For the next page, pass the last one's number.
    pub fn history(&self, before: Option<u64>, limit: u32) -> Result<Vec<Entry>, Error> {
        let before = before.and_then(|number| number.try_into().ok()).unwrap_or(i64::MAX);
        let page = "WHERE number < ? ORDER BY number DESC LIMIT ?";
        at(&self.path, || self.entries(page, params![before, limit]))
    }

    fn part(&self, name: &str) -> Result<Vec<u8>, Problem> {
        let query = "SELECT body FROM parts WHERE name = ?";
        unwrap(self.connection.query_row(query, [name], |row| row.get(0))?)
    }

    fn entries(&self, filter: &str, values: impl Params) -> Result<Vec<Entry>, Problem> {
        let query = format!("SELECT created_ms, body FROM payments {filter}");
        let mut statement = self.connection.prepare_cached(&query)?;
        let rows = statement.query_and_then(values, |row| {
            Ok(Entry { created_ms: row.get(0)?, payment: Payment::decode(&unwrap(row.get(1)?)?)? })
        })?;
        rows.collect()
    }

    /// As [`Self::open`], for the one process that may write.
    pub(super) fn open_locked(path: &Path) -> Result<Self, Error> {
        let mut store = Self::open(path)?;
        store.lock = Some(at(path, || lock(path))?);
        Ok(store)
    }

    /// Never replaces anything but a blank file, which is all that a crash in here can leave.
    pub(super) fn create(
        path: &Path,
        directory: &Directory,
        words: &Words,
        account: &[u8],
    ) -> Result<Self, Error> {
        at(path, || {
            match File::options().write(true).create_new(true).mode(OWNER_ONLY).open(path) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                made => drop(made?),
            }
            let mut connection = connect(path)?;
            let still_blank = |connection: &Connection| {
                if is_blank(connection)? { Ok(()) } else { Err(Problem::Exists) }
            };
            still_blank(&connection)?;
            let lock = Some(lock(path)?);
            still_blank(&connection)?;
            fs::set_permissions(path, Permissions::from_mode(OWNER_ONLY))?;
            connection.pragma_update(None, "journal_mode", "WAL")?;
            let making = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
            making.execute_batch(SCHEMA)?;
            making.pragma_update(None, "application_id", APPLICATION_ID)?;
            making.pragma_update(None, "user_version", SCHEMA_VERSION)?;
            making.execute(PUT_PART, directory_part(directory))?;
            making.execute(PUT_PART, ("words", wrap(words.reveal().as_bytes())))?;
            making.execute(PUT_PART, ("account", wrap(account)))?;
            making.commit()?;
            Ok(Self { path: path.into(), connection, lock })
        })
    }

    /// All of the turn's writes or none, and on the disk when this returns.
    pub(super) fn write(&mut self, turn: &Turn, now_ms: u64) -> Result<(), Error> {
        if turn.account.is_none() && turn.directory.is_none() && turn.payments.is_empty() {
            return Ok(());
        }
        at(&self.path, || {
            let writing =
                self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
            if let Some(account) = &turn.account {
                writing.prepare_cached(PUT_PART)?.execute(("account", wrap(account)))?;
            }
            if let Some(directory) = &turn.directory {
                writing.execute(PUT_PART, directory_part(directory))?;
            }
            for payment in &turn.payments {
                let (id, body) =
                    (payment.order_id().map(u64::cast_signed), wrap(&payment.encode()));
                let row = (payment.number, id, payment.is_open(), now_ms, body);
                writing.prepare_cached(PUT_PAYMENT)?.execute(row)?;
            }
            Ok(writing.commit()?)
        })
    }

    /// The lock's file stays, as another process may be waiting on it.
    pub(super) fn remove(self) -> Result<(), Error> {
        drop(self.connection);
        at(&self.path, || Ok(fs::remove_file(&self.path)?))
    }

    pub(super) fn error(&self, problem: Problem) -> Error {
        Error::Store { path: self.path.clone(), problem }
    }
}

fn directory_part(directory: &Directory) -> (&'static str, Vec<u8>) {
    ("directory", wrap(&codec::encode_versioned(DIRECTORY_VERSION, directory)))
}

fn at<T>(path: &Path, work: impl FnOnce() -> Result<T, Problem>) -> Result<T, Error> {
    work().map_err(|problem| Error::Store { path: path.into(), problem })
}

fn connect(path: &Path) -> Result<Connection, Problem> {
    // An absolute path is never taken for a URI or for ":memory:".
    let path = match fs::canonicalize(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Err(Problem::Missing),
        path => path?,
    };
    if !path.is_file() {
        return Err(Problem::NotAWallet);
    }
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
    connection.busy_timeout(LOCK_WAIT)?;
    // On Apple's systems a plain fsync stops at the drive's cache.
    connection.execute_batch("PRAGMA synchronous = FULL; PRAGMA fullfsync = ON")?;
    Ok(connection)
}

/// False for a wallet of this version, and an error for any other database.
fn is_blank(connection: &Connection) -> Result<bool, Problem> {
    let query = "SELECT application_id, user_version, (SELECT count(*) FROM sqlite_schema)
        FROM pragma_application_id, pragma_user_version";
    let header: (i32, i64, i64) = connection.query_row(query, [], |row| row.try_into())?;
    match header {
        (0, 0, 0) => Ok(true),
        (APPLICATION_ID, SCHEMA_VERSION, _) => Ok(false),
        (APPLICATION_ID, found, _) => Err(Problem::Version { found, supported: SCHEMA_VERSION }),
        _ => Err(Problem::NotAWallet),
    }
}

/// Two writers would sign different states under one number. The lock has a file of its own, as
/// closing a second descriptor of the database would drop SQLite's locks.
fn lock(wallet: &Path) -> Result<File, Problem> {
    let mut path = fs::canonicalize(wallet)?.into_os_string();
    path.push("-lock");
    let file = File::options().append(true).create(true).mode(OWNER_ONLY).open(path)?;
    let started = Instant::now();
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::Error(error)) => return Err(error.into()),
            Err(TryLockError::WouldBlock) if started.elapsed() > LOCK_WAIT => {
                return Err(Problem::InUse);
            }
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_PAUSE),
        }
    }
}

/// SQLite does not notice a changed byte inside a value, and a wallet must not sign on one.
fn wrap(body: &[u8]) -> Vec<u8> {
    [body, &sha256(body)[..CHECKSUM_BYTES]].concat()
}

fn unwrap(mut stored: Vec<u8>) -> Result<Vec<u8>, Problem> {
    let checksum = stored.split_off(stored.len().saturating_sub(CHECKSUM_BYTES));
    let intact = checksum == sha256(&stored)[..CHECKSUM_BYTES];
    if intact { Ok(stored) } else { Err(Problem::Damaged("a checksum does not match".into())) }
}
