//! `NAME.wallet-office`: all that a business keeps beside its wallet, in one SQLite database.
//!
//! It is sealed under the wallet's words, and holds no secret of a channel. So unlike the wallet it
//! can be backed up, and it fits any wallet that is restored from those words.

mod backup;
mod feed;
mod stamp;

use std::fmt::Display;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, OpenFlags, OptionalExtension, Transaction, TransactionBehavior};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyfern_wallet::phone::Store;
use tallyfern_wire::crypto::{Nonce, Secret};

pub use self::backup::back_up;
use self::stamp::Stamp;
use crate::refusal::Code;
use crate::{Refusal, access};

const APPLICATION_ID: i32 = i32::from_be_bytes(*b"TFof");
/// The last byte of `user_version`, whose others are the stamp's. The releases that wrote version 1
/// would honour a token that is off.
const VERSION: u8 = 2;
const SCHEMA: &str = "
    CREATE TABLE owner (digest BLOB NOT NULL) STRICT;
    CREATE TABLE records (
        place INTEGER PRIMARY KEY,
        kind TEXT NOT NULL,
        name BLOB NOT NULL UNIQUE,
        body BLOB NOT NULL
    ) STRICT;
    CREATE INDEX kinds ON records (kind);";
pub(crate) const OWNER_ONLY: u32 = 0o600;
/// For another process's write, which may be its first reading of a long history.
const WRITE_WAIT: Duration = Duration::from_secs(60);

/// It is stored as JSON, so a field with a default can be added at any time.
pub(crate) trait Record: Serialize + DeserializeOwned {
    const KIND: &'static str;
}

/// It remembers nothing between calls, so several processes can have it open.
pub struct Office {
    connection: Connection,
    secret: Secret,
    was_in_place: bool,
    /// After the connection, so that its lock is released last. `None` if it can only be read.
    stamp: Option<Stamp>,
}

/// A file that belongs to the wallet, by whichever link that is named.
pub(crate) fn beside(wallet: &Path, suffix: &str) -> io::Result<PathBuf> {
    let mut path = fs::canonicalize(wallet)?.into_os_string();
    path.push(suffix);
    Ok(path.into())
}

pub(crate) fn unusable(cause: impl Display) -> Refusal {
    Refusal::new(Code::Storage, format!("the wallet's -office file cannot be used: {cause}"))
}

impl Office {
    pub fn exists(store: &Store) -> bool {
        beside(store.path(), "-office").is_ok_and(|path| path.exists())
    }

    /// Makes it if need be.
    pub fn open(store: &Store) -> Result<Self, Refusal> {
        let office = Self::at(&Self::path_for(store)?, &store.words().seed())?;
        access::note_origin(&office, store).map(|()| office)
    }

    /// As [`Self::open`]. On a disk that is full or read-only it still reads, and is then good only
    /// for a short look.
    pub fn open_to_read(store: &Store) -> Result<Self, Refusal> {
        Self::open(store).or_else(|refusal| {
            Self::read_only(&Self::path_for(store)?, &store.words().seed()).or(Err(refusal))
        })
    }

    fn path_for(store: &Store) -> Result<PathBuf, Refusal> {
        beside(store.path(), "-office").map_err(unusable)
    }

    pub(crate) fn at(path: &Path, seed: &Secret) -> Result<Self, Refusal> {
        match File::options().write(true).create_new(true).mode(OWNER_ONLY).open(path) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
            made => drop(made.map_err(unusable)?),
        }
        let (stamp, was_in_place) = Stamp::check(path).map_err(unusable)?;
        let connection = Connection::open(path)?;
        connection.busy_timeout(WRITE_WAIT)?;
        connection.execute_batch(
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;
            PRAGMA temp_store = MEMORY",
        )?;
        let secret = seed.derive("office", &[]);
        let office = Self { connection, secret, was_in_place, stamp: Some(stamp) };
        office.transact(|| office.make_or_upgrade().and_then(|()| access::note_copy(&office)))?;
        office.stamp.iter().try_for_each(|it| it.renew(&office.connection))?;
        Ok(office)
    }

    /// It takes no lock, and needs no index of the log.
    fn read_only(path: &Path, seed: &Secret) -> Result<Self, Refusal> {
        let was_in_place = stamp::check_log(path).map_err(unusable)?;
        // SQLite cannot read without a log unless it is told that the file never changes.
        let log = stamp::log_of(path).map_err(unusable)?;
        let options = if log.is_some() { "vfs=unix-none" } else { "immutable=1" };
        let escaped = percent_encode(path.as_os_str().as_encoded_bytes(), NON_ALPHANUMERIC);
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
        let connection = Connection::open_with_flags(format!("file:{escaped}?{options}"), flags)?;
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE; PRAGMA temp_store = MEMORY")?;
        let secret = seed.derive("office", &[]);
        let office = Self { connection, secret, was_in_place, stamp: None };
        office.version()?.map(|_| office).ok_or_else(|| unusable("it is empty"))
    }

    fn make_or_upgrade(&self) -> Result<(), Refusal> {
        let connection = &self.connection;
        match self.version()? {
            Some(VERSION) => return Ok(()),
            Some(_) => {}
            None => {
                connection.execute_batch(SCHEMA)?;
                connection.execute_batch(feed::SCHEMA)?;
                connection.execute("INSERT INTO owner VALUES (?)", [self.digest("owner", &[])])?;
                connection.pragma_update(None, "application_id", APPLICATION_ID)?;
            }
        }
        Ok(connection.pragma_update(None, "user_version", VERSION)?)
    }

    /// `None` for a blank file. An error for any other but an office of these words that can be read.
    fn version(&self) -> Result<Option<u8>, Refusal> {
        let query = "SELECT application_id, user_version & 255
            FROM pragma_application_id, pragma_user_version";
        match self.connection.query_row(query, [], |row| row.try_into())? {
            (0, 0) => Ok(None),
            (APPLICATION_ID, found @ 1..=VERSION) => {
                let mut is_ours =
                    self.connection.prepare("SELECT 1 FROM owner WHERE digest = ?")?;
                let foreign = || unusable("it is from a wallet with other words, so move it away");
                let is_ours = is_ours.exists([self.digest("owner", &[])])?;
                is_ours.then_some(Some(found)).ok_or_else(foreign)
            }
            (APPLICATION_ID, found) => Err(unusable(format_args!(
                "it has format version {found}, and this release reads up to version {VERSION}"
            ))),
            _ => Err(unusable("it is some other database")),
        }
    }

    pub fn is_read_only(&self) -> bool {
        self.stamp.is_none()
    }

    /// False if another file was last used here, as when this one has come from a backup.
    pub(crate) fn was_in_place(&self) -> bool {
        self.was_in_place
    }

    /// Keeps writers out while `read` runs, if the disk can have any.
    pub(crate) fn at_one_moment<T>(
        &self,
        read: impl FnOnce() -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        if self.is_read_only() { read() } else { self.transact(read) }
    }

    /// All of `work` or none, and on the disk when this returns.
    pub(crate) fn transact<T>(
        &self,
        work: impl FnOnce() -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let writing = Transaction::new_unchecked(&self.connection, TransactionBehavior::Immediate)?;
        let done = work()?;
        Ok(writing.commit().map(|()| done)?)
    }

    /// As [`Self::transact`], unless a transaction has begun already.
    pub(crate) fn within_transaction<T>(
        &self,
        work: impl FnOnce() -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        if self.connection.is_autocommit() { self.transact(work) } else { work() }
    }

    /// A part of a transaction that is undone alone if it is refused. The outer error ends the whole.
    pub(crate) fn attempt<T>(
        &self,
        work: impl FnOnce() -> Result<T, Refusal>,
    ) -> Result<Result<T, Refusal>, Refusal> {
        let run = |step| self.connection.prepare_cached(step)?.execute([]);
        run("SAVEPOINT attempt")?;
        let done = work();
        if done.is_err() {
            run("ROLLBACK TO attempt")?;
        }
        run("RELEASE attempt")?;
        Ok(done)
    }

    /// Every wallet with these words gets the same, and nobody else can.
    pub(crate) fn digest(&self, purpose: &str, parts: &[&[u8]]) -> [u8; 16] {
        let parts = tallyfern_wire::codec::encode(&(purpose, parts));
        *self.secret.derive("digest", &[&parts]).0.first_chunk().expect("a secret is longer")
    }

    /// The wallet's id for a caller's key. It must never change, or repeats would be paid again.
    pub(crate) fn id(&self, purpose: &str, parts: &[&[u8]]) -> u64 {
        u64::from_le_bytes(*self.digest(purpose, parts).first_chunk().expect("a digest is longer"))
    }

    fn name<R: Record>(&self, name: impl AsRef<[u8]>) -> [u8; 16] {
        self.digest("record", &[R::KIND.as_bytes(), name.as_ref()])
    }

    pub(crate) fn get<R: Record>(&self, name: impl AsRef<[u8]>) -> Result<Option<R>, Refusal> {
        let name = self.name::<R>(name);
        let mut query =
            self.connection.prepare_cached("SELECT body FROM records WHERE name = ?")?;
        let body: Option<Vec<u8>> = query.query_row([name], |row| row.get(0)).optional()?;
        body.map(|body| self.unseal(&name, &body)).transpose()
    }

    pub(crate) fn put<R: Record>(&self, name: impl AsRef<[u8]>, record: &R) -> Result<(), Refusal> {
        let insert = "INSERT INTO records (kind, name, body) VALUES (?, ?, ?)
            ON CONFLICT (name) DO UPDATE SET body = excluded.body";
        let name = self.name::<R>(name);
        let row = (R::KIND, name, self.seal(&name, record));
        Ok(self.connection.prepare_cached(insert)?.execute(row).map(drop)?)
    }

    /// Tells whether it was there.
    pub(crate) fn remove<R: Record>(&self, name: impl AsRef<[u8]>) -> Result<bool, Refusal> {
        let delete = "DELETE FROM records WHERE name = ?";
        Ok(self.connection.execute(delete, [self.name::<R>(name)])? > 0)
    }

    /// With their places, by when each was first put, newest first.
    pub(crate) fn page<R: Record>(
        &self,
        before: Option<u64>,
        limit: u32,
    ) -> Result<Vec<(u64, R)>, Refusal> {
        let mut query = self.connection.prepare_cached(
            "SELECT place, name, body FROM records WHERE kind = ? AND place < ?
            ORDER BY place DESC LIMIT ?",
        )?;
        let rows = query.query_and_then((R::KIND, signed(before), limit), |row| {
            let (place, name, body): (_, Vec<u8>, Vec<u8>) = row.try_into()?;
            Ok((place, self.unseal(&name, &body)?))
        })?;
        rows.collect()
    }

    /// Oldest first. Only for kinds of which there are few.
    pub(crate) fn all<R: Record>(&self) -> Result<Vec<R>, Refusal> {
        Ok(self.page(None, u32::MAX)?.into_iter().rev().map(|(_, record)| record).collect())
    }

    /// A value opens only under the name that it was written for.
    fn seal(&self, name: &[u8], value: &impl Serialize) -> Vec<u8> {
        let nonce: Nonce = *Secret::random().0.first_chunk().expect("a secret is longer");
        let plain = serde_json::to_vec(value).expect("records are plain data");
        [&nonce, &self.secret.derive("seal", &[]).seal(nonce, name, plain)[..]].concat()
    }

    fn unseal<T: DeserializeOwned>(&self, name: &[u8], body: &[u8]) -> Result<T, Refusal> {
        let open = |(nonce, sealed): (&Nonce, _)| {
            self.secret.derive("seal", &[]).open(*nonce, name, sealed)
        };
        let plain = body.split_first_chunk().and_then(open);
        serde_json::from_slice(&plain.ok_or_else(|| unusable("it is damaged"))?).map_err(unusable)
    }
}

/// SQLite's numbers end sooner than a caller's can.
fn signed(number: Option<u64>) -> i64 {
    number.and_then(|it| it.try_into().ok()).unwrap_or(i64::MAX)
}

#[cfg(test)]
pub(crate) mod tests {
    use serde::Deserialize;
    use tempfile::TempDir;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Note(String);

    impl Record for Note {
        const KIND: &'static str = "note";
    }

    pub(crate) fn office() -> (Office, TempDir) {
        let folder = TempDir::new().unwrap();
        (Office::at(&folder.path().join("office"), &Secret([1; 32])).unwrap(), folder)
    }

    #[test]
    fn a_refused_attempt_leaves_nothing_and_spares_its_neighbours() {
        let (office, _folder) = office();
        let put = |name: &str| office.put(name, &Note(name.into()));
        let work = || {
            office.attempt(|| put("first"))??;
            office
                .attempt(|| put("second").and(Err::<(), _>(Refusal::invalid("no"))))?
                .unwrap_err();
            office.attempt(|| put("third"))?
        };
        office.transact(work).unwrap();
        assert_eq!(office.all::<Note>().unwrap(), [Note("first".into()), Note("third".into())]);
    }

    #[test]
    fn only_its_own_words_read_it() {
        let (office, folder) = office();
        office.put("wanjiru", &Note("earns plenty".into())).unwrap();
        drop(office);
        let path = folder.path().join("office");
        let text = String::from_utf8_lossy(&fs::read(&path).unwrap()).into_owned();
        assert!(!text.contains("wanjiru") && !text.contains("plenty"));
        let refusal = Office::at(&path, &Secret([2; 32])).err().unwrap();
        assert!(refusal.to_string().contains("other words"), "{refusal}");
        assert!(
            Office::at(&path, &Secret([1; 32])).unwrap().get::<Note>("wanjiru").unwrap().is_some()
        );
    }

    #[test]
    fn a_key_gives_the_id_that_it_gave_in_every_release() {
        assert_eq!(office().0.id("payment", &[b"2027-w01"]), 12_848_949_068_442_226_178);
    }
}
