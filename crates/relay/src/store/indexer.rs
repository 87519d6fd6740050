//! Making the indexes that earlier releases did not store, a bounded number of records at a time.
//!
//! Where each table's indexing has got to is written in the same batch as its indexes. So the next
//! leader goes on from there, and counts no record twice. No record changes until all are indexed.

use std::sync::{Mutex, MutexGuard};

use serde::de::DeserializeOwned;
use tallyfern_replica::{Batch, StateView};
use tallyfern_wire::codec;

use super::pieces::whole_in;
use super::table::read_record;
use super::{AnyTable, LoadError, Prefix, Stored, Table};

pub(crate) struct Indexer {
    /// Of each table.
    most_records: usize,
    /// The first stored key that is left, by the prefix of its table. Tables load side by side.
    next_keys: Mutex<Table<u8, Vec<u8>>>,
}

impl Indexer {
    pub fn load(state: &StateView, most_records: usize) -> Result<Self, LoadError> {
        Ok(Self { most_records, next_keys: Mutex::new(Table::load(state, Prefix::Unindexed)?) })
    }

    pub fn has_records_left(&self) -> bool {
        self.next_keys().len() > 0
    }

    /// For a table whose index is made anew.
    pub fn start_over(&self, prefix: Prefix) {
        self.next_keys().remove(&(prefix as u8));
    }

    /// Shows `index` the next records of a table that `has_no_index`, or only a part of one.
    pub(super) fn go_on<K: DeserializeOwned, V: DeserializeOwned>(
        &self,
        (state, prefix): (&StateView, Prefix),
        has_no_index: bool,
        mut index: impl FnMut(K, V),
    ) -> Result<(), LoadError> {
        let table = prefix as u8;
        let start = self.next_keys().remove(&table).or(has_no_index.then(|| vec![table]));
        let Some(start) = start else { return Ok(()) };
        let mut rows = state.range(&start, &[table + 1]);
        for row in rows.by_ref().take(self.most_records) {
            let (key, value) = row?;
            index(codec::decode(&key[1..])?, read_record(&whole_in(state, (&key, &value))?)?);
        }
        if let Some((key, _)) = rows.next().transpose()? {
            self.next_keys().insert(table, key.to_vec());
        }
        Ok(())
    }

    fn next_keys(&self) -> MutexGuard<'_, Table<u8, Vec<u8>>> {
        self.next_keys.lock().expect("no holder panics")
    }
}

/// The stored pairs in which a batch says how far it has got.
pub(crate) struct Progress(Vec<(Vec<u8>, Option<Vec<u8>>)>);

impl Progress {
    pub fn of(batch: &Batch) -> Self {
        let own = batch.iter().filter(|(key, _)| key[0] == Prefix::Unindexed as u8);
        Self(own.map(|(key, value)| (key.to_vec(), value.map(Vec::from))).collect())
    }

    pub fn is_in(&self, state: &StateView) -> Result<bool, LoadError> {
        self.0.iter().try_fold(true, |has_all, (key, value)| {
            Ok(has_all && state.get(key)?.as_deref() == value.as_deref())
        })
    }
}

impl Stored for Indexer {
    fn visit_tables<'a>(&'a mut self, visit: &mut impl FnMut(&'a mut dyn AnyTable)) {
        visit(self.next_keys.get_mut().expect("no holder panics"));
    }
}
