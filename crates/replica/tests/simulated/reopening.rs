//! What replicas write under faults, given to stores on a disk.
//!
//! Only those log recipes, and must work out each delta again when they are opened.

use std::path::Path;

use rand::Rng;
use tallyfern_replica::Batch;
use tallyfern_replica::store::{DiskStore, Store};

use crate::cluster::{Cluster, Life};
use crate::{assert_no_seed_fails, inject_faults, seeds_or};

/// A store saves after a value of this size.
const FILLER_BYTES: usize = 8 << 20;
/// It comes after all of a replica's keys.
const FILLER_KEY: u8 = b'z';

fn contents(store: &dyn Store) -> Batch {
    let mut batch = Batch::default();
    for (key, value) in store.view().range(vec![b'a'], vec![FILLER_KEY]).map(Result::unwrap) {
        batch.push((&key, Some(&value)));
    }
    batch
}

fn write_all(store: &dyn Store, writes: &[Batch]) {
    writes.iter().for_each(|batch| store.write(batch, false).unwrap());
}

/// A new store's first write goes to its tables.
fn saved_copy(of: &dyn Store, folder: &Path) -> DiskStore {
    let store = DiskStore::open(folder).unwrap();
    write_all(&store, &[contents(of)]);
    store
}

/// There are two saves at random places. One folder has the second, and the other has lost it.
fn assert_reopens(Life { found: model, writes }: &Life, random: &mut impl Rng) {
    let (saved, later) = writes.split_at(random.random_range(0..=writes.len() / 4));
    let (saving, logged) = later.split_at(random.random_range(0..=later.len()));
    let [whole, cut_short] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    write_all(model, saved);
    drop(saved_copy(model, cut_short.path()));
    let mut filler = Batch::default();
    filler.put(vec![FILLER_KEY], vec![0; FILLER_BYTES]);
    write_all(&saved_copy(model, whole.path()), &[saving, &[filler], logged].concat());
    for name in ["0.wal", "1.wal"] {
        std::fs::copy(whole.path().join(name), cut_short.path().join(name)).unwrap();
    }
    write_all(model, later);
    for folder in [whole, cut_short] {
        assert_eq!(contents(&DiskStore::open(folder.path()).unwrap()), contents(model));
    }
}

#[test]
fn a_store_opens_as_it_was_written_whether_or_not_its_last_save_ended() {
    assert_no_seed_fails(seeds_or("0..4"), |seed| {
        let mut cluster = Cluster::for_faults(seed);
        (cluster.lives, cluster.conditions.has_deltas) = (Some(Default::default()), true);
        inject_faults(&mut cluster);
        let lives = cluster.lives.take().unwrap();
        let longest = lives.iter().filter_map(|it| it.iter().max_by_key(|life| life.writes.len()));
        longest.for_each(|life| assert_reopens(life, &mut cluster.random));
    });
}
