//! What the operator and its support are shown.

use serde_json::Value;

use super::field;
use crate::market::rig::Market;
use crate::rig::{Rehearsal, eventually};

#[test]
#[should_panic = "her notes hide payments"]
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
}

#[test]
#[should_panic = "the funds are booked as earnings"]
fn funds_from_a_relays_own_phone_are_paid_in() {
    let shell = Rehearsal::start("--block-ms 200 --relays 1");
    shell.ok("wallet new --wait 90");
    let list = shell.ok("deploy list");
    let row = list.lines().find(|it| it.starts_with("relay-0.0")).unwrap();
    let relay = row.split_whitespace().last().unwrap();
    let books = || {
        let books: Value = serde_json::from_str(&shell.feed("books --json", "")?).unwrap();
        let line = |name| books["period"][name].as_i64().unwrap();
        Ok::<_, String>((line("paid_in"), line("won_in_closes")))
    };
    let (paid_before, _) = eventually(books);
    shell.ok(&format!("wallet leave {relay} --wait 90"));
    let won = eventually(|| {
        let (paid_in, won) = books()?;
        if paid_in + won > paid_before { Ok(won) } else { Err("nothing is booked".into()) }
    });
    assert_eq!(won, 0, "the funds are booked as earnings");
}
