//! Records that live in memory and are replicated whenever they change.

use std::cell::Cell;
use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyfern_replica::{Batch, Change, StateView};
use tallyfern_wire::codec;
use tallyfern_wire::pieces::Pieces;
use tallyfern_wire::upgrade::{Format, Layout};

use super::pieces::whole_in;
use super::prefix::Prefix;
use super::{AnyTable, LoadError};

/// Of every stored value.
const RECORD: Format = Format::new(&[
    (1, Layout::Of062),
    (2, Layout::Of070),
    (3, Layout::Of080),
    (4, Layout::Of090),
    (5, Layout::Current),
]);

thread_local! {
    /// Empty, with room for the largest row so far.
    static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub(crate) struct Table<K, V> {
    prefix: Prefix,
    records: BTreeMap<K, V>,
    /// In this turn, and maybe more than once.
    changed: Vec<K>,
}

impl<K, V> Table<K, V>
where
    K: Copy + Ord + Serialize + DeserializeOwned,
    V: Serialize + DeserializeOwned,
{
    pub fn load(state: &StateView, prefix: Prefix) -> Result<Self, LoadError> {
        let records = read_all(state, prefix).collect::<Result<_, LoadError>>()?;
        Ok(Self { prefix, records, changed: Vec::new() })
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.records.get(key)
    }

    pub fn edit(&mut self, key: &K) -> Option<&mut V> {
        let record = self.records.get_mut(key)?;
        self.changed.push(*key);
        Some(record)
    }

    pub fn insert(&mut self, key: K, record: V) {
        self.records.insert(key, record);
        self.changed.push(key);
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let record = self.records.remove(key)?;
        self.changed.push(*key);
        Some(record)
    }

    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.records.iter()
    }

    pub fn first_in(&self, keys: impl std::ops::RangeBounds<K>) -> Option<K> {
        self.records.range(keys).next().map(|(key, _)| *key)
    }

    pub fn entries(&self, keys: impl std::ops::RangeBounds<K>) -> impl Iterator<Item = (&K, &V)> {
        self.records.range(keys)
    }

    pub fn range(&self, keys: impl std::ops::RangeBounds<K>) -> impl Iterator<Item = &V> {
        self.records.range(keys).map(|(_, record)| record)
    }
}

impl<K: Ord + Serialize, V: Serialize> AnyTable for Table<K, V> {
    fn prefix(&self) -> Prefix {
        self.prefix
    }

    fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    fn write_changes(&mut self, batch: &mut Batch) {
        self.changed.sort_unstable();
        self.changed.dedup();
        for key in self.changed.drain(..) {
            write_one(batch, self.prefix, &key, self.records.get(&key));
        }
    }
}

pub(crate) fn read_all<K: DeserializeOwned, V: DeserializeOwned>(
    state: &StateView,
    prefix: Prefix,
) -> impl Iterator<Item = Result<(K, V), LoadError>> {
    state.scan(&[prefix as u8]).map(|entry| {
        let (key, value) = entry?;
        Ok((codec::decode(&key[1..])?, read_record(&whole_in(state, (&key, &value))?)?))
    })
}

pub(crate) fn read_one<V: DeserializeOwned>(
    state: &StateView,
    prefix: Prefix,
    key: &impl Serialize,
) -> Result<Option<V>, LoadError> {
    Ok(read_with_pieces(state, prefix, key)?.map(|(record, _)| record))
}

pub(super) fn read_with_pieces<V: DeserializeOwned>(
    state: &StateView,
    prefix: Prefix,
    key: &impl Serialize,
) -> Result<Option<(V, Pieces)>, LoadError> {
    let key = codec::encode_versioned(prefix as u8, key);
    let Some(value) = state.get(&key)? else { return Ok(None) };
    Ok(Some((read_record(&whole_in(state, (&key, &value))?)?, Pieces::of(&value))))
}

pub(crate) fn read_record<V: DeserializeOwned>(value: &[u8]) -> Result<V, LoadError> {
    Ok(RECORD.decode(value)?)
}

pub(crate) fn write_one(
    batch: &mut Batch,
    prefix: Prefix,
    key: &impl Serialize,
    record: Option<&impl Serialize>,
) {
    with_row(prefix, key, record, |row| batch.push(row));
}

pub(super) fn with_row(
    prefix: Prefix,
    key: &impl Serialize,
    record: Option<&impl Serialize>,
    write: impl FnOnce(Change),
) {
    let mut row = codec::append(&(prefix as u8, key), SCRATCH.take());
    let key_bytes = row.len();
    if let Some(record) = record {
        row = codec::append(&(RECORD.version(), record), row);
    }
    let (key, value) = row.split_at(key_bytes);
    write((key, record.map(|_| value)));
    row.clear();
    SCRATCH.set(row);
}
