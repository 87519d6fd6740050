//! The scenes with orders and refunds.

use serde_json::{Value, json};

use super::rig::Market;
use crate::rig::eventually;

pub struct Sale {
    request: String,
    reference: String,
}

fn order(market: &Market, wallet: &str, which: &str) -> Value {
    market.json(&format!("wallet order -w {wallet} '{which}'")).remove(0)
}

fn await_state(market: &Market, wallet: &str, state: &str) -> Value {
    market.sync_until(wallet, |_| order(market, wallet, "A17")["state"] == state);
    order(market, wallet, "A17")
}

fn await_decline(market: &Market) {
    eventually(|| {
        market.feed("wallet sync -w bob", "").and(market.feed("wallet sync -w carol", ""))?;
        let last = market.payments("carol").pop().unwrap();
        let is_told = last["reason"] == "its payee has another payment for that order";
        is_told.then_some(()).ok_or(last.to_string())
    });
    assert_eq!(order(market, "carol", "A17")["state"], "declined");
}

pub fn two_buyers_pay_one_order(market: &Market) -> Sale {
    market.fails("wallet name -w bob '=cmd|x'", 2, "U+003D");
    market.ok("wallet name -w bob 'Corner Tea Stall'");
    market.ok("wallet name -w alice Alice");
    let ask = "wallet invoice -w bob --order A17 --memo tea --expires 2h --amount";
    let request = market.scan(&format!("{ask} 2500"));
    assert_eq!(market.scan(&format!("{ask} '25 KES'")), request);
    market.fails(&format!("{ask} 2501"), 1, "another amount");
    assert_eq!(order(market, "alice", &request)["state"], "unpaid");

    let pay =
        |buyer: &str, rest: &str| format!("wallet pay -w {buyer} '{request}' --wait 90 {rest}");
    let quote = market.ok(&pay("alice", "--quote"));
    assert!(quote.starts_with("The payee is \"Corner Tea Stall\" (not certified)."), "{quote}");
    market.fails(&pay("alice", "").replace("amount=2500", "amount=25"), 1, "asks for");
    let [first, second] = ["alice", "carol"].map(|buyer| {
        market.ok(&pay(buyer, "--id 17"));
        eventually(|| market.feed(&format!("wallet ticket -w {buyer} 17"), ""));
        market.scan(&format!("wallet ticket -w {buyer} 17"))
    });
    market.fails(&pay("alice", "--memo again"), 1, "has paid order A17 already, as payment 17");
    market.ok(&format!("wallet accept -w bob {first}"));
    market.fails(&format!("wallet accept -w bob {second}"), 1, "another payment");
    assert_eq!(
        ["bob", "alice"].map(|it| order(market, it, "A17")["state"].take()),
        ["accepted", "sent"]
    );

    await_decline(market);
    let [sold, bought] =
        ["bob", "alice"].map(|it| await_state(market, it, "paid")["payments"][0].take());
    assert_eq!(order(market, "bob", &request), order(market, "bob", "A17"));
    market.fails(&pay("carol", "--id 17"), 1, "has come back, as its payee has another payment");
    assert_eq!(sold["party_name"], json!({"name": "Alice", "is_certified": false}));
    assert_eq!(bought["party_name"]["name"], "Corner Tea Stall");
    assert_eq!((&sold["sold"], &sold["reference"]), (&bought["sold"], &bought["reference"]));
    Sale { request, reference: sold["reference"].as_str().unwrap().into() }
}

pub fn a_part_is_refunded(market: &Market, Sale { reference, .. }: &Sale) {
    let refund = |rest| format!("wallet refund -w bob {reference} --wait 90 {rest}");
    market.fails(&refund("2501"), 1, "is left");
    market.ok(&refund("500"));
    market.fails(&refund("500"), 3, "add --number 2");
    market.fails(&refund("400 --number 1"), 1, "another amount");
    for _ in 0..2 {
        market.ok(&refund("500 --number 3"));
    }
    market.fails(&format!("wallet refund -w alice {reference}"), 1, "received no payment");
    market.sync_until("alice", |_| order(market, "alice", "A17")["refunded"] == 1000);
    market.sync_until("bob", |it| it["sending"] == 0);
}

pub fn a_plain_payment_is_refunded_to_an_invoice(market: &Market) {
    market.ok(&format!("wallet pay -w alice {} 700 --id 18 --wait 90", market.invoice("carol")));
    let paid = market.payments("alice").pop().unwrap();
    let is_it = |it: &Value| it["hash"] == paid["hash"] && it["status"] == "received";
    market.sync_until("carol", |_| market.payments("carol").iter().any(is_it));
    let refund = format!("wallet refund -w carol {} --wait 90", paid["reference"]);
    market.fails(&refund, 1, "needs the buyer's invoice");
    market.ok(&format!("{refund} --to {}", market.invoice("alice")));
    let is_back = |it: &Value| it["refund_of"] == paid["reference"] && it["status"] == "received";
    market.sync_until("alice", |_| market.payments("alice").iter().any(is_back));
}

pub fn the_new_phone_knows_the_sale(market: &Market, Sale { request, reference }: &Sale) {
    assert_eq!(market.json("wallet order -w bob")[0]["refunded"], 1000);
    let refund = |rest| format!("wallet refund -w bob {reference} --wait 90 {rest}");
    market.fails(&refund("500"), 3, "Nothing more was paid");
    market.fails(&refund("1501"), 1, "is left");
    market.ok(&refund(""));
    market.fails(&refund(""), 3, "Nothing more was paid");
    assert_eq!(await_state(market, "alice", "refunded")["refunded"], 2500);
    market.ok(&format!("wallet pay -w carol '{request}' --wait 90"));
    await_decline(market);
}
