//! Mistakes that need no running cluster.

use std::fs;
use std::net::TcpListener;

use tallyfern_chain::{ChainError, Refusal, Rejection};
use tallyfern_lab::cluster::{Cluster, Shape};
use tallyfern_lab::script::World;

use crate::rig::Shell;

const WALLET: &str = "tallyfern-data/wallets/default.wallet";

/// A wallet without a channel, of a cluster that never starts. The cluster keeps its ports.
pub async fn lone_wallet(shell: &Shell) -> Cluster {
    let (dir, shape) = (shell.path("tallyfern-data"), Shape::from(&World::new(1)));
    let cluster = Cluster::create(&dir, shape, "never started".as_ref()).await.unwrap();
    shell.fails("wallet new", 1, "run `new` again");
    cluster
}

#[test]
fn a_missing_wallet_or_cluster_is_named_and_nothing_is_made() {
    let shell = Shell::new();
    shell.fails("wallet new", 1, "run `tallyfern up` first");
    for command in ["invoice", "words", "sync", "balance", "history", "deposit", "leave", "close"] {
        shell.fails(&format!("wallet {command} -w alice"), 1, "alice.wallet does not exist");
    }
    let restore = |words| shell.feed("wallet restore", words).unwrap_err();
    assert!(restore("legal winner thnak year").contains("word 3, \"thnak\", is mistyped"));
    assert!(restore("").contains("12 words, and 0 were given"));
    shell.fails("wallet withdraw 5 bcrt1pnowhere", 2, "mistyped");
    shell.fails("up --replicas 2", 1, "replicas");
    shell.fails("up --towers 3", 1, "groups of four or five");
    assert_eq!(shell.path("").read_dir().unwrap().count(), 0);
}

#[test]
fn words_that_lack_their_quotes_are_refused_with_that_advice() {
    let shell = Shell::new();
    shell.fails("wallet pay TALLY1QY 6GKRQ7QY KJNK9Q09 2500", 2, "in quotes if it has spaces");
    shell.fails("wallet pay tally1qy 2500 --memo hot tea", 2, "Put quotes around");
}

#[test]
fn an_error_names_its_cause_once() {
    let cause = Rejection::MempoolFull;
    let error = anyhow::Error::from(ChainError::from(Refusal::from(cause.clone())));
    assert_eq!(format!("{error:#}"), format!("the chain refused: {cause}"));
}

#[tokio::test]
async fn a_damaged_wallet_is_named_and_never_replaced() {
    let shell = Shell::new();
    let _cluster = lone_wallet(&shell).await;
    let (good, words) = (fs::read(shell.path(WALLET)).unwrap(), shell.ok("wallet words"));
    let name = b"directory";
    let mut flipped = good.clone();
    // The row's value follows its name.
    flipped[good.windows(name.len()).position(|bytes| bytes == name).unwrap() + 50] ^= 1;
    let mut newer = good.clone();
    const USER_VERSION_LAST_BYTE: usize = 63;
    newer[USER_VERSION_LAST_BYTE] = 9;
    for (bytes, cause) in [
        (&flipped[..], "is damaged: a checksum"),
        (&good[..good.len() / 2], "is damaged"),
        (&newer[..], "format version 9"),
        (b"a shopping list", "is not a wallet"),
    ] {
        fs::write(shell.path(WALLET), bytes).unwrap();
        for command in ["balance", "sync", "new"] {
            shell.fails(&format!("wallet {command}"), 1, cause);
        }
        assert_eq!(fs::read(shell.path(WALLET)).unwrap(), bytes);
    }
    fs::write(shell.path(WALLET), good).unwrap();
    assert_eq!(shell.ok("wallet words"), words);
    assert_eq!(shell.balance("default")["status"], "no_channel");
}

#[tokio::test]
async fn a_changed_directory_makes_no_wallet() {
    let shell = Shell::new();
    let cluster = lone_wallet(&shell).await;
    let text = fs::read_to_string(cluster.folder().directory()).unwrap();
    fs::write(shell.path("changed.toml"), text.replace("base = 1", "base = 0")).unwrap();
    shell.fails("wallet new -w ./w --directory changed.toml", 1, "changed after it was signed");
    assert!(!shell.path("w").exists());
}

#[tokio::test]
async fn a_closed_pipe_is_no_error() {
    let shell = Shell::new();
    let _cluster = lone_wallet(&shell).await;
    for line in ["generate", "wallet balance", "wallet history", "wallet deposit --offline"] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let mut command = shell.command(line);
        let status = command.stdout(writer.try_clone().unwrap()).stderr(writer).status().unwrap();
        assert!(status.success(), "{line}: {status}");
    }
}

#[test]
fn a_node_names_a_broken_config_and_a_port_in_use() {
    let shell = Shell::new();
    fs::write(shell.path("broken.toml"), "\nlisten = 7\n").unwrap();
    for node in ["chain", "relay", "tower"] {
        shell.fails(&format!("{node} --config absent.toml"), 1, "absent.toml: No such file");
        shell.fails(&format!("{node} --config broken.toml"), 1, "broken.toml: line 2");
    }
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let config = format!("listen = '{}'\ndata_dir = 'chain'", taken.local_addr().unwrap());
    fs::write(shell.path("chain.toml"), config).unwrap();
    shell.fails("chain --config chain.toml", 1, "in use");
}

#[test]
fn the_lab_keeps_exit_code_1_for_violations() {
    let shell = Shell::new();
    shell.fails("audit nowhere", 2, "script.jsonl");
    fs::write(shell.path("s"), "{\"world\": {\"phones\": 2}}\n{\"t\": 0, \"op\": \"fly\"}")
        .unwrap();
    shell.fails("run s --out out", 2, "line 2");
    shell.fails("generate --phones 0", 2, "phones");
}
