//! Group commit: one batch is on its way to the disk while the next one fills. Reads see both.

use std::ops::Range;
use std::sync::Arc;

use tallyfern_disk::overlay;

use super::{Entries, Result, Store, Writes};

/// Past this much unwritten data, work that would add more has to wait.
const CONGESTED_BYTES: usize = 2 << 20;
/// A batch of this size is worth an fsync of its own.
const LARGE_BYTES: usize = 16 << 10;
const ENTRY_OVERHEAD_BYTES: usize = 64;

pub(crate) struct Staged<S> {
    store: S,
    writing: Option<Arc<Writes>>,
    open: Writes,
    open_bytes: usize,
    written_batches: u64,
}

impl<S: Store> Staged<S> {
    pub fn new(store: S) -> Self {
        Self { store, writing: None, open: Writes::new(), open_bytes: 0, written_batches: 0 }
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        match self.open.get(key).or_else(|| self.writing.as_ref()?.get(key)) {
            Some(change) => Ok(change.clone()),
            None => self.store.get(key),
        }
    }

    pub fn range(&self, keys: Range<Vec<u8>>) -> Entries<'_> {
        let layers = self.writing.as_deref().into_iter().chain([&self.open]);
        layers.fold(self.store.range(keys.clone()), |under, layer| {
            let over = layer.range(keys.clone()).map(|(key, change)| (key.clone(), change.clone()));
            Box::new(overlay(over, under))
        })
    }

    pub fn put(&mut self, key: Vec<u8>, value: Vec<u8>) {
        self.open_bytes += ENTRY_OVERHEAD_BYTES + value.len();
        self.open.insert(key, Some(value));
    }

    pub fn delete(&mut self, key: Vec<u8>) {
        self.open_bytes += ENTRY_OVERHEAD_BYTES;
        self.open.insert(key, None);
    }

    pub fn is_congested(&self) -> bool {
        self.open_bytes > CONGESTED_BYTES
    }

    pub fn is_behind(&self) -> bool {
        self.store.is_behind()
    }

    pub fn is_large(&self) -> bool {
        self.open_bytes >= LARGE_BYTES
    }

    pub fn is_ready_to_write(&self) -> bool {
        self.writing.is_none() && !self.open.is_empty()
    }

    pub fn start_writing(&mut self) -> Arc<Writes> {
        self.open_bytes = 0;
        self.writing.insert(Arc::new(std::mem::take(&mut self.open))).clone()
    }

    pub fn finish_writing(&mut self) {
        self.written_batches += u64::from(self.writing.take().is_some());
    }

    pub fn written_batches(&self) -> u64 {
        self.written_batches
    }

    /// What `written_batches` will be once all that a read sees now is durable.
    pub fn staged_batches(&self) -> u64 {
        self.written_batches + u64::from(self.writing.is_some()) + u64::from(!self.open.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStore;

    #[test]
    fn reads_see_the_newest_of_disk_and_both_batches() {
        let disk = MemoryStore::default();
        disk.write(&(1..=4).map(|key| (vec![key], Some(vec![0]))).collect()).unwrap();
        let mut staged = Staged::new(disk);
        staged.delete(vec![1]);
        staged.put(vec![2], vec![1]);
        staged.put(vec![5], vec![1]);
        staged.start_writing();
        staged.put(vec![1], vec![2]);
        staged.delete(vec![3]);
        staged.delete(vec![5]);
        let seen: Vec<_> = staged.range(vec![0]..vec![9]).map(Result::unwrap).collect();
        assert_eq!(seen, [(vec![1], vec![2]), (vec![2], vec![1]), (vec![4], vec![0])]);
        assert_eq!(staged.get(&[2]).unwrap(), Some(vec![1]));
        assert_eq!(staged.get(&[5]).unwrap(), None);
        assert_eq!((staged.written_batches(), staged.staged_batches()), (0, 2));
    }
}
