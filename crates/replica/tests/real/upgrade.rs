//! Three stores that release 0.3.0 wrote. None had applied the last commit.

use std::process::Command;

use tallyfern_replica::store::{DiskStore, Store};
use tallyfern_replica::{Config, Error, Replica, StateView};

use crate::folders::{journals, offset_of, spoil};
use crate::group::{Group, put};

fn old_group() -> Group {
    let mut group = Group::stopped(3);
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/real/0.3.0.tar.xz");
    let tar = Command::new("tar").args(["-xf", archive, "-C"]).arg(group.path("")).status();
    assert!(tar.unwrap().success());
    let values =
        [("term 1", 1), ("in a table", 13 << 20), ("in the journal", 3000), ("not applied", 3000)];
    values.into_iter().for_each(|(key, bytes)| group.expect(&put(key, bytes)));
    group
}

#[tokio::test]
async fn old_stores_keep_their_tables_their_journals_and_the_entries_that_were_not_applied() {
    let mut group = old_group();
    for index in 0..3 {
        let state = StateView::of(&DiskStore::open(&group.path(index)).unwrap());
        assert!(state.get(b"not applied").unwrap().is_none());
    }
    for _ in 0..2 {
        group.start_all().await;
        group.commit([put("in the journal", group.term as usize)]).await;
        group.running.clear();
    }
    group.start_all().await;
}

/// An older release reads only fjall's files.
#[tokio::test]
async fn an_older_release_finds_one_mark_and_a_version_that_it_refuses() {
    for mut group in [old_group(), Group::stopped(3)] {
        group.start_all().await;
        group.running.clear();
        let database = fjall::Database::builder(group.path(0)).open().unwrap();
        let keyspace = database.keyspace("replica", Default::default).unwrap();
        assert_eq!(keyspace.prefix([0]).count(), 1);
        assert_eq!(keyspace.get("h").unwrap().unwrap()[0], 4);
    }
}

#[test]
fn a_hole_in_an_old_journal_is_noticed_though_fjall_opens_cleanly() {
    let group = Group::stopped(1);
    let database = fjall::Database::builder(group.path(0)).open().unwrap();
    let keyspace = database.keyspace("replica", Default::default).unwrap();
    let mark = |number: u64| [&[0][..], &number.to_be_bytes()].concat();
    for number in 1..=4 {
        let mut writes = database.batch();
        writes.insert(&keyspace, format!("write {number}"), []);
        writes.remove(&keyspace, mark(number - 1));
        writes.insert(&keyspace, mark(number), []);
        writes.commit().unwrap();
    }
    drop((keyspace, database));
    drop(DiskStore::open(&group.path(0)).unwrap());
    let [path] = &journals(&group.path(0))[..] else { panic!("one journal") };
    let mut journal = std::fs::read(path).unwrap();
    // The writes are alike, so cutting from one's key to the next's removes exactly one of them.
    let (first, second) = (offset_of(&journal, b"write 2"), offset_of(&journal, b"write 3"));
    let lead_in = offset_of(&journal, b"write 1");
    journal.drain(first - lead_in..second - lead_in);
    std::fs::write(path, journal).unwrap();
    let error = DiskStore::open(&group.path(0)).err().unwrap().to_string();
    assert!(error.contains("is damaged (writes are missing from the middle"), "{error}");
}

#[tokio::test]
async fn a_changed_byte_in_an_old_journal_is_noticed() {
    let group = old_group();
    spoil(&journals(&group.path(0))[0], b"not applied");
    assert!(matches!(Replica::start(group.config(0)).await, Err(Error::Damaged(_))));
}

#[tokio::test]
async fn an_only_replica_keeps_an_old_journal_that_breaks_off_before_its_end() {
    let group = old_group();
    let only = Config { addresses: group.addresses[..1].into(), ..group.config(0) };
    let journal = &journals(&group.path(0))[0];
    let whole = std::fs::read(journal).unwrap();
    spoil(journal, b"FJL\x03");
    for _ in 0..2 {
        assert!(matches!(Replica::start(only.clone()).await, Err(Error::Damaged(_))));
    }
    let kept = std::fs::read(journal).unwrap();
    assert_eq!(kept.len(), whole.len());
    assert_eq!(kept.iter().zip(&whole).filter(|(kept, whole)| kept != whole).count(), 1);
}

/// fjall's checksum leaves the number out, but a write that is out of its order leaves a second mark.
#[test]
fn a_flipped_sequence_number_in_an_old_journal_hides_no_write() {
    let group = Group::stopped(1);
    let database = fjall::Database::builder(group.path(0)).open().unwrap();
    let keyspace = database.keyspace("replica", Default::default).unwrap();
    let mark = |number: u8| [0, 0, 0, 0, 0, 0, 0, 0, number];
    for number in 1..=4 {
        let mut writes = database.batch();
        writes.insert(&keyspace, "latest", [number]);
        writes.remove(&keyspace, mark(number - 1));
        writes.insert(&keyspace, mark(number), []);
        writes.commit().unwrap();
    }
    drop((keyspace, database));
    drop(DiskStore::open(&group.path(0)).unwrap());
    let [path] = &journals(&group.path(0))[..] else { panic!("one journal") };
    let whole = std::fs::read(path).unwrap();
    for (write, bit) in (0..4).flat_map(|write| [0, 1, 2, 16].map(|bit| (write, bit))) {
        let mut flipped = whole.clone();
        flipped[whole.len() / 4 * write + 5 + bit / 8] ^= 1 << (bit % 8);
        std::fs::write(path, flipped).unwrap();
        match DiskStore::open(&group.path(0)) {
            Ok(store) => assert_eq!(store.view().get(b"latest").unwrap().unwrap()[..], [4]),
            Err(error) => assert!(matches!(error, Error::Damaged(_)), "{error}"),
        }
    }
}
