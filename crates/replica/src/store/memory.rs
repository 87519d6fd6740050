//! A store for simulations, which can lose unsynced writes.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use super::{Bytes, Pairs, Store, View};
use crate::{Batch, Error};

/// Shared until written, so views and copies are cheap.
#[derive(Clone, Default)]
struct Map(Arc<BTreeMap<Vec<u8>, Bytes>>);

#[derive(Clone, Default)]
struct Contents {
    map: Map,
    /// For each unsynced write, oldest first, the batch that takes it back.
    undo: Vec<Batch>,
}

#[derive(Default)]
pub struct MemoryStore(Mutex<Contents>);

impl MemoryStore {
    /// A power cut that spares only the oldest `kept` unsynced writes.
    pub fn crash(&self, kept: usize) {
        let Contents { map, undo } = &mut *self.contents();
        for batch in undo.drain(..).skip(kept).rev() {
            map.apply(&batch);
        }
    }

    /// An independent copy, to bring back later as an old disk.
    pub fn backup(&self) -> Self {
        Self(Mutex::new(Contents { map: self.contents().map.clone(), undo: Vec::new() }))
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().expect("no holder panics")
    }
}

impl Map {
    fn apply(&mut self, batch: &Batch) {
        let map = Arc::make_mut(&mut self.0);
        for (key, value) in batch.iter() {
            match value {
                Some(value) => map.insert(key.to_vec(), Bytes::new(value)),
                None => map.remove(key),
            };
        }
    }
}

impl Store for MemoryStore {
    fn write(&self, batch: &Batch, sync: bool) -> Result<(), Error> {
        let Contents { map, undo } = &mut *self.contents();
        if sync {
            undo.clear();
        } else {
            let mut before = Batch::default();
            batch.iter().for_each(|(key, _)| before.push((key, map.0.get(key).map(|old| &**old))));
            undo.push(before);
        }
        map.apply(batch);
        Ok(())
    }

    fn view(&self) -> Box<dyn View> {
        Box::new(self.contents().map.clone())
    }
}

impl View for Map {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Error> {
        Ok(self.0.get(key).cloned())
    }

    fn range(&self, start: Vec<u8>, end: Vec<u8>) -> Pairs<'_> {
        let pairs = self.0.range(start..end);
        Box::new(pairs.map(|(key, value)| Ok((Bytes::new(&key[..]), value.clone()))))
    }
}
