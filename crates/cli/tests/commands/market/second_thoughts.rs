//! Orders that are repeated, taken back, or given again in another way.

use serde_json::{Value, json};
use tallyfern_wallet::{Expiry, Order};
use tallyfern_wire::request::PaymentRequest;

use super::rig::Market;
use crate::business::rig::{Daemon, token};
use crate::leaving::{address, open_phone};

fn request(market: &Market, order: &str) -> String {
    let line = market.json(&format!("wallet invoice -w bob --order {order} --amount 325")).pop();
    line.unwrap()["uri"].as_str().unwrap().into()
}

#[test]
fn a_sale_that_was_refused_is_paid_with_coverage_only_once() {
    let market = Market::open();
    market.ok("wallet purse -w alice --keep 5000 --wait 90");
    for (order, is_withheld) in [("A", false), ("B", true)] {
        let pay = format!("wallet pay -w alice '{}'", request(&market, order));
        let report = |wallet| market.json(&format!("wallet order -w {wallet} {order}")).remove(0);
        market.ok(&format!("{pay} --from-purse"));
        if is_withheld {
            let mut notes = market.payments("alice").into_iter();
            let small = notes.find(|it| it["order"] == order && it["part_of"] != it["reference"]);
            market.ok(&format!("wallet cancel -w alice {}", small.unwrap()["id"]));
            market.ok(&format!("{pay} --from-purse"));
            _ = ["alice", "bob"].map(|it| market.ok(&format!("wallet sync -w {it} --wait 90")));
            assert_eq!(["alice", "bob"].map(|it| report(it)["state"].take()), ["unpaid"; 2]);
            market.fails(&format!("{pay} --id 5"), 1, "withheld");
        }
        market.ok(&format!("{pay} --wait 90"));
        market.sync_until("bob", |_| report("bob")["paid"] == 325);
    }
    assert_eq!(market.holds("bob", "spendable"), 1_000_650);
}

#[test]
fn a_key_shows_a_whole_sale() {
    let market = Market::open();
    market.ok("wallet purse -w alice --keep 5000 --wait 90");
    let sale = json!({"to": market.invoice("bob"), "amount": "325"});
    let shell = market.end_coverage();
    let secret = token(&shell, "alice", "all --may spend --no-limit");
    let daemon = Daemon::start(&shell, "alice");
    let buyer = daemon.client(&secret);
    let fee = buyer.expect(201, "PUT /v1/payments/k/notes", &sale)["fee"].take();
    let shown = ["amount", "fee", "status"].map(|it| buyer.get("/v1/payments/k")[it].take());
    assert_eq!(shown, ["325".into(), fee, "queued".into()]);
    let is_withheld = || buyer.get("/v1/payments/k")["reason"].to_string().contains("withheld");
    buyer.expect(204, "PUT /v1/payments/k/withholding", &Value::Null);
    assert!(is_withheld());
    (0..2).for_each(|_| _ = buyer.expect(200, "PUT /v1/payments/k", &sale));
    assert!(!is_withheld());
}

#[tokio::test]
async fn a_repeat_in_the_same_round_is_no_refusal() {
    let market = Market::open();
    let invoice = request(&market, "A").parse::<PaymentRequest>().unwrap().invoice;
    let (memo, expiry) = (String::new(), Expiry::After(5000));
    let (order, to) =
        (Order { id: 1, invoice, amount: 325, memo, expiry }, address(&market, "bob"));
    let mut phone = open_phone(&market, "alice");
    for _ in 0..2 {
        phone.queue(vec![order.clone()]).unwrap();
        phone.queue_withdrawal(2, 9000, to).unwrap();
    }
    assert!(phone.queue(vec![Order { id: 3, ..order }]).is_err());
    assert!(phone.queue_withdrawal(2, 9001, to).is_err());
    assert_eq!(phone.wallet().outbox().count(), 1);
}

#[tokio::test]
async fn deposit_calls_off_a_leave_that_was_only_stored() {
    let market = Market::open();
    let to = address(&market, "bob");
    open_phone(&market, "alice").leave(to).unwrap();
    market.ok("wallet deposit -w alice --wait 90");
    market.ok("wallet sync -w alice --wait 90");
    assert_eq!(market.holds("alice", "spendable"), 1_000_000);
}

#[test]
fn a_sale_in_notes_that_has_ended_is_repeated_as_any_payment_is() {
    let market = Market::open();
    market.ok("wallet purse -w alice --keep 5000 --wait 90");
    let pay = format!("wallet pay -w alice {} 325 --from-purse", market.invoice("bob"));
    let id = market.json(&pay).pop().unwrap()["id"].take();
    market.ok("wallet sync -w alice --wait 90");
    market.sync_until("bob", |it| it["spendable"] == 1_000_325);
    market.sync_until("alice", |it| it["sending"] == 0);
    assert!(market.ok(&format!("{pay} --id {id}")).contains("delivered"));
    market.fails(&pay, 3, "an equal order");
}

#[test]
fn a_payment_that_was_rejected_is_not_said_to_be_cancelled() {
    let market = Market::open();
    let bob = market.invoice("bob");
    market.ok(&format!("wallet pay -w alice {bob} 325 --id 7 --offline --send-within 1s"));
    std::thread::sleep(std::time::Duration::from_secs(2));
    market.sync_until("alice", |_| market.statuses("alice") == ["rejected"]);
    let said = market.json("wallet cancel -w alice 7");
    assert!(matches!(&said[..], [it] if it["kind"] == "rejected"), "{said:?}");
    assert_eq!(market.statuses("alice"), ["rejected"]);
}
