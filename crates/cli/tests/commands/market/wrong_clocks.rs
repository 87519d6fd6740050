//! A device's clock is fast, slow or reset, and is put right. Its wallet's answers stay the same.

use serde_json::{Value, json};

use super::faults::SHIFT_CLOCK;
use super::rig::Market;
use super::tickets::buy;
use crate::business::rig::{Daemon, token};

const HOUR: i64 = 3600;
const DAY: i64 = 24 * HOUR;
/// As by a flat battery.
const RESET: i64 = -30 * 365 * DAY;

/// The lines of a wallet's command, with a clock that is fast by so many seconds.
#[track_caller]
fn with_clock(market: &Market, fast_by: i64, line: &str) -> Vec<Value> {
    let mut command = market.preloading(SHIFT_CLOCK, &format!("wallet {line} --json"));
    let output = command.env("SHIFT_CLOCK_S", fast_by.to_string()).output().unwrap();
    assert!(output.status.success(), "`{line}`, fast by {fast_by} s: {output:?}");
    serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect()
}

fn seconds(time: &Value) -> i64 {
    let time = humantime::parse_rfc3339(time.as_str().unwrap()).unwrap();
    time.duration_since(std::time::UNIX_EPOCH).unwrap().as_secs().cast_signed()
}

#[test]
fn a_trader_is_told_the_cutoff_whatever_her_clock_shows_or_has_shown() {
    let market = Market::open();
    for (id, fast_by) in [(1, 3 * HOUR), (2, -2 * DAY), (3, RESET)] {
        with_clock(&market, fast_by, "sync -w bob --wait 90");
        let ticket = buy(&market, id, "50 --collect-within 1d");
        let cutoff = seconds(&market.payments("alice").pop().unwrap()["time"]) + DAY;
        let mut told = with_clock(&market, fast_by, &format!("accept -w bob {ticket}"));
        for later in [0, 5 * HOUR, RESET] {
            told.extend(with_clock(&market, later, "accepted -w bob"));
        }
        let errors = Vec::from_iter(told.iter().map(|it| seconds(&it["collect_by"]) - cutoff));
        assert!(errors.len() >= 4 && errors.iter().all(|it| it.abs() < HOUR), "{errors:?}");
    }
}

#[test]
fn a_new_payment_is_sent_though_the_clock_is_set_while_it_waits() {
    let market = Market::open();
    let pay = format!("pay -w alice {} 50 --offline --id", market.invoice("bob"));
    for (id, before, after) in [(1, RESET, 0), (2, 2 * DAY, 0), (3, 0, 2 * DAY), (4, 0, RESET)] {
        with_clock(&market, before, &format!("{pay} {id}"));
        with_clock(&market, after, "sync -w alice --wait 90");
    }
    assert_eq!(market.statuses("alice"), ["saved"; 4]);
}

#[test]
fn an_order_expires_by_the_calendars_of_both_phones() {
    let market = Market::open();
    let order = |fast_by, name, life| {
        let line = format!("invoice -w bob --order {name} --amount 50 --expires {life}");
        with_clock(&market, fast_by, &line)[0]["uri"].as_str().unwrap().to_owned()
    };
    // The buyer's clock is set after his last sync.
    for (name, traders, buyers) in [("a", -3 * HOUR, 0), ("b", 0, 3 * HOUR), ("c", RESET, RESET)] {
        with_clock(&market, traders, "sync -w bob --wait 90");
        let request = order(traders, name, "2h");
        with_clock(&market, buyers, &format!("pay -w alice '{request}' --wait 90"));
        with_clock(&market, 0, "sync -w alice --wait 90");
    }
    market.sync_until("bob", |it| it["spendable"] == 1_000_150);
    for name in ["a", "b", "c"] {
        assert_eq!(with_clock(&market, 0, &format!("order -w bob {name}"))[0]["state"], "paid");
    }

    let request = order(0, "d", "1s");
    crate::rig::eventually(|| {
        let state = with_clock(&market, 0, "order -w bob d")[0]["state"].take();
        (state == "expired").then_some(()).ok_or(state.to_string())
    });
    // Each calendar has the relay's date to the second.
    std::thread::sleep(std::time::Duration::from_secs(3));
    let mut pay =
        market.preloading(SHIFT_CLOCK, &format!("wallet pay -w alice '{request}' --wait 90"));
    assert!(!pay.env("SHIFT_CLOCK_S", (-DAY).to_string()).output().unwrap().status.success());
}

#[test]
fn a_wallets_first_lines_have_true_dates_and_keep_them_in_a_restore() {
    let market = Market::open();
    let now = seconds(&market.json("wallet history -w bob")[0]["time"]);
    for (name, fast_by) in [("slow", -2 * DAY), ("fast", 400 * DAY)] {
        with_clock(&market, fast_by, &format!("new -w {name} --relay 0 --wait 90"));
        with_clock(
            &market,
            fast_by,
            &format!("pay -w {name} {} 50 --wait 90", market.invoice("bob")),
        );
        with_clock(&market, fast_by, &format!("sync -w {name} --wait 90"));
        let errors = |wallet: &str| {
            let lines = market.json(&format!("wallet history -w {wallet}"));
            Vec::from_iter(lines.iter().map(|it| seconds(&it["time"]) - now))
        };
        let (before, words) = (errors(name), market.ok(&format!("wallet words -w {name}")));
        market.feed(&format!("wallet restore -w new-{name} --wait 90"), &words).unwrap();
        for errors in [before, errors(&format!("new-{name}"))] {
            assert!(errors.len() >= 2 && errors.iter().all(|it| it.abs() < HOUR), "{errors:?}");
        }
    }
}

#[test]
fn a_restored_shop_that_repeats_an_order_is_paid_once() {
    let market = Market::open();
    let order = |wallet, terms: &str| {
        let line = format!("wallet invoice -w {wallet} --order A17 --amount 50 {terms}");
        market.json(&line)[0]["uri"].as_str().unwrap().to_owned()
    };
    let restore = |old, new| {
        let words = market.ok(&format!("wallet words -w {old}"));
        market.feed(&format!("wallet restore -w {new} --wait 90"), &words).unwrap();
    };
    let first = order("bob", "--expires 2h --memo shoes");
    restore("bob", "new");
    let second = order("new", "--expires 3h --memo shoes");
    market.ok(&format!("wallet pay -w alice '{first}' --id 1 --memo mine --wait 90"));
    market.fails(&format!("wallet pay -w alice '{second}' --id 2 --wait 90"), 1, "paid order A17");
    market.ok(&format!("wallet pay -w carol '{second}' --memo mine --wait 90"));
    let (secret, daemon) = (token(&market, "new", "a --may read"), Daemon::start(&market, "new"));
    let paid = daemon.client(&secret).get_until("/v1/orders/A17", |it| it["state"] == "paid");
    assert_eq!(paid["received"], json!("50"));
    crate::rig::eventually(|| {
        let sync =
            |it| (market.ok(&format!("wallet sync -w {it} --wait 90")), market.statuses(it)).1;
        let mut ends = ["alice", "carol"].map(sync).concat();
        ends.sort();
        (ends == ["delivered", "refunded"]).then_some(()).ok_or(format!("{ends:?}"))
    });
    drop(daemon);

    // Known from its payment alone, it is no other order.
    restore("new", "newer");
    let life = if market.statuses("alice") == ["delivered"] { "2h" } else { "3h" };
    order("newer", &format!("--expires {life} --memo shoes"));
    let (hat, bare) = (format!("--expires {life} --memo hat"), format!("--expires {life}"));
    for other in [&hat, &bare, "--expires 1h --memo shoes", "--memo shoes"] {
        let line = format!("wallet invoice -w newer --order A17 --amount 50 {other}");
        assert!(market.feed(&line, "").unwrap_err().contains("already names"), "{other}");
    }
}

#[test]
fn a_clock_that_is_set_forward_lengthens_no_order() {
    let market = Market::open();
    let expiry = |fast_by, name| {
        with_clock(
            &market,
            fast_by,
            &format!("invoice -w bob --order {name} --amount 5 --expires 1h"),
        );
        seconds(&with_clock(&market, 0, &format!("order -w bob {name}"))[0]["expires"])
    };
    assert!((expiry(2 * DAY, "a") - expiry(0, "b")).abs() < HOUR);
}
