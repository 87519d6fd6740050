//! The same through `wallet serve`.

use std::net::TcpStream;

use rustix::process::Signal;
use serde_json::{Value, json};

use super::rig::Market;
use super::tickets::buy;
use crate::business::rig::{Daemon, token};
use crate::rig::Running;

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

#[test]
fn idle_connections_leave_a_daemon_its_own_files() {
    let market = Market::open();
    let serve = format!("wallet serve -w bob --listen {}:0", tallyfern_net::own_loopback());
    let mut limited = market.command_of("prlimit");
    limited.args(["--nofile=200", env!("CARGO_BIN_EXE_tallyfern")]).args(serve.split(' '));
    let mut daemon = Running::of(&mut limited);
    let line = daemon.read_until("Serving on ");
    let connect = |_| TcpStream::connect(line.rsplit('/').next().unwrap()).unwrap();
    let _idle = Vec::from_iter((0..250).map(connect));
    market.ok(&format!("wallet pay -w alice {} 700 --wait 90", market.invoice("bob")));
    market.sync_until("alice", |it| it["sending"] == 0);
    assert!(daemon.stop(Signal::TERM).success());
}

#[test]
fn the_events_of_a_sale_in_notes_name_its_order_and_call_it_paid_once() {
    let market = Market::open();
    market.ok("wallet purse -w alice --keep 5000 --wait 90");
    market.ok("wallet till -w bob --cap 5000");
    let request = market.scan("wallet invoice -w bob --order A17 --amount 2551");
    let code = market.scan(&format!("wallet pay -w alice '{request}' --from-purse"));
    market.ok(&format!("wallet accept -w bob {code}"));
    let secret = token(&market, "bob", "till --may read");
    let mut daemon = None;
    market.with_silent_towers(|| {
        let client = daemon.insert(Daemon::start(&market, "bob")).client(&secret);
        client.get_until("/v1/events", |it| it.to_string().contains("funded"));
    });
    let till = daemon.as_ref().unwrap().client(&secret);
    let of_kind = |page: &Value, kind: &str| {
        Vec::from_iter(
            page["events"].as_array().unwrap().iter().filter(|it| it["kind"] == kind).cloned(),
        )
    };
    let amount = |it: &Value| it["amount"].as_str().unwrap().parse::<u64>().unwrap();
    let page = till.get_until("/v1/events", |it| {
        of_kind(it, "received").iter().map(amount).sum::<u64>() == 2551
    });
    let received = of_kind(&page, "received");
    assert!(received.len() > 1 && received.iter().all(|it| it["order"] == "A17"));
    assert_eq!(received.iter().filter(|it| it["order_state"] == "paid").count(), 1);
    assert_eq!(of_kind(&page, "funded")[0]["order"], "A17");
}

#[test]
fn a_sync_that_stays_does_not_trust_a_daemons_old_link() {
    let market = Market::open();
    let _daemon = Daemon::start(&market, "bob");
    market.ok("wallet sync -w bob --wait 90");
    let stay = "wallet sync -w bob --stay --wait 1";
    crate::rig::eventually(|| market.feed(stay, ""));
    market.with_silent(("relay", 2), || market.fails(stay, 1, "did not finish"));
}

#[test]
fn a_sync_through_a_daemon_succeeds_only_if_the_relay_answers() {
    let market = Market::open();
    let _daemon = Daemon::start(&market, "bob");
    market.ok("wallet sync -w bob --wait 90");
    market.with_silent(("relay", 2), || {
        market.fails("wallet sync -w bob --wait 1", 1, "did not finish")
    });
    market.ok("wallet sync -w bob --wait 90");
}

#[test]
fn one_event_calls_an_order_paid_though_the_daemon_starts_after_its_payment() {
    let market = Market::open();
    let request = market.scan("wallet invoice -w bob --order A17 --amount 2551");
    market.ok(&format!("wallet pay -w alice '{request}' --wait 90"));
    market.sync_until("bob", |it| it["spendable"] == 1_002_551);
    let secret = token(&market, "bob", "till --may read");
    let daemon = Daemon::start(&market, "bob");
    let events = daemon.client(&secret).list("/v1/events?after=0", "events");
    let its_own = events.iter().filter(|it| it["order"] == "A17");
    let told = its_own.map(|it| (it["kind"].as_str().unwrap(), it["order_state"].as_str()));
    assert_eq!(Vec::from_iter(told), [("pending", None), ("received", Some("paid"))]);
}
