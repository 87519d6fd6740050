//! The store of tests and simulators.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use super::{Entries, Result, Store, Writes};

type Map = BTreeMap<Vec<u8>, Vec<u8>>;

/// Clones share their contents, as handles to one disk do.
#[derive(Clone, Default)]
pub struct MemoryStore {
    map: Arc<Mutex<Map>>,
    is_behind: Arc<AtomicBool>,
    used: Arc<Mutex<StoreUse>>,
}

/// What a store has been asked to do.
#[derive(Clone, Copy, Default)]
pub struct StoreUse {
    /// A range counts as one.
    pub reads: u64,
    /// Written or deleted.
    pub rows: u64,
    /// Of those rows' keys and values.
    pub bytes: u64,
}

impl MemoryStore {
    /// A copy that later writes do not change.
    pub fn backup(&self) -> Self {
        Self { map: Arc::new(Mutex::new(self.contents())), ..Self::default() }
    }

    /// Plays a store whose compactions lag.
    pub fn set_behind(&self, is_behind: bool) {
        self.is_behind.store(is_behind, Relaxed);
    }

    pub fn contents(&self) -> Map {
        self.map().clone()
    }

    pub fn use_so_far(&self) -> StoreUse {
        *self.used()
    }

    fn used(&self) -> MutexGuard<'_, StoreUse> {
        self.used.lock().expect("no holder panics")
    }

    fn map(&self) -> MutexGuard<'_, Map> {
        self.map.lock().expect("no holder panics")
    }
}

impl Store for MemoryStore {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        self.used().reads += 1;
        Ok(self.map().get(key).cloned())
    }

    fn range(&self, mut keys: Range<Vec<u8>>) -> Entries<'_> {
        self.used().reads += 1;
        Box::new(std::iter::from_fn(move || {
            let map = self.map();
            let (key, value) = map.range(keys.clone()).next()?;
            keys.start = [key, &[0][..]].concat();
            Some(Ok((key.clone(), value.clone())))
        }))
    }

    fn is_behind(&self) -> bool {
        self.is_behind.load(Relaxed)
    }

    fn write(&self, writes: &Writes) -> Result<()> {
        let (mut map, mut used) = (self.map(), self.used());
        for (key, change) in writes.clone() {
            used.rows += 1;
            used.bytes += (key.len() + change.as_ref().map_or(0, Vec::len)) as u64;
            if let Some(value) = change {
                map.insert(key, value);
            } else {
                map.remove(&key);
            }
        }
        Ok(())
    }
}
