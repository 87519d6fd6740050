//! Refunds, and sales in notes.

use std::collections::BTreeSet;

use super::field;
use crate::market::rig::Market;

#[test]
#[should_panic = "she has less time than she asks for"]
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
#[should_panic = "`history` and `order` disagree"]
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
}
