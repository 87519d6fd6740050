//! The numbers and the passes, in SQLite. Memory holds only its cache of pages, however many they are.

use std::path::{Path, PathBuf};
use std::time::Duration;

use rusqlite::{Connection, OpenFlags, OptionalExtension, TransactionBehavior, params};
use serde::{Deserialize, Serialize};
use tallyfern_wire::PhoneId;
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::name::Name;
use tallyfern_wire::number::Number;
use tallyfern_wire::request::PaymentRequest;

use crate::asked::Asked;
use crate::country::check_written_plainly;
use crate::folder::Config;
use crate::{Backup, history, main_file};

pub(crate) const FILE: &str = "numbers.db";
const VERSION: u8 = 2;
/// `holder` is the wallet's link key. `asked` has the numbers that each caller has looked up, by day.
/// `strangers` were suspended before they had a pass.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS numbers (
        number INTEGER PRIMARY KEY,
        holder BLOB NOT NULL,
        name TEXT NOT NULL,
        invoice BLOB NOT NULL,
        lookups_a_day INTEGER
    ) STRICT;
    CREATE INDEX IF NOT EXISTS numbers_by_holder ON numbers (holder);
    CREATE TABLE IF NOT EXISTS asked (
        day INTEGER NOT NULL,
        caller BLOB NOT NULL,
        number INTEGER NOT NULL,
        PRIMARY KEY (day, caller, number)
    ) STRICT, WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS passes (
        holder BLOB PRIMARY KEY,
        tier INTEGER NOT NULL,
        is_suspended INTEGER NOT NULL
    ) STRICT, WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS seats (
        holder BLOB NOT NULL,
        relay INTEGER NOT NULL,
        stage INTEGER NOT NULL,
        usage BLOB NOT NULL,
        version INTEGER NOT NULL,
        is_due INTEGER NOT NULL,
        PRIMARY KEY (holder, relay)
    ) STRICT, WITHOUT ROWID;
    CREATE INDEX IF NOT EXISTS seats_due ON seats (relay) WHERE is_due;
    ALTER TABLE seats ADD COLUMN rank INTEGER NOT NULL DEFAULT 0;
    CREATE TABLE IF NOT EXISTS leeways (holder BLOB PRIMARY KEY, leeway BLOB NOT NULL) STRICT;
    CREATE TABLE IF NOT EXISTS strangers (holder BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS censuses (relay INTEGER PRIMARY KEY, done_under INTEGER) STRICT;
    CREATE TABLE IF NOT EXISTS shown_channels (tag BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS changes (count INTEGER NOT NULL, birth BLOB NOT NULL) STRICT;
    CREATE TABLE IF NOT EXISTS history (count INTEGER PRIMARY KEY, nonce BLOB NOT NULL) STRICT;
    CREATE TABLE IF NOT EXISTS witnesses (relay INTEGER PRIMARY KEY) STRICT;
    INSERT INTO changes SELECT 0, x'' WHERE NOT EXISTS (SELECT * FROM changes);";
/// Each question counts its caller's rows of the day.
const MAX_LOOKUPS_A_DAY: u32 = 100_000;
const LOCK_WAIT: Duration = Duration::from_secs(8);
const DAY_MS: u64 = 86_400_000;

#[derive(Debug, thiserror::Error)]
pub enum BookError {
    #[error("{0}")]
    Invalid(String),
    #[error("{0} belongs to another wallet. If it has changed hands, say so with `replace`")]
    Taken(Number),
    #[error("{0:?} and {1:?} are the same, and their entries differ")]
    Twice(String, String),
    #[error("{0} is not registered")]
    Unlisted(Number),
    #[error("that wallet has no pass")]
    NoPass,
    #[error("the book cannot be used: {0}")]
    Storage(#[from] rusqlite::Error),
    #[error("the book's mark cannot be used: {0}")]
    Mark(#[from] std::io::Error),
    #[error(
        "this is a copy of the registrar's book, so it may name a number's old owner or lack a \
         suspension. Run `tallyfern registrar recover`, with --complete only if the original had \
         stopped for good when this was copied"
    )]
    Copy,
    #[error(
        "this book lacks changes that the registrar has made, so it may name a number's old owner or \
         lack a suspension. Put the latest one back, or run `tallyfern registrar recover`"
    )]
    Old,
    #[error(
        "half of the relays must confirm that this book is the latest, and too few answer. Nothing \
         has changed"
    )]
    Unvouched,
    #[error("the change is made, but too few relays have confirmed it. Repeat it")]
    Unconfirmed,
}

pub(crate) fn invalid(cause: impl ToString) -> BookError {
    BookError::Invalid(cause.to_string())
}

/// What the operator says of a number, once it has checked the customer.
#[derive(Clone, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewEntry {
    pub invoice: String,
    pub name: String,
    pub lookups_a_day: Option<u32>,
    /// The number may be taken from another wallet.
    #[serde(default)]
    pub replace: bool,
}

#[derive(Debug, Serialize)]
pub struct Entry {
    pub number: String,
    pub name: String,
    pub invoice: String,
    pub lookups_a_day: Option<u32>,
}

/// A number's name, and the bytes of its invoice.
pub(crate) type Row = (Name, Vec<u8>);

pub struct Book {
    pub(crate) connection: Connection,
    pub(crate) config: Config,
    pub(crate) folder: PathBuf,
}

impl Book {
    pub(crate) fn create(folder: &Path, config: Config) -> Result<(), BookError> {
        let connection = Connection::open(folder.join(FILE))?;
        connection.pragma_update(None, "journal_mode", "WAL")?;
        connection.execute_batch(SCHEMA)?;
        connection.pragma_update(None, "user_version", VERSION)?;
        Self::open_unchecked(folder, config)?.mark_anew(Backup::MayLackChanges)
    }

    pub(crate) fn open(folder: &Path, config: Config) -> Result<Self, BookError> {
        if main_file::is_old(folder)? {
            return Err(BookError::Old);
        }
        let mut book = Self::open_unchecked(folder, config)?;
        book.raise_mark().map(|()| book)
    }

    /// A lost file is not made anew, as an empty book would call every number unknown.
    pub(crate) fn open_unchecked(folder: &Path, config: Config) -> Result<Self, BookError> {
        let mut connection =
            Connection::open_with_flags(folder.join(FILE), OpenFlags::SQLITE_OPEN_READ_WRITE)?;
        connection.busy_timeout(LOCK_WAIT)?;
        connection.pragma_update(None, "synchronous", "FULL")?;
        match connection.pragma_query_value(None, "user_version", |row| row.get(0))? {
            VERSION => {}
            1 => migrate(&mut connection)?,
            other => {
                return Err(invalid(format!(
                    "it has format version {other}, and this release reads up to version {VERSION}"
                )));
            }
        }
        Ok(Self { connection, config, folder: folder.into() })
    }

    pub(crate) fn check_integrity(&self) -> Result<(), BookError> {
        let check = "PRAGMA integrity_check(1)";
        match self.connection.query_row(check, [], |row| row.get::<_, String>(0))? {
            verdict if verdict == "ok" => Ok(()),
            fault => {
                Err(invalid(format!("it is damaged ({fault}). Put a backup into an empty folder")))
            }
        }
    }

    /// For a connection that only counts look-ups: a power cut may forget the last of those.
    pub(crate) fn without_syncs(self) -> Result<Self, BookError> {
        self.connection.pragma_update(None, "synchronous", "NORMAL")?;
        Ok(self)
    }

    pub fn number(&self, text: &str) -> Result<Number, BookError> {
        self.config.dialling.read(text).map_err(invalid)
    }

    fn check(&self, new: &NewEntry) -> Result<(Name, Invoice), BookError> {
        let invoice = new.invoice.parse::<PaymentRequest>().map_err(invalid)?.invoice;
        invoice.payee.check_authority(&self.config.authority).map_err(invalid)?;
        if invoice.bill().is_some() {
            return Err(invalid("that request is for one order. Give the wallet's plain invoice"));
        }
        if new.lookups_a_day > Some(MAX_LOOKUPS_A_DAY) {
            return Err(invalid(format!("`lookups_a_day` can be up to {MAX_LOOKUPS_A_DAY}")));
        }
        Ok((new.name.parse().map_err(invalid)?, invoice))
    }

    /// Stores all or none, on the disk. Tells how many numbers are new.
    pub fn put_all(&mut self, entries: &[(Number, NewEntry)]) -> Result<usize, BookError> {
        let check = |(number, new): &(Number, NewEntry)| {
            check_written_plainly(*number)
                .and_then(|()| self.check(new))
                .map_err(|cause| invalid(format!("{number}: {cause}")))
        };
        let checked = entries.iter().map(check).collect::<Result<Vec<_>, _>>()?;
        self.change(|writing| {
            let mut new_count = 0;
            for ((number, new), (name, invoice)) in entries.iter().zip(checked) {
                let mut stored =
                    writing.prepare_cached("SELECT invoice FROM numbers WHERE number = ?")?;
                let stored: Option<Vec<u8>> =
                    stored.query_row([number.digits()], |row| row.get(0)).optional()?;
                let is_own = |bytes: &Vec<u8>| {
                    Invoice::from_bytes(bytes)
                        .is_ok_and(|it| it.payee.payment_key == invoice.payee.payment_key)
                };
                if !new.replace && !stored.iter().all(is_own) {
                    return Err(BookError::Taken(*number));
                }
                new_count += usize::from(stored.is_none());
                let (holder, name, bytes) =
                    (invoice.payee.phone.0, name.to_string(), invoice.to_bytes());
                let row = params![number.digits(), holder, name, bytes, new.lookups_a_day];
                // A wallet that registers a new invoice or name keeps its allowance.
                let put = "REPLACE INTO numbers VALUES (?1, ?2, ?3, ?4,
                    ifnull(?5, (SELECT lookups_a_day FROM numbers WHERE number = ?1 AND holder = ?2)))";
                writing.prepare_cached(put)?.execute(row)?;
            }
            Ok(new_count)
        })
    }

    /// Safe to repeat.
    pub fn remove(&mut self, number: Number) -> Result<(), BookError> {
        let remove = "DELETE FROM numbers WHERE number = ?";
        self.change(|book| Ok(book.execute(remove, [number.digits()]).map(drop)?))
    }

    pub fn get(&self, number: Number) -> Result<Option<Entry>, BookError> {
        let Some(((name, invoice), lookups_a_day)) = read(&self.connection, number)? else {
            return Ok(None);
        };
        let invoice = Invoice::from_bytes(&invoice).map_err(invalid)?.to_string();
        Ok(Some(Entry {
            number: number.to_string(),
            name: name.to_string(),
            invoice,
            lookups_a_day,
        }))
    }

    /// `None` for each number past the caller's limit.
    pub(crate) fn look_up(
        &mut self,
        asked: &mut Asked,
        (caller, numbers): (PhoneId, &[Number]),
        now_ms: u64,
    ) -> Result<Vec<Option<Option<Row>>>, BookError> {
        let Config { lookups_a_day, strangers_lookups_a_day, .. } = &self.config;
        let book = self.connection.transaction()?;
        let own_limit: Option<usize> = book
            .prepare_cached("SELECT max(ifnull(lookups_a_day, ?)) FROM numbers WHERE holder = ?")?
            .query_row(params![lookups_a_day, caller.0], |row| row.get(0))?;
        let strangers = (Vec::new(), *strangers_lookups_a_day as usize);
        let (caller, limit) = own_limit.map_or(strangers, |it| (caller.0.to_vec(), it));
        let admitted = asked.admit(&book, (&(now_ms / DAY_MS, caller), limit), numbers)?;
        let answer = |(&number, is_admitted): (_, bool)| {
            is_admitted.then(|| Ok(read(&book, number)?.map(|(row, _)| row))).transpose()
        };
        let answers = numbers.iter().zip(admitted).map(answer).collect();
        drop(book);
        self.check_mark()?;
        if let Err(error) = asked.store(&mut self.connection) {
            tracing::warn!(%error, "look-ups are counted in memory, as the book takes no writes");
        }
        answers
    }
}

fn migrate(book: &mut Connection) -> Result<(), BookError> {
    let book = book.transaction_with_behavior(TransactionBehavior::Immediate)?;
    // Another process may have come first.
    if book.pragma_query_value(None, "user_version", |row| row.get::<_, u8>(0))? < VERSION {
        book.execute_batch(SCHEMA)?;
        history::note_change(&book)?;
        book.pragma_update(None, "user_version", VERSION)?;
    }
    Ok(book.commit()?)
}

fn read(book: &Connection, number: Number) -> Result<Option<(Row, Option<u32>)>, BookError> {
    let query = "SELECT name, invoice, lookups_a_day FROM numbers WHERE number = ?";
    let row = book.prepare_cached(query)?.query_row([number.digits()], |row| row.try_into());
    let Some((name, invoice, limit)): Option<(String, _, _)> = row.optional()? else {
        return Ok(None);
    };
    Ok(Some(((name.parse().map_err(invalid)?, invoice), limit)))
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::crypto::{DhPublic, VerifyKey};

    use super::*;
    use crate::dialling_of;

    fn empty_book() -> (tempfile::TempDir, Book) {
        let dir = tempfile::tempdir().unwrap();
        let config = Config::new(VerifyKey([1; 32]), "a:1", dialling_of("KE").unwrap());
        Book::create(dir.path(), config.clone()).unwrap();
        let book = Book::open(dir.path(), config).unwrap();
        (dir, book)
    }

    #[test]
    fn strangers_share_one_limit_however_many_keys_they_make_and_it_ends_with_the_day() {
        let (_dir, mut book) = empty_book();
        let mut asked = Asked::default();
        let mut answered = |key: u8, first: u32, day: u64| {
            let numbers = (first..first + 256).map(|it| book.number(&format!("5{it:05}")).unwrap());
            let numbers = Vec::from_iter(numbers);
            book.look_up(&mut asked, (DhPublic([key; 32]), &numbers), day * DAY_MS)
                .unwrap()
                .iter()
                .flatten()
                .count()
        };
        let counts = [0, 1, 2, 3, 4].map(|key| answered(key, u32::from(key) * 256, 1));
        assert_eq!(counts, [256, 256, 256, 232, 0]);
        assert_eq!([answered(9, 0, 1), answered(9, 9000, 2)], [256, 256]);
        let rows = book.connection.query_row("SELECT count(*) FROM asked", [], |row| row.get(0));
        assert_eq!(rows, Ok(256));
    }

    #[test]
    fn a_full_disk_stops_no_look_up_and_lifts_no_limit() {
        let (_dir, mut book) = empty_book();
        book.connection.pragma_update(None, "max_page_count", 1).unwrap();
        let numbers = (0..1200).map(|it| book.number(&format!("5{it:05}")).unwrap());
        let (numbers, mut asked) = (Vec::from_iter(numbers), Asked::default());
        let mut answered = |book: &mut Book, numbers| {
            let answers = book.look_up(&mut asked, (DhPublic([1; 32]), numbers), DAY_MS);
            answers.unwrap().iter().flatten().count()
        };
        let stored = |book: &Book| {
            book.connection.query_row("SELECT count(*) FROM asked", [], |row| row.get(0))
        };
        assert_eq!(
            [&numbers[..900], &numbers[900..]].map(|it| answered(&mut book, it)),
            [900, 100]
        );
        assert_eq!(stored(&book), Ok(0));
        book.connection.pragma_update(None, "max_page_count", 1 << 20).unwrap();
        assert_eq!(answered(&mut book, &numbers), 1000);
        assert_eq!(stored(&book), Ok(1000));
    }

    #[test]
    fn a_long_read_stops_no_change_and_no_start() {
        let (dir, mut book) = empty_book();
        let reader = Connection::open(dir.path().join(FILE)).unwrap();
        reader.execute_batch("BEGIN; SELECT count(*) FROM numbers").unwrap();
        for _ in 0..2 {
            book.change(|it| Ok(it.execute("UPDATE changes SET count = count", [])?)).unwrap();
        }
        Book::open(dir.path(), book.config.clone()).unwrap();
    }

    #[test]
    fn a_backup_that_is_put_into_an_open_book_answers_nothing_and_never_catches_up() {
        let (_dir, mut book) = empty_book();
        let change = |book: &mut Book| {
            book.change(|it| Ok(it.execute("UPDATE changes SET count = count", [])?))
        };
        change(&mut book).unwrap();
        book.connection.execute("UPDATE changes SET count = count - 1", []).unwrap();
        for _ in 0..3 {
            assert!(matches!(change(&mut book), Err(BookError::Old)));
            let asking = (DhPublic([1; 32]), &[book.number("523456").unwrap()][..]);
            assert!(matches!(book.look_up(&mut Asked::default(), asking, 0), Err(BookError::Old)));
        }
    }
}
