//! What a daemon says must be true and whole.

use std::time::Duration;

use serde_json::{Value, json};

use super::rig::Market;
use crate::business::rig::{Client, Daemon, token};
use crate::leaving::address;
use crate::rig::Shell;

pub fn serve(shell: &Shell, wallet: &str) -> (Daemon, Client) {
    let secret = token(shell, wallet, "all --may read,receive,spend --no-limit");
    let daemon = Daemon::start(shell, wallet);
    let client = daemon.client(&secret);
    (daemon, client)
}

#[test]
fn a_balance_with_a_purse_adds_up() {
    let market = Market::open();
    market.ok("wallet purse -w alice --keep 5000 --wait 90");
    let (_daemon, buyer) = serve(&market, "alice");
    let balance = buyer.get("/v1/balance");
    let part = |name: &str| balance[name].as_str().map_or(0, |it| it.parse::<u64>().unwrap());
    let parts = ["spendable", "purse", "pending", "closing", "on_chain"].map(part);
    assert_eq!(parts.iter().sum::<u64>(), part("total"));
}

fn request(market: &Market, order: &str) -> String {
    market.scan(&format!("wallet invoice -w bob --order {order} --amount 2500"))
}

/// Alice pays Bob 2,500. Gives the start of a call that refunds it.
fn sell(market: &Market) -> String {
    market.ok(&format!("wallet pay -w alice '{}' --wait 90", request(market, "A")));
    market.sync_until("bob", |it| it["spendable"] == 1_002_500);
    format!("PUT /v1/history/{}/refunds", market.payments("bob")[0]["reference"].as_str().unwrap())
}

#[test]
fn a_refund_of_all_that_is_left_is_no_repeat_of_a_refund_of_a_part() {
    let market = Market::open();
    let (refunds, rest) = (sell(&market), &json!({}));
    let (_daemon, till) = serve(&market, "bob");
    till.expect(201, &format!("{refunds}/1"), &json!({"amount": "100"}));
    till.expect(409, &format!("{refunds}/1"), rest);
    till.expect(201, &format!("{refunds}/2"), rest);
    till.expect(200, &format!("{refunds}/2"), rest);
}

#[test]
fn a_refund_with_another_time_to_collect_is_no_repeat() {
    let market = Market::open();
    let refund = format!("{}/1", sell(&market));
    let (_daemon, till) = serve(&market, "bob");
    till.expect(201, &refund, &json!({"amount": "100", "collect_within": "1h"}));
    let again = till.attempt(&refund, &json!({"amount": "100", "collect_within": "2h"})).unwrap();
    assert_ne!(again.0, 200, "other terms count as a repeat");
    assert_eq!(again.0, 409);
}

#[test]
fn a_cancelled_withdrawal_has_an_event() {
    let (market, mut served) = (Market::open(), None);
    let rent = json!({"address": address(&market, "alice").to_string(), "amount": "5000"});
    market.with_silent(("relay", 2), || {
        let (_, firm) = served.insert(serve(&market, "bob"));
        firm.expect(201, "PUT /v1/withdrawals/rent", &rent);
        firm.expect(200, "PUT /v1/closes/0", &Value::Null);
    });
    let (_daemon, firm) = served.unwrap();
    firm.get_until("/v1/withdrawals/rent", |it| it["status"] == "cancelled");
    // Events come in order, so a later payment's shows that no earlier one is still to come.
    firm.get_until("/v1/balance", |it| it["status"] == "open");
    market.ok(&format!("wallet pay -w alice {} 700 --wait 90", market.invoice("bob")));
    let events = firm.get_until("/v1/events", |it| it.to_string().contains("received"));
    let is_told = events["events"].as_array().unwrap().iter().any(|it| it["key"] == "rent");
    assert!(is_told, "no event tells of the withdrawal");
}

#[test]
fn a_withdrawals_event_has_its_key() {
    let market = Market::open();
    let rent = json!({"address": address(&market, "alice").to_string(), "amount": "5000"});
    let (_daemon, firm) = serve(&market, "bob");
    firm.expect(201, "PUT /v1/withdrawals/rent", &rent);
    let page = firm.get_until("/v1/events", |it| it.to_string().contains("withdrawn"));
    let event = page["events"].as_array().unwrap().iter().find(|it| it["kind"] == "withdrawn");
    assert_eq!(event.unwrap()["key"], "rent", "the event does not say which withdrawal");
}

#[test]
fn the_history_does_not_call_a_withheld_sale_saved() {
    let market = Market::open();
    market.ok("wallet purse -w alice --keep 5000 --wait 90");
    market.ok(&format!("wallet pay -w alice {} 325 --from-purse --id 1", market.invoice("bob")));
    market.ok("wallet cancel -w alice 1");
    let is_saved = market.statuses("alice").contains(&"saved".into());
    assert!(!is_saved, "a withheld sale is shown as saved");
}

#[test]
fn the_history_takes_a_time_with_an_offset() {
    let market = Market::open();
    let (_daemon, till) = serve(&market, "bob");
    let line = "GET /v1/history?from=2020-01-01T03:00:00%2B03:00";
    let (status, page) = till.attempt(line, &Value::Null).unwrap();
    assert_ne!(status, 422, "a time with an offset is refused");
    assert_eq!(page, till.get("/v1/history?from=2020-01-01T00:00:00Z"));
}

#[test]
fn a_batch_with_one_order_twice_is_refused_for_that_cause() {
    let market = Market::open();
    let (to, (_daemon, firm)) = (request(&market, "A"), serve(&market, "alice"));
    let rows = ["a", "b"].map(|memo| json!({"to": to, "amount": "2500", "memo": memo}));
    let (status, said) = firm.attempt("PUT /v1/batches/k", &json!({"rows": rows})).unwrap();
    assert!(!said.to_string().contains("has paid"), "an unpaid order is called paid");
    assert!(status == 422 && said.to_string().contains("row"), "{said}");
}

#[test]
fn a_batch_with_a_changed_name_is_no_repeat() {
    let market = Market::open();
    let (to, (_daemon, firm)) = (market.invoice("bob"), serve(&market, "alice"));
    let batch = |name| json!({"rows": [{"to": to, "amount": "50", "name": name}]});
    firm.expect(201, "PUT /v1/batches/k", &batch("x"));
    let (status, _) = firm.attempt("PUT /v1/batches/k", &batch("y")).unwrap();
    assert_ne!(status, 200, "a changed row counts as a repeat");
}

#[test]
fn two_orders_at_one_price_share_a_batch() {
    let market = Market::open();
    let rows = ["A", "B"].map(|it| json!({"to": request(&market, it), "amount": "2500"}));
    let (_daemon, firm) = serve(&market, "alice");
    firm.expect(201, "PUT /v1/batches/k", &json!({"rows": rows}));
}

#[test]
fn two_batches_whose_bodies_do_not_come_hold_up_no_third() {
    /// Well short of the minute after which the daemon gives an idle call up.
    const PATIENCE: Duration = Duration::from_secs(5);
    let market = Market::open();
    let batch = &json!({"rows": [{"to": market.invoice("bob"), "amount": "50"}]});
    let ((_daemon, firm), (done, answer)) = (serve(&market, "alice"), std::sync::mpsc::channel());
    std::thread::scope(|scope| {
        firm.linger("PUT /v1/batches/a", batch, || {
            firm.linger("PUT /v1/batches/b", batch, || {
                scope.spawn(|| done.send(firm.expect(201, "PUT /v1/batches/c", batch)));
                answer.recv_timeout(PATIENCE).expect("the batch waits for idle calls");
            });
        });
    });
}
