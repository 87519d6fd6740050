//! A device's clock is fast, slow or reset, and is put right. Its wallet's answers stay the same.

use serde_json::Value;

use super::faults::SHIFT_CLOCK;
use super::rig::Market;
use super::tickets::buy;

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
