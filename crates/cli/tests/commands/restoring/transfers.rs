//! A restored wallet lists each withdrawal and each chain fee once.

use super::doubts::restore;
use crate::leaving::{address, worth};
use crate::rig::{Rehearsal, SMALL_CLUSTER, Shell, eventually};

/// The history shows whole seconds.
const NEXT_SECOND: std::time::Duration = std::time::Duration::from_secs(1);

#[tokio::test]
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

/// The time, status and change of each line that has moved money.
fn dated(shell: &Shell, wallet: &str) -> Vec<String> {
    let lines = shell.json(&format!("wallet history -w {wallet}"));
    let moved = lines.iter().filter(|it| it["kind"] == "transfer" && it["change"] != 0);
    let mut all =
        Vec::from_iter(moved.map(|it| format!("{} {} {}", it["time"], it["status"], it["change"])));
    all.sort();
    all
}

#[test]
fn a_leave_that_has_succeeded_is_restored_with_its_date() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.alice_and_bob();
    shell.ok(&format!("wallet pay -w bob {} 4000 --wait 90", shell.invoice("alice")));
    shell.ok(&format!("wallet leave -w alice {} --wait 90", address(&shell, "bob")));
    std::thread::sleep(NEXT_SECOND);
    restore(&shell, "found");
    assert_eq!(dated(&shell, "found"), dated(&shell, "alice"));
}

#[test]
fn a_copy_from_before_a_close_is_restored_with_the_date_of_that_close() {
    let shell = Rehearsal::start("--block-ms 300 --replicas 1 --penalty-window 40");
    shell.alice_and_bob();
    shell.copy_wallet("alice", "copy");
    // So that the wallet pays the fee.
    shell.ok("deploy stop --force relay-0 relay-1");
    let _ = shell.feed("wallet close -w alice --wait 6", "");
    shell.ok("deploy start relay-0 relay-1");
    shell.sync_until("alice", |it| it["status"] == "open" && it["closing"] == 0);
    shell.ok("wallet sync -w alice --wait 90");

    restore(&shell, "copy");
    shell.ok("wallet sync -w copy --wait 90");
    assert_eq!(dated(&shell, "copy"), dated(&shell, "alice"));
}

#[test]
fn coins_that_a_later_phone_has_taken_in_are_no_cost_of_a_close() {
    let shell = Rehearsal::start("--block-ms 300 --replicas 1");
    shell.alice_and_bob();
    shell.ok("deploy stop --force relay-0 relay-1");
    eventually(|| {
        let said = shell.feed("wallet deposit -w alice --faucet 50000 --id 1 --wait 4", "");
        (shell.balance("alice")["on_chain"] == 50_000).then_some(()).ok_or(format!("{said:?}"))
    });
    shell.ok("deploy start relay-0 relay-1");
    restore(&shell, "second");
    shell.sync_until("second", |it| it["on_chain"] == 0);
    shell.fails("wallet sync -w alice --wait 90", 1, "restored on another phone");

    for wallet in ["alice", "third"] {
        restore(&shell, wallet);
        shell.ok(&format!("wallet sync -w {wallet} --wait 90"));
        let mut lines = shell.transfers(wallet);
        lines.retain(|it| ["closed", "reversed"].contains(&&*it.0) && it.1 < -10_000);
        assert_eq!(lines, [], "{wallet}");
    }
}
