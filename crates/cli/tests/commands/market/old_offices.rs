//! An office lacks the latest of what its wallet has done, as after a kill or from a backup.

use serde_json::json;

use super::rig::Market;
use super::tickets::buy;
use crate::business::rig::{Daemon, token};

/// Gives the wallet the office in `copy`, with its token `till`.
fn put_office_back(market: &Market, wallet: &str) {
    let beside = |suffix| format!("{}{suffix}", market.wallet_file(wallet).display());
    _ = std::fs::remove_file(beside("-office-wal"));
    std::fs::copy(market.path("copy"), beside("-office")).unwrap();
    market.ok(&format!("wallet token keep -w {wallet} till"));
}

#[test]
fn a_sale_is_repeated_under_a_key_that_never_reached_the_office() {
    let market = Market::open();
    let sale = json!({"code": buy(&market, 1, "50")});
    let secret = token(&market, "bob", "till --may receive");
    market.ok("wallet backup-office -w bob copy");
    let mut first = None;
    market.with_silent_towers(|| {
        let daemon = Daemon::start(&market, "bob");
        first = Some(daemon.client(&secret).expect(201, "PUT /v1/accepted/a", &sale));
    });
    put_office_back(&market, "bob");
    market.collect("bob");
    let daemon = Daemon::start(&market, "bob");
    daemon.client(&secret).expect(422, "PUT /v1/accepted/b", &sale);
    assert_eq!(Some(daemon.client(&secret).expect(200, "PUT /v1/accepted/a", &sale)), first);
}

#[test]
fn a_token_is_charged_once_for_what_it_spent_after_the_backup() {
    let market = Market::open();
    let secret = token(&market, "alice", "till --may read,spend --daily-limit 1000");
    let pay = |amount: &str| json!({"to": market.invoice("bob"), "amount": amount});
    let daemon = Daemon::start(&market, "alice");
    daemon.client(&secret).expect(201, "PUT /v1/payments/a", &pay("200"));
    market.ok("wallet backup-office -w alice copy");
    daemon.client(&secret).expect(201, "PUT /v1/payments/b", &pay("500"));
    daemon.client(&secret).get_until("/v1/payments/b", |it| it["status"] == "saved");
    drop(daemon);
    market.ok(&format!("wallet pay -w alice {} 900 --wait 90", market.invoice("carol")));
    market.feed("wallet restore -w new --wait 90", &market.ok("wallet words -w alice")).unwrap();
    put_office_back(&market, "new");
    let daemon = Daemon::start(&market, "new");
    daemon.client(&secret).expect(403, "PUT /v1/payments/c", &pay("400"));
    daemon.client(&secret).expect(200, "PUT /v1/payments/b", &pay("500"));
    daemon.client(&secret).expect(201, "PUT /v1/payments/d", &pay("250"));
}
