//! What a wallet's file knows of its own rows, and the one way to write them.
//!
//! The mark vouches for the account alone. SQLite replays a log on whichever file lies beside it,
//! so an old file can get the latest account without the payments that were made in between.

use rusqlite::{Connection, Params, ToSql, Transaction};
use serde::{Deserialize, Serialize};
use tallyfern_wire::codec;
use tallyfern_wire::crypto::Secret;

use super::sealing::Cipher;
use super::{Store, put_part};
use crate::phone::Problem;

const PART: &str = "tally";
const TALLY_VERSION: u8 = 1;

/// Stored with every write.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Tally {
    writes: u64,
    rows: Rows,
    /// The rows were found to differ from `rows`. It lasts until the file is taken over.
    is_broken: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Rows {
    /// Of a keyed hash of each.
    sum: u128,
    open_payments: u64,
}

#[derive(Clone, Copy, Serialize)]
pub(super) enum Table {
    Payments,
    Transfers,
    Received,
}

impl Table {
    const ALL: [Self; 3] = [Self::Payments, Self::Transfers, Self::Received];

    /// A sealed body starts with a random nonce, which tells it from every other version of its row.
    fn query(self) -> &'static str {
        match self {
            Self::Payments => "SELECT number, substr(body, 1, 12), is_open FROM payments",
            Self::Transfers => "SELECT number, substr(body, 1, 12), 0 FROM transfers",
            Self::Received => "SELECT 0, digest, 0 FROM received",
        }
    }
}

impl Rows {
    fn of(store: &Store, table: Table, filter: &str, values: impl Params) -> Result<Self, Problem> {
        let mut query = store.connection.prepare_cached(&format!("{} {filter}", table.query()))?;
        let mut rows = query.query_map(values, |row| <(i64, Vec<u8>, bool)>::try_from(row))?;
        rows.try_fold(Self::default(), |all, row| {
            let (number, version, is_open) = row?;
            let hash =
                store.seed.derive("stored row", &[&codec::encode(&(table, number, version))]);
            let sum = u128::from_le_bytes(*hash.0.first_chunk().expect("a secret is longer"));
            Ok(all.plus(Self { sum, open_payments: is_open.into() }))
        })
    }

    fn all(store: &Store) -> Result<Self, Problem> {
        let add = |all: Self, table| Ok(all.plus(Self::of(store, table, "", [])?));
        Table::ALL.into_iter().try_fold(Self::default(), add)
    }

    fn plus(self, other: Self) -> Self {
        let open_payments = self.open_payments.wrapping_add(other.open_payments);
        Self { sum: self.sum.wrapping_add(other.sum), open_payments }
    }

    fn minus(self, other: Self) -> Self {
        let open_payments = self.open_payments.wrapping_sub(other.open_payments);
        Self { sum: self.sum.wrapping_sub(other.sum), open_payments }
    }
}

impl Tally {
    pub fn is_broken(self) -> bool {
        self.is_broken
    }

    pub fn open_payments(self) -> u64 {
        self.rows.open_payments
    }
}

/// A transaction that keeps the tally.
pub(super) struct Writing<'a> {
    store: &'a Store,
    transaction: Transaction<'a>,
    tally: Tally,
}

impl<'a> Writing<'a> {
    /// For a file that has no tally yet. `Self::recount` must follow, unless it has no rows either.
    pub fn first(store: &'a Store) -> Result<Self, Problem> {
        Ok(Self { store, transaction: store.begin()?, tally: Tally::default() })
    }

    /// For what the tally does not cover.
    pub fn connection(&self) -> &Connection {
        &self.transaction
    }

    pub fn cipher(&self) -> &'a Cipher {
        &self.store.cipher
    }

    pub fn seed(&self) -> &'a Secret {
        &self.store.seed
    }

    pub fn put_part(&self, name: &str, body: &[u8]) -> Result<(), Problem> {
        put_part(self.connection(), self.cipher(), name, body)
    }

    /// Runs `statement`, which may change only those rows of `table` that `filter` finds.
    pub fn change(
        &mut self,
        table: Table,
        (filter, keys): (&str, &[&dyn ToSql]),
        (statement, values): (&str, impl Params),
    ) -> Result<(), Problem> {
        let before = Rows::of(self.store, table, filter, keys)?;
        self.transaction.prepare_cached(statement)?.execute(values)?;
        let after = Rows::of(self.store, table, filter, keys)?;
        self.tally.rows = self.tally.rows.minus(before).plus(after);
        Ok(())
    }

    /// Takes the rows as they are for the true ones.
    pub fn recount(&mut self) -> Result<(), Problem> {
        self.tally = Tally { rows: Rows::all(self.store)?, is_broken: false, ..self.tally };
        Ok(())
    }

    /// For a file that is taken over. Its indexes may be of another time than its tables.
    pub fn mend(&mut self) -> Result<(), Problem> {
        if self.tally.is_broken {
            self.transaction.execute_batch("REINDEX")?;
            super::sums::forget(&self.transaction)?;
            self.recount()?;
        }
        Ok(())
    }

    /// On the disk when this returns.
    pub fn commit(mut self) -> Result<(), Problem> {
        self.tally.writes += 1;
        self.put_part(PART, &codec::encode_versioned(TALLY_VERSION, &self.tally))?;
        self.transaction.commit()?;
        self.store.known.set(Some(self.tally));
        Ok(())
    }
}

impl Store {
    /// `None` for a file of an earlier version, on a disk that could not convert it.
    pub(super) fn tally(&self) -> Result<Option<Tally>, Problem> {
        let read = || Ok(codec::decode_versioned(TALLY_VERSION, &self.part(PART)?)?);
        self.is_current.then(read).transpose()
    }

    /// Fails if anybody else has written since this store did. No lock can see to that, as a forked
    /// process has its parent's.
    pub(super) fn check_turn(&self) -> Result<Tally, Problem> {
        let stored = self.tally()?;
        stored.filter(|_| stored == self.known.get()).ok_or(Problem::Overtaken)
    }

    pub(super) fn writing(&self) -> Result<Writing<'_>, Problem> {
        let transaction = self.begin()?;
        Ok(Writing { store: self, transaction, tally: self.check_turn()? })
    }

    /// Reads every row, if the file was opened beside a log that nobody has checked. A log that does
    /// not belong to the file is left there, so that the next reader checks it too.
    pub(super) fn check_log(&mut self) -> Result<(), Problem> {
        if self.connection.has_unchecked_log() && self.is_current {
            match self.is_whole() {
                Ok(true) => self.connection.trust_log(),
                Ok(false) | Err(Problem::Damaged(_)) => {}
                Err(problem) => return Err(problem),
            }
        }
        Ok(())
    }

    fn is_whole(&self) -> Result<bool, Problem> {
        let _one_moment = self.connection.unchecked_transaction()?;
        let verdict: String =
            self.connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
        Ok(verdict == "ok" && self.tally()?.map(|it| it.rows) == Some(Rows::all(self)?))
    }

    /// Whether the file is pieced together from different times.
    pub(super) fn is_broken(&self) -> Result<bool, Problem> {
        let is_broken = |tally: Tally| tally.is_broken() || self.connection.has_unchecked_log();
        Ok(self.tally()?.is_some_and(is_broken))
    }

    /// Every later write fails, as one that was overtaken does.
    pub(in crate::phone) fn stop_writing(&mut self) {
        self.known.set(None);
        self.connection.give_lock_up();
    }

    /// For the holder of the lock. The file itself then says if it is broken, so its log may go.
    pub(super) fn start_writing(&mut self) -> Result<(), Problem> {
        self.check_log()?;
        self.known.set(self.tally()?);
        if self.connection.has_unchecked_log() {
            let mut writing = self.writing()?;
            writing.tally.is_broken = true;
            writing.commit()?;
            self.connection.trust_log();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
