//! An operator's command says that it is done only when it is, and answers only what it knows.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, ToSocketAddrs};

use tallyfern_deploy::Node;
use tallyfern_deploy::deployment::Deployment;
use tallyfern_wire::RelayId;

use crate::deploying::status;
use crate::hosts::Machines;
use crate::month::bank;
use crate::old_disks::{control_chain, on_some_host};
use crate::rig::{Rehearsal, eventually};

const SMALL: &str = "--block-ms 200 --relays 1 --replicas 1";

#[test]
fn a_fee_cut_that_is_cut_short_and_taken_back_is_not_honoured() {
    let shell = Rehearsal::start(SMALL);
    let fee = |rate| format!("deploy fee relay-0 {rate} --key signing.key");
    shell.start(&fee("--base 0 --ppm 0")).read_until("Taking directory");
    shell.ok(&fee("--base 1 --ppm 1000 --grace-days 0"));
    assert!(shell.directory().treasury.honoured.is_empty());
}

#[tokio::test]
async fn a_withdrawal_that_was_replaced_names_the_one_in_its_place() {
    let shell = Rehearsal::start(SMALL);
    let control = control_chain(&shell);
    let withdraw = |id, rest| {
        format!("deploy withdraw relay-0 {id} {} --id {id} --key signing.key {rest}", bank())
    };
    // No flood keeps the faucet's coin out, so that is spent first.
    shell.ok(&withdraw(50, ""));
    control.set_block_txs(10).await.unwrap();
    control.flood(20, 10_000, 500.0).await.unwrap();
    for (id, rest) in [(100, ""), (200, "--replace")] {
        shell.start(&withdraw(id, rest)).read_until("is ordered");
    }
    shell.ok("deploy apply");
    let said = shell.feed(&withdraw(100, "--wait 5"), "").unwrap_err();
    assert!(
        said.contains("withdrawal 200 has replaced it") && !said.contains("is ordered"),
        "{said}"
    );
}

#[test]
fn a_forced_stop_stops_what_it_reaches_and_names_the_rest() {
    let machines = Machines::plan("--block-ms 300");
    machines.deploy("apply chain");
    std::fs::write(machines.path(1, "dead"), "").unwrap();
    machines.shell.fails(&Machines::line("stop --force"), 1, &machines.names[1]);
    for host in [0, 2] {
        let asked = format!("systemctl is-active tallyfern-chain.{host}.service");
        assert!(!machines.run(host, &asked), "chain.{host} still runs");
    }
}

#[test]
fn a_receipt_from_before_the_upgrade_outlasts_each_disk_in_turn() {
    let machines = Machines::of_0_6_2();
    let shell = &machines.shell;
    // As 0.6.2 noted a delivery at block 9.
    let receipt = [[0xab; 8], [1, 0, 9, 0, 0, 0, 0, 0]].concat();
    std::fs::write(machines.path(1, "root/data/relay-0.1/receipts"), &receipt).unwrap();
    machines.deploy("apply --move-cutoffs");
    // As 0.7.0 left it, whose nodes are only restarted.
    std::fs::write(machines.path(1, "root/data/relay-0.1/receipts.old"), receipt).unwrap();
    machines.deploy("restart relay-0.0");
    assert!(machines.path(0, "root/data/relay-0.0/receipts.old.1").exists());
    for host in [1, 0, 2] {
        eventually(|| shell.feed(&Machines::line(&format!("stop relay-0.{host}")), ""));
        std::fs::remove_dir_all(machines.path(host, &format!("root/data/relay-0.{host}"))).unwrap();
        assert!(shell.ok("payment abab-abab-abab-abab").contains("was delivered at block 9"));
        // The silent replica may have a file that was never copied.
        shell.fails("payment 0000-0000-0000-0000", 2, "");
        machines.deploy(&format!("start relay-0.{host}"));
    }
}

fn answer_as_release(version: &str, admin: impl ToSocketAddrs) {
    let status = serde_json::json!({
        "version": version, "run": 1, "uptime_ms": 1, "disk": {"free_bytes": 1, "total_bytes": 1},
        "role": "chain", "height": 0, "mempool_txs": 0, "fee_rate": 1,
    });
    answer_with(admin, move || status.clone());
}

/// Stands in for a node's admin interface.
pub fn answer_with(
    admin: impl ToSocketAddrs,
    status: impl Fn() -> serde_json::Value + Send + 'static,
) {
    let listener = TcpListener::bind(admin).unwrap();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            write!(stream, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{}", status()).ok();
        }
    });
}

#[test]
fn no_host_is_upgraded_and_no_node_restarted_while_a_replica_of_0_8_0_runs() {
    let machines = Machines::plan("--block-ms 300");
    let host = &machines.names[machines.shell.place_of("relay-0.1", &machines.names)];
    let config = format!("tallyfern-data/hosts/{host}/config/relay-0.1.toml");
    let admin = tallyfern_relay::Config::read(machines.shell.path(&config)).unwrap().admin;
    answer_as_release("0.8.0", admin.listen);
    for line in [&format!("apply {}", machines.names[0]), "apply", "restart"] {
        for words in ["relay-0.1 runs 0.8.0", "Run `tallyfern deploy stop --force`"] {
            machines.shell.fails(&Machines::line(line), 1, words);
        }
    }
    assert!(!machines.path(0, "root/bin/tallyfern").exists());
}

#[test]
fn no_upgrade_begins_while_a_node_of_0_6_2_runs() {
    let machines = Machines::plan("--block-ms 300");
    let config = format!("tallyfern-data/hosts/{}/config/tower-0.toml", machines.names[0]);
    let admin = tallyfern_tower::Config::read(machines.shell.path(&config)).unwrap().admin;
    answer_as_release("0.6.2", admin.listen);
    machines.shell.fails(&Machines::line("apply"), 1, "tower-0 runs 0.6.2");
    assert!(!machines.path(0, "root/bin/tallyfern").exists());
}

#[test]
fn one_follower_alone_does_not_speak_for_the_books() {
    let shell = Rehearsal::start("--block-ms 200 --relays 1");
    let leader = status(&shell)["relays"][0]["leader"].as_u64().unwrap();
    // This machine's list has lost the way to all but one follower.
    let mut list = shell.read("tallyfern-data/nodes.toml");
    let deployment = Deployment::open(&shell.path("tallyfern-data")).unwrap();
    let follower = Node::Replica(RelayId(0), (leader as u8 + 1) % 3);
    for node in deployment.nodes().into_iter().filter(|&it| it != follower) {
        list = list.replace(&deployment.addresses(node).2, &format!("{}:1", shell.host(2)));
    }
    std::fs::write(shell.path("tallyfern-data/nodes.toml"), list).unwrap();
    shell.fails("books", 2, "too few replicas of relay-0 answer");
}

#[test]
fn a_top_up_that_old_disks_lack_is_not_booked_as_a_fee() {
    let shell = Rehearsal::start(SMALL);
    shell.ok("wallet new -w alice --wait 90");
    let disk = on_some_host(&shell, "data/relay-0.0");
    shell.ok("deploy stop relay-0 --force");
    assert!(shell.command_of("cp").arg("-a").arg(&disk).arg("old").status().unwrap().success());
    shell.ok("deploy start");
    shell.ok("wallet new -w bob --balance 9000000 --wait 90");
    shell.ok(&format!("wallet pay -w bob {} 3000000 --wait 90", shell.invoice("alice")));
    shell.sync_until("alice", |it| it["spendable"] == 4_000_000);
    shell.ok("deploy stop relay-0 --force");
    std::fs::remove_dir_all(&disk)
        .and_then(|()| std::fs::rename(shell.path("old"), &disk))
        .unwrap();
    shell.fails("deploy start", 1, "relay-0 has old disks");
    let height = status(&shell)["chain"]["status"]["height"].as_u64();
    let period = eventually(|| {
        let printed = shell.command("books --json").output().unwrap().stdout;
        let mut books: serde_json::Value = serde_json::from_slice(&printed).unwrap();
        if books["height"].as_u64() >= height {
            Ok(books["period"].take())
        } else {
            Err(books.to_string())
        }
    });
    assert!(period["chain_fees"].as_i64() > Some(-100_000), "{period}");
    assert!(period["lost_coins"].as_i64().unwrap() < 0, "{period}");
}

#[test]
fn apply_and_status_say_that_a_restart_is_due_while_a_node_of_another_release_runs() {
    let machines = Machines::plan("--block-ms 300");
    let config = format!("tallyfern-data/hosts/{}/config/tower-0.toml", machines.names[0]);
    let admin = tallyfern_tower::Config::read(machines.shell.path(&config)).unwrap().admin;
    machines.deploy("apply chain");
    answer_as_release("0.9.99", admin.listen);
    assert!(machines.deploy("apply chain.1").contains("Some nodes still run 0.9.99"));
    assert!(machines.shell.feed("status", "").unwrap_err().contains("different releases"));
}

#[test]
fn an_apply_that_is_refused_while_an_old_release_runs_leaves_the_folder_to_that_release() {
    let machines = Machines::plan("--block-ms 300");
    let host = format!("tallyfern-data/hosts/{}", machines.names[0]);
    let config = machines.shell.path(&format!("{host}/config/tower-0.toml"));
    answer_as_release("0.6.2", tallyfern_tower::Config::read(config).unwrap().admin.listen);
    let sealed = machines.shell.path(&format!("{host}/deployment.sealed"));
    std::fs::remove_file(&sealed).unwrap();
    machines.shell.fails(&Machines::line("apply"), 1, "cannot work beside this release");
    assert!(!sealed.exists());
}
