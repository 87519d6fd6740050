//! The store on a disk: a large keyspace that is only added to, and a small busy one.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use fjall::config::{CompressionPolicy, FilterPolicy, PartitioningPolicy, PinningPolicy};
use fjall::{
    AbstractTree, CompressionType, Database, Keyspace, KeyspaceCreateOptions, PersistMode,
};
use tallyfern_disk::{Fault, Scrub, check_manifests, flush, wait_for_room};

use super::{Entries, Result, Store, StoreError, Writes};

/// Keys that begin with this byte go to the large keyspace.
pub(crate) const BULK_PREFIX: u8 = b'P';
/// fjall skips the rest of a damaged journal in silence. So each write has a number, its stamp. In
/// the small keyspace the stamp is a key, which the next write deletes: a gap leaves two. In the
/// large one, which is always flushed first, it is a value, and the two must agree.
const STAMP_PREFIX: u8 = b'#';

const MEMTABLE_BYTES: u64 = 16 << 20;
const CACHE_BYTES: u64 = 32 << 20;
const JOURNAL_BYTES: u64 = 64 << 20;
/// Less dead space than this is not worth a rewrite.
const NEGLIGIBLE_BYTES: u64 = 1 << 20;

#[derive(Clone)]
pub(crate) struct DiskStore {
    database: Database,
    bulk: Keyspace,
    index: Keyspace,
    stamp: Arc<AtomicU64>,
}

impl DiskStore {
    pub fn open(folder: &Path) -> Result<Self> {
        let store = Self::open_unchecked(folder)?;
        let stamp = store.bulk.get([STAMP_PREFIX])?.and_then(|it| it.first_chunk().copied());
        let stamp = stamp.map(u64::from_be_bytes);
        let keys = store.index.prefix([STAMP_PREFIX]).take(2).map(|entry| entry.key());
        if keys.collect::<fjall::Result<Vec<_>>>()? != stamp.map(stamp_key).as_slice() {
            return Err(StoreError::Damaged("some of its writes are missing".into()));
        }
        store.stamp.store(stamp.unwrap_or(0), Ordering::Relaxed);
        // A killed process can leave a write that reads back but was never synced.
        store.database.persist(PersistMode::SyncAll)?;
        Ok(store)
    }

    /// For reading what is left of a damaged store.
    pub fn open_unchecked(folder: &Path) -> Result<Self> {
        check_manifests(folder)?;
        // With more workers, fjall's first one spins for as long as the others are compacting.
        let builder = Database::builder(folder).worker_threads(1).cache_size(CACHE_BYTES);
        let builder = builder.max_journaling_size(JOURNAL_BYTES);
        let database = builder.journal_compression(CompressionType::None).open()?;
        let bulk = database.keyspace("penalties", || {
            // Whole filters and indexes would make memory grow with history.
            shared_options()
                .filter_policy(FilterPolicy::disabled())
                .index_block_partitioning_policy(PartitioningPolicy::all(true))
        })?;
        let index = database.keyspace("index", || {
            shared_options()
                .filter_block_pinning_policy(PinningPolicy::all(true))
                .index_block_pinning_policy(PinningPolicy::all(true))
        })?;
        Ok(Self { database, bulk, index, stamp: Arc::default() })
    }

    /// Adds `entries`, which are sorted and all bulk, far faster than `write` would.
    pub fn load_bulk(&self, entries: impl Iterator<Item = (Vec<u8>, Vec<u8>)>) -> Result<()> {
        let mut ingestion = self.bulk.start_ingestion()?;
        for (key, value) in entries {
            ingestion.write(key, value)?;
        }
        Ok(ingestion.finish()?)
    }

    /// Not of the journals: a store with a damaged one could not be opened to be salvaged.
    pub fn scrub(&self) -> Scrub {
        Scrub::of_tables(vec![self.bulk.clone(), self.index.clone()])
    }

    /// New writes push deleted records out of the tables by themselves, but a quiet tower, or one
    /// that is full, has none.
    pub fn is_wasteful(&self, live_bytes: u64) -> bool {
        self.table_bytes() > live_bytes + live_bytes / 2 + NEGLIGIBLE_BYTES
    }

    pub fn flush(&self) -> Result<()> {
        Ok([&self.bulk, &self.index].iter().try_for_each(|it| flush(&self.database, it))?)
    }

    pub fn compact(&self) -> Result<()> {
        self.flush()?;
        Ok(self.bulk.major_compact()?)
    }

    /// Of the large keyspace. It changes with every flush and compaction.
    pub fn table_bytes(&self) -> u64 {
        self.bulk.disk_space()
    }

    pub fn is_compacting(&self) -> bool {
        self.database.active_compactions() > 0
    }

    /// fjall deletes the tables that a compaction has replaced only when it next rotates a
    /// memtable, and it rotates no empty one.
    pub fn release_replaced_tables(&self) -> Result<()> {
        wait_for_room(&self.database, &self.bulk)?;
        self.bulk.remove([BULK_PREFIX])?;
        self.flush()
    }

    fn keyspace(&self, key: &[u8]) -> &Keyspace {
        if key.first() == Some(&BULK_PREFIX) { &self.bulk } else { &self.index }
    }
}

fn shared_options() -> KeyspaceCreateOptions {
    // Records are ciphertext. `write` rotates the memtables, as fjall would queue a request for
    // each write past its limit, and its lone worker deadlocks when that queue is full.
    let options = KeyspaceCreateOptions::default().max_memtable_size(u64::MAX);
    options.data_block_compression_policy(CompressionPolicy::disabled())
}

fn stamp_key(stamp: u64) -> Vec<u8> {
    [&[STAMP_PREFIX][..], &stamp.to_be_bytes()].concat()
}

impl Store for DiskStore {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.keyspace(key).get(key)?.map(|value| value.to_vec()))
    }

    fn range(&self, keys: Range<Vec<u8>>) -> Entries<'_> {
        Box::new(self.keyspace(&keys.start).range(keys).map(|entry| {
            let (key, value) = entry.into_inner()?;
            Ok((key.to_vec(), value.to_vec()))
        }))
    }

    fn write(&self, writes: &Writes) -> Result<()> {
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        for (key, change) in writes {
            match change {
                Some(value) => batch.insert(self.keyspace(key), &key[..], &value[..]),
                None => batch.remove(self.keyspace(key), &key[..]),
            }
        }
        let (both, stamp) = ([&self.bulk, &self.index], self.stamp.fetch_add(1, Ordering::Relaxed));
        batch.remove(&self.index, stamp_key(stamp));
        batch.insert(&self.index, stamp_key(stamp + 1), []);
        batch.insert(&self.bulk, [STAMP_PREFIX], (stamp + 1).to_be_bytes());
        both.iter().try_for_each(|keyspace| wait_for_room(&self.database, keyspace))?;
        batch.commit()?;
        tallyfern_disk::count_sync();
        // Together, since a journal can go only when both have been flushed past it.
        if both.iter().any(|keyspace| keyspace.tree.active_memtable().size() > MEMTABLE_BYTES) {
            both.iter().try_for_each(|keyspace| keyspace.rotate_memtable().map(drop))?;
        }
        Ok(())
    }
}

impl From<Fault> for StoreError {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Locked => Self::Locked,
            Fault::Poisoned => Self::Io(io::Error::other("an earlier write or compaction failed")),
            Fault::Io(cause) => Self::Io(cause),
            Fault::Damaged(cause) => Self::Damaged(cause),
        }
    }
}

impl From<fjall::Error> for StoreError {
    fn from(error: fjall::Error) -> Self {
        Fault::from(error).into()
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::process::Command;
    use std::sync::mpsc;
    use std::thread;
    use std::time::Duration;

    use super::*;

    /// fjall's one worker flushes nothing during a major compaction, so writes queue up behind it.
    #[test]
    fn a_disk_that_fails_during_a_long_compaction_leaves_no_write_waiting() {
        let folder = tempfile::tempdir().unwrap();
        let store = DiskStore::open(folder.path()).unwrap();
        for key in [b"Pa", b"Pb"] {
            store.load_bulk([(key.to_vec(), Vec::new())].into_iter()).unwrap();
        }
        let tables = folder.path().join("keyspaces/1/tables");
        let slow = fs::read_dir(&tables).unwrap().map(|it| it.unwrap().path()).max().unwrap();
        fs::remove_file(&slow).unwrap();
        assert!(Command::new("mkfifo").arg(&slow).status().unwrap().success());
        let (ended, endings) = mpsc::channel();
        let spawn = |work: fn(&DiskStore) -> Result<()>| {
            let (store, ended) = (store.clone(), ended.clone());
            thread::spawn(move || ended.send(work(&store)));
        };
        spawn(DiskStore::compact);
        let being_read = fs::File::create(&slow).unwrap();
        spawn(|store| {
            loop {
                store.write(&Writes::new())?;
                store.bulk.rotate_memtable()?;
            }
        });
        while store.bulk.sealed_memtable_count() < 3 {
            thread::yield_now();
        }
        assert!(endings.recv_timeout(Duration::from_millis(500)).is_err());
        fs::rename(&tables, folder.path().join("gone")).unwrap();
        drop(being_read);
        for _ in 0..2 {
            assert!(endings.recv_timeout(Duration::from_secs(30)).expect("it hangs").is_err());
        }
    }

    #[test]
    fn writes_that_went_missing_from_the_middle_or_from_one_keyspace_are_noticed() {
        let losses: [fn(&DiskStore) -> fjall::Result<()>; 3] = [
            |_| Ok(()),
            |store| store.index.insert(stamp_key(1), []),
            |store| store.bulk.insert([STAMP_PREFIX], 2u64.to_be_bytes()),
        ];
        let is_damaged = losses.map(|lose| {
            let folder = tempfile::tempdir().unwrap();
            for _ in 0..3 {
                let store = DiskStore::open(folder.path()).unwrap();
                store.flush().unwrap();
                store.write(&Writes::new()).unwrap();
            }
            lose(&DiskStore::open(folder.path()).unwrap()).unwrap();
            matches!(DiskStore::open(folder.path()), Err(StoreError::Damaged(_)))
        });
        assert_eq!(is_damaged, [false, true, true]);
    }
}
