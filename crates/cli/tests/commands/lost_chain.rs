//! No command starts a chain that lacks blocks, and no node follows one.

mod for_good;

use std::fs;

use crate::deploying::status;
use crate::hosts::Machines;
use crate::rig::eventually;

const DISKS: [&str; 3] = ["root/chain", "root/data/chain.1", "root/data/chain.2"];

#[test]
fn nodes_wait_beside_an_empty_chain_and_pay_once_its_disks_are_back() {
    let machines = Machines::plan("--block-ms 300");
    let shell = &machines.shell;
    machines.deploy("apply");
    let invoice = shell.alice_and_bob();
    shell.ok(&format!("wallet pay -w alice {invoice} 2500 --wait 90"));
    machines.deploy("stop --force");
    let swap = |host, from: &str, to: &str| {
        fs::rename(machines.path(host, from), machines.path(host, to)).unwrap()
    };
    for (host, disk) in DISKS.into_iter().enumerate() {
        swap(host, disk, "chain-away");
    }
    let relay_disks = ["relay-0.0", "relay-0.1", "relay-0.2"]
        .map(|node| (shell.place_of(node, &machines.names), format!("root/data/{node}")));
    for (host, disk) in &relay_disks {
        swap(*host, disk, "relay-away");
    }
    fs::rename(shell.path("tallyfern-data/directory.toml"), shell.path("published")).unwrap();
    shell.fails(&Machines::line("start chain"), 1, "this network has run");

    // The hosts boot without the chain's disks.
    for (host, disk) in relay_disks {
        swap(host, "relay-away", &disk);
        machines.each_unit(host, "start");
    }
    eventually(|| {
        let status = status(shell).to_string();
        let is_told = status.contains("the chain lacks blocks")
            && status.matches("\"chain_lacks_blocks\":true").count() >= 5;
        if is_told { Ok(()) } else { Err(status) }
    });
    assert_eq!(status(shell)["service"]["paid"], "nobody");
    for name in ["alice", "bob"] {
        shell.feed(&format!("wallet sync -w {name} --wait 2"), "").unwrap_err();
    }

    machines.deploy("stop --force chain");
    for (host, disk) in DISKS.into_iter().enumerate() {
        fs::remove_dir_all(machines.path(host, disk)).unwrap();
        swap(host, "chain-away", disk);
    }
    machines.deploy("apply");
    shell.sync_until("bob", |it| it["spendable"] == 1_002_500);
    shell.sync_until("alice", |it| it["status"] == "open" && it["sending"] == 0);
    eventually(|| shell.feed("books", "").and(shell.feed("status", "")));
}

#[test]
fn the_disks_of_an_upgrade_that_was_called_off_do_not_join_the_next() {
    let machines = Machines::of_0_6_2();
    let sh = |script| {
        assert!(machines.shell.command_of("sh").args(["-ec", script]).status().unwrap().success())
    };
    sh("mkdir backup; cp -a tallyfern-data machines backup");
    machines.deploy("replicate-chain --key signing.key");
    machines.deploy("apply chain --move-cutoffs");
    machines.deploy("stop --force");
    sh("for it in machines/*/root/data/chain.*; do mv $it backup/$it; done
        rm -r tallyfern-data machines; mv backup/* .");

    machines.deploy("replicate-chain --key signing.key");
    machines.shell.fails(
        &Machines::line("apply --move-cutoffs --wait 5"),
        1,
        "the chain has no leader",
    );
    for host in [1, 2] {
        let log = machines.path(host, &format!("run/tallyfern-chain.{host}.service.log"));
        eventually(|| match fs::read_to_string(&log).unwrap() {
            said if said.contains("another") => Ok(()),
            said => Err(said),
        });
    }
    eventually(|| {
        let said = machines.shell.feed("status", "").unwrap_or_else(|said| said);
        let explained = said.matches("as its disk is not its own").count();
        if explained == 2 && !said.contains("is down or cut") { Ok(()) } else { Err(said) }
    });
    // Each replica ends once its disk is gone.
    for host in [1, 2] {
        fs::remove_dir_all(machines.path(host, DISKS[host])).unwrap();
    }
    machines.deploy("apply");
    machines.shell.sync_until("bob", |it| it["spendable"] == 1_002_500);
}
