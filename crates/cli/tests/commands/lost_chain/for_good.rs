//! All three of the chain's disks go back to a backup, and the later blocks are lost.

use super::*;
use crate::rig::Shell;

/// `deed` comes between the backup and the loss.
fn with_old_chain(deed: impl FnOnce(&Shell)) -> Machines {
    let machines = Machines::plan("--block-ms 300");
    let shell = &machines.shell;
    let each_disk = |script| {
        for (host, disk) in DISKS.into_iter().enumerate() {
            let paths = [disk, "chain-backup"].map(|it| machines.path(host, it));
            let done = shell.command_of("sh").args(["-ec", script, "sh"]).args(paths).status();
            assert!(done.unwrap().success());
        }
    };
    machines.deploy("apply");
    machines.deploy("stop --force chain");
    each_disk(r#"cp -a "$1" "$2""#);
    machines.deploy("apply");
    shell.alice_and_bob();
    deed(shell);
    machines.deploy("stop --force chain");
    each_disk(r#"rm -r "$1"; mv "$2" "$1""#);
    (0..3).for_each(|host| machines.each_unit(host, "start"));
    eventually(|| {
        let status = status(shell).to_string();
        let is_told = status.matches("\"chain_lacks_blocks\":true").count() >= 5;
        if is_told { Ok(()) } else { Err(status) }
    });
    machines
}

#[test]
#[should_panic(expected = "it believes the old chain")]
fn a_wallet_with_no_channel_refuses_a_chain_on_old_disks() {
    let machines = with_old_chain(|shell| {
        shell.ok("wallet leave -w alice --wait 90");
        shell.sync_until("alice", |it| it["on_chain"].as_u64() > Some(0));
    });
    let before = machines.shell.balance("alice");
    let said = machines.shell.feed("wallet sync -w alice --wait 10", "");
    let after = machines.shell.balance("alice");
    assert_eq!(after["on_chain"], before["on_chain"], "it believes the old chain: {said:?}");
}

#[test]
#[should_panic(expected = "no relay goes on")]
fn relays_go_on_after_the_chains_latest_blocks_are_lost() {
    let machines = with_old_chain(|_| {});
    let said = machines.shell.feed("wallet new -w carol --wait 10", "");
    assert!(said.is_ok(), "no relay goes on: {said:?}");
}
