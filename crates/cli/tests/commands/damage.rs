//! Replicas whose disks change behind their backs.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde_json::Value;
use tallyfern_replica::Batch;
use tallyfern_replica::store::{DiskStore, Store};

use crate::rig::{Rehearsal, eventually};

/// A new store's first write has used up the other file.
pub const LOG: &str = "1.wal";

fn data_dir(shell: &Rehearsal, node: &str) -> PathBuf {
    let hosts = fs::read_dir(shell.path("tallyfern-data/hosts")).unwrap();
    hosts.map(|host| host.unwrap().path().join("data").join(node)).find(|it| it.exists()).unwrap()
}

/// Puts a stopped replica's state into a table, as a busier one's would be.
fn flush(data_dir: &Path) {
    let (store, mut filler) = (DiskStore::open(data_dir).unwrap(), Batch::default());
    // They leave the channels in blocks that only a leader reads.
    let before_cursor = b"s\0\0\0\0\0\0\0\0e";
    filler.put(b"m".into(), vec![1; 1 << 20]);
    filler.put(before_cursor.into(), vec![1; 12 << 20]);
    store.write(&filler, true).unwrap();
}

pub fn flip(file: &Path, offset: u64) {
    let (file, mut byte) = (File::options().read(true).write(true).open(file).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[!byte[0]], offset).unwrap();
}

fn spoil_channels(data_dir: &Path) {
    let tables = fs::read_dir(data_dir.join("keyspaces/1/tables")).unwrap().map(Result::unwrap);
    flip(&tables.max_by_key(|it| it.metadata().unwrap().len()).unwrap().path(), 2 << 20);
}

fn wait_for_status(shell: &Rehearsal, words: &[&str]) {
    eventually(|| {
        let said = shell.feed("status", "").unwrap_or_else(|said| said);
        if words.iter().all(|it| said.contains(it)) { Ok(()) } else { Err(said) }
    });
}

fn leader(shell: &Rehearsal) -> u64 {
    let status: Value =
        serde_json::from_str(&eventually(|| shell.feed("status --json", ""))).unwrap();
    status["relays"][0]["leader"].as_u64().unwrap()
}

#[test]
fn each_replica_in_turn_finds_its_damage_and_refills_and_a_held_payment_is_delivered() {
    let shell = Rehearsal::start("--block-ms 200");
    let bob = shell.alice_and_bob();
    shell.ok(&format!("wallet pay -w alice {bob} 2500"));
    let [first, second, third] = [1, 2, 0].map({
        let leader = leader(&shell);
        move |place| format!("relay-0.{}", (leader + place) % 3)
    });
    let has_refilled = |node: &str| {
        wait_for_status(&shell, &[&format!("{node} has set aside 1 damaged store"), "All is well"]);
    };

    // A stopped follower's table.
    eventually(|| shell.feed(&format!("deploy stop {first}"), ""));
    flush(&data_dir(&shell, &first));
    spoil_channels(&data_dir(&shell, &first));
    shell.ok(&format!("deploy start {first}"));
    has_refilled(&first);

    // A running follower's log, while it cannot be spared.
    eventually(|| shell.feed(&format!("deploy stop {first}"), ""));
    flip(&data_dir(&shell, &second).join(LOG), 100);
    wait_for_status(&shell, &[&format!("{second} has a damaged store")]);
    shell.ok(&format!("wallet pay -w alice {bob} 7 --wait 90"));
    shell.ok(&format!("deploy start {first}"));
    has_refilled(&second);

    // The leader's. After that only copies are left.
    flip(&data_dir(&shell, &third).join(LOG), 100);
    has_refilled(&third);
    shell.sync_until("bob", |it| it["spendable"] == 1_002_507);
}

#[test]
fn a_replica_that_meets_damage_as_it_takes_over_gives_way_and_the_relay_serves() {
    let shell = Rehearsal::start("--block-ms 200 --relays 1");
    let leader = leader(&shell);
    // The lower index stands first.
    let heir = format!("relay-0.{}", u64::from(leader == 0));
    eventually(|| shell.feed(&format!("deploy stop {heir}"), ""));
    flush(&data_dir(&shell, &heir));
    shell.ok(&format!("deploy start {heir}"));
    eventually(|| shell.feed("status", ""));
    spoil_channels(&data_dir(&shell, &heir));
    shell.ok(&format!("deploy stop relay-0.{leader} --force"));
    shell.ok("wallet new -w alice --wait 90");
    wait_for_status(&shell, &[&format!("{heir} has a damaged store")]);
    shell.ok(&format!("deploy start relay-0.{leader}"));
    wait_for_status(&shell, &[&format!("{heir} has set aside 1 damaged store"), "All is well"]);
}

#[test]
fn an_only_replica_reports_its_damage_and_keeps_its_store() {
    let shell = Rehearsal::start("--block-ms 200 --relays 1 --replicas 1");
    let folder = data_dir(&shell, "relay-0.0");

    shell.ok("wallet new -w alice --wait 90");
    flip(&folder.join(LOG), 100);
    wait_for_status(&shell, &["relay-0.0 has a damaged store, and no other replica"]);
    shell.ok("deploy stop --force");
    shell.fails("deploy start", 1, "its store has been left as it is");
    flip(&folder.join(LOG), 100);
    shell.ok("deploy start");
    shell.sync_until("alice", |it| it["spendable"] == 1_000_000);
}

fn start_in_vain(shell: &Rehearsal, nodes: &[String; 2]) {
    shell.feed(&format!("deploy start {} --wait 3", nodes.join(" ")), "").unwrap_err();
    wait_for_status(shell, &["has the only copy", "deploy recover relay-0"]);
    shell.fails(&format!("deploy start {} --wait 1", nodes.join(" ")), 1, "deploy recover relay-0");
}

/// Stops both followers of relay 0, which `lose` starts again. They must wait for their operator,
/// and then serve without the leader.
fn lose_two_stores(lose: impl FnOnce(&Rehearsal, &[String; 2])) {
    let shell = Rehearsal::start("--block-ms 200");
    let bob = shell.alice_and_bob();
    shell.ok(&format!("wallet pay -w alice {bob} 2500"));
    let leader = leader(&shell);
    let nodes = [1, 2].map(|place| format!("relay-0.{}", (leader + place) % 3));
    shell.ok(&format!("deploy stop {} --force", nodes.join(" ")));
    wait_for_status(&shell, &["relay-0 waits for", "whose disks may be sound", "gone for good"]);
    lose(&shell, &nodes);
    shell.fails("wallet sync -w alice --wait 3", 1, "did not finish");
    let marker = data_dir(&shell, &nodes[0]).join("go-on");
    fs::write(&marker, []).unwrap();
    wait_for_status(&shell, &["All is well"]);
    assert!(!marker.exists());
    shell.ok(&format!("deploy stop relay-0.{leader}"));
    shell.ok(&format!("wallet pay -w alice {bob} 7 --wait 90"));
    shell.sync_until("bob", |it| it["spendable"] == 1_002_507);
}

#[test]
fn with_two_stores_damaged_the_relay_waits_until_its_operator_goes_on_from_the_third() {
    lose_two_stores(|shell, nodes| {
        nodes.iter().for_each(|node| flip(&data_dir(shell, node).join(LOG), 100));
        start_in_vain(shell, nodes);
        for node in nodes {
            wait_for_status(shell, &[&format!("{node} has set a damaged store aside")]);
        }
    });
}

#[test]
fn with_two_stores_emptied_the_relay_waits_until_its_operator_goes_on_from_the_third() {
    lose_two_stores(|shell, nodes| {
        nodes.iter().for_each(|node| fs::remove_dir_all(data_dir(shell, node)).unwrap());
        start_in_vain(shell, nodes);
    });
}

#[test]
fn the_advised_recover_starts_two_emptied_replicas_and_goes_on_from_the_third() {
    let shell = Rehearsal::start("--block-ms 200");
    let bob = shell.alice_and_bob();
    shell.ok(&format!("wallet pay -w alice {bob} 2500"));
    assert!(shell.ok("deploy recover relay-0").contains("nothing was given up"));
    shell.fails("deploy recover relay-0.1", 1, "name a relay");
    let leader = leader(&shell);
    let nodes = [1, 2].map(|place| format!("relay-0.{}", (leader + place) % 3));
    shell.ok(&format!("deploy stop {} --force", nodes.join(" ")));
    nodes.iter().for_each(|node| fs::remove_dir_all(data_dir(&shell, node)).unwrap());
    let said = shell.ok("deploy recover relay-0");
    assert!(said.contains(&format!("relay-0.{leader} has the only store")), "{said}");
    shell.sync_until("bob", |it| it["spendable"] == 1_002_500);
}
