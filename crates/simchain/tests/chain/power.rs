//! The chain's disk after a power cut.

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;

use bitcoin::ScriptBuf;
use tallyfern_chain::{ChainClient, ChainControl};
use tallyfern_simchain::{Config, Server, read_blocks};
use tallyfern_wire::crypto::digest;

use crate::txs::*;

const PAGE: usize = 4096;

fn written_bytes(journal: &[u8]) -> usize {
    journal.iter().rposition(|&byte| byte != 0).unwrap() + 1
}

/// Every write ends in the same four bytes.
fn last_write_start(journal: &[u8]) -> usize {
    let (rest, trailer) = journal[..written_bytes(journal)].split_last_chunk::<4>().unwrap();
    rest.windows(4).rposition(|it| it == trailer).unwrap() + 4
}

/// Until an fsync returns, a disk may have any of its pages and lack any other. The block has
/// transactions of 9 kB, as a large sweep is, so that a page can lie within one.
#[tokio::test]
async fn the_chain_starts_whichever_page_its_last_write_lacks() {
    let folder = tempfile::tempdir().unwrap();
    let config = |name: &str| Config {
        control: Some("127.0.0.1:0".into()),
        block_ms: 3_600_000,
        ..Config::new("127.0.0.1:0", folder.path().join(name))
    };
    let journal = |name: &str| folder.path().join(name).join("ledger/0.jnl");
    let server = Server::start(config("whole")).await.unwrap();
    let client = ChainClient::new(server.address().to_string());
    let control = ChainControl::new(server.control_address().unwrap().to_string());
    let (owner, amount) = (key(1), 10 * COIN);
    let coins = client.faucet(vec![(owner.public(), amount); 3]).await.unwrap();
    control.mine(1).await.unwrap();
    let pays = |coin| {
        let mut tx = spend(&[coin], COIN);
        tx.output.push(pay(
            ScriptBuf::from_bytes(
                [0x6a].into_iter().chain(rand::random_iter().take(9000)).collect(),
            ),
            0,
        ));
        vec![sign(tx, &owner, amount)]
    };
    client.broadcast(coins.into_iter().map(pays).collect()).await.unwrap();
    let before = fs::read(journal("whole")).unwrap();
    control.mine(1).await.unwrap();
    server.stop().await;
    // The power fails in the block's write, so the write that follows its fsync is never made.
    let mut after = fs::read(journal("whole")).unwrap();
    let receipt = last_write_start(&after);
    let acknowledged = after[..written_bytes(&after)].to_vec();
    after[receipt..].fill(0);
    fs::write(journal("whole"), &after).unwrap();

    let pages = before.chunks(PAGE).zip(after.chunks(PAGE)).enumerate();
    let written = Vec::from_iter(pages.filter(|(_, (old, new))| old != new));
    let mut refusals = Vec::new();
    let change_copy = |name: &str, bytes: &[u8], at: usize| {
        let paths = ["whole", name].map(|it| folder.path().join(it));
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
        let file = fs::File::options().write(true).open(journal(name)).unwrap();
        file.write_all_at(bytes, at as u64).unwrap();
    };
    for &(page, (old, _)) in &written {
        let name = format!("torn-{page}");
        change_copy(&name, old, page * PAGE);
        match Server::start(config(&name)).await {
            Ok(server) => {
                server.stop().await;
                let blocks = read_blocks(&folder.path().join(name)).unwrap();
                assert_eq!(blocks.map(Result::unwrap).count(), 1, "only the torn block is lost");
            }
            Err(error) => refusals.push(error.root_cause().to_string()),
        }
    }
    assert!(refusals.is_empty(), "of {} torn writes: {refusals:#?}", written.len());

    // A changed byte is no tear, whether or not the block's receipt follows.
    let at = written[written.len() - 2].0 * PAGE;
    for (name, end) in [("changed", acknowledged.len()), ("changed-with-no-receipt", receipt)] {
        change_copy(name, &[&[!after[at]], &acknowledged[at + 1..end]].concat(), at);
        let found = fs::read(journal(name)).unwrap();
        assert!(Server::start(config(name)).await.is_err());
        assert!(fs::read(journal(name)).unwrap() == found);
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

/// The block was acknowledged long before its sector went blank. Each sector is tried in turn, those
/// of earlier writes too: the chain has both blocks, or is refused and left as it was.
#[tokio::test]
async fn a_zeroed_sector_does_not_silently_drop_the_last_block() {
    let folder = tempfile::tempdir().unwrap();
    let config = || Config {
        control: Some("127.0.0.1:0".into()),
        block_ms: 3_600_000,
        ..Config::new("127.0.0.1:0", folder.path())
    };
    let server = Server::start(config()).await.unwrap();
    let client = ChainClient::new(server.address().to_string());
    let control = ChainControl::new(server.control_address().unwrap().to_string());
    let (owner, amount) = (key(1), 10 * COIN);
    let coins = client.faucet(vec![(owner.public(), amount)]).await.unwrap();
    control.mine(1).await.unwrap();
    let mut tx = spend(&coins, COIN);
    let noise = (0..300u32).flat_map(|it| digest("noise", &[&it.to_le_bytes()]));
    tx.output.push(pay(ScriptBuf::from_bytes([0x6a].into_iter().chain(noise).collect()), 0));
    client.broadcast(vec![vec![sign(tx, &owner, amount)]]).await.unwrap();
    control.mine(1).await.unwrap();
    server.stop().await;

    let journal = folder.path().join("ledger/0.jnl");
    let mut whole = fs::read(&journal).unwrap();
    whole.truncate(written_bytes(&whole).next_multiple_of(PAGE));
    let receipt = last_write_start(&whole);
    let small = (0..whole.len()).step_by(512).map(|at| (at, 512));
    let large = (0..whole.len()).step_by(PAGE).map(|at| (at, PAGE));
    for (at, bytes) in small.chain(large) {
        let mut damaged = whole.clone();
        damaged[at..at + bytes].fill(0);
        fs::write(&journal, &damaged).unwrap();
        match Server::start(config()).await {
            Ok(server) => {
                server.stop().await;
                let blocks = read_blocks(folder.path()).unwrap().count();
                assert_eq!(blocks, 2, "the block is dropped in silence, for byte {at}");
            }
            Err(error) => {
                assert!(format!("{error:#}").contains("it is damaged"), "{error:#}");
                assert!(at < receipt, "a torn receipt keeps the chain from starting");
                assert!(fs::read(&journal).unwrap() == damaged);
            }
        }
    }
}
