//! Passes, and support's codes, with a registrar of its own process.

use serde_json::{Value, json};

use super::numbers::Registrar;
use super::rig::Market;
use crate::business::rig::{Daemon, token};
use crate::rig::{eventually, wait_for_page};

const BOB: &str = "0712345678";

/// Alice, Bob and Carol have 10,000.00 KES each, from before.
pub fn with_passes() -> (Market, Registrar) {
    let market = Market::open();
    market.fails("policy --passes on", 1, "no tier yet");
    market.fails("policy --tier basic --day 5", 1, "a new tier needs");
    market.ok("policy --tier basic --payment '100 KES' --day '250 KES' --balance '10200 KES'");
    market.fails("policy --passes on", 1, "need a registrar");
    let registrar = Registrar::open(&market);
    let policy = "policy --tier Firm --payment 900000 --day 9000000 --balance 90000000 --passes on";
    assert!(market.ok(policy).contains("10,200.00 KES"));
    for number in ["0722000111", BOB, "523456"] {
        let path = format!("GET /v1/passes/{number}");
        let has_pass = |(_, it): &(u16, Value)| it["tier"] == "basic";
        eventually(|| {
            Some(registrar.desk.attempt(&path, &Value::Null).unwrap())
                .filter(has_pass)
                .ok_or(path.clone())
        });
        wait_until_limited(&market, number);
    }
    (market, registrar)
}

/// The relay has the pass once it has confirmed a change to it.
fn wait_until_limited(market: &Market, number: &str) {
    for tier in ["firm", "basic"] {
        market.ok(&format!("registrar pass {number} --tier {tier}"));
    }
    in_force(market, number);
}

pub fn in_force(market: &Market, wallet: &str) {
    let shown = || market.ok(&format!("registrar pass {wallet}"));
    eventually(|| {
        Some(shown()).filter(|it| it.contains(r#""is_in_force":true"#)).ok_or_else(shown)
    });
}

#[test]
fn a_new_wallet_needs_a_pass_and_its_limits_outlast_a_restore_and_a_move() {
    let (market, registrar) = with_passes();
    let new = "wallet new -w dan --relay 1 --balance '500 KES' --wait 90";
    market.fails(new, 1, "give the operator the id that `pass` shows");
    let id = market.json("wallet pass -w dan")[0]["wallet"].as_str().unwrap().to_owned();
    let put = format!("PUT /v1/passes/{id}");
    registrar.desk.expect(404, &format!("GET /v1/passes/{id}"), &Value::Null);
    registrar.desk.expect(422, &put, &json!({"tier": "gold"}));
    registrar.desk.expect(422, &put[..put.len() - 1], &json!({"tier": "basic"}));
    registrar.desk.expect(201, &put, &json!({"tier": "basic"}));
    let many =
        registrar.desk.expect(200, "POST /v1/passes", &json!({BOB: {"tier": "firm"}, id: {}}));
    assert_eq!(many["new"], 0);
    market.ok(new);
    in_force(&market, BOB);

    let pay = |amount: &str| {
        format!("wallet pay -w dan {} '{amount} KES' --wait 90", market.invoice("bob"))
    };
    market.fails(&pay("100.01"), 1, "limit for one payment");
    market.ok(&pay("100"));
    market.ok(&pay("99"));
    market.sync_until("bob", |it| it["spendable"] == 1_019_900);
    market.sync_until("dan", |it| it["sending"] == 0);
    assert!(market.ok("wallet pass -w dan").contains("It paid 199.00 KES"));

    market.feed("wallet restore -w dan2 --wait 90", &market.ok("wallet words -w dan")).unwrap();
    let pay = |amount| pay(amount).replace("-w dan", "-w dan2");
    market.fails(&pay("52"), 1, "limit for a day");
    market.ok("relays drain 1");
    market.sync_until("dan2", |it| {
        let is_at_relay_0 = market.ok("wallet support-code -w dan2").starts_with("00");
        is_at_relay_0 && it["spendable"].as_u64() > Some(5300)
    });
    market.fails(&pay("53"), 1, "limit for a day");
    market.ok(&pay("51"));
}

#[test]
fn a_payroll_that_its_pass_would_stop_pays_nobody() {
    let (market, _registrar) = with_passes();
    let pay = |key: &str, [bob, carol]: [u64; 2]| {
        let file =
            format!("name,phone,amount (KES)\nBob Kamau,{BOB},{bob}\nTea Stall,523456,{carol}");
        market.feed(&format!("wallet pay-batch -w alice - --batch {key} --wait 90"), &file)
    };
    let is_refused = |key, wages, cause: &str| {
        let said = pay(key, wages).unwrap_err();
        assert!(said.contains(cause), "{said}");
    };
    is_refused("w1", [5, 101], "Row    3  the amount is over this wallet's limit for one payment");
    pay("w1", [50, 50]).unwrap();
    // The relay saves this one only after it has said what the wallet has paid.
    market.ok(&format!("wallet pay -w alice {} '60 KES' --offline", market.invoice("bob")));
    is_refused("w2", [45, 46], "add up to 91.00 KES, and this wallet has at most 90.00 KES left");
    assert!(pay("w1", [50, 50]).unwrap().contains("ordered 0 rows"));

    let secret = token(&market, "alice", "all --may read,spend --no-limit");
    let daemon = Daemon::start(&market, "alice");
    let put = |status, key: &str, wages: [&str; 2]| {
        let row = |it| json!({"to": "523456", "name": "Tea Stall", "amount": it});
        let path = format!("PUT /v1/batches/{key}?wait=60");
        daemon.client(&secret).expect(status, &path, &json!({"rows": wages.map(row)}))
    };
    put(201, "w3", ["1000", "2000"]);
    put(403, "w4", ["3000", "3001"]);
    is_refused("w4", [30, 31], "at most 60.00 KES left");
    put(201, "w4", ["2999", "3001"]);
    let statuses = market.statuses("alice");
    assert!(statuses.len() == 7 && !statuses.contains(&"rejected".into()), "{statuses:?}");
}

#[test]
fn a_purse_that_its_pass_stops_says_why_until_the_wallet_is_reinstated() {
    let (market, _registrar) = with_passes();
    let keep = |amount: &str| format!("wallet purse -w bob --keep '{amount} KES' --wait 90");
    market.ok(&format!("registrar suspend {BOB}"));
    in_force(&market, BOB);
    // The wallet hears of it during the first.
    (0..2).for_each(|_| market.fails(&keep("5"), 1, "has suspended this wallet"));
    let pay = format!("wallet pay -w bob {} 5 --from-purse", market.invoice("carol"));
    market.fails(&pay, 1, "has suspended this wallet");

    let secret = token(&market, "bob", "all --may read,spend --no-limit");
    let daemon = Daemon::start(&market, "bob");
    daemon.client(&secret).expect(403, "PUT /v1/purse", &json!({"keep": "700"}));
    daemon.client(&secret).expect(200, "PUT /v1/purse", &json!({"keep": "0"}));
    drop(daemon);

    market.ok(&format!("registrar reinstate {BOB}"));
    in_force(&market, BOB);
    market.ok(&keep("5"));
    market.fails(&keep("100.01"), 1, "limit for one payment");
    market.ok(&pay);
}

#[test]
fn a_suspended_customer_collects_and_leaves_and_support_explains_each_loss_from_her_code() {
    let (market, _registrar) = with_passes();
    let explained = |wallet: &str, words: &[&str]| {
        let typed = market.ok(&format!("wallet support-code -w {wallet}")).replace('-', " ");
        let ask = || market.ok(&format!("support her code {}", typed.trim()));
        eventually(|| {
            Some(ask()).filter(|said| words.iter().all(|it| said.contains(it))).ok_or_else(ask)
        });
    };
    market.ok(&format!("wallet pay -w alice {} '25 KES' --offline", market.invoice("bob")));
    explained("alice", &["waits in her outbox"]);
    market.ok("wallet sync -w alice --wait 90");
    explained("alice", &["25.00 KES", "held until its payee syncs"]);
    explained("bob", &["25.00 KES", "waits for her to sync"]);
    market.fails("wallet deposit -w carol --faucet '900 KES' --wait 90", 1, "stays on chain");
    explained("carol", &["lies on chain"]);

    market.ok(&format!("registrar suspend {BOB}"));
    in_force(&market, BOB);
    market.command(&format!("wallet pay -w alice {BOB} '7 KES' --wait 90")).output().unwrap();
    explained("bob", &["She is suspended", "7.00 KES", "to her was turned back"]);
    market.fails("wallet pay -w bob 523456 '3 KES' --wait 90", 1, "has suspended this wallet");
    explained("bob", &["3.00 KES", "was rejected"]);
    market.sync_until("bob", |it| it["spendable"] == 1_002_500);

    let reader = token(&market, "bob", "desk --may read");
    let daemon = Daemon::start(&market, "bob");
    assert_eq!(daemon.client(&reader).get("/v1/pass")["pass"]["is_suspended"], true);
    let code = daemon.client(&reader).get("/v1/support-code")["code"].as_str().unwrap().to_owned();
    drop(daemon);
    let mut dashboard = market.start("dashboard");
    let link = dashboard.dashboard_link();
    wait_for_page(&link, &[r#"href="support""#]);
    wait_for_page(&format!("{link}support?code={}", code.replace('-', "+")), &["She is suspended"]);
    wait_for_page(&format!("{link}support?code=%3Cb%3E"), &["has 16 digits", "&lt;b&gt;"]);
    market.ok("wallet leave -w bob --wait 90");

    market.with_silent(("relay", 2), || {
        let asked = market.command(&format!("support {code}")).output().unwrap();
        assert!(String::from_utf8_lossy(&asked.stdout).contains("relay-1, serves nobody"));
        assert_eq!(asked.status.code(), Some(2));
    });
    market.fails("support 0000 0000 0000 0001", 2, "a digit of this code is wrong");
    let guess = || market.command("support 0000 0000 0000 0000").output().unwrap();
    assert_eq!(guess().status.code(), Some(1));
    eventually(|| {
        let said = String::from_utf8(guess().stdout).unwrap();
        said.contains("too many wrong codes").then_some(()).ok_or(said)
    });
}

#[test]
fn the_operator_changes_only_what_it_names() {
    let (market, registrar) = with_passes();
    market.fails("wallet new -w dan --wait 90", 1, "give the operator the id");
    let id = market.json("wallet pass -w dan")[0]["wallet"].as_str().unwrap().to_owned();
    market.ok(&format!("registrar suspend {id}"));
    market.fails(&format!("registrar reinstate {id}"), 1, "first pass needs a `tier`");
    market.ok(&format!("registrar pass {id} --tier basic"));
    market.ok(&format!("registrar reinstate {id}"));

    let put = |mut entry: Value, wallet| {
        (entry["invoice"], entry["name"]) = (market.invoice(wallet).into(), "Bob Kamau".into());
        registrar.desk.expect(200, &format!("PUT /v1/numbers/{BOB}"), &entry)["lookups_a_day"]
            .clone()
    };
    put(json!({"lookups_a_day": 9000}), "bob");
    assert_eq!(put(json!({}), "bob"), 9000);
    assert_eq!(put(json!({"replace": true}), "carol"), Value::Null);
}
