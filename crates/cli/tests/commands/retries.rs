//! Orders that are given again, because their user never saw them succeed.

use std::fs::File;

use rustix::process::{Pid, Signal, kill_process};
use tallyfern_wire::channel::SPLICE_FEE;

use crate::rig::{Running, SMALL_CLUSTER, Shell, command_line};

/// Does `work` while Alice's relay stands still.
fn without_relay(up: &Running, work: impl FnOnce()) {
    let relay = up.children().into_iter().find(|&id| command_line(id).contains("relay-0"));
    let signal = |signal| kill_process(relay.and_then(Pid::from_raw).unwrap(), signal).unwrap();
    signal(Signal::STOP);
    work();
    signal(Signal::CONT);
}

/// The command does all its work, and then cannot tell of it.
#[track_caller]
fn unheard(shell: &Shell, line: &str) {
    let full = File::options().write(true).open("/dev/full").unwrap();
    let said = shell.command(line).stdout(full).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&said).contains("it is done, but could not be printed"));
}

#[test]
fn a_withdrawal_is_made_once_until_its_success_has_been_reported() {
    let shell = Shell::new();
    let up = shell.up(SMALL_CLUSTER);
    shell.alice_and_bob();
    let to = shell.ok("wallet deposit -w bob --offline");
    let plain = format!("wallet withdraw -w alice 10000 {}", to.trim());
    let times = || {
        let left = shell.sync_until("alice", |_| true)["spendable"].as_u64().unwrap();
        (1_000_000 - left) / (10_000 + SPLICE_FEE)
    };
    let cut_short = |line: &str| {
        without_relay(&up, || shell.fails(&format!("{line} --wait 1"), 1, "is not finished"))
    };

    cut_short(&plain);
    assert!(shell.ok(&plain).contains("is not paid twice"));
    assert_eq!(times(), 1);

    cut_short(&plain);
    assert_eq!(times(), 2, "a sync finishes it");
    assert!(shell.ok(&plain).contains("is withdrawn"));
    unheard(&shell, &plain);
    shell.ok(&plain);
    assert_eq!(times(), 3);

    let numbered = format!("{plain} --id 1");
    cut_short(&numbered);
    (0..2).for_each(|_| drop(shell.ok(&numbered)));
    shell.fails(&numbered.replace("10000", "9"), 1, "id 1 already names");
    assert_eq!(times(), 4);
    assert_eq!(shell.transfers("alice")[1..], vec![("withdrawn".into(), -10_700); 4]);
}

#[test]
fn a_payment_or_a_deposit_with_no_id_is_new_only_after_its_success_has_been_reported() {
    let shell = Shell::new();
    let up = shell.up(SMALL_CLUSTER);
    let pay = format!("wallet pay -w alice {} 100 --wait 90", shell.alice_and_bob());
    let times = || shell.payments("alice").len();

    without_relay(&up, || {
        let mut paying = shell.start(&pay);
        paying.read_until("queued");
        paying.stop(Signal::KILL);
    });
    shell.ok(&format!("{pay} --memo other"));
    assert!(shell.ok(&pay).contains("is not paid twice"));
    assert_eq!(times(), 2);

    unheard(&shell, &pay);
    assert_eq!(times(), 3);
    shell.sync_until("bob", |balance| balance["spendable"] == 1_000_300);
    shell.ok(&pay);
    assert_eq!(times(), 3);
    (0..2).for_each(|_| drop(shell.ok(&pay)));
    assert_eq!(times(), 5);

    let lapsing = format!("{pay} --memo late --expiry 50");
    unheard(&shell, &lapsing);
    shell.sync_until("alice", |_| shell.statuses("alice")[5] == "refunded");
    assert!(shell.ok(&lapsing).contains("saved"), "one that has come back is made anew");

    let deposit = "wallet deposit -w alice --faucet 5000";
    let deposits = || shell.transfers("alice").iter().filter(|it| it.1 == 5000).count();
    without_relay(&up, || shell.fails(&format!("{deposit} --wait 1"), 1, ""));
    shell.ok(deposit);
    assert_eq!(deposits(), 1);
    shell.ok(deposit);
    assert_eq!(deposits(), 2);
}

#[test]
fn a_close_whose_success_was_never_reported_is_not_made_again() {
    let shell = Shell::new();
    let _up = shell.up(&format!("{SMALL_CLUSTER} --penalty-window 20"));
    shell.ok("wallet new -w bob --wait 90");
    unheard(&shell, "wallet close -w bob --wait 90");
    shell.sync_until("bob", |it| it["spendable"] != 0 && it["closing"] == 0);
    shell.ok("wallet close -w bob --wait 90");
    let closes = || shell.transfers("bob").iter().filter(|it| it.0.starts_with("clos")).count();
    assert!(closes() == 1, "the next channel is closed too");
    shell.ok("wallet close -w bob --wait 90");
    assert_eq!(closes(), 2, "once that is reported, a close is a new order");
}

#[test]
fn a_close_is_no_repeat_once_the_next_channel_has_been_paid_from() {
    let shell = Shell::new();
    let _up = shell.up(&format!("{SMALL_CLUSTER} --penalty-window 20"));
    let bob = shell.alice_and_bob();
    unheard(&shell, "wallet close -w alice --wait 90");
    shell.sync_until("alice", |it| it["spendable"] != 0 && it["closing"] == 0);
    shell.ok(&format!("wallet pay -w alice {bob} 100 --wait 90"));
    shell.ok("wallet close -w alice --wait 90");
    let closes = shell.transfers("alice").iter().filter(|it| it.0.starts_with("clos")).count();
    assert!(closes == 2, "it succeeds, and closes nothing");
}

#[test]
fn a_close_is_no_repeat_once_the_next_channel_has_been_paid() {
    let shell = Shell::new();
    let _up = shell.up(&format!("{SMALL_CLUSTER} --penalty-window 20"));
    let bob = shell.alice_and_bob();
    unheard(&shell, "wallet close -w bob --wait 90");
    shell.sync_until("bob", |it| it["spendable"] != 0 && it["closing"] == 0);
    shell.ok(&format!("wallet pay -w alice {bob} 100 --wait 90"));
    shell.ok("wallet sync -w bob --wait 90");
    let is_done = shell.feed("wallet close -w bob --wait 90", "").is_ok();
    let closes = shell.transfers("bob").iter().filter(|it| it.0.starts_with("clos")).count();
    assert!(!is_done || closes == 2, "it succeeds, and closes nothing");
    shell.fails("wallet close -w bob --wait 90", 1, "give --next");
    shell.ok("wallet close -w bob --next --wait 90");
    assert_eq!(shell.transfers("bob").iter().filter(|it| it.0.starts_with("clos")).count(), 2);
}

#[test]
fn a_renamed_wallet_does_not_take_a_new_order_for_a_repeat() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    shell.ok(&format!("wallet pay -w alice {bob} 100 --wait 90"));
    std::fs::rename(shell.wallet_file("alice"), shell.wallet_file("alicia")).unwrap();
    let is_done = shell.feed(&format!("wallet pay -w alicia {bob} 100 --wait 90"), "").is_ok();
    assert!(!is_done || shell.payments("alicia").len() == 2, "it succeeds, and pays nothing");
}
