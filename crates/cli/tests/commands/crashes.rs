//! Wallets and clusters that are stopped at bad moments.

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tallyfern_lab::cluster::{Cluster, Shape};
use tallyfern_lab::script::World;

use crate::rig::{SMALL_CLUSTER, Shell, assert_all_end, command_line, eventually};

#[tokio::test]
async fn a_restarted_cluster_keeps_what_it_held_and_takes_what_was_queued_meanwhile() {
    let shell = Shell::new();
    let up = shell.up("--block-ms 200");
    shell.fails("up", 1, "already running");
    let bob = shell.alice_and_bob();
    assert!(shell.ok(&format!("wallet pay -w alice {bob} 100")).contains("saved"));
    let nodes = up.children();
    assert!(up.stop(Signal::TERM).success());
    assert_all_end(&nodes);
    // Another program gets the numbers of its ports meanwhile, unless one has them already.
    let _strangers = Vec::from_iter(shell.directory().towers.iter().map(|tower| {
        let port = tower.address.parse::<SocketAddr>().unwrap().port();
        // Unlike a listener, it cannot share a port that another test has reserved.
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], port).into()).map(|()| socket)
    }));

    let queued = shell.ok(&format!("wallet pay -w alice {bob} 20"));
    assert!(queued.contains("in the outbox") && queued.contains("no answer from relay-0"));
    assert!(shell.ok(&format!("wallet pay -w alice {bob} 3 --offline")).contains("in the outbox"));
    shell.fails("wallet sync -w bob --wait 1", 1, "no answer from relay-1");
    shell.fails("wallet new -w carol", 1, "no answer from the chain");
    shell.fails("up --relays 3", 1, "made with --relays 2");

    let up = shell.up("");
    shell.sync_until("alice", |_| true);
    let nodes = up.children();
    up.stop(Signal::KILL);
    assert_all_end(&nodes);

    let _up = shell.up("");
    shell.sync_until("bob", |balance| balance["spendable"] == 1_000_123);
    shell.sync_until("alice", |balance| balance["sending"] == 0);
    assert_eq!(shell.statuses("alice"), ["delivered"; 3]);
    assert!(shell.ok("wallet new -w carol --wait 90").contains("Carrying on"));
}

#[test]
fn wallets_killed_in_mid_payment_pay_and_are_paid_exactly_once() {
    const PAYMENTS: u64 = 24;
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    for id in 0..PAYMENTS {
        let pay = format!("wallet pay -w alice {bob} 100 --id {id} --wait 90");
        for line in [&pay, "wallet sync -w bob"] {
            let mut running = shell.start(line);
            // "queued" and "Collecting" come with the first write.
            running.read_until(if line == pay { "queued" } else { "" });
            std::thread::sleep(Duration::from_micros(id * id * 40));
            running.stop(Signal::KILL);
        }
        shell.ok(&pay);
    }
    shell.sync_until("bob", |balance| balance["spendable"] == 1_000_000 + 100 * PAYMENTS);
    let alice = shell.sync_until("alice", |balance| balance["sending"] == 0);
    let fee = shell.payments("alice")[0]["fee"].as_u64().unwrap();
    assert_eq!(alice["spendable"], 1_000_000 - (100 + fee) * PAYMENTS);
    assert_eq!(shell.statuses("alice"), ["delivered"; PAYMENTS as usize]);
    assert_eq!(shell.statuses("bob"), ["received"; PAYMENTS as usize]);
}

#[test]
fn a_new_wallet_that_is_killed_at_any_step_carries_on() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    std::thread::scope(|scope| {
        for delay_ms in [0, 5, 10, 20, 80, 160, 240, 320, 400, 500] {
            let (shell, new) = (&shell, format!("wallet new -w w{delay_ms} --wait 90"));
            scope.spawn(move || {
                let running = shell.start(&new);
                std::thread::sleep(Duration::from_millis(delay_ms));
                running.stop(Signal::KILL);
                // It fails only if the first one had finished.
                let again = shell.command(&new).output().unwrap();
                let balance = shell.balance(&format!("w{delay_ms}"));
                assert_eq!(balance["spendable"], 1_000_000, "{again:?}");
            });
        }
    });
}

#[test]
fn up_restarts_a_node_that_dies_and_names_a_port_in_use_or_a_broken_config() {
    let shell = Shell::new();
    let up = shell.up(SMALL_CLUSTER);
    let tower = || up.children().into_iter().find(|&id| command_line(id).contains("tower-1"));
    let first = tower().unwrap();
    kill_process(Pid::from_raw(first).unwrap(), Signal::KILL).unwrap();
    eventually(|| tower().filter(|&id| id != first).ok_or("no new tower".into()));
    assert!(up.stop(Signal::INT).success());

    let directory = shell.directory();
    let address = &directory.towers[0].address;
    let taken = TcpListener::bind(address).unwrap();
    shell.fails("up", 1, address);
    shell.fails("tower --config tallyfern-data/config/tower-0.toml", 1, "in use");
    drop(taken);

    let config = shell.path("tallyfern-data/config/relay-1.0.toml");
    let good = fs::read_to_string(&config).unwrap();
    fs::write(&config, format!("colour = 3\n{good}")).unwrap();
    shell.fails("up", 1, "relay-1.0.toml: line 1: unknown field `colour`");
    fs::write(&config, format!("\u{feff}{}", good.replace('\n', "\r\n"))).unwrap();
    shell.up("");
}

#[tokio::test]
async fn a_first_up_that_is_cut_short_can_be_repeated() {
    let shell = Shell::new();
    let dir = shell.path("tallyfern-data");
    // Ends it at its last write, as a kill would.
    fs::create_dir_all(dir.join("cluster.next")).unwrap();
    shell.fails(&format!("up {SMALL_CLUSTER}"), 1, "cannot write");
    fs::remove_dir(dir.join("cluster.next")).unwrap();
    Cluster::create(&dir, Shape::from(&World::new(1)), "never started".as_ref()).await.unwrap();
}
