//! The log after power cuts and damage.

use std::fs;
use std::sync::mpsc;
use std::time::Duration;

use fjall::AbstractTree;
use tallyfern_disk::{Batch, Fault, LoggedStore};

use crate::{Model, NEVER, Rig, contents, copy, tables};

const SECTOR: usize = 512;
const BLOCK: usize = 4096;

#[test]
fn reads_and_views_match_a_map_through_saves_and_restarts() {
    let mut rig = Rig::new();
    for _ in 0..6 {
        let store = rig.open(8000).unwrap();
        let (first_view, first_model) = (store.view(), rig.model.clone());
        for step in 0..100 {
            rig.write(&store, 200, step % 3 == 0);
            assert!(contents(&store.view()) == rig.model);
            let key = [b'a', step % 40];
            assert_eq!(
                store.get(&key).unwrap().as_deref(),
                rig.model.get(&key[..]).map(|it| &**it)
            );
        }
        assert!(contents(&first_view) == first_model);
    }
    assert!(rig.reopened() == rig.model);
}

#[test]
fn a_write_that_is_torn_anywhere_is_lost_whole_and_the_store_goes_on() {
    let mut rig = Rig::new();
    let (store, log) = (rig.used(), rig.path("store/1.wal"));
    let (old, before) = (fs::read(&log).unwrap(), rig.model.clone());
    rig.write(&store, 5000, true);
    drop(store);
    let new = fs::read(&log).unwrap();
    let written = 2 * BLOCK..5 * BLOCK;
    assert!(old[written.clone()].chunks(SECTOR).all(|sector| sector != [0; SECTOR]));

    for at in written.clone().step_by(SECTOR) {
        let lacks_one = [&new[..at], &old[at..at + SECTOR], &new[at + SECTOR..]].concat();
        let begins_late = [&old[..at + SECTOR], &new[at + SECTOR..]].concat();
        let ends_early = [&new[..at], &old[at..]].concat();
        let is_cut = new[..at + 100].to_vec();
        for torn in [lacks_one, begins_late, ends_early, is_cut] {
            fs::write(&log, torn).unwrap();
            assert!(rig.reopened() == before, "torn at {at}");
        }
    }

    // A second attempt at the same record is torn too, and leaves the rest of the first.
    fs::write(&log, &old).unwrap();
    rig.write(&rig.open(NEVER).unwrap(), 5000, true);
    let again = fs::read(&log).unwrap();
    fs::write(&log, [&again[..3 * BLOCK], &new[3 * BLOCK..]].concat()).unwrap();
    assert!(rig.reopened() == before);
    rig.model = before;
    rig.write(&rig.open(NEVER).unwrap(), 100, true);
    assert!(rig.reopened() == rig.model);
}

#[test]
fn a_changed_byte_in_any_record_is_damage_and_what_comes_before_it_can_be_read() {
    let mut rig = Rig::new();
    let (store, log, before) = (rig.used(), rig.path("store/1.wal"), rig.model.clone());
    rig.write(&store, 3000, true);
    let whole = fs::read(&log).unwrap();
    let change = |at: usize| {
        let mut bytes = whole.clone();
        bytes[at] ^= 1;
        fs::write(&log, bytes).unwrap();
    };
    let places = || (0..4 * BLOCK).step_by(251).chain(0..24);
    store.reread_log(None).unwrap();
    for at in places() {
        change(at);
        let mut steps = (0..8).map(|_| store.reread_log(Some(1)));
        assert!(steps.any(|step| matches!(step, Err(Fault::Damaged(_)))), "byte {at}");
    }
    drop(store);
    for at in places() {
        change(at);
        assert!(matches!(rig.open(NEVER), Err(Fault::Damaged(_))), "byte {at}");
    }
    change(3 * BLOCK);
    let salvaged = LoggedStore::open_damaged(tables(&rig.path("store")).unwrap()).unwrap();
    assert!(contents(&salvaged.view()) == before);
}

#[test]
fn rereads_come_back_to_the_start_of_a_log_that_grows() {
    let mut rig = Rig::new();
    let (store, log) = (rig.used(), rig.path("store/1.wal"));
    store.reread_log(Some(1)).unwrap();
    fs::write(&log, [b"?", &fs::read(&log).unwrap()[1..]].concat()).unwrap();
    let mut steps = (0..4).map(|_| {
        rig.write(&store, 100, true);
        store.reread_log(Some(1))
    });
    assert!(steps.any(|step| step.is_err()));
}

#[test]
fn a_lost_block_a_lost_file_and_old_tables_are_damage() {
    let mut rig = Rig::new();
    drop(rig.used());
    copy(&rig.path("store/keyspaces"), &rig.path("old"));
    drop(rig.used());
    copy(&rig.path("store"), &rig.path("whole"));
    let losses: [fn(&Rig); 3] = [
        |rig| {
            let bytes = fs::read(rig.path("store/1.wal")).unwrap();
            fs::write(rig.path("store/1.wal"), [&[0; BLOCK], &bytes[BLOCK..]].concat()).unwrap();
        },
        |rig| fs::remove_file(rig.path("store/1.wal")).unwrap(),
        |rig| copy(&rig.path("old"), &rig.path("store/keyspaces")),
    ];
    for (number, lose) in losses.into_iter().enumerate() {
        copy(&rig.path("whole"), &rig.path("store"));
        lose(&rig);
        assert!(matches!(rig.open(NEVER), Err(Fault::Damaged(_))), "loss {number}");
    }
}

#[test]
fn a_save_that_was_cut_short_is_made_again_before_its_file_is_written_over() {
    for unsaved in [&["1"][..], &["2"], &["1", "2"]] {
        let mut rig = Rig::new();
        let store = rig.used();
        while store.tables().is_compacting() {
            std::thread::yield_now();
        }
        drop(store);
        copy(&rig.path("store/keyspaces"), &rig.path("old"));
        let store = rig.open(NEVER).unwrap();
        store.save().unwrap();
        rig.write(&store, 100, true);
        drop(store);
        for name in unsaved {
            copy(&rig.path("old").join(name), &rig.path("store/keyspaces").join(name));
        }
        assert!(rig.reopened() == rig.model);

        // Neither file is free, so this write has to reach the tables before the next.
        let store = rig.open(1).unwrap();
        rig.write(&store, 100, true);
        for (key, value) in &rig.model {
            assert_eq!(store.tables().keyspace_of(key).get(key).unwrap().unwrap(), value);
        }
        rig.write(&store, 100, true);
        drop(store);
        assert!(rig.reopened() == rig.model);
    }
}

#[test]
fn the_files_stay_bounded_whatever_is_written() {
    let mut rig = Rig::new();
    let store = rig.open(NEVER).unwrap();
    rig.write(&store, 40 << 20, true);
    (0..80).for_each(|_| rig.write(&store, 1 << 19, false));
    for name in ["store/0.wal", "store/1.wal"] {
        assert!(rig.path(name).metadata().unwrap().len() < 35 << 20, "{name}");
    }
    drop(store);
    assert!(rig.reopened() == rig.model);
}

#[test]
fn after_a_failed_save_nothing_is_acknowledged_and_all_can_still_be_read() {
    let mut rig = Rig::new();
    let store = rig.used();
    fs::rename(rig.path("store/keyspaces/2/tables"), rig.path("gone")).unwrap();
    assert!(matches!(store.save(), Err(Fault::Poisoned)));
    let mut batch = Batch::default();
    batch.push((b"a", Some(b"refused")));
    assert!(matches!(store.write(&batch, true), Err(Fault::Poisoned)));
    fs::rename(rig.path("gone"), rig.path("store/keyspaces/2/tables")).unwrap();
    assert!(contents(&store.view()) == rig.model);
    drop(store);
    assert!(rig.reopened() == rig.model);
}

#[test]
fn a_later_releases_log_is_refused_by_its_version() {
    let mut rig = Rig::new();
    rig.used().tables().keyspace_of(b"b").insert(b"\xff", [2]).unwrap();
    assert!(matches!(rig.open(NEVER), Err(Fault::Version { found: 2, supported: 1 })));
}

/// A save or a compaction holds that lock through its fsyncs.
fn read_during_a_new_list(patience_s: u64, read: fn(&LoggedStore, &Model) -> bool) {
    let mut rig = Rig::new();
    let (store, (sender, has_read)) = (rig.used(), mpsc::channel());
    store.save().unwrap();
    let outcome = std::thread::scope(|scope| {
        let _held = store.tables().keyspace_of(b"a").tree.get_version_history_lock();
        scope.spawn(|| sender.send(read(&store, &rig.model)));
        has_read.recv_timeout(Duration::from_secs(patience_s))
    });
    assert!(outcome.expect("it waits for the lock"));
}

#[test]
fn a_scan_does_not_wait_for_a_new_list_of_tables() {
    read_during_a_new_list(60, |store, model| contents(&store.view()) == *model);
}

/// If the disk hung then, a tower would stop watching.
#[test]
fn a_read_of_one_key_does_not_wait_for_a_new_list_of_tables() {
    read_during_a_new_list(3, |store, model| {
        let (key, value) = model.first_key_value().unwrap();
        store.get(key).unwrap().is_some_and(|found| *found == **value)
    });
}
