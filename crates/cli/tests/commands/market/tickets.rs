//! The scenes with tickets, and with payments that are called off.

use serde_json::{Value, json};

use super::rig::Market;
use crate::rig::eventually;

/// Alice pays Bob's printed code, and shows the ticket.
pub fn buy(market: &Market, id: u64, terms: &str) -> String {
    let invoice = market.scan("wallet invoice -w bob");
    market.ok(&format!("wallet pay -w alice {invoice} {terms} --id {id} --wait 90"));
    eventually(|| market.feed(&format!("wallet ticket -w alice {id}"), ""));
    market.scan(&format!("wallet ticket -w alice {id}"))
}

pub fn a_sale_with_only_the_buyer_online(market: &Market) {
    let (before, ticket) = (market.holds("bob", "spendable"), buy(market, 1, "2550 --memo rice"));
    market.fails(&format!("wallet accept -w carol {ticket}"), 1, "not for this wallet");
    let accept = format!("wallet accept -w bob {ticket}");
    assert!(market.ok(&accept).starts_with("Accepted 25.50 KES \"rice\""));
    assert_eq!(["spendable", "accepted"].map(|it| market.holds("bob", it)), [before, 2550]);
    assert_eq!(market.json("wallet accepted -w bob")[0]["memo"], "rice");

    market.fails(&accept, 1, "counts only once");
    market.fails("wallet cancel -w alice 1", 1, "is saved");
    assert_eq!(market.collect("bob")["spendable"], before + 2550);
    market.fails(&accept, 1, "collected already");
}

pub fn a_buyer_pays_cash_instead(market: &Market) {
    let (before, bob) = (market.holds("alice", "spendable"), market.invoice("bob"));
    market.ok(&format!("wallet pay -w alice {bob} 90000 --id 2 --offline"));
    market.ok(&format!("wallet pay -w alice {bob} 800 --id 3 --offline --send-within 1s"));
    std::thread::sleep(std::time::Duration::from_millis(1100));
    for _ in 0..2 {
        let said = market.json("wallet cancel -w alice 2");
        assert!(said.contains(&json!({"kind": "cancelled", "id": "2"})), "{said:?}");
    }
    market.fails("wallet cancel -w alice 99", 1, "no payment");
    market.fails("wallet ticket -w alice 2", 1, "is cancelled");
    assert_eq!(market.sync_until("alice", |it| it["sending"] == 0)["spendable"], before);
    assert!(market.statuses("alice").ends_with(&["cancelled".into(), "rejected".into()]));
}

pub fn a_payment_with_little_time_buys_nothing(market: &Market) {
    let ticket = buy(market, 4, "300 --collect-within 10m --no-ticket");
    market.fails(&format!("wallet accept -w bob {ticket}"), 1, "too little time");
    let pasted = format!("Paid! {}\r\n{}.", &ticket[..99], ticket[99..].to_lowercase());
    market.feed("wallet accept -w bob - --collect-within 1m", &pasted).unwrap();
    market.collect("bob");
}

pub fn the_trader_loses_his_phone(market: &Market) {
    let accept = format!("wallet accept -w bob {}", buy(market, 5, "4000 --memo maize"));
    market.ok(&accept);
    let words = market.ok("wallet words -w bob");
    std::fs::remove_file(market.wallet_file("bob")).unwrap();
    market.feed("wallet restore -w bob --wait 90", &words).unwrap();
    market.fails(&accept, 1, "not accepted");
    let is_maize = |it: &Value| it["memo"] == "maize" && it["status"] == "received";
    market.sync_until("bob", |_| market.payments("bob").iter().any(is_maize));
    market.fails(&accept, 1, "collected already");
}
