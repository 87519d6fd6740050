//! What the log holds of a value that has changed a little.

use rand::Rng;
use tallyfern_replica::store::DiskStore;
use tallyfern_replica::{Batch, StateView};

use crate::group::{Group, put};

const BLOCK_BYTES: usize = 4096;

fn log_of(group: &Group) -> [Vec<u8>; 2] {
    ["0.wal", "1.wal"].map(|name| std::fs::read(group.path(0).join(name)).unwrap())
}

async fn change(group: &mut Group, value: &mut [u8], at: usize) {
    let mut batch = Batch::default();
    value[at] ^= 1;
    batch.push((b"value", Some(value)));
    group.commit([batch]).await;
    group.catch_up(0).await;
}

#[tokio::test]
async fn a_large_value_is_logged_once_however_often_a_byte_of_it_changes() {
    let (mut group, mut value) = (Group::started(1).await, vec![0; 100 * BLOCK_BYTES]);
    rand::rng().fill(&mut value[..]);
    for at in 0..10 {
        change(&mut group, &mut value, at * 1000).await;
    }
    group.stop(0);
    let log = log_of(&group).concat();
    let used = log.chunks(BLOCK_BYTES).filter(|block| block.iter().any(|&byte| byte != 0)).count();
    assert!((100..140).contains(&used), "{used} blocks");
}

#[tokio::test]
async fn a_store_opens_with_all_that_it_had_applied_though_the_bases_are_in_its_tables() {
    let (mut group, mut value) = (Group::started(1).await, vec![0; 5000]);
    rand::rng().fill(&mut value[..]);
    for at in 0..30 {
        group.commit([put(at, 400_000)]).await;
        change(&mut group, &mut value, at).await;
    }
    group.stop(0);
    let tables = std::fs::read_dir(group.path(0).join("keyspaces/1/tables")).unwrap();
    assert!(tables.count() > 1, "nothing has been saved");
    let state = StateView::of(&DiskStore::open(&group.path(0)).unwrap());
    assert!(*state.get(b"value").unwrap().unwrap() == value);
}
