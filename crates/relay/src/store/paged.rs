//! A table too large for memory. Its records are read from the replica's own copy as they are needed.

use std::collections::BTreeSet;
use std::hash::Hash;
use std::ops::{Bound, RangeBounds};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyfern_replica::{Batch, Bytes, StateView};
use tallyfern_wire::codec;
use tallyfern_wire::pieces::Pieces;

use super::cache::Cache;
use super::pieces::write_in_pieces;
use super::prefix::Prefix;
use super::roster::Roster;
use super::table::{read_record, read_with_pieces, with_row};
use super::{AnyTable, Indexer, LoadError, Readings, still_readable};
use crate::invariants::{Broken, holds};

/// Whether a record only waits, so that a new leader need not read it.
type IsResting<V> = fn(&V) -> bool;

pub(crate) struct PagedTable<K, V> {
    records: Cache<K, Row<V>>,
    /// Which records go in pieces, if any do.
    goes_in_pieces: Option<fn(&V) -> bool>,
    /// The keys of the records that do not rest, as of the last turn.
    active: Option<(Roster<K>, IsResting<V>)>,
}

struct Row<V> {
    record: Option<V>,
    /// As of the last turn.
    pieces: Pieces,
}

impl<V> Default for Row<V> {
    fn default() -> Self {
        Self { record: None, pieces: Pieces::default() }
    }
}

impl<V: DeserializeOwned> Row<V> {
    fn read(state: &StateView, prefix: Prefix, key: &impl Serialize) -> Result<Self, LoadError> {
        let found = read_with_pieces(state, prefix, key)?;
        Ok(found.map(|(record, pieces)| Self { record: Some(record), pieces }).unwrap_or_default())
    }
}

impl<K, V> PagedTable<K, V>
where
    K: Copy + Ord + Hash + Serialize + DeserializeOwned,
    V: Serialize + DeserializeOwned,
{
    pub fn open(state: &StateView, prefix: Prefix) -> Result<Self, LoadError> {
        let records = Cache::open(state, prefix, Row::read)?;
        Ok(Self { records, goes_in_pieces: None, active: None })
    }

    /// For records that can be large. Only what has changed of them is written, and so no write
    /// comes without a read. `which` must say the same of a record for all its life.
    pub fn in_pieces(self, which: fn(&V) -> bool) -> Self {
        Self { goes_in_pieces: Some(which), ..self }
    }

    /// See [`Cache::often_unused`].
    pub fn often_unused(self) -> Result<Self, LoadError> {
        Ok(Self { records: self.records.often_unused()?, ..self })
    }

    /// Has the table keep a roster of its active records under `prefix`.
    pub fn with_roster(self, prefix: Prefix, is_resting: IsResting<V>) -> Result<Self, LoadError> {
        Ok(Self { active: Some((Roster::load(self.records.state(), prefix)?, is_resting)), ..self })
    }

    /// Takes the next records that an earlier release has left with no indexes. Enters each in the
    /// roster, and shows it to `index`.
    pub fn index_next(
        &mut self,
        indexer: &Indexer,
        has_no_index: bool,
        mut index: impl FnMut(K, &V),
    ) -> Result<(), LoadError> {
        indexer.go_on((self.records.state(), self.records.prefix()), has_no_index, |key, record| {
            if let Some((roster, is_resting)) = &mut self.active {
                roster.set(key, !is_resting(&record));
            }
            index(key, &record);
        })
    }

    /// For a new leader: the records on the roster, in the order of their keys.
    pub fn read_active(&self) -> Result<Vec<(K, &V)>, LoadError> {
        let read = |key| match &self.records.try_get(&key)?.record {
            Some(record) => Ok((key, record)),
            None => Err(LoadError::MissingRecord(self.records.prefix())),
        };
        self.active.iter().flat_map(|(roster, _)| roster.iter()).map(read).collect()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.records.get(key).record.as_ref()
    }

    pub fn edit(&mut self, key: &K) -> Option<&mut V> {
        self.get(key)?;
        self.records.edit(key).record.as_mut()
    }

    pub fn insert(&mut self, key: K, record: V) {
        self.put(key, Some(record));
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.get(key)?;
        let record = self.records.edit(key).record.take();
        self.delete(*key);
        record
    }

    /// Removes a record without reading it.
    pub fn delete(&mut self, key: K) {
        self.put(key, None);
    }

    fn put(&mut self, key: K, record: Option<V>) {
        let pieces =
            self.goes_in_pieces.map(|_| std::mem::take(&mut self.records.edit(&key).pieces));
        self.records.put(key, Row { record, pieces: pieces.unwrap_or_default() });
    }

    /// It reads a block of each of the store's files, so it is for rare or batched work. Within
    /// `keys`, encoded keys must sort as the keys do.
    pub fn keys(&self, keys: impl RangeBounds<K>) -> impl Iterator<Item = K> {
        self.rows(keys).map(|(key, _)| key)
    }

    /// Copies of the records of [`Self::keys`], with no effect on what stays in memory.
    pub fn copies(&self, keys: impl RangeBounds<K>) -> impl Iterator<Item = V>
    where
        V: Copy,
    {
        self.rows(keys).filter_map(|(key, stored)| match self.records.if_resident(&key) {
            Some(row) => row.record,
            None => Some(still_readable(read_record(&stored?))),
        })
    }

    /// The records of [`Self::keys`].
    pub fn range(&self, keys: impl RangeBounds<K>) -> impl Iterator<Item = &V> {
        self.keys(keys).filter_map(|key| self.get(&key))
    }

    /// Reads a record with no effect on what stays in memory.
    pub fn peek<T>(&self, key: &K, read: impl FnOnce(&V) -> T) -> Option<T> {
        self.records.peek(key, |row| row.record.as_ref().map(read))
    }

    pub fn inspect(
        &self,
        mut check: impl FnMut(&K, &V) -> Result<(), Broken>,
    ) -> Result<(), Broken> {
        let stored = self.stored_rows((Bound::Unbounded, Bound::Unbounded)).map(|(key, _)| key);
        let keys = BTreeSet::from_iter(stored.chain(self.records.unstored(..)));
        keys.iter().filter_map(|key| self.peek(key, |record| check(key, record))).collect()
    }

    /// As `inspect`, and compares the roster with the records.
    pub fn check(&self, mut check: impl FnMut(&K, &V) -> Result<(), Broken>) -> Result<(), Broken> {
        let Some((roster, is_resting)) = &self.active else { return self.inspect(check) };
        let mut active = Vec::new();
        self.inspect(|key, record| {
            active.extend((!is_resting(record)).then_some(*key));
            check(key, record)
        })?;
        let is_written = |key: &K| !self.records.has_changed(key);
        holds(
            roster.iter().filter(is_written).eq(active.into_iter().filter(is_written)),
            "a roster lists just the records that do not rest",
        )
    }

    /// Each key that has a record now, with what the store has under it.
    fn rows(&self, keys: impl RangeBounds<K>) -> impl Iterator<Item = (K, Option<Bytes>)> {
        let bounds = (keys.start_bound().cloned(), keys.end_bound().cloned());
        let mut stored = self.stored_rows(bounds).peekable();
        let mut unstored = self.records.unstored(bounds).peekable();
        let merged = std::iter::from_fn(move || {
            let key =
                *stored.peek().map(|(key, _)| key).into_iter().chain(unstored.peek()).min()?;
            unstored.next_if_eq(&key);
            Some((key, stored.next_if(|row| row.0 == key).map(|(_, value)| value)))
        });
        merged.filter(|(key, _)| self.records.if_resident(key).is_none_or(|it| it.record.is_some()))
    }

    fn stored_rows(&self, (start, end): (Bound<K>, Bound<K>)) -> impl Iterator<Item = (K, Bytes)> {
        let prefix = self.records.prefix() as u8;
        let at = |key| codec::encode_versioned(prefix, &key);
        let after = |key| [at(key), vec![0]].concat();
        let start = match start {
            Bound::Included(key) => at(key),
            Bound::Excluded(key) => after(key),
            Bound::Unbounded => vec![prefix],
        };
        let end = match end {
            Bound::Included(key) => after(key),
            Bound::Excluded(key) => at(key),
            Bound::Unbounded => vec![prefix + 1],
        };
        self.records.state().range(&start, &end).map(|pair| {
            let (key, value) = still_readable(pair.map_err(LoadError::from));
            (still_readable(codec::decode(&key[1..]).map_err(LoadError::from)), value)
        })
    }
}

impl<K: Copy + Ord + Hash + Send + 'static, V: Send + 'static> PagedTable<K, V> {
    pub fn read_ahead(&self, key: K, readings: &mut Readings) {
        self.read_ahead_and(key, |_| (), readings);
    }

    /// If the record has to be read, the reading thread then shows it to `follow`.
    pub fn read_ahead_and(
        &self,
        key: K,
        follow: impl FnOnce(&V) + Send + 'static,
        readings: &mut Readings,
    ) {
        if let Some(ahead) = self.records.ahead_for(&key) {
            readings.add(move || _ = ahead.read(key, |row| row.record.as_ref().map(follow)));
        }
    }

    /// For keys that only the reading thread will know.
    pub fn reader(&self) -> impl Fn(K) + Send + use<K, V> {
        let ahead = self.records.ahead();
        move |key| _ = ahead.read(key, |_| ())
    }
}

/// A table of keys alone is an index that is written without being read.
impl<K: Copy + Ord + Hash + Serialize + DeserializeOwned> PagedTable<K, ()> {
    pub fn has_just(&self, mut keys: BTreeSet<K>) -> bool {
        self.inspect(|key, ()| holds(keys.remove(key), "")).is_ok() && keys.is_empty()
    }
}

impl<K, V> AnyTable for PagedTable<K, V>
where
    K: Copy + Ord + Hash + Serialize + DeserializeOwned,
    V: Serialize,
{
    fn prefix(&self) -> Prefix {
        self.records.prefix()
    }

    #[cfg(test)]
    fn prefixes(&self) -> Vec<Prefix> {
        let own = [self.prefix()].into_iter().chain(self.goes_in_pieces.map(|_| Prefix::Pieces));
        self.active.iter().map(|(roster, _)| roster.prefix()).chain(own).collect()
    }

    fn has_changes(&self) -> bool {
        self.records.has_changes() || self.active.iter().any(|(roster, _)| roster.has_changes())
    }

    fn write_changes(&mut self, batch: &mut Batch) {
        let prefix = self.prefix();
        self.records.take_changes(|key, Row { record, pieces }| {
            let is_cut = self.goes_in_pieces.is_some_and(|it| record.as_ref().is_none_or(it));
            with_row(prefix, &key, record.as_ref(), |row| match is_cut {
                true => write_in_pieces(batch, row, pieces),
                false => batch.push(row),
            });
            if let Some((roster, is_resting)) = &mut self.active {
                roster.set(key, !record.as_ref().is_none_or(*is_resting));
            }
        });
        self.active.iter_mut().for_each(|(roster, _)| roster.write_changes(batch));
    }

    fn page_out(&mut self, state: &StateView, its_mark: u64, most: usize) -> bool {
        self.records.page_out(state, its_mark, most)
    }

    fn set_mark(&mut self, mark: u64) {
        self.records.set_mark(mark);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;
    use crate::store::cache::READ_BACK_CALLS;
    use crate::store::rig::Rig;

    fn residents<V>(table: &PagedTable<u8, V>) -> usize {
        (0..=u8::MAX).filter_map(|key| table.records.if_resident(&key)).count()
    }

    #[test]
    fn records_that_were_read_back_stay_while_they_are_used_and_then_leave() {
        let mut rig = Rig::default();
        let mut table = PagedTable::open(&rig.state(), Prefix::Mail).unwrap();
        (0..40u8).for_each(|key| table.insert(key, key));
        let state = rig.commit(&mut table);
        let mut table = PagedTable::<u8, u8>::open(&state, Prefix::Mail).unwrap();
        for _ in 0..2 * READ_BACK_CALLS {
            assert!((0..40).all(|key| table.get(&key) == Some(&key)));
            table.page_out(&state, 0, 4);
            assert_eq!(residents(&table), 40);
        }
        (0..READ_BACK_CALLS).for_each(|_| _ = table.page_out(&state, 0, 4));
        assert!(residents(&table) <= 4);
    }

    #[test]
    fn a_small_change_to_a_large_record_is_a_small_write_and_its_pieces_go_with_it() {
        let list = |length: u32| {
            BTreeSet::from_iter(
                (0..length).map(|it| tallyfern_wire::crypto::sha256(&it.to_le_bytes())),
            )
        };
        let mut rig = Rig::default();
        let mut table =
            PagedTable::open(&rig.state(), Prefix::Channels).unwrap().in_pieces(|_| true);
        for length in [8000, 8001, 5, 3000] {
            table.insert(7u8, list(length));
            (0..3).for_each(|_| rig.end_turn(&mut table));
            assert_eq!((residents(&table), table.get(&7)), (0, Some(&list(length))));
            let stored = crate::store::read_all(&rig.state(), Prefix::Channels).next();
            assert_eq!(stored.unwrap().unwrap(), (7u8, list(length)));
        }
        (0..3).for_each(|_| rig.end_turn(&mut table));
        table.delete(7);
        assert_eq!(rig.commit(&mut table).scan(&[]).count(), 0);

        table.insert(7, list(8000));
        rig.commit(&mut table);
        table.insert(7, list(8001));
        assert!(crate::store::take_changes(&mut table).bytes() < 8000 * 32 / 20);
    }

    #[test]
    fn a_record_that_was_read_ahead_is_not_read_again_and_never_outlasts_a_change() {
        static DECODED: AtomicUsize = AtomicUsize::new(0);
        #[derive(Serialize, serde::Deserialize)]
        #[serde(from = "u8")]
        struct Counted(u8);
        impl From<u8> for Counted {
            fn from(number: u8) -> Self {
                DECODED.fetch_add(1, Relaxed);
                Self(number)
            }
        }
        let mut rig = Rig::default();
        let mut table = PagedTable::open(&rig.state(), Prefix::Mail).unwrap();
        (0..3u8).for_each(|key| table.insert(key, Counted(0)));
        (0..3).for_each(|_| rig.end_turn(&mut table));
        let [mut in_time, mut late] = [(); 2].map(|()| Readings::default());
        (0..2).for_each(|key| table.read_ahead(key, &mut in_time));
        table.read_ahead(2, &mut late);
        in_time.make();
        assert_eq!((table.get(&0).unwrap().0, DECODED.load(Relaxed)), (0, 2));

        (1..3).for_each(|key| table.insert(key, Counted(9)));
        (0..3).for_each(|_| rig.end_turn(&mut table));
        late.make();
        assert_eq!((residents(&table), [1, 2].map(|it| table.get(&it).unwrap().0)), (0, [9, 9]));
    }

    #[test]
    fn records_leave_memory_only_once_stored_and_come_back_as_they_were() {
        let open = |state: &StateView| {
            let table = PagedTable::<u8, u64>::open(state, Prefix::Mail).unwrap();
            table.often_unused().unwrap().with_roster(Prefix::ActiveMail, |it| it % 2 == 0).unwrap()
        };
        let (mut rig, mut model) = (Rig::default(), BTreeMap::new());
        let mut table = open(&rig.state());
        for mark in 1..200u64 {
            for key in (0..7).map(|step| ((mark * 11 + step * step) % 40) as u8) {
                match (mark + u64::from(key)) % 3 {
                    0 => assert_eq!(table.remove(&key), model.remove(&key)),
                    1 if model.contains_key(&key) => {
                        *table.edit(&key).unwrap() += mark;
                        *model.get_mut(&key).unwrap() += mark;
                    }
                    _ => {
                        table.insert(key, mark);
                        model.insert(key, mark);
                    }
                }
            }
            rig.end_turn(&mut table);
            assert!(residents(&table) <= 7);
            assert!(table.range(5..=30).eq(model.range(5..=30).map(|(_, record)| record)));
            assert!((0..40).all(|key| table.get(&key) == model.get(&key)));
        }
        let active = model.iter().filter(|(_, it)| *it % 2 == 1).map(|(key, it)| (*key, it));
        assert_eq!(open(&rig.commit(&mut table)).read_active().unwrap(), Vec::from_iter(active));
    }
}
