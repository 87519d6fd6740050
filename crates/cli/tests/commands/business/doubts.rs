//! Batches after a restore.

use serde_json::json;

use super::rig::{Daemon, token};
use super::shillings;
use crate::restoring::doubts::restore;
use crate::rig::Shell;

fn pay_batch(shell: &Shell, options: &str, rows: &[(&str, u64)]) -> Result<String, String> {
    let rows = String::from_iter(rows.iter().map(|(to, amount)| format!("{to},{amount}\n")));
    let command = format!("wallet pay-batch - --wait 90 {options}");
    shell.feed(&command, &format!("invoice,amount (KES)\n{rows}"))
}

#[test]
fn a_changed_batch_is_refused_with_no_office() {
    let (shell, _up, bob) = shillings();
    shell.ok("wallet new -w carol --balance 0 --wait 90");
    let carol = shell.invoice("carol");
    pay_batch(&shell, "-w alice --batch week", &[(&bob, 5)]).unwrap();

    restore(&shell, "found");
    let refusal = pay_batch(&shell, "-w found --batch week", &[(&carol, 5)]).unwrap_err();
    assert!(refusal.contains("this key was used before"), "{refusal}");
    let said = pay_batch(&shell, "-w found --batch week", &[(&bob, 5)]).unwrap();
    assert!(said.contains("has ordered 0 rows"), "{said}");
    pay_batch(&shell, "-w found --batch next", &[(&carol, 5)]).unwrap();
}

#[test]
fn rows_that_the_towers_have_lost_are_unknown_and_only_their_own_grant_frees_them() {
    let (shell, up, bob) = shillings();
    pay_batch(&shell, "-w alice --batch week", &[(&bob, 5)]).unwrap();
    shell.sync_until("bob", |it| it["spendable"] == 1_000_500);
    shell.sync_until("alice", |it| it["sending"] == 0);
    assert!(up.stop(rustix::process::Signal::TERM).success());
    for tower in 0..4 {
        std::fs::remove_dir_all(shell.path(&format!("tallyfern-data/data/tower-{tower}"))).unwrap();
    }
    let _up = shell.up("");

    restore(&shell, "found");
    for end in ["wallet-office", "wallet-office-wal"] {
        let [old, new] = ["alice", "found"].map(|it| shell.wallet_file(it).with_extension(end));
        assert!(!old.exists() || std::fs::copy(old, new).is_ok());
    }
    let all = token(&shell, "found", "all --may spend --may receive --no-limit");
    let daemon = Daemon::start(&shell, "found");
    assert_eq!(daemon.client(&all).get("/v1/batches/week")["counts"], json!({"unknown": 1}));
    let put_order = |name| {
        let line = format!("PUT /v1/orders/{name}");
        daemon.client(&all).expect(201, &line, &json!({"amount": "5"}))["state"].clone()
    };
    shell.fails("wallet order -w found A1", 1, "cannot tell");
    assert_eq!(put_order("A1"), "unknown");
    shell.ok("wallet allow-orders -w found");
    assert_eq!(put_order("A2"), "unpaid");
    assert_eq!(daemon.client(&all).get("/v1/orders/A1")["state"], "unknown");
    let repeat = |key| pay_batch(&shell, &format!("-w found --batch {key}"), &[(&bob, 5)]);
    for key in ["week", "next"] {
        let refusal = repeat(key).unwrap_err();
        assert!(refusal.contains(&format!("allow-orders --batch {key}")), "{refusal}");
    }
    let lines = shell.json("wallet allow-orders -w found --batch next");
    assert_eq!([&lines[0]["status"], &lines[1]["kind"]], ["unknown", "orders_allowed"]);
    assert_eq!([&lines[1]["count"], &lines[1]["amount"]], [1, 500]);
    pay_batch(&shell, "-w found --batch next", &[(&bob, 900)]).expect_err("it was never shown");
    repeat("next").unwrap();
    repeat("week").unwrap_err();
    shell.sync_until("bob", |it| it["spendable"] == 1_001_000);
}
