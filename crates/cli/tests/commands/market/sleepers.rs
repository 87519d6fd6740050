//! A trader who asks for more time to collect, and is reminded as it runs out.

use serde_json::{Value, json};

use super::rig::Market;
use crate::business::rig::{Daemon, token};

fn quoted_seconds(market: &Market, invoice: &str, options: &str) -> Value {
    let quote = market.json(&format!("wallet pay -w alice {invoice} 325 --quote {options}")).pop();
    quote.unwrap()["collect_within_seconds"].take()
}

/// A block takes 200 ms, so the usual time is 2h24m, and a payee may ask for 16h48m.
#[test]
fn a_payment_gets_the_time_that_its_payee_asks_for_up_to_the_operators_bound() {
    let market = Market::open();
    market.fails("wallet time-to-collect -w bob 17h", 1, "to 16h48m");
    market.ok("wallet time-to-collect -w bob 10h");
    let invoice = market.invoice("bob");
    let asked = ["", "--collect-within 1h", "--collect-within 20h"];
    assert_eq!(asked.map(|it| quoted_seconds(&market, &invoice, it)), [36_000, 36_000, 72_000]);

    let said = market.json(&format!("wallet pay -w alice {invoice} 325 --collect-within 1h"));
    let saved = said.iter().find(|it| it["kind"] == "saved").unwrap();
    assert!(saved["cutoff"].as_u64() > Some(180_000), "{saved}");

    market.ok("policy --longest-collect 5h");
    market.sync_until("alice", |_| quoted_seconds(&market, &invoice, "") == 18_000);
    market.ok("wallet time-to-collect -w bob usual");
    assert_eq!(quoted_seconds(&market, &market.invoice("bob"), ""), 8640);
}

#[test]
fn a_trader_accepts_no_ticket_that_leaves_her_much_less_than_she_has_asked_for() {
    let market = Market::open();
    let ticket = |invoice: &str, id: u8| {
        market.ok(&format!("wallet pay -w alice {invoice} 325 --id {id} --wait 90"));
        market.ok(&format!("wallet ticket -w alice {id} --wait 90")).trim().to_owned()
    };
    let old = market.invoice("bob");
    market.ok("wallet time-to-collect -w bob 10h");
    market.fails(&format!("wallet accept -w bob {}", ticket(&old, 1)), 1, "8h12m");
    market.ok(&format!("wallet accept -w bob {}", ticket(&market.invoice("bob"), 2)));
}

#[test]
fn a_program_sets_the_time_and_a_batch_gives_it_to_that_row() {
    let market = Market::open();
    let secrets = ["alice", "bob"].map(|it| token(&market, it, "t --may receive,spend --no-limit"));
    let daemons = ["alice", "bob"].map(|it| Daemon::start(&market, it));
    let [buyer, trader] = [0, 1].map(|it| daemons[it].client(&secrets[it]));
    trader.expect(422, "PUT /v1/time-to-collect", &json!({"collect_within": "17h"}));
    trader.expect(200, "PUT /v1/time-to-collect", &json!({"collect_within": "10h"}));
    assert_eq!(trader.get("/v1/time-to-collect")["collect_within_seconds"], 36_000);

    let sale = json!({"to": market.invoice("bob"), "amount": "325"});
    assert_eq!(buyer.expect(200, "POST /v1/quotes", &sale)["collect_within_seconds"], 36_000);
    let batch = json!({"rows": [sale], "collect_within": "1h"});
    buyer.expect(201, "PUT /v1/batches/b?wait=60", &batch);
    let events = market.json("wallet events -w alice");
    let cutoff = events.iter().find_map(|it| it["event"]["cutoff"].as_u64());
    assert!(cutoff > Some(180_000), "{events:?}");
}
