//! One answer in every view, and by every way to name a payee.

use std::collections::BTreeSet;

use serde_json::Value;

use super::rig::Market;
use crate::rig::{Shell, eventually};

/// From the first line of this `kind` that the command prints.
#[track_caller]
fn field(shell: &Shell, command: &str, kind: &str, name: &str) -> Value {
    let lines = shell.json(command);
    let line = lines.iter().find(|it| it["kind"] == kind);
    line.unwrap_or_else(|| panic!("`{command}` gave no {kind}: {lines:?}"))[name].clone()
}

#[test]
fn a_refund_to_an_invoice_gives_its_time_to_collect() {
    let market = Market::open();
    market.ok(&format!("wallet pay -w alice {} 1000 --wait 90", market.invoice("bob")));
    market.sync_until("bob", |it| it["spendable"] == 1_001_000);
    market.ok("wallet time-to-collect -w alice 30m");
    let (alice, sale) = (market.invoice("alice"), market.payments("bob").remove(0));
    let cutoff = |order: String| {
        let line = format!("wallet {order} -w bob --collect-within 10m --wait 90");
        field(&market, &line, "saved", "cutoff").as_u64().unwrap()
    };
    let of_payment = cutoff(format!("pay {alice} 500"));
    let of_refund = cutoff(format!("refund {} --to {alice}", sale["reference"]));
    assert!(of_refund >= of_payment, "she has less time than she asks for: until {of_refund}");
}

#[test]
fn a_cancelled_sale_in_notes_has_one_status() {
    let market = Market::open();
    market.ok("wallet purse -w alice --keep 1000 --wait 90");
    let uri = field(&market, "wallet invoice -w bob --order A17 --amount 300", "invoice", "uri");
    let id = field(&market, &format!("wallet pay -w alice {uri} --from-purse"), "notes", "id");
    market.ok(&format!("wallet cancel -w alice {id}"));
    market.ok("wallet sync -w alice --wait 90");
    let order = market.ok("wallet order -w alice A17");
    let notes = order.lines().filter(|it| it.contains("note of sale"));
    let in_order =
        BTreeSet::from_iter(notes.map(|it| it.split_whitespace().nth(1).unwrap().into()));
    let in_history = BTreeSet::<String>::from_iter(market.statuses("alice"));
    assert!(!in_order.is_empty() && !in_history.is_empty(), "{order}");
    assert_eq!(in_history, in_order, "`history` and `order` disagree");
    let statement = market.ok("wallet statement -w alice");
    assert!(statement.contains("queued") && !statement.contains("saved"), "{statement}");
    let said = market.ok(&format!("wallet pay -w alice {uri} --wait 90"));
    assert!(said.contains("ordered before and is saved"), "{said}");
}

#[test]
fn support_sees_a_customers_payments_beside_her_purse() {
    let market = Market::open();
    market.ok("wallet purse -w alice --keep 5000 --wait 90");
    let bob = market.invoice("bob");
    // With 20, they all show only if no note takes a place.
    let mut held = Vec::from_iter((1..=20).map(|id| {
        let line = format!("wallet pay -w alice {bob} 1000 --id {id} --wait 90");
        field(&market, &line, "saved", "reference")
    }));
    let code = field(&market, "wallet support-code -w alice", "support_code", "code");
    let shown = eventually(|| market.feed(&format!("support {code}"), ""));
    held.retain(|it| !shown.contains(it.as_str().unwrap()));
    assert!(held.is_empty(), "her notes hide payments: {shown}");
    assert!(shown.contains("50.00 KES in ") && !shown.contains(" more."), "{shown}");
}

#[test]
fn a_withdrawal_with_a_chosen_id_of_twelve_digits_is_no_equal_of_one_with_none() {
    let market = Market::open();
    let to = field(&market, "wallet deposit -w bob --offline", "address", "address");
    let withdraw = |wallet: &str, options: &str| {
        market.ok(&format!("wallet withdraw -w {wallet} {options} {to} --wait 90"))
    };
    withdraw("alice", "--id 202701090001 5000");
    withdraw("alice", "5000");
    withdraw("alice", "--id 202701090002 6000");
    crate::restoring::doubts::restore(&market, "found");
    withdraw("found", "6000");
    market.fails(&format!("wallet withdraw -w found 5000 {to} --wait 90"), 3, "an equal order");
}

#[test]
fn a_tills_cap_gives_one_line_and_is_lowered_with_no_coverage() {
    let market = Market::open();
    let set = |shell: &Shell, cap: u64| {
        let line = format!("wallet till -w bob --cap {cap} --wait 90 --json");
        let output = shell.command(&line).output().unwrap();
        assert_eq!(String::from_utf8_lossy(&output.stderr), "");
        serde_json::from_slice::<Value>(&output.stdout).unwrap()
    };
    assert_eq!(set(&market, 20_000)["float"], 20_000);
    assert_eq!(set(&market.end_coverage(), 10_000)["cap"], 10_000);
}
