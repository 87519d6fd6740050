//! Disks that are slow, or fail.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use tallyfern_replica::store::{MemoryStore, Store, View};
use tallyfern_replica::{Batch, Error};

use crate::group::{Group, put};

#[derive(Default)]
struct FaultyStore {
    inner: MemoryStore,
    sync_ms: AtomicU64,
    is_full: AtomicBool,
    has_unsynced: AtomicBool,
}

impl Store for FaultyStore {
    fn write(&self, batch: &Batch, sync: bool) -> Result<(), Error> {
        if self.is_full.load(SeqCst) {
            return Err(std::io::Error::from(std::io::ErrorKind::StorageFull).into());
        } else if sync {
            std::thread::sleep(Duration::from_millis(self.sync_ms.load(SeqCst)));
        }
        self.has_unsynced.store(!sync, SeqCst);
        self.inner.write(batch, sync)
    }

    fn view(&self) -> Box<dyn View> {
        self.inner.view()
    }
}

async fn start(size: usize) -> (Group, Arc<[Arc<FaultyStore>]>) {
    let mut group = Group::stopped(size);
    let stores: Arc<[Arc<FaultyStore>]> = (0..size).map(|_| Arc::default()).collect();
    for (index, store) in stores.iter().enumerate() {
        group.start_on(index, store.clone()).await;
    }
    group.elect().await;
    (group, stores)
}

#[tokio::test]
async fn fsyncs_slower_than_the_election_timeout_cause_no_election() {
    let (mut group, stores) = start(3).await;
    stores.iter().for_each(|store| store.sync_ms.store(1500, SeqCst));
    group.commit([put("slow", 10)]).await;
    group.commit([put("slower", 10)]).await;
}

#[tokio::test]
async fn a_failed_write_stops_the_replica_without_a_commit() {
    let (mut group, stores) = start(1).await;
    stores[0].is_full.store(true, SeqCst);
    group.propose(put("lost", 10));
    assert!(group.next_event().await.1.is_none());
    let (replica, _) = group.running.remove(&0).unwrap();
    assert!(matches!(replica.stop(), Err(Error::Io(_))));
}

#[tokio::test]
async fn what_an_idle_replica_has_applied_is_synced_in_the_end() {
    let (mut group, stores) = start(1).await;
    group.commit([put("applied", 10)]).await;
    group.catch_up(0).await;
    let synced = async {
        while stores[0].has_unsynced.load(SeqCst) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), synced).await.expect("it is never synced");
    group.commit([put("later", 10)]).await;
}
