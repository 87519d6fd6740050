//! The chain's disk after a kill or a power cut. `tallyfern-disk` tests torn writes and damage.

use std::fs;

use tallyfern_chain::{Cursor, MAX_FAUCET_OUTPUTS};
use tallyfern_simchain::{Config, Ledger, MemoryStore, Params, Read, Server, Store, Writes};

use crate::txs::*;

/// Keeps what a kill would have left after each write.
#[derive(Default)]
struct Recording {
    now: MemoryStore,
    earlier: Vec<MemoryStore>,
}

impl Read for Recording {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.now.get(key)
    }

    fn range(&self, from: Vec<u8>, to: Vec<u8>) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
        self.now.range(from, to)
    }

    fn report_damage(&self, cause: &dyn std::fmt::Display) {
        panic!("{cause}");
    }
}

impl Store for Recording {
    fn commit(&mut self, writes: Writes) {
        self.earlier.push(self.now.clone());
        self.now.commit(writes);
    }
}

#[test]
fn a_large_block_is_the_same_after_whichever_piece_its_miner_is_killed() {
    let (mut ledger, owner) = (Ledger::open(Recording::default(), Params::default()), key(1));
    for _ in 0..4 {
        let coins = ledger.faucet(&vec![(owner.public(), COIN); MAX_FAUCET_OUTPUTS]).unwrap();
        ledger.submit(sign(spend(&coins[..1], 1000), &owner, COIN)).unwrap();
    }
    let writes_before = ledger.store().earlier.len();
    ledger.mine(1);
    let unfinished = &ledger.store().earlier[writes_before + 1..];
    assert!(unfinished.len() > 1, "it is not written in pieces");
    for store in unfinished {
        let heir = Ledger::open(store.clone(), Params::default());
        assert_ne!(heir.tip(), Cursor::genesis());
        assert!(
            heir.store().range(vec![], vec![0xff]).eq(ledger.store().range(vec![], vec![0xff]))
        );
    }
}

/// fjall makes this file first, and cannot make it twice.
#[tokio::test]
async fn the_chain_starts_after_a_kill_in_its_first_start() {
    let folder = tempfile::tempdir().unwrap();
    fs::create_dir_all(folder.path().join("ledger/keyspaces")).unwrap();
    fs::write(folder.path().join("ledger/0.jnl"), []).unwrap();
    let started = Server::start(Config::new("127.0.0.1:0", folder.path())).await;
    started.expect("its half-made store is in the way").stop().await;
}
