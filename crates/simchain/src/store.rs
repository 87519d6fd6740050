//! Where a ledger keeps its records: an ordered map, in memory here and on disk in the server.

use std::collections::BTreeMap;

use tallyfern_wire::codec::DecodeError;

/// Applied together or not at all. `None` deletes.
pub type Writes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// A store that can fail remembers its first failure and takes no more writes. Its owner looks
/// for one before it passes on any answer, so the ledger's own calls need not return errors.
pub trait Read {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>>;
    /// The entries in `from..to`, in order.
    fn range(&self, from: Vec<u8>, to: Vec<u8>) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)>;
    fn report_damage(&self, cause: &dyn std::fmt::Display);

    fn intact<T>(&self, decoded: Result<T, DecodeError>) -> Option<T> {
        decoded.map_err(|error| self.report_damage(&error)).ok()
    }
}

pub trait Store: Read {
    /// Durable when it returns.
    fn commit(&mut self, writes: Writes);
}

#[derive(Clone, Default)]
pub struct MemoryStore(BTreeMap<Vec<u8>, Vec<u8>>);

impl Read for MemoryStore {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(key).cloned()
    }

    fn range(&self, from: Vec<u8>, to: Vec<u8>) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
        self.0.range(from..to).map(|(key, value)| (key.clone(), value.clone()))
    }

    fn report_damage(&self, cause: &dyn std::fmt::Display) {
        unreachable!("memory holds only what the ledger encoded: {cause}")
    }
}

impl Store for MemoryStore {
    fn commit(&mut self, writes: Writes) {
        for (key, value) in writes {
            match value {
                Some(value) => self.0.insert(key, value),
                None => self.0.remove(&key),
            };
        }
    }
}
