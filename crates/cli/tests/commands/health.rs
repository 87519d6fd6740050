//! What `/health` says of a node that cannot do its job.

use crate::old_disks::pages;
use crate::rig::{Rehearsal, eventually};

#[test]
fn a_leader_that_has_never_had_the_chains_tip_is_not_healthy() {
    let shell = Rehearsal::start("--block-ms 100");
    shell.ok("deploy stop chain --force");
    shell.ok("deploy stop relay-0 --force");
    for replica in 0..3 {
        // It is started, but cannot be given its coins.
        shell.fails(&format!("deploy start relay-0.{replica}"), 1, "the chain does not answer");
    }
    eventually(|| {
        let said = pages(&shell, "/health");
        if said.contains("does not have the chain's tip") { Ok(()) } else { Err(said) }
    });
}

#[test]
fn a_relay_that_reaches_no_quorum_of_towers_is_not_healthy_until_it_does() {
    let shell = Rehearsal::start("--block-ms 100");
    let says = |path, words, is_said| {
        eventually(|| {
            let said = pages(&shell, path);
            if said.contains(words) == is_said { Ok(()) } else { Err(said) }
        })
    };
    shell.ok("deploy stop tower-0 tower-1 --force");
    says("/health", "reaches a quorum of no group", true);
    says("/metrics", "tallyfern_relay_outage{cause=\"no towers\"} 1", true);
    says("/metrics", "tallyfern_group_unreached{group=\"group-0\"} 1", true);
    let status = shell.command("status").output().unwrap();
    assert!(String::from_utf8_lossy(&status.stdout).contains("relay-0 reaches a quorum of no"));
    shell.ok("deploy start tower-0 tower-1");
    says("/health", "reaches a quorum of no group", false);
}
