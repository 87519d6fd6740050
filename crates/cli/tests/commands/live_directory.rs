//! The directory changes while the nodes run, and while some do not.

use std::collections::BTreeMap;
use std::fs;

use serde_json::Value;
use tallyfern_chain::KnownDirectory;
use tallyfern_deploy::deployment::Deployment;
use tallyfern_wire::directory::Directory;

use crate::deploying::{Phones, status};
use crate::hosts::Machines;
use crate::month::bank;
use crate::rig::{Rehearsal, Shell, eventually, new_id};

/// Of each relay's replica and each tower that answers.
fn of_servers(shell: &Shell, field: &str) -> BTreeMap<String, Value> {
    let status = status(shell);
    let members = |kind: &str, list: &'static str| {
        let families = status[kind].as_array().unwrap().iter();
        Vec::from_iter(families.flat_map(|it| it[list].as_array().unwrap().clone()))
    };
    let reports = [members("relays", "replicas"), members("groups", "towers")].concat();
    let answered = reports.into_iter().filter(|it| !it["status"].is_null());
    answered.map(|it| (it["node"].as_str().unwrap().into(), it["status"][field].clone())).collect()
}

#[track_caller]
fn await_serial(shell: &Shell, node: &str, serial: u32) {
    eventually(|| match of_servers(shell, "directory_serial").remove(node) {
        Some(found) if found == serial => Ok(()),
        found => Err(format!("{node} has {found:?}")),
    });
}

fn leader_of_relay_0(shell: &Shell) -> u64 {
    eventually(|| status(shell)["relays"][0]["leader"].as_u64().ok_or("no leader".into()))
}

/// Makes a directory file of this text the one that a rehearsal's host has installed.
fn install(shell: &Rehearsal, host: &str, signed: &str) {
    fs::write(shell.path(&format!("tallyfern-data/hosts/{host}/installed.toml")), signed).unwrap();
}

fn signed(shell: &Shell, directory: &Directory) -> String {
    let deployment = Deployment::open(&shell.path("tallyfern-data")).unwrap();
    directory.signed_toml(&deployment.signing_key(&shell.path("signing.key")).unwrap())
}

#[tokio::test]
async fn with_a_host_down_every_change_lands_with_no_restart_while_phones_pay() {
    let shell = Rehearsal::start("--block-ms 300");
    let (phones, dead) = (Phones::new(&shell), shell.host(2));
    let live = [3, 4, 5].map(|it| shell.host(it)).join(",");
    shell.ok(&format!("deploy stop {dead}"));
    let runs = of_servers(&shell, "run");
    phones.pay_during(|| {
        for command in [
            "fee relay-0 --base 0 --ppm 500",
            &format!("withdraw relay-1 5000 {} --id first", bank()),
            "rotate relay-0 tower-1",
        ] {
            let said = shell.ok(&format!("deploy {command} --key signing.key"));
            assert!(said.contains("Passed over") && !said.contains("tarting"), "{said}");
        }
        shell.ok(&format!("deploy add-relay --on {live} --key signing.key"));
        shell.ok("deploy apply relay-2");
    });
    let serial = Deployment::open(&shell.path("tallyfern-data")).unwrap().directory().serial;
    runs.keys().for_each(|node| await_serial(&shell, node, serial));
    assert!(
        of_servers(&shell, "run")
            .iter()
            .all(|(node, run)| runs.get(node).is_none_or(|it| it == run))
    );
    shell.ok("deploy apply");
    assert_eq!((phones.settle(), shell.force_closes().await), (0, 0));
}

#[test]
fn a_dead_host_keeps_no_key_from_the_others_and_its_replica_never_leads_without_it() {
    let machines = Machines::plan("--block-ms 300 --relays 1");
    let shell = &machines.shell;
    machines.deploy("apply");
    shell.ok("wallet new -w alice --wait 90");
    shell.ok("wallet new -w bob --wait 90");
    let pay = |total: u64| {
        shell.ok(&format!("wallet pay -w alice {} 5 {} --wait 90", shell.invoice("bob"), new_id()));
        shell.sync_until("bob", |it| it["spendable"] == total);
    };
    machines.each_unit(0, "stop");
    fs::write(machines.path(0, "dead"), "").unwrap();
    let runs = of_servers(shell, "run");
    machines.deploy("fee relay-0 --base 9 --ppm 1000 --key signing.key");
    machines.deploy("rotate relay-0 --key signing.key");
    assert_eq!(of_servers(shell, "run"), runs);
    pay(1_000_005);

    // Its towers get the directory from the chain. Its replica lacks the key.
    fs::remove_file(machines.path(0, "dead")).unwrap();
    machines.each_unit(0, "start");
    await_serial(shell, "tower-0", 4);
    eventually(|| match shell.feed("status", "") {
        Err(said) if said.contains("relay-0.0 refuses directory 4") => Ok(()),
        said => Err(format!("{said:?}")),
    });
    for total in [1_000_010, 1_000_015] {
        let leader = leader_of_relay_0(shell) as usize;
        assert_ne!(leader, 0);
        machines.run(leader, &format!("systemctl restart tallyfern-relay-0.{leader}.service"));
        pay(total);
    }
    let run = of_servers(shell, "run").remove("relay-0.0");
    machines.deploy("apply");
    assert_eq!(of_servers(shell, "run").remove("relay-0.0"), run);
}

#[test]
fn a_change_waits_for_apply_and_a_dead_host_only_makes_that_fail_in_the_end() {
    let machines = Machines::plan("--block-ms 300");
    machines.deploy("apply");
    machines.each_unit(2, "stop");
    fs::write(machines.path(2, "dead"), "").unwrap();
    machines.deploy("drain relay-1 --key signing.key");
    assert!(of_servers(&machines.shell, "directory_serial").values().all(|it| it == 0));
    machines.shell.fails(&Machines::line("apply"), 1, "must get the change later");
    assert!(of_servers(&machines.shell, "directory_serial").values().all(|it| it == 1));
    assert_eq!(machines.shell.directory().serial, 1);
    fs::remove_file(machines.path(2, "dead")).unwrap();
}

#[test]
fn no_failover_or_restart_brings_an_earlier_directory_back() {
    let shell = Rehearsal::start("--block-ms 300 --relays 1");
    let first = shell.read("tallyfern-data/directory.toml");
    shell.ok("deploy fee relay-0 --base 9 --ppm 1000 --key signing.key");
    shell.ok("deploy stop --force");
    // The chain is on the other three.
    install(&shell, &shell.host(5), &first);
    shell.ok("deploy start");
    let on_fourth = "tower-0 tower-1 tower-2 tower-3".split(' ').find(|it| {
        shell.path(&format!("tallyfern-data/hosts/{}/config/{it}.toml", shell.host(5))).exists()
    });
    await_serial(&shell, on_fourth.unwrap(), 1);

    shell.ok("deploy stop --force");
    (2..=5).for_each(|host| install(&shell, &shell.host(host), &first));
    shell.ok("deploy start");
    let serials = of_servers(&shell, "directory_serial");
    assert_eq!(serials[on_fourth.unwrap()], 1, "it has not kept the chain's");
    assert_eq!(serials[&format!("relay-0.{}", leader_of_relay_0(&shell))], 1);
}

#[test]
fn a_directory_that_does_not_follow_is_refused_and_reaches_no_host() {
    let shell = Rehearsal::start("--block-ms 300 --relays 1");
    let wrong = Directory { serial: 1, penalty_window: 900, ..shell.directory() };
    install(&shell, &shell.host(5), &signed(&shell, &wrong));
    eventually(|| match shell.feed("status", "") {
        Err(said) if said.contains("refuses directory 1: it has another block time") => Ok(()),
        said => Err(format!("{said:?}")),
    });
    install(&shell, &shell.host(5), &shell.read("tallyfern-data/directory.toml"));

    let plan = shell.read("tallyfern-data/deployment.toml");
    let mut deployment = {
        let slip = plan.replace("penalty_window = 1800", "penalty_window = 900");
        fs::write(shell.path("tallyfern-data/deployment.toml"), slip).unwrap();
        Deployment::open_even_if_outdated(&shell.path("tallyfern-data")).unwrap()
    };
    deployment
        .add_relay(&[], &deployment.signing_key(&shell.path("signing.key")).unwrap())
        .unwrap();
    drop(deployment);
    shell.fails("deploy apply", 1, "would refuse the directory, as it has another block time");
    let installed =
        |host| shell.read(&format!("tallyfern-data/hosts/{}/installed.toml", shell.host(host)));
    assert!((2..=5).all(|host| installed(host).contains("serial = 0")));
}

#[tokio::test]
async fn neither_an_old_file_nor_a_fork_takes_the_place_of_the_directory_that_nodes_have() {
    let shell = Rehearsal::start("--block-ms 300 --relays 1");
    let (first, first_text) = (shell.directory(), shell.read("tallyfern-data/directory.toml"));
    shell.ok("deploy fee relay-0 --base 9 --ppm 1000 --key signing.key");
    let latest = shell.directory();
    let assert_chain_has_latest = async || {
        let news = shell.chain().directory(KnownDirectory::of(&first)).await.unwrap();
        assert_eq!(news.expect("it has the old one").verified(None), Ok(&latest));
    };
    (2..=5).for_each(|host| install(&shell, &shell.host(host), &first_text));
    shell.ok("deploy restart chain");
    assert_chain_has_latest().await;

    let other = Directory { serial: 1, ..first.clone() }.following(&[first.as_forebear()]);
    let fork = Directory { serial: 2, ..first.clone() }.following(&[other.as_forebear()]);
    (2..=5).for_each(|host| install(&shell, &shell.host(host), &signed(&shell, &fork)));
    eventually(|| {
        let refusals = of_servers(&shell, "directory_refusal");
        let refuses = |it: &Value| it.as_str().is_some_and(|it| it.contains("lacks a change"));
        refusals.values().all(refuses).then_some(()).ok_or(format!("{refusals:?}"))
    });
    assert!(of_servers(&shell, "directory_serial").values().all(|it| it == 1));
    assert_chain_has_latest().await;
}
