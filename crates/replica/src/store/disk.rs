//! The store on a disk: one fjall keyspace, so that a lost journal tail is just an older store.

use std::collections::HashSet;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use fjall::compaction::Leveled;
use fjall::config::{
    BlockSizePolicy, BloomConstructionPolicy, CompressionPolicy, FilterPolicy, FilterPolicyEntry,
    PartitioningPolicy, PinningPolicy,
};
use fjall::{
    AbstractTree, CompressionType, Database, Keyspace, KeyspaceCreateOptions, PersistMode, Readable,
};
use tallyfern_disk::{Scrub, check_manifests, wait_for_room};

use super::{Bytes, Pairs, Store, View};
use crate::{Batch, Error};

/// Drawn anew for each memtable, or replicas that share a disk and a load would all flush at once.
const MEMTABLE_BYTES: Range<u64> = 3 << 20..12 << 20;
const CACHE_BYTES: u64 = 4 << 20;
const JOURNAL_BYTES: u64 = 64 << 20;
/// The state is read by long scans, which large blocks make faster.
const BLOCK_BYTES: u32 = 32 << 10;
/// Their product is the size of the first level. At fjall's own it holds the whole state, which every
/// few flushes then rewrite.
const TABLE_BYTES: u64 = 3 << 20;
const FLUSHES_TO_COMPACT: u8 = 8;
const FILTER_BITS_PER_KEY: f32 = 8.0;

/// Each write adds a numbered mark and deletes the one before. fjall skips the rest of a damaged
/// journal without a word and goes on with the next, and such a hole leaves a second mark.
/// No other key may begin with this byte.
const MARK: u8 = 0;

/// Takes one writer at a time.
pub struct DiskStore {
    database: Database,
    keyspace: Keyspace,
    last_mark: AtomicU64,
    rotate_at_bytes: AtomicU64,
    /// Taken between writes. One taken during a write could show part of it, as fjall's background
    /// work also advances the visible sequence number.
    snapshot: Mutex<fjall::Snapshot>,
    scrub: Mutex<Scrub>,
}

impl DiskStore {
    pub fn open(folder: &Path) -> Result<Self, Error> {
        check_manifests(folder)?;
        let database = Database::builder(folder)
            .worker_threads(1)
            .cache_size(CACHE_BYTES)
            .max_journaling_size(JOURNAL_BYTES)
            .journal_compression(CompressionType::None)
            .open()
            .map_err(|error| Error::in_folder(error.into(), folder))?;
        let keyspace = database.keyspace("replica", || {
            let levels = Leveled::default().with_table_target_size(TABLE_BYTES);
            let filter = BloomConstructionPolicy::BitsPerKey(FILTER_BITS_PER_KEY);
            KeyspaceCreateOptions::default()
                // `write` rotates memtables. Left to fjall, every write past the limit queues a
                // request, and a lone worker that finds its own queue full waits for ever.
                .max_memtable_size(u64::MAX)
                .data_block_size_policy(BlockSizePolicy::all(BLOCK_BYTES))
                .data_block_compression_policy(CompressionPolicy::disabled())
                .compaction_strategy(Arc::new(levels.with_l0_threshold(FLUSHES_TO_COMPACT)))
                .filter_policy(FilterPolicy::all(FilterPolicyEntry::Bloom(filter)))
                .filter_block_pinning_policy(PinningPolicy::all(true))
                .filter_block_partitioning_policy(PartitioningPolicy::all(false))
                // A leader reads only keys that it has, so the last level needs no filter.
                .expect_point_read_hits(true)
        })?;
        let last_mark = AtomicU64::new(only_mark(&keyspace)?);
        let snapshot = Mutex::new(database.snapshot());
        let rotate_at_bytes = rand::random_range(MEMTABLE_BYTES).into();
        let scrub = Mutex::new(Scrub::of_tables(vec![keyspace.clone()]).with_journals(folder));
        Ok(Self { database, keyspace, last_mark, rotate_at_bytes, snapshot, scrub })
    }

    fn snapshot(&self) -> MutexGuard<'_, fjall::Snapshot> {
        self.snapshot.lock().expect("no holder panics")
    }
}

fn mark_key(number: u64) -> Vec<u8> {
    [&[MARK][..], &number.to_be_bytes()].concat()
}

fn only_mark(keyspace: &Keyspace) -> Result<u64, Error> {
    let marks = keyspace.prefix([MARK]).take(2).map(|mark| mark.key());
    match &marks.collect::<Result<Vec<_>, _>>()?[..] {
        [] if keyspace.is_empty()? => Ok(0),
        [only] => Ok(u64::from_be_bytes(only[1..].try_into().map_err(Error::damaged)?)),
        _ => Err(Error::damaged("writes are missing from the middle of its history")),
    }
}

impl Store for DiskStore {
    fn write(&self, batch: &Batch, sync: bool) -> Result<(), Error> {
        let changes: Vec<_> = batch.iter().collect();
        let mut writes = self.database.batch();
        // fjall gives a whole batch one sequence number, so only a key's last change may go in.
        let mut seen = HashSet::with_capacity(changes.len());
        for (key, value) in changes.into_iter().rev().filter(|(key, _)| seen.insert(*key)) {
            match value {
                Some(value) => writes.insert(&self.keyspace, key, value),
                None => writes.remove(&self.keyspace, key),
            }
        }
        let previous = self.last_mark.fetch_add(1, Ordering::Relaxed);
        writes.remove(&self.keyspace, mark_key(previous));
        writes.insert(&self.keyspace, mark_key(previous + 1), []);
        let mode = if sync { PersistMode::SyncData } else { PersistMode::Buffer };
        wait_for_room(&self.database, &self.keyspace)?;
        writes.durability(Some(mode)).commit()?;
        if sync {
            tallyfern_disk::count_sync();
        }
        *self.snapshot() = self.database.snapshot();
        if self.keyspace.tree.active_memtable().size()
            > self.rotate_at_bytes.load(Ordering::Relaxed)
        {
            self.rotate_at_bytes.store(rand::random_range(MEMTABLE_BYTES), Ordering::Relaxed);
            self.keyspace.rotate_memtable()?;
        }
        Ok(())
    }

    fn view(&self) -> Box<dyn View> {
        Box::new(DiskView { snapshot: self.snapshot().clone(), keyspace: self.keyspace.clone() })
    }

    fn reread(&self, bytes: Option<u64>) -> Result<(), Error> {
        let mut scrub = self.scrub.lock().expect("no holder panics");
        Ok(match bytes {
            Some(bytes) => scrub.step(bytes),
            None => scrub.whole_pass(),
        }?)
    }
}

struct DiskView {
    snapshot: fjall::Snapshot,
    keyspace: Keyspace,
}

impl View for DiskView {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Error> {
        Ok(self.snapshot.get(&self.keyspace, key)?.map(Bytes::new))
    }

    fn range(&self, start: Vec<u8>, end: Vec<u8>) -> Pairs<'_> {
        Box::new(self.snapshot.range(&self.keyspace, start..end).map(|pair| {
            let (key, value) = pair.into_inner()?;
            Ok((Bytes::new(key), Bytes::new(value)))
        }))
    }
}
