//! A table too large to keep decoded. Its keys and its recently used records are in memory, and the
//! others are read from the replica's own copy.

use std::cell::Cell;
use std::collections::{BTreeSet, VecDeque};
use std::hash::Hash;
use std::ops::RangeBounds;

use elsa::FrozenMap;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyfern_replica::{Batch, StateView};

use super::prefix::Prefix;
use super::table::{read_all, read_one, write_one};
use super::{AnyTable, LoadError};
use crate::invariants::Broken;

/// A record that had to be read back is in use: its phone is awake, and each step looks at its whole
/// mailbox. It stays until this many calls of `page_out` have passed with no use, about ten seconds,
const READ_BACK_CALLS: usize = 50;
/// while the table holds no more than this many times its usual number.
const READ_BACK_FACTOR: usize = 24;

pub(crate) struct PagedTable<K, V> {
    prefix: Prefix,
    keys: BTreeSet<K>,
    residents: FrozenMap<K, Box<Resident<V>>>,
    changed: BTreeSet<K>,
    /// Holds every record that is not resident.
    state: StateView,
    uses: Cell<u64>,
    /// At each of the latest calls of `page_out`.
    earlier_uses: VecDeque<u64>,
    /// A state with a higher mark holds what changes now.
    mark: u64,
}

struct Resident<V> {
    record: V,
    last_use: Cell<u64>,
    was_read_back: bool,
    /// The least mark of a state that holds it as it is.
    stored_at_mark: u64,
}

impl<K, V> PagedTable<K, V>
where
    K: Copy + Ord + Hash + Serialize + DeserializeOwned,
    V: Serialize + DeserializeOwned,
{
    /// Shows each record to `keep`, in the order of keys, which says whether it stays resident.
    pub fn load(
        state: &StateView,
        prefix: Prefix,
        mut keep: impl FnMut(K, &V) -> bool,
    ) -> Result<Self, LoadError> {
        let residents = FrozenMap::new();
        let keys = read_all(state, prefix).map(|entry| {
            let (key, record) = entry?;
            if keep(key, &record) {
                residents.insert(key, Resident::new(record, 0));
            }
            Ok(key)
        });
        let keys = keys.collect::<Result<_, LoadError>>()?;
        let (changed, uses, mark) = (BTreeSet::new(), Cell::new(0), read_mark(state)?);
        Ok(Self {
            prefix,
            keys,
            residents,
            changed,
            state: state.clone(),
            uses,
            earlier_uses: VecDeque::new(),
            mark,
        })
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        let resident = match self.residents.get(key) {
            Some(resident) => resident,
            None => {
                let mut resident = Resident::new(self.read(key)?, 0);
                resident.was_read_back = true;
                self.residents.insert(*key, resident)
            }
        };
        resident.last_use.set(self.next_use());
        Some(&resident.record)
    }

    pub fn edit(&mut self, key: &K) -> Option<&mut V> {
        self.get(key)?;
        self.changed.insert(*key);
        let resident = self.residents.as_mut().get_mut(key)?;
        resident.stored_at_mark = self.mark + 1;
        Some(&mut resident.record)
    }

    pub fn insert(&mut self, key: K, record: V) {
        let resident = Resident::new(record, self.mark + 1);
        resident.last_use.set(self.next_use());
        self.residents.as_mut().insert(key, resident);
        self.keys.insert(key);
        self.changed.insert(key);
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.edit(key)?;
        self.keys.remove(key);
        self.residents.as_mut().remove(key).map(|resident| resident.record)
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn range(&self, keys: impl RangeBounds<K>) -> impl Iterator<Item = &V> {
        self.keys.range(keys).filter_map(|key| self.get(key))
    }

    /// Reads a record with no effect on what stays in memory.
    pub fn peek<T>(&self, key: &K, read: impl FnOnce(&V) -> T) -> Option<T> {
        match self.residents.get(key) {
            Some(resident) => Some(read(&resident.record)),
            None => self.read(key).as_ref().map(read),
        }
    }

    pub fn inspect(
        &self,
        mut check: impl FnMut(&K, &V) -> Result<(), Broken>,
    ) -> Result<(), Broken> {
        self.keys.iter().filter_map(|key| self.peek(key, |record| check(key, record))).collect()
    }

    fn read(&self, key: &K) -> Option<V> {
        let record = still_readable(read_one(&self.state, self.prefix, self.keys.get(key)?));
        Some(record.expect("this replica's disk has lost a record"))
    }

    fn next_use(&self) -> u64 {
        self.uses.update(|uses| uses + 1);
        self.uses.get()
    }
}

impl<K, V> AnyTable for PagedTable<K, V>
where
    K: Copy + Ord + Hash + Serialize,
    V: Serialize,
{
    fn prefix(&self) -> Prefix {
        self.prefix
    }

    fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    fn write_changes(&mut self, batch: &mut Batch) {
        for key in std::mem::take(&mut self.changed) {
            write_one(batch, self.prefix, &key, self.residents.get(&key).map(|it| &it.record));
        }
    }

    fn page_out(&mut self, state: &StateView, its_mark: u64, most: usize) -> bool {
        self.state = state.clone();
        self.earlier_uses.push_back(self.uses.get());
        let is_full = self.earlier_uses.len() > READ_BACK_CALLS;
        let long_ago = self.earlier_uses.pop_front_if(|_| is_full);
        let residents = self.residents.as_mut();
        if residents.len() <= most {
            return false;
        }
        let mut uses: Vec<_> = residents.values().map(|it| it.last_use.get()).collect();
        let mut last_use_beyond = |kept: usize| {
            uses.len().checked_sub(kept + 1).map(|place| *uses.select_nth_unstable(place).1)
        };
        let stale = last_use_beyond(most * 7 / 8);
        let stale_if_read = last_use_beyond(most * READ_BACK_FACTOR).max(long_ago).min(stale);
        residents.retain(|_, it| {
            Some(it.last_use.get()) > if it.was_read_back { stale_if_read } else { stale }
                || it.stored_at_mark > its_mark
        });
        residents.shrink_to(2 * most);
        residents.len() > most
    }

    fn set_mark(&mut self, mark: u64) {
        self.mark = mark;
    }
}

impl<V> Resident<V> {
    fn new(record: V, stored_at_mark: u64) -> Box<Self> {
        Box::new(Self { record, last_use: Cell::new(0), was_read_back: false, stored_at_mark })
    }
}

pub(crate) fn read_mark(state: &StateView) -> Result<u64, LoadError> {
    Ok(read_one(state, Prefix::PagingMark, &())?.unwrap_or(0))
}

/// The records were readable when the term began. A relay that has lost one must not go on as if
/// it had never been there, so its process ends and another replica takes over.
pub(crate) fn still_readable<T>(read: Result<T, LoadError>) -> T {
    read.unwrap_or_else(|error| match error {
        LoadError::Store(error) => std::panic::panic_any(error),
        error => panic!("this replica's disk has failed: {error}"),
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tallyfern_replica::store::{MemoryStore, Store};

    use super::*;

    /// The first copy of the state, as a replica lays it out.
    fn apply(store: &MemoryStore, batch: &Batch) {
        let mut stored = Batch::default();
        for (key, value) in batch.iter() {
            stored.push((&[b"s\0\0\0\0\0\0\0\0", key].concat(), value));
        }
        store.write(&stored, true).unwrap();
    }

    #[test]
    fn records_that_were_read_back_stay_while_they_are_used_and_then_leave() {
        let (store, mut batch) = (MemoryStore::default(), Batch::default());
        (0..40u8).for_each(|key| write_one(&mut batch, Prefix::Mail, &key, Some(&key)));
        apply(&store, &batch);
        let state = StateView::of(&store);
        let mut table = PagedTable::<u8, u8>::load(&state, Prefix::Mail, |_, _| false).unwrap();
        for _ in 0..2 * READ_BACK_CALLS {
            assert!((0..40).all(|key| table.get(&key) == Some(&key)));
            table.page_out(&state, 0, 4);
            assert_eq!(table.residents.len(), 40);
        }
        (0..READ_BACK_CALLS).for_each(|_| _ = table.page_out(&state, 0, 4));
        assert!(table.residents.len() <= 4);
    }

    #[test]
    fn records_leave_memory_only_once_stored_and_come_back_as_they_were() {
        let (store, mut model) = (MemoryStore::default(), BTreeMap::new());
        let mut table =
            PagedTable::load(&StateView::of(&store), Prefix::Mail, |_, _| false).unwrap();
        let mut in_flight = Batch::default();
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
            // The store is always one batch behind.
            apply(&store, &std::mem::take(&mut in_flight));
            table.write_changes(&mut in_flight);
            table.set_mark(mark);
            table.page_out(&StateView::of(&store), mark - 1, 0);
            assert!(table.residents.len() <= 7);
            assert!((0..40).all(|key| table.get(&key) == model.get(&key)));
        }
    }
}
