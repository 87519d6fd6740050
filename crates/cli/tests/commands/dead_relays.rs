//! Wallets whose relay is dead, or has been retired and stopped.

use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;
use tallyfern_wallet::phone::{Store, Words};
use tallyfern_wire::crypto::SignKey;

use crate::rig::{Rehearsal, Shell, eventually};
use crate::theft::key_of;

const QUICK: &str = "--replicas 1 --block-ms 200 --penalty-window 40";

/// Syncs as a user would, whether or not each succeeds.
fn comes_within(syncs: u32, shell: &Shell, wallet: &str, is_done: impl Fn(&Value) -> bool) -> bool {
    (0..syncs).any(|_| {
        shell.feed(&format!("wallet sync -w {wallet}"), "").ok();
        sleep(Duration::from_secs(1));
        is_done(&shell.balance(wallet))
    })
}

fn stop_second_relay(shell: &Shell) {
    for step in ["drain 1", "retire 1 --force", "stop 1"] {
        eventually(|| shell.feed(&format!("relays {step}"), ""));
    }
}

/// Bob's relay dies, his words are restored as `new`, and his old phone closes.
fn close_after_a_restore(shell: &Shell) {
    shell.alice_and_bob();
    shell.ok("deploy stop relay-1 --force");
    shell.feed("wallet restore -w new", &shell.ok("wallet words -w bob")).ok();
    assert!(comes_within(20, shell, "new", |it| it["status"] == "open"));
    shell.feed("wallet close -w bob", "").ok();
    assert!(comes_within(60, shell, "bob", |it| it["closing"] == 0));
}

#[test]
fn a_deposit_takes_in_what_the_old_phones_close_pays_out() {
    let shell = Rehearsal::start(QUICK);
    close_after_a_restore(&shell);
    shell.ok("wallet deposit -w new --wait 90");
    assert!(shell.balance("new")["spendable"].as_u64().unwrap() > 990_000);
    let lines = shell.transfers("new");
    assert!(lines.iter().all(|it| it.0 != "reversed" && it.0 != "corrected"), "{lines:?}");
}

#[test]
fn a_restored_wallet_finds_what_the_old_phones_close_pays_out() {
    let shell = Rehearsal::start(QUICK);
    close_after_a_restore(&shell);
    let has_it = |it: &Value| {
        let sum: u64 = ["spendable", "on_chain"].iter().filter_map(|part| it[part].as_u64()).sum();
        it["status"] != "superseded" && sum > 990_000
    };
    let is_found = comes_within(5, &shell, "new", has_it) || has_it(&shell.balance("bob"));
    assert!(is_found, "neither wallet can move the payout");
}

/// As after 900 top-ups, of which only the dead relay knows.
#[test]
fn a_deposit_finds_a_payout_that_is_many_channels_away() {
    let shell = Rehearsal::start(QUICK);
    shell.ok("wallet new -w bob --relay 1 --wait 90");
    let words = shell.ok("wallet words -w bob");
    shell.ok("deploy stop relay-1 --force");
    shell.feed("wallet restore -w new", &words).ok();
    assert!(comes_within(20, &shell, "new", |it| it["status"] == "open"));
    let seed = words.parse::<Words>().unwrap().seed();
    let key = SignKey::new(seed.derive("channel payout key", &[&900u32.to_le_bytes()])).public();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(shell.chain().faucet_once([9; 32], vec![(key, 50_000)])).unwrap();
    let is_found = (0..10).any(|_| {
        shell.ok("wallet deposit -w new --wait 90");
        sleep(Duration::from_millis(500));
        shell.balance("new")["spendable"] != 0
    });
    assert!(is_found, "the payout is never found");
    let lines = shell.transfers("new");
    assert!(lines.iter().all(|it| it.0 != "reversed" && it.0 != "corrected"), "{lines:?}");
}

#[test]
fn plain_syncs_leave_a_dead_relay_after_a_close() {
    let shell = Rehearsal::start(QUICK);
    shell.alice_and_bob();
    shell.ok("deploy stop relay-1 --force");
    shell.ok("wallet close -w bob");
    assert!(
        comes_within(13, &shell, "bob", |it| it["status"] == "open"),
        "it stays at its dead relay"
    );
}

#[test]
fn a_new_wallet_leaves_a_dead_relay() {
    let shell = Rehearsal::start(QUICK);
    shell.ok("deploy stop relay-1 --force");
    for line in ["new --relay 1", "sync --stay --wait 45", "new"] {
        shell.feed(&format!("wallet {line} -w bob"), "").ok();
    }
    assert!(shell.balance("bob")["status"] == "open", "it stays at its dead relay");
}

#[test]
fn short_wakes_add_up_to_leaving_a_dead_relay() {
    let shell = Rehearsal::start(QUICK);
    shell.ok("deploy stop relay-1 --force");
    let is_open = (0..30).any(|_| {
        shell.feed("wallet new -w bob --relay 1 --wait 3", "").is_ok() || {
            shell.feed("wallet sync -w bob --wait 3", "").ok();
            shell.balance("bob")["status"] == "open"
        }
    });
    assert!(is_open, "it stays at its dead relay");
}

#[test]
fn one_new_is_enough_at_a_dead_relay() {
    let shell = Rehearsal::start(QUICK);
    shell.ok("deploy stop relay-1 --force");
    shell.ok("wallet new -w bob --relay 1 --wait 90");
}

#[test]
fn short_outages_with_an_answer_between_them_move_no_wallet() {
    let shell = Rehearsal::start(QUICK);
    for order in ["wallet new -w bob --relay 1", "wallet deposit -w bob"] {
        shell.ok("deploy stop relay-1 --force");
        assert!(shell.feed(&format!("{order} --wait 13"), "").is_err(), "it has moved");
        shell.ok("deploy start relay-1");
        let lines = shell.json(&format!("{order} --wait 90"));
        assert!(lines.iter().all(|it| it["kind"] != "moved"), "it has moved");
        shell.ok("wallet leave -w bob --wait 90");
    }
}

#[test]
fn a_wallet_that_reaches_nobody_keeps_its_relay() {
    let shell = Rehearsal::start(QUICK);
    shell.ok("deploy stop --force");
    let new = "wallet new -w bob --relay 1 --balance 0";
    shell.fails(new, 1, "The wallet is kept");
    shell.fails("wallet sync -w bob --stay --wait 25", 1, "did not finish");
    shell.fails(new, 1, "The wallet is kept");
}

#[test]
fn a_wallet_that_has_left_is_paid_after_its_relay_is_stopped() {
    let shell = Shell::new();
    let _up = shell.up(QUICK);
    let bob = shell.alice_and_bob();
    shell.ok("wallet leave -w bob --wait 90");
    shell.ok(&format!("wallet pay -w alice {bob} 2500"));
    stop_second_relay(&shell);
    let is_paid = comes_within(8, &shell, "bob", |_| shell.statuses("bob") == ["received"]);
    assert!(is_paid, "what is held for it is never collected");
}

#[test]
fn a_wallet_that_has_left_keeps_its_coins_on_chain_and_its_invoice_when_its_relay_is_stopped() {
    let shell = Shell::new();
    let _up = shell.up(QUICK);
    let bob = shell.alice_and_bob();
    shell.ok("wallet leave -w bob --wait 90");
    shell.ok("wallet sync -w bob --wait 90");
    let before = shell.balance("bob");
    stop_second_relay(&shell);
    shell.ok("wallet sync -w bob --wait 90");
    assert_eq!(shell.balance("bob"), before);
    shell.ok(&format!("wallet pay -w alice {bob} 2500"));
    assert!(comes_within(8, &shell, "bob", |_| shell.statuses("bob") == ["received"]));
}

/// It has turned to the first relay, which is down, and the `leave` calls that opening off.
#[test]
fn a_wallet_that_has_left_keeps_its_invoice_though_its_first_move_is_cut_short() {
    let shell = Rehearsal::start(QUICK);
    let bob = shell.alice_and_bob();
    shell.ok("wallet leave -w bob --wait 90");
    for step in ["drain relay-1", "retire relay-1 --force"] {
        eventually(|| shell.feed(&format!("deploy {step} --key signing.key"), ""));
        shell.ok("deploy apply");
    }
    shell.ok("deploy stop relay-0 --force");
    assert!(comes_within(8, &shell, "bob", |it| it["status"] == "opening"));
    shell.ok("wallet leave -w bob --wait 90");
    shell.ok("deploy start relay-0");
    eventually(|| shell.feed("wallet sync -w bob --wait 90", ""));
    shell.feed(&format!("wallet pay -w alice {bob} 2500"), "").ok();
    let is_paid = comes_within(8, &shell, "bob", |_| shell.statuses("bob") == ["received"]);
    assert!(is_paid, "its invoice leads nowhere");
}

#[test]
fn a_sync_fails_until_a_restored_wallets_relay_has_answered() {
    let shell = Rehearsal::start(QUICK);
    shell.alice_and_bob();
    shell.ok("deploy stop relay-1 --force");
    shell.feed("wallet restore -w new", &shell.ok("wallet words -w bob")).ok();
    assert!(comes_within(20, &shell, "new", |it| it["status"] == "open"));
    shell.fails("wallet sync -w new", 1, "relay-1 has not answered");
    shell.ok("deploy start relay-1");
    eventually(|| shell.feed("wallet sync -w new", ""));
}

#[test]
fn a_payment_for_a_sleeper_whose_relay_is_stopped_is_no_problem_of_the_operators() {
    let shell = Shell::new();
    let _up = shell.up(QUICK);
    let bob = shell.alice_and_bob();
    shell.ok(&format!("wallet pay -w alice {bob} 2500"));
    stop_second_relay(&shell);
    eventually(|| {
        let said = shell.feed("status --json", "")?;
        if said.contains(r#""is_linked":false"#) { Ok(()) } else { Err(said) }
    });
}

#[test]
fn a_restored_wallet_has_not_left_until_its_relay_has_answered() {
    let shell = Rehearsal::start(QUICK);
    shell.alice_and_bob();
    let to = shell.ok("wallet deposit -w alice --offline");
    shell.ok("deploy stop relay-1 --force");
    shell.feed("wallet restore -w new", &shell.ok("wallet words -w bob")).ok();
    assert!(comes_within(20, &shell, "new", |it| it["status"] == "open"));
    let leave = format!("wallet leave -w new {} --wait 90", to.trim());
    shell.fails(&leave, 1, "may have this wallet's money");

    shell.ok("deploy start relay-1");
    let has_left = |_: &Value| {
        let left = shell.transfers("new").into_iter().filter(|it| it.0 == "left");
        left.map(|it| it.1).sum::<i64>() < -990_000
    };
    assert!(comes_within(60, &shell, "new", has_left), "the leave was forgotten");
}

#[test]
fn one_command_is_enough_after_the_only_relay_is_replaced() {
    let shell = Shell::new();
    let _up = shell.up(&format!("{QUICK} --relays 1"));
    std::fs::copy(shell.path("tallyfern-data/directory.toml"), shell.path("old.toml")).unwrap();
    let invoices = ["bob", "gone"].map(|name| {
        shell.ok(&format!("wallet new -w {name} --wait 90"));
        shell.invoice(name)
    });
    shell.ok("wallet leave -w gone --wait 90");
    shell.ok("relays add");
    shell.ok("wallet new -w alice --relay 1 --wait 90");
    for invoice in &invoices {
        shell.ok(&format!("wallet pay -w alice {invoice} 2500 --expiry 5000 --wait 90"));
    }
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for step in ["drain 0", "retire 0 --force", "stop 0"] {
        eventually(|| {
            runtime.block_on(async { shell.control().mine(10).await }).unwrap();
            shell.feed(&format!("relays {step}"), "")
        });
    }
    for name in ["bob", "gone"] {
        shell.ok(&format!("wallet sync -w {name} --wait 90"));
        assert_eq!(shell.statuses(name), ["received"], "{name}");
    }
    shell.ok("wallet new -w late --directory old.toml --wait 90");
}

#[test]
fn a_repeated_restore_takes_the_directory_that_it_is_given() {
    let shell = Shell::new();
    let up = shell.up(&format!("{QUICK} --relays 1"));
    shell.ok("wallet new -w bob --wait 90");
    shell.ok("relays add");
    assert!(up.stop(Signal::TERM).success());
    let restore = "wallet restore -w bob --wait 1 --directory tallyfern-data/directory.toml";
    assert!(shell.feed(restore, &shell.ok("wallet words -w bob")).is_err());
    let store = Store::open(&shell.wallet_file("bob"), &key_of(&shell)).unwrap();
    assert_eq!(store.wallet().unwrap().directory().relays.len(), 2, "the option is ignored");
    drop(store);

    let other = Shell::new();
    let _up = other.up(&format!("{QUICK} --relays 1"));
    std::fs::copy(other.path("tallyfern-data/directory.toml"), shell.path("other.toml")).unwrap();
    let said = shell
        .feed("wallet restore -w bob --directory other.toml", &shell.ok("wallet words -w bob"));
    assert!(said.unwrap_err().contains("belongs to another network"));
}

#[test]
fn a_leave_that_waits_for_a_hold_does_not_keep_a_wallet_at_an_abandoned_relay() {
    let shell = Shell::new();
    let _up = shell.up(QUICK);
    let bob = shell.alice_and_bob();
    shell.ok(&format!("wallet pay -w bob {} 500 --wait 90", shell.invoice("alice")));
    shell.ok("wallet new -w carol --relay 0 --wait 90");
    assert!(shell.feed("wallet leave -w bob --wait 1", "").is_err());
    shell.ok(&format!("wallet pay -w carol {bob} 2500 --wait 90"));
    shell.ok("relays abandon 1 --force --wait 90");
    let is_paid = |_: &Value| shell.statuses("bob").iter().any(|it| it == "received");
    assert!(comes_within(12, &shell, "bob", is_paid), "it stays at its abandoned relay");
}

/// It has not closed Bob's channel. Gives his words.
fn retire_a_relay_that_is_down(shell: &Shell) -> String {
    shell.alice_and_bob();
    shell.ok("deploy stop relay-1 --force");
    for step in ["drain relay-1", "retire relay-1 --force"] {
        shell.ok(&format!("deploy {step} --key signing.key"));
    }
    shell.ok("deploy apply relay-0");
    shell.ok("wallet words -w bob")
}

#[test]
fn a_restore_names_a_retired_relay_that_is_down_and_keeps_its_wallet() {
    let shell = Rehearsal::start(QUICK);
    let words = retire_a_relay_that_is_down(&shell);
    // Words with no diary, as of a phone that was lost before 0.7.0.
    let unknown = "legal winner thank year wave sausage worth useful legal winner thank yellow";
    let named = "silent since the restore: relay-1";
    for _ in 0..2 {
        let said = shell.feed("wallet restore -w unknown --wait 90", unknown).unwrap_err();
        assert!(said.contains(named) && shell.wallet_file("unknown").exists(), "{said}");
        let said = shell.feed("wallet restore -w new --wait 90", &words).unwrap_err();
        assert!(said.contains("has 1,000,000") && said.contains("from block"), "{said}");
    }
    shell.fails("wallet sync -w unknown --wait 90", 1, named);
    shell.fails("wallet leave -w unknown --wait 90", 1, named);

    shell.ok("deploy start relay-1");
    eventually(|| shell.feed("wallet restore -w new --wait 90", &words));
    assert!(shell.balance("new")["spendable"].as_u64() > Some(990_000));
}

#[test]
fn a_leave_does_not_succeed_while_a_retired_relay_has_the_balance() {
    let shell = Rehearsal::start(QUICK);
    let words = retire_a_relay_that_is_down(&shell);
    shell.feed("wallet restore -w new --wait 90", &words).unwrap_err();
    let left = shell.feed("wallet leave -w new --wait 90", "");
    assert!(left.is_err(), "the leave succeeds without the balance");
}
