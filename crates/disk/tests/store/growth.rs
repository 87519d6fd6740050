//! A store that only grows must never stop taking writes.
//!
//! `SCALE=64 cargo test --release -p tallyfern-disk --test store growth` is nearer to the true size.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use fjall::compaction::Leveled;
use fjall::config::{CompressionPolicy, FilterPolicy, PartitioningPolicy};
use fjall::{AbstractTree, KeyspaceCreateOptions};
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_disk::{Batch, LoggedStore, Tables};

use crate::{NEVER, contents, folder_in_memory, tables};

/// Only ends a test that would otherwise hang.
const PATIENCE: Duration = Duration::from_secs(120);

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

/// A tower's store (`tower/src/store/disk.rs`), with every size divided by `scale`.
fn open(folder: &Path, scale: u64) -> Arc<LoggedStore> {
    let shared = || {
        let levels = Leveled::default().with_table_target_size((8 << 20) / scale);
        KeyspaceCreateOptions::default()
            .compaction_strategy(Arc::new(levels.with_l0_threshold(10)))
            .data_block_compression_policy(CompressionPolicy::disabled())
    };
    let bulk = shared()
        .filter_policy(FilterPolicy::disabled())
        .index_block_partitioning_policy(PartitioningPolicy::all(true));
    let keyspaces = vec![("penalties", bulk), ("index", shared())];
    let tables = Tables::open(folder, 32 << 20, keyspaces, |key| usize::from(key[0] != b'P'));
    LoggedStore::open(tables.unwrap(), (24 << 20) / scale as usize).unwrap().into()
}

/// Each level's runs and kilobytes.
fn levels(store: &LoggedStore) -> Vec<(usize, u64)> {
    let version = store.tables().keyspace_of(b"P").tree.current_version();
    version.iter_levels().map(|level| (level.run_count(), level.size() / 1000)).collect()
}

#[test]
fn a_towers_store_goes_on_taking_records_as_it_grows() {
    grow(|store| {
        while store.tables().is_compacting() {
            thread::sleep(Duration::from_millis(1));
        }
        // So no write waits for a compaction.
        assert!(levels(store)[0].0 < 36, "compactions fall behind: {:?}", levels(store));
    });
}

#[test]
fn writes_that_outrun_the_compactions_wait_and_go_on() {
    grow(|store| assert!(levels(store)[0].0 <= 37, "{:?}", levels(store)));
}

/// Choosing a step takes time by the square of their number, and saves wait for that.
#[test]
fn a_store_of_many_times_its_first_size_has_no_more_tables() {
    let folder = folder_in_memory();
    let (store, mut random) = (open(folder.path(), 2048), ChaCha8Rng::seed_from_u64(0));
    for _ in 0..40 {
        let mut batch = Batch::default();
        for _ in 0..500 {
            let key = [&b"P"[..], &random.next_u64().to_be_bytes()].concat();
            batch.push((&key, Some(&[0; 1000])));
        }
        store.write(&batch, true).and_then(|()| store.save()).unwrap();
    }
    while store.tables().is_compacting() {
        thread::sleep(Duration::from_millis(1));
    }
    let tables = store.tables().keyspace_of(b"P").tree.table_count();
    assert!(tables < 1500, "{tables} tables: {:?}", levels(&store));
}

fn put_and_save(store: &LoggedStore, key: &[u8]) {
    let mut batch = Batch::default();
    batch.push((key, Some(b"new")));
    store.write(&batch, true).and_then(|()| store.save()).unwrap();
}

/// A named pipe in a table's place holds the rewrite up.
#[test]
fn a_long_rewrite_gives_way_to_writes_and_leaves_no_file_behind() {
    let folder = folder_in_memory();
    let store = LoggedStore::open(tables(folder.path()).unwrap(), NEVER).unwrap();
    for lot in 0..2 {
        let pairs = (0..10).map(|key| (vec![b'a', lot, key], vec![key; 100]));
        store.tables().load(b"a", pairs).unwrap();
    }
    let keyspace = store.tables().keyspace_of(b"a");
    let files =
        || fs::read_dir(keyspace.path().join("tables")).unwrap().map(|it| it.unwrap().path());
    let (slow, aside) = (files().max().unwrap(), folder.path().join("aside"));
    fs::rename(&slow, &aside).unwrap();
    assert!(Command::new("mkfifo").arg(&slow).status().unwrap().success());
    thread::scope(|scope| {
        let rewrite = scope.spawn(|| store.tables().rewrite(b"a"));
        let mut pipe = File::create(&slow).unwrap();
        fs::rename(&aside, &slow).unwrap();
        while keyspace.tree.l0_run_count() <= 36 {
            put_and_save(&store, b"a");
        }
        pipe.write_all(&fs::read(&slow).unwrap()).unwrap();
        assert!(rewrite.join().unwrap().is_err(), "writes wait for all of the rewrite");
    });
    put_and_save(&store, b"a");
    while store.tables().is_compacting() {
        thread::yield_now();
    }
    assert_eq!((contents(&store.view()).len(), files().count()), (21, keyspace.table_count()));
    store.tables().rewrite(b"a").unwrap();
}

/// It would wait for the disk.
#[test]
fn no_reader_deletes_the_tables_that_it_was_the_last_to_hold() {
    let folder = folder_in_memory();
    let store = LoggedStore::open(tables(folder.path()).unwrap(), NEVER).unwrap();
    put_and_save(&store, b"a");
    while store.tables().is_compacting() {
        thread::yield_now();
    }
    let version = store.tables().keyspace_of(b"a").tree.current_version();
    let held = Vec::from_iter(version.iter_tables().map(|it| it.path.to_path_buf()));
    drop(version);
    let scan = store.view().range(b"a".into()..b"b".into());
    store.tables().rewrite(b"a").unwrap();
    drop(scan);
    assert!(!held.is_empty() && held.iter().all(|it| it.exists()));
    store.save().unwrap();
    assert!(held.iter().all(|it| !it.exists()));
}

/// Penalty records of 96 bytes, for channels in no order, each with its shelf's row.
fn grow(after_write: fn(&LoggedStore)) {
    let scale = setting("SCALE", 1024);
    let (channels, records) = (100_000 / scale, setting("RECORDS", 100_000_000) / scale);
    let folder = folder_in_memory();
    let store = open(folder.path(), scale);
    let (progress, written) = mpsc::channel();
    let writer = store.clone();
    thread::spawn(move || {
        let mut random = ChaCha8Rng::seed_from_u64(setting("SEED", 0));
        let (mut states, mut record) = (vec![0u64; channels as usize], [0; 96]);
        for done in (0..records).step_by(100) {
            let mut batch = Batch::default();
            for _ in 0..100 {
                let shelf = random.random_range(0..channels);
                let state = &mut states[shelf as usize];
                *state += 1;
                random.fill_bytes(&mut record);
                let key = [b"P", &shelf.to_be_bytes()[3..], &state.to_be_bytes()[2..]].concat();
                batch.push((&key, Some(&record)));
                batch.put([&b"U"[..], &[0; 40], &shelf.to_be_bytes()].concat(), vec![1; 170]);
            }
            writer.write(&batch, false).unwrap();
            after_write(&writer);
            progress.send(done + 100).unwrap();
        }
    });
    let mut done = 0;
    while done < records {
        done = written.recv_timeout(PATIENCE).unwrap_or_else(|_| {
            panic!("it stops after what is {} records: {:?}", done * scale, levels(&store))
        });
    }
}
