//! Reading the tables without waiting for an fsync.
//!
//! Each of fjall's reads takes a lock that a save or a compaction holds through five fsyncs. So
//! reads go by the tables as they were when the last of those had ended.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use fjall::{AbstractTree, Keyspace, SeqNo, Slice};
use lsm_tree::table::filter::standard_bloom::Builder as Bloom;
use lsm_tree::{InternalValue, Tree};

use crate::{Fault, Pairs};

/// lsm-tree does not export the types that these hold.
type Scan = Box<dyn Fn(Range<Vec<u8>>, SeqNo) -> Pairs + Send + Sync>;
type Lookup = Box<dyn Fn(&[u8], SeqNo) -> lsm_tree::Result<Option<InternalValue>> + Send + Sync>;

struct OfKeyspace {
    scan: Scan,
    /// It sees only the tables. So there is none while fjall's memory holds changes.
    lookup: Option<Lookup>,
    table_bytes: u64,
    /// In the first level.
    runs: usize,
}

/// It keeps its tables' files.
#[derive(Clone)]
pub(crate) struct Version(Arc<[OfKeyspace]>);

pub(crate) struct Versions {
    keyspaces: Vec<Keyspace>,
    latest: Mutex<Version>,
    /// Kept until their readers have gone. The last holder deletes files, which waits for the disk.
    replaced: Mutex<Vec<Version>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

impl OfKeyspace {
    fn read(keyspace: &Keyspace) -> Self {
        let whole = keyspace.tree.get_version_history_lock().latest_version();
        let is_flushed =
            whole.active_memtable.is_empty() && keyspace.tree.sealed_memtable_count() == 0;
        let scan: Scan = Box::new(move |keys, before| {
            Box::new(Tree::create_internal_range(whole.clone(), &keys, before, None).map(|entry| {
                let entry = entry.map_err(fjall::Error::from)?;
                Ok((entry.key.user_key, entry.value))
            }))
        });
        let tables = keyspace.tree.current_version();
        let lookup: Lookup = Box::new(move |key, before| {
            let (hash, runs) =
                (Bloom::get_hash(key), tables.iter_levels().flat_map(|it| it.iter()));
            let mut newest_first = runs.filter_map(|run| run.get_for_key(key));
            newest_first.find_map(|table| table.get(key, before, hash).transpose()).transpose()
        });
        let (table_bytes, runs) = (keyspace.disk_space(), keyspace.tree.l0_run_count());
        Self { scan, lookup: is_flushed.then_some(lookup), table_bytes, runs }
    }
}

impl Version {
    fn read(keyspaces: &[Keyspace]) -> Self {
        Self(keyspaces.iter().map(OfKeyspace::read).collect())
    }

    pub fn get(&self, keyspace: usize, key: &[u8], before: SeqNo) -> Result<Option<Slice>, Fault> {
        let Some(lookup) = &self.0[keyspace].lookup else {
            let found = self.range(keyspace, key.to_vec()..[key, &[0]].concat(), before).next();
            return Ok(found.transpose()?.map(|(_, value)| value));
        };
        let found = lookup(key, before).map_err(fjall::Error::from)?;
        Ok(found.filter(|it| !it.is_tombstone()).map(|it| it.value))
    }

    pub fn range(&self, keyspace: usize, keys: Range<Vec<u8>>, before: SeqNo) -> Pairs {
        let (pairs, held) = ((self.0[keyspace].scan)(keys, before), self.clone());
        Box::new(pairs.inspect(move |_| {
            let _until_the_scan_ends = &held;
        }))
    }

    /// Whether the tables have all, and fjall's memory nothing.
    pub fn is_flushed(&self, keyspace: usize) -> bool {
        self.0[keyspace].lookup.is_some()
    }

    pub fn most_runs(&self) -> usize {
        self.0.iter().map(|it| it.runs).max().unwrap_or(0)
    }

    pub fn table_bytes(&self, keyspace: usize) -> u64 {
        self.0[keyspace].table_bytes
    }
}

impl Versions {
    pub fn new(keyspaces: Vec<Keyspace>) -> Self {
        Self { latest: Version::read(&keyspaces).into(), replaced: Mutex::default(), keyspaces }
    }

    pub fn latest(&self) -> Version {
        lock(&self.latest).clone()
    }

    /// Call it after each change of the tables, inside the gate.
    pub fn renew(&self) {
        let next = Version::read(&self.keyspaces);
        let last = std::mem::replace(&mut *lock(&self.latest), next);
        let mut replaced = lock(&self.replaced);
        replaced.push(last);
        replaced.retain(|it| Arc::strong_count(&it.0) > 1);
    }
}
