//! Scanning the tables without waiting for the disk.
//!
//! Each of fjall's reads takes a lock that a save or a compaction holds through five fsyncs. So
//! scans go by the tables as they were when the last of those had ended.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use fjall::{AbstractTree, Keyspace, SeqNo};

use crate::Pairs;

/// Of one keyspace. lsm-tree does not export the type that it holds.
type Scan = Box<dyn Fn(Range<Vec<u8>>, SeqNo) -> Pairs + Send + Sync>;

/// It keeps its tables' files.
#[derive(Clone)]
pub(crate) struct Version(Arc<[Scan]>);

pub(crate) struct Versions {
    keyspaces: Vec<Keyspace>,
    /// Held while the next one is read, so that an older one never replaces it.
    renewing: Mutex<()>,
    latest: Mutex<Version>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

impl Version {
    fn read(keyspaces: &[Keyspace]) -> Self {
        let scan = |keyspace: &Keyspace| -> Scan {
            let version = keyspace.tree.get_version_history_lock().latest_version();
            Box::new(move |keys, before| {
                let found =
                    lsm_tree::Tree::create_internal_range(version.clone(), &keys, before, None);
                Box::new(found.map(|entry| {
                    let entry = entry.map_err(fjall::Error::from)?;
                    Ok((entry.key.user_key, entry.value))
                }))
            })
        };
        Self(keyspaces.iter().map(scan).collect())
    }

    pub fn range(&self, keyspace: usize, keys: Range<Vec<u8>>, before: SeqNo) -> Pairs {
        self.0[keyspace](keys, before)
    }
}

impl Versions {
    pub fn new(keyspaces: Vec<Keyspace>) -> Self {
        Self { latest: Version::read(&keyspaces).into(), renewing: Mutex::default(), keyspaces }
    }

    pub fn latest(&self) -> Version {
        lock(&self.latest).clone()
    }

    /// Call it after each change of the tables.
    pub fn renew(&self) {
        let _renewing = lock(&self.renewing);
        let next = Version::read(&self.keyspaces);
        let _freed_unlocked = std::mem::replace(&mut *lock(&self.latest), next);
    }
}
