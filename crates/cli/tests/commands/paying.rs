//! Wallets against a cluster that `up` runs.

use std::os::unix::fs::PermissionsExt;

use rustix::process::{Pid, Signal, kill_process};

use crate::rig::{SMALL_CLUSTER, Shell, command_line};

#[test]
fn a_payment_reaches_a_sleeping_payee_once_however_often_it_is_ordered() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    let mode = shell.path("tallyfern-data/wallets/bob.wallet").metadata().unwrap().permissions();
    assert_eq!(mode.mode() & 0o777, 0o600);

    let pay = format!("wallet pay -w alice {bob} 2,500 --id 7 --memo 'tea\n\x1b[2J\u{9b}'");
    let paid = shell.json(&pay);
    assert_eq!([0, 1, 2].map(|line| &paid[line]["kind"]), ["quote", "queued", "saved"]);
    assert_eq!(paid[0]["expiry_blocks"], 43_200 + 1200, "the payee has a whole day");
    assert_eq!(shell.json(&format!("wallet pay -w alice {bob} 2500 --quote")), paid[..1]);
    let left = 1_000_000 - paid[0]["total"].as_u64().unwrap();
    assert!(shell.ok(&pay).contains("is saved"));
    shell.sync_until("bob", |balance| balance["spendable"] == 1_002_500);
    shell.sync_until("alice", |balance| balance["sending"] == 0);

    assert!(shell.ok(&pay).contains("is delivered"));
    shell.fails(&format!("wallet pay -w alice {bob} 2501 --id 7"), 1, "id 7 already names");
    assert_eq!(shell.balance("alice")["spendable"], left);
    assert_eq!([shell.statuses("alice"), shell.statuses("bob")], [["delivered"], ["received"]]);
    assert_eq!(shell.payments("bob")[0]["memo"], "tea\n\x1b[2J\u{9b}");
    assert!(shell.ok("wallet history -w bob").contains(r"tea\n\u{1b}[2J\u{9b}"));
    assert!(shell.ok("wallet history -w bob --json").contains(r"tea\n\u001b[2J\u009b"));
}

#[test]
fn a_refused_order_names_its_cause_and_moves_nothing() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    let pay = |rest: &str| format!("wallet pay -w alice {rest}");
    shell.fails(&pay(&format!("{} 5", &bob[..bob.len() - 1])), 1, "mistyped");
    shell.fails(&pay(&format!("{bob} 1000000")), 1, "too little money");
    shell.fails(&pay(&format!("{bob} 12,50")), 2, "whole number");
    shell.fails(&pay(&format!("{bob} 5 --expiry 3")), 1, "expiry");
    shell.fails(&pay(&format!("{bob} 5 --memo {}", "x".repeat(141))), 1, "memo");
    shell.fails("wallet new -w alice", 1, "exists already");
    shell.fails("wallet new -w carol --relay 9", 1, "relay-9 is not in the directory");
    let stranger = "11".repeat(32);
    shell.fails(&format!("wallet new -w carol --authority {stranger}"), 1, "another network");
    assert_eq!(shell.balance("alice")["spendable"], 1_000_000);
    assert!(shell.statuses("alice").is_empty());
}

#[test]
fn a_wallet_has_one_writer_and_any_number_of_readers() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    let mut shop = shell.start("wallet sync -w bob --stay --wait 90");
    std::thread::scope(|scope| {
        scope.spawn(|| shell.ok(&format!("wallet pay -w alice {bob} 100")));
        shop.read_until("Received 100");
    });
    assert_eq!(shell.balance("bob")["spendable"], 1_000_100);
    assert_eq!(shell.statuses("bob"), ["received"]);
    shell.fails("wallet sync -w bob", 1, "in use by another process");
    shop.stop(Signal::INT);
    shell.ok("wallet sync -w bob");
}

#[test]
fn an_uncollected_payment_comes_back_and_a_close_pays_into_the_next_channel() {
    let shell = Shell::new();
    let up = shell.up(&format!("{SMALL_CLUSTER} --penalty-window 5"));
    let bob = shell.alice_and_bob();
    let pay = format!("wallet pay -w alice {bob} 700 --collect-within");
    shell.fails(&format!("{pay} 1s"), 1, "the time to collect must be from");
    shell.fails(&format!("{pay} 5"), 2, "such as 2h");
    let shown = shell.ok(&format!("{pay} 10s"));
    assert!(
        shown.contains("has 10s to collect it") && shown.contains("decided by block"),
        "{shown}"
    );
    shell.sync_until("alice", |balance| balance["spendable"] == 1_000_000);
    assert_eq!(shell.statuses("alice"), ["refunded"]);

    assert!(shell.ok("wallet close -w alice --wait 90").contains("confirmed in block"));
    let back = shell.sync_until("alice", |balance| balance["spendable"] != 0);
    assert!((995_000..1_000_000).contains(&back["spendable"].as_u64().unwrap()), "{back}");
    assert!(shell.ok(&format!("wallet pay -w alice {bob} 5")).contains("saved"));

    let towers = up.children().into_iter().filter(|&id| command_line(id).contains("tower-"));
    let towers: Vec<_> = towers.filter_map(Pid::from_raw).collect();
    let signal = |signal| towers.iter().for_each(|&id| kill_process(id, signal).unwrap());
    let words = shell.ok("wallet words -w bob");
    signal(Signal::STOP);
    shell.fails("wallet close -w bob --wait 8", 1, "close unchecked");
    shell.ok("wallet close -w bob --unchecked --wait 90");
    signal(Signal::CONT);
    // A phone that is lost in the middle of its close.
    shell.feed("wallet restore -w bob2 --wait 90", &words).unwrap();
    shell.sync_until("bob2", |balance| balance["spendable"].as_u64() > Some(995_000));
}
