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
