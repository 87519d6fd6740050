//! What the log holds of a value that has changed a little.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use rand::Rng;
use tallyfern_replica::store::{Bytes, DiskStore, MemoryStore, Pairs, Store, View};
use tallyfern_replica::{Batch, Error, StateView};

use crate::group::{Group, put};

const BLOCK_BYTES: usize = 4096;
const EMFILE: i32 = 24;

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

/// So many more reads of the value find no descriptor.
struct Starved<T>(T, Arc<AtomicUsize>);

impl Store for Starved<MemoryStore> {
    fn write(&self, batch: &Batch, sync: bool) -> Result<(), Error> {
        self.0.write(batch, sync)
    }

    fn view(&self) -> Box<dyn View> {
        Box::new(Starved(self.0.view(), self.1.clone()))
    }
}

impl View for Starved<Box<dyn View>> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Error> {
        let count_down = || self.1.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1));
        match key.ends_with(b"value") && count_down().is_ok() {
            true => Err(std::io::Error::from_raw_os_error(EMFILE).into()),
            false => self.0.get(key),
        }
    }

    fn range(&self, start: Vec<u8>, end: Vec<u8>) -> Pairs<'_> {
        self.0.range(start, end)
    }
}

#[tokio::test]
async fn a_replica_with_no_descriptor_to_read_a_base_applies_the_entry_later() {
    let (mut group, mut value) = (Group::stopped(1), vec![0; 5000]);
    let refusals = Arc::new(AtomicUsize::new(2));
    group.start_on(0, Arc::new(Starved(MemoryStore::default(), refusals.clone()))).await;
    group.elect().await;
    for at in 0..3 {
        change(&mut group, &mut value, at).await;
    }
    assert_eq!(refusals.load(SeqCst), 0);
}
