//! Stores on real disks.

mod errors;
mod files;
mod growth;
mod log;
mod power;
mod steps;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use fjall::KeyspaceCreateOptions;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_disk::{Batch, Fault, LoggedStore, Tables, View};

const NEVER: usize = usize::MAX;

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

struct Rig {
    folder: tempfile::TempDir,
    random: ChaCha8Rng,
    model: Model,
}

fn tables(folder: &Path) -> Result<Tables, Fault> {
    let keyspaces = ["a", "b"].map(|name| (name, KeyspaceCreateOptions::default()));
    Tables::open(folder, 1 << 20, keyspaces.into(), |key| usize::from(key[0] == b'b'))
}

fn contents(view: &View) -> Model {
    let pairs = [b'a', b'b'].into_iter().flat_map(|first| view.range(vec![first]..vec![first + 1]));
    pairs.map(Result::unwrap).map(|(key, value)| (key.to_vec(), value.to_vec())).collect()
}

/// For tests that make thousands of fsyncs.
fn folder_in_memory() -> tempfile::TempDir {
    tempfile::tempdir_in("/dev/shm").unwrap()
}

fn copy(from: &Path, to: &Path) {
    fs::remove_dir_all(to).ok();
    assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
}

impl Rig {
    fn new() -> Self {
        let (folder, random) = (tempfile::tempdir().unwrap(), ChaCha8Rng::seed_from_u64(0));
        Self { folder, random, model: Model::new() }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn open(&self, save_at_bytes: usize) -> Result<LoggedStore, Fault> {
        LoggedStore::open(tables(&self.path("store"))?, save_at_bytes)
    }

    fn reopened(&self) -> Model {
        contents(&self.open(NEVER).unwrap().view())
    }

    /// Puts a key in each keyspace, and deletes one.
    fn write(&mut self, store: &LoggedStore, value_bytes: usize, sync: bool) {
        let mut batch = Batch::default();
        for first in [b'a', b'b'] {
            let (key, mut value) =
                (vec![first, self.random.random_range(0..40)], vec![0; value_bytes]);
            self.random.fill_bytes(&mut value);
            batch.push((&key, Some(&value)));
            self.model.insert(key, value);
        }
        let key = vec![self.random.random_range(b'a'..=b'b'), self.random.random_range(0..40)];
        self.model.remove(&key);
        batch.delete(key);
        store.write(&batch, sync).unwrap();
    }

    /// A store whose next record goes over old ones, in `1.wal`, after two of one block each.
    fn used(&mut self) -> LoggedStore {
        let store = self.open(NEVER).unwrap();
        for _ in 0..3 {
            (0..10).for_each(|_| self.write(&store, 3000, true));
            store.save().unwrap();
        }
        store.save().unwrap();
        (0..2).for_each(|_| self.write(&store, 100, true));
        store
    }
}
