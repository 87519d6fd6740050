//! The store of a release before 0.7.0. The program's `releases` tests open real ones.

use std::fs;
use std::path::Path;

use fjall::{Database, KeyspaceCreateOptions, PersistMode};
use tallyfern_simchain::{Ledger, Read, Server, read_blocks};
use tempfile::TempDir;

use crate::server::{Chain, config};
use crate::txs::*;

/// With three blocks, and a grant that waits for the fourth.
pub fn write_old_store(data_dir: &Path) -> Ledger {
    write_old_store_of(3, data_dir)
}

pub fn write_old_store_of(blocks: u32, data_dir: &Path) -> Ledger {
    let mut ledger = Ledger::default();
    ledger.faucet(&[(key(1).public(), COIN); 100]).unwrap();
    ledger.mine(blocks);
    ledger.faucet(&[(key(2).public(), COIN)]).unwrap();
    let database = Database::builder(data_dir.join("ledger")).open().unwrap();
    let records = database.keyspace("records", KeyspaceCreateOptions::default).unwrap();
    for (key, value) in ledger.store().range(vec![], vec![0xff]).chain([(b"v".into(), vec![2])]) {
        records.insert(key, value).unwrap();
    }
    database.persist(PersistMode::SyncAll).unwrap();
    ledger
}

#[tokio::test]
async fn an_old_store_opens_whole_wherever_its_conversion_was_cut_short() {
    for leftover in [None, Some("ledger"), Some("ledger.converted")] {
        let folder = TempDir::new().unwrap();
        let (path, mut old) = (|name| folder.path().join(name), write_old_store(folder.path()));
        if let Some(name) = leftover {
            assert_eq!(read_blocks(folder.path()).unwrap().count(), 3);
            fs::remove_file(path("ledger")).unwrap();
            write_old_store(folder.path());
            fs::rename(path("ledger"), path(name)).unwrap();
        }
        let chain = Chain::start(config(&folder)).await;
        assert_eq!(chain.control.mine(1).await.unwrap(), old.mine(1));
        let chain = chain.restart().await;
        for owner in [1, 2].map(|it| key(it).public()) {
            assert_eq!(chain.client.coins(&owner).await.unwrap(), old.coins(&owner));
        }
        assert!(path("ledger").is_file(), "an old release would start an empty chain");
        assert!(!path("ledger.converted").exists());
    }
}

async fn assert_refused_and_left_as_it_is(damage: impl FnOnce(&mut [u8])) {
    let folder = TempDir::new().unwrap();
    write_old_store(folder.path());
    let journal = folder.path().join("ledger/0.jnl");
    let mut damaged = fs::read(&journal).unwrap();
    damage(&mut damaged);
    fs::write(&journal, &damaged).unwrap();
    let refusal = Server::start(config(&folder)).await.err().expect("blocks are dropped");
    assert!(format!("{refusal:#}").contains("is damaged"), "{refusal:#}");
    assert!(fs::read(&journal).unwrap() == damaged);
}

#[tokio::test]
async fn a_damaged_old_store_is_refused_and_left_as_it_is() {
    assert_refused_and_left_as_it_is(|journal| journal[1024..1536].fill(0)).await;
}

/// It would hide every later write of the same key, such as the tip's.
#[tokio::test]
async fn an_old_store_with_a_raised_sequence_number_is_refused() {
    // A write begins with a tag, a count of four bytes, and its number.
    assert_refused_and_left_as_it_is(|journal| journal[6] ^= 1).await;
}
