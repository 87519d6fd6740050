//! No command stops what serves, and a repeat of `apply` ends in the plan.

mod fleet;
mod seeded;

use std::fs::File;

use self::fleet::Fleet;
use crate::deploying::status;
use crate::rig::{Rehearsal, Running, eventually};

#[test]
fn a_move_waits_while_a_mates_host_is_dead_and_ends_once_that_is_back() {
    let fleet = Fleet::start(1);
    let (home, mate) = (fleet.host_of("relay-0.1"), fleet.host_of("relay-0.2"));
    fleet.ok(&format!("move-replica relay-0.1 {}", fleet.hosts[4]));
    fleet.power_off(&mate);
    for command in ["apply", "fee relay-0 --base 2 --ppm 1000"] {
        fleet.refuses(command, "relay-0.1 is to move, and cannot be spared");
    }
    fleet.ok(&format!("move-replica relay-0.1 {home}"));
    assert!(!fleet.ok("fee relay-0 --base 2 --ppm 1000").contains("tarting"));
    fleet.assert_serves();
    fleet.boot(&mate);
    eventually(|| fleet.deploy(&format!("move-replica relay-0.1 {}", fleet.hosts[4])));
    fleet.power_off(&mate);

    // The host is back, and the mate cannot start, as another process has its disk.
    let disk = File::open(fleet.path(&mate, "root/data/relay-0.2/lock")).unwrap();
    disk.lock().unwrap();
    fleet.boot(&mate);
    fleet.refuses(
        "apply --wait 8",
        "cannot be spared, and was left alone, as relay-0.2 does not answer",
    );
    fleet.assert_serves();

    disk.unlock().unwrap();
    fleet.ok("apply");
    fleet.assert_is_as_planned();
    fleet.assert_serves();
}

#[test]
fn a_leader_that_only_its_mates_reach_is_not_cut_off_by_a_rotation_and_can_be_moved() {
    let fleet = Fleet::start(1);
    let old = fleet.host_of("relay-0.0");
    // An election goes to the lowest index.
    eventually(|| match status(&fleet.shell)["relays"][0]["leader"].as_u64() {
        Some(0) => Ok(()),
        other => {
            Err(format!("{:?}", other.map(|it| fleet.deploy(&format!("restart relay-0.{it}")))))
        }
    });
    // The operator now looks for its admin ports where they are not.
    fleet.ok(&format!("host {old} {}", tallyfern_net::own_loopback()));
    fleet.end_logins(&old);
    fleet.kill(&old, |it| it != "relay-0.0");
    // On a busy machine the lead can move, and the rotation may then go through.
    fleet.deploy("rotate relay-0 --wait 3").ok();
    fleet.assert_serves();

    fleet.ok(&format!("move-replica relay-0.0 {}", fleet.hosts[4]));
    fleet.refuses("apply", "must get the change later");
    eventually(|| {
        let relay = status(&fleet.shell)["relays"][0].take();
        (relay["slack"] == 1).then_some(()).ok_or(relay.to_string())
    });
    fleet.assert_serves();
}

#[test]
fn every_host_has_a_new_key_before_the_first_has_its_directory() {
    let fleet = Fleet::start(1);
    let hosts = [0, 1, 2].map(|it| fleet.host_of(&format!("relay-0.{it}")));
    let mut rotating = Running::of(&mut fleet.command("rotate relay-0"));
    rotating.read_until("Taking directory");
    rotating.read_until("Installing on");
    for (index, host) in hosts.iter().enumerate() {
        assert!(fleet.path(host, &format!("root/config/relay-0.{index}.keys")).exists());
    }
    rotating.succeeds();
}

#[test]
fn a_move_that_is_taken_back_and_one_that_a_change_of_fee_meets_are_carried_out_whole() {
    let shell = Rehearsal::start("--block-ms 300 --relays 1");
    let replica = || status(&shell)["relays"][0]["replicas"][1].take();
    let (home, new) = (replica()["host"].as_str().unwrap().to_owned(), shell.host(6));
    shell.ok(&format!("deploy host {new}"));
    let move_to =
        |host| shell.feed(&format!("deploy move-replica relay-0.1 {host} --key signing.key"), "");
    for (hosts, command) in [
        (&[&new, &home][..], "apply"),
        (&[&new], "fee relay-0 --base 2 --ppm 1000 --key signing.key"),
    ] {
        hosts.iter().for_each(|&host| drop(eventually(|| move_to(host))));
        shell.ok(&format!("deploy {command}"));
        eventually(|| shell.feed("status", ""));
    }
    assert_eq!(replica()["status"]["moves"], 3);
}
