//! No token passes its limit, or outlives its removal.

use serde_json::json;

use super::rig::Market;
use crate::business::rig::{Daemon, token};

#[test]
fn a_token_that_is_removed_in_mid_call_does_nothing() {
    let market = Market::open();
    let (daemon, pay) =
        (Daemon::start(&market, "alice"), json!({"to": market.invoice("bob"), "amount": "700"}));
    for (line, body) in [
        ("PUT /v1/payments/a", &pay),
        ("PUT /v1/batches/a", &json!({"rows": [pay]})),
        ("PUT /v1/purse", &json!({"keep": "700"})),
    ] {
        let client = daemon.client(&token(&market, "alice", "leaked --may spend --no-limit"));
        let status =
            client.linger(line, body, || _ = market.ok("wallet token remove -w alice leaked"));
        assert_eq!(status, "HTTP/1.1 401 Unauthorized", "{line}");
    }
    assert_eq!(market.holds("alice", "spendable"), 1_000_000);
}

#[test]
fn a_token_locks_no_more_in_notes_than_its_daily_limit() {
    let market = Market::open();
    let daemon = Daemon::start(&market, "alice");
    let client = daemon.client(&token(&market, "alice", "small --may spend --daily-limit 1000"));
    let keep = |status, amount: &str, payee| {
        let wish = json!({"keep": amount, "step": "100", "for": market.invoice(payee)});
        client.expect(status, "PUT /v1/purse", &wish);
    };
    keep(200, "700", "bob");
    keep(403, "700", "carol");
    client.get_until("/v1/purse", |it| it["purses"][0]["spendable"] == "700");
    keep(200, "700", "bob");
    keep(403, "600", "bob");
    keep(200, "0", "bob");
    keep(403, "700", "carol");
    keep(200, "200", "carol");
}

#[test]
fn a_purse_that_is_yet_to_be_locked_counts_beside_the_one_that_it_replaces() {
    let market = Market::open();
    let [bob, carol] = ["bob", "carol"].map(|it| market.invoice(it));
    market.ok(&format!("wallet purse -w alice --keep 400 --step 100 --for {bob} --wait 90"));
    let shell = market.end_coverage();
    let daemon = Daemon::start(&shell, "alice");
    let client = daemon.client(&token(&shell, "alice", "small --may spend --daily-limit 1000"));
    client.expect(200, "PUT /v1/purse", &json!({"keep": "300", "step": "100", "for": bob}));
    client.expect(403, "PUT /v1/purse", &json!({"keep": "400", "step": "100", "for": carol}));
}

#[test]
fn a_refund_after_the_backup_counts_against_a_token_after_a_restore() {
    let market = Market::open();
    let sale = market.ok("wallet invoice -w alice --order A1 --amount 900 --json");
    let sale: serde_json::Value = serde_json::from_str(&sale).unwrap();
    market.ok(&format!("wallet pay -w bob {} --wait 90", sale["uri"]));
    market.sync_until("alice", |it| it["spendable"] == 1_000_900);
    let secret = token(&market, "alice", "till --may spend --daily-limit 1000");
    market.ok("wallet backup-office -w alice nightly");
    let reference = market.payments("alice")[0]["reference"].as_str().unwrap().to_owned();
    let refund = format!("PUT /v1/history/{reference}/refunds/1");
    Daemon::start(&market, "alice").client(&secret).expect(201, &refund, &json!({}));
    market.ok("wallet sync -w alice --wait 90");

    crate::restoring::doubts::restore(&market, "found");
    let office = market.wallet_file("found").with_extension("wallet-office");
    std::fs::copy(market.path("nightly"), office).unwrap();
    market.ok("wallet token keep -w found till");
    let pay = json!({"to": market.invoice("bob"), "amount": "900"});
    Daemon::start(&market, "found").client(&secret).expect(403, "PUT /v1/payments/a", &pay);
}
