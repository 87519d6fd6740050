//! The same through `wallet serve`.

use serde_json::{Value, json};

use super::rig::Market;
use super::tickets::buy;
use crate::business::rig::{Daemon, token};

#[test]
fn daemons_give_and_accept_tickets_and_cancel_only_what_is_unsaved() {
    let (market, nothing) = (Market::open(), &Value::Null);
    let (bob, spender) = (market.invoice("bob"), "a --may spend --daily-limit 9000");
    let buyer_token = token(&market, "alice", spender);
    let buyers = Daemon::start(&market, "alice");
    let buyer = buyers.client(&buyer_token);
    buyer.expect(201, "PUT /v1/payments/a", &json!({"to": bob, "amount": "700"}));
    let ticket = buyer.expect(200, "PUT /v1/payments/a/ticket?wait=60", nothing)["ticket"].take();
    buyer.expect(422, "PUT /v1/payments/a/cancellation", nothing);
    buyer.expect(404, "PUT /v1/payments/b/cancellation", nothing);
    let second = buy(&market, 1, "50");

    let shell = market.end_coverage();
    buyer.get_until("/v1/info", |it| it["online"] == false);
    drop(buyers);
    shell.ok(&format!("wallet pay -w alice {bob} 60 --id 2 --wait 1"));
    shell.fails("wallet cancel -w alice 2 --wait 1", 1, "not cancelled yet");
    assert_eq!(shell.statuses("alice").pop().unwrap(), "queued");

    let till_token = token(&shell, "bob", "till --may read,receive");
    let tills = Daemon::start(&shell, "bob");
    let till = tills.client(&till_token);
    assert_eq!(till.expect(201, "POST /v1/accepted", &json!({"code": ticket}))["amount"], "700");
    till.expect(422, "POST /v1/accepted", &json!({"code": ticket}));
    shell.ok(&format!("wallet accept -w bob {second}"));
    assert_eq!(till.list("/v1/accepted", "accepted").len(), 2);
    assert_eq!(till.get("/v1/balance")["accepted"], "750");

    let statement = till.get("/v1/statement?from=2020-01-01&to=2999-01-01&zone=UTC");
    assert_eq!(statement["total"]["closing"], till.get("/v1/balance")["total"]);
}

#[test]
fn daemons_trade_in_notes_with_no_coverage_and_within_their_tokens_limits() {
    let (market, nothing) = (Market::open(), &Value::Null);
    let sale = |amount| json!({"to": market.invoice("bob"), "amount": amount});
    let [sale, other, dear] = ["700", "300", "2000"].map(sale);
    let buyer_token = token(&market, "alice", "a --may spend --daily-limit 1000");
    let till_token = token(&market, "bob", "till --may receive");
    let owner_token = token(&market, "bob", "owner --may spend --daily-limit 1000");
    let buyers = Daemon::start(&market, "alice");
    let buyer = buyers.client(&buyer_token);
    let refusal = |line, body: &Value| buyer.attempt(line, body).unwrap().1["code"].take();
    assert_eq!(refusal("PUT /v1/purse", &json!({"keep": "2000"})), "over_limit");
    assert_eq!(refusal("PUT /v1/purse", &json!({"keep": "1000", "sales": 0})), "invalid");
    buyer.expect(200, "PUT /v1/purse", &json!({"keep": "10 KES", "step": "100"}));
    buyer.get_until("/v1/purse", |it| it["purses"][0]["spendable"] == "1000");
    let shell = market.end_coverage();
    buyer.get_until("/v1/info", |it| it["online"] == false);

    assert_eq!(refusal("PUT /v1/payments/a/notes", &dear), "too_little_money");
    let paid = buyer.expect(201, "PUT /v1/payments/a/notes", &sale);
    assert_eq!(buyer.expect(200, "PUT /v1/payments/a/notes", &sale), paid);
    assert_eq!(refusal("PUT /v1/payments/a/notes", &other), "key_taken");
    assert_eq!(refusal("PUT /v1/payments/a", &sale), "key_taken");
    assert_eq!(refusal("PUT /v1/payments/b/notes", &other), "over_limit");
    buyer.expect(404, "PUT /v1/payments/b/withholding", nothing);
    buyer.expect(204, "PUT /v1/payments/a/withholding", nothing);
    assert_eq!(buyer.expect(200, "PUT /v1/purse", &json!({"keep": "0"}))["kept"], json!([]));

    let tills = Daemon::start(&shell, "bob");
    let (till, shown) = (tills.client(&till_token), json!({"code": paid["code"]}));
    till.expect(422, "POST /v1/accepted", &shown);
    till.expect(403, "PUT /v1/till", &json!({"cap": "700"}));
    tills.client(&owner_token).expect(200, "PUT /v1/till", &json!({"cap": "700"}));
    assert_eq!(till.expect(201, "POST /v1/accepted", &shown)["confirmed"], false);
    assert_eq!(till.get("/v1/till"), json!({"cap": "700", "unconfirmed": "700"}));
}
