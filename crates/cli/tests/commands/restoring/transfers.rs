//! A restored wallet lists each withdrawal and each chain fee once.

use super::doubts::restore;
use crate::leaving::{address, worth};
use crate::rig::{Rehearsal, SMALL_CLUSTER, Shell};

#[tokio::test]
#[should_panic(expected = "the copy has other lines")]
async fn a_restored_copy_invents_no_fee_for_a_withdrawal_from_plain_coins() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.alice_and_bob();
    shell.ok("wallet leave -w alice --wait 90");
    shell.ok("wallet sync -w alice --wait 90");
    shell.copy_wallet("alice", "copy");
    shell.ok(&format!("wallet withdraw -w alice 5000 {} --id 1 --wait 90", address(&shell, "bob")));
    shell.ok("wallet sync -w alice --wait 90");

    restore(&shell, "copy");
    shell.control().mine(150).await.unwrap();
    shell.ok("wallet sync -w copy --wait 90");
    let mut lines = ["alice", "copy"].map(|it| shell.transfers(it));
    lines.iter_mut().for_each(|it| it.sort());
    assert_eq!(lines[0], lines[1], "the copy has other lines");
}

#[tokio::test]
async fn two_withdrawals_under_one_id_are_both_restored() {
    let shell = Rehearsal::start("--block-ms 300 --replicas 1");
    shell.alice_and_bob();
    let to = address(&shell, "bob");
    let withdraw = |options| format!("wallet withdraw 5000 {to} --id 1 {options}");
    shell.ok(&withdraw("-w alice --wait 90"));
    shell.ok("wallet sync -w alice --wait 90");

    // Neither command can finish without towers, and both go on at the next sync.
    shell.ok("deploy stop --force group-0");
    let _ = shell.feed("wallet restore -w found --wait 25", &shell.ok("wallet words -w alice"));
    shell.ok("wallet allow-orders -w found --count 1");
    let _ = shell.feed(&withdraw("-w found --wait 2"), "");
    shell.ok("deploy start group-0");
    let count = |name| shell.transfers(name).iter().filter(|it| it.0 == "withdrawn").count();
    shell.sync_until("found", |it| (1..990_000).contains(&it["spendable"].as_u64().unwrap()));
    assert_eq!(worth(&shell, to).await, 10_000);

    restore(&shell, "again");
    assert_eq!(count("again"), 2, "a withdrawal has no line");
}
