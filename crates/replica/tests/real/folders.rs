//! Data folders and configurations that must be refused.

use std::fs::File;
use std::io::{Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use tallyfern_replica::store::{DiskStore, Store};
use tallyfern_replica::{Batch, Config, Error, Replica};
use tallyfern_wire::crypto::Secret;

use crate::group::{Group, own_addresses, put};

async fn refusal(config: Config) -> Error {
    Replica::start(config).await.err().expect("the start should be refused")
}

/// Its first write has used up the other file.
pub fn log(new_store: &Path) -> PathBuf {
    new_store.join("1.wal")
}

pub fn journals(folder: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "jnl")).collect()
}

pub fn offset_of(journal: &[u8], key: &[u8]) -> usize {
    journal.windows(key.len()).position(|window| window == key).unwrap()
}

/// Changes the first byte of `text` in the file.
pub fn spoil(path: &Path, text: &[u8]) {
    let offset = offset_of(&std::fs::read(path).unwrap(), text);
    let mut file = File::options().write(true).open(path).unwrap();
    file.seek(SeekFrom::Start(offset as u64)).unwrap();
    file.write_all(b"?").unwrap();
}

#[tokio::test]
async fn a_folder_in_use_or_of_another_replica_is_refused() {
    let mut group = Group::started(1).await;
    let config = group.config(0);
    assert!(matches!(refusal(config.clone()).await, Error::Locked(_)));
    group.stop(0);
    let other_group = Config { key: Secret([8; 32]), ..config.clone() };
    assert!(matches!(refusal(other_group).await, Error::Foreign(_)));
    let other_size = Config { addresses: own_addresses(3), ..config };
    assert!(matches!(refusal(other_size).await, Error::Foreign(_)));
    group.start_all().await;

    let mut group = Group::started(3).await;
    group.running.clear();
    let other_index =
        Config { data_dir: group.path(group.leader), ..group.config(group.followers().0) };
    assert!(matches!(refusal(other_index).await, Error::Foreign(_)));
}

#[tokio::test]
async fn a_bad_size_index_or_address_is_refused() {
    let config = Group::stopped(3).config(0);
    let two = Config { addresses: own_addresses(2), ..config.clone() };
    assert!(matches!(refusal(two).await, Error::Config(_)));
    assert!(matches!(refusal(Config { index: 3, ..config }).await, Error::Config(_)));
    let group = Group::stopped(3);
    let _taken = std::net::TcpListener::bind(&group.addresses[0]).unwrap();
    assert!(matches!(refusal(group.config(0)).await, Error::Listen(_)));
}

#[tokio::test]
async fn a_folder_of_another_format_version_is_refused() {
    let group = Group::stopped(1);
    let mut header = Batch::default();
    header.put(b"h".into(), vec![99]);
    DiskStore::open(&group.path(0)).unwrap().write(&header, true).unwrap();
    assert!(matches!(refusal(group.config(0)).await, Error::Version { found: 99, .. }));
}

#[tokio::test]
async fn a_replica_whose_log_lost_its_tail_gets_it_back() {
    let mut group = Group::started(3).await;
    for key in ["early", "the damaged write", "late"] {
        group.commit([put(key, 100)]).await;
    }
    let damaged = group.leader;
    group.running.clear();
    let path = log(&group.path(damaged));
    let offset = offset_of(&std::fs::read(&path).unwrap(), b"the damaged write");
    File::options().write(true).open(path).unwrap().set_len(offset as u64).unwrap();
    group.start_all().await;
    group.catch_up(damaged).await;
}

#[tokio::test]
async fn a_changed_byte_in_the_log_is_noticed() {
    let mut group = Group::started(1).await;
    group.commit([put("the damaged write", 100)]).await;
    group.stop(0);
    spoil(&log(&group.path(0)), b"the damaged write");
    assert!(matches!(refusal(group.config(0)).await, Error::Damaged(_)));
}

#[test]
fn a_changed_byte_in_a_table_is_noticed() {
    let folder = tempfile::tempdir().unwrap();
    let store = DiskStore::open(folder.path()).unwrap();
    store.write(&put("the first write", 1 << 20), true).unwrap();
    drop(store);
    spoil(&folder.path().join("keyspaces/1/tables/0"), b"the first write");
    let read = DiskStore::open(folder.path()).and_then(|it| it.view().get(b"the first write"));
    assert!(matches!(read, Err(Error::Damaged(_))));
}
