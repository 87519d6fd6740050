//! Towers as processes, on real sockets and disks.

#[path = "../support/mod.rs"]
mod support;
#[allow(dead_code, reason = "a part of it is used")]
#[path = "../../../simchain/tests/chain/txs.rs"]
mod txs;

mod configs;
mod crashes;
mod disks;
mod faults;
mod gates;
mod grants;
mod stalls;
mod strangers;

use support::phone::{BALANCES, Channel};
use support::sockets::{Site, until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "the other tests run this as their tower"]
async fn tower_process() {
    support::sockets::become_tower_if_asked().await;
}

async fn site(towers: usize) -> Site {
    Site::new(&std::env::temp_dir(), towers, 150).await
}

/// Mines one block, once a penalty waits for it.
async fn expect_penalty(site: &Site, channel: &Channel) {
    until("a penalty is offered", async || site.control.mempool_len().await.unwrap() > 0).await;
    site.control.mine(1).await.unwrap();
    let coins = site.chain.coins(&channel.phone_key()).await.unwrap();
    assert!(coins.iter().map(|coin| coin.amount).sum::<u64>() > BALANCES);
}
