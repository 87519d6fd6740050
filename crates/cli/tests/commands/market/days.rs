//! A buyer's phone over several days, which pass as its clock and the servers' are set forward.

use std::process::Command;

use serde_json::Value;

use super::rig::Market;
use crate::rig::Shell;

const STATEMENT: &str = "--from 2020-01-01 --to 2999-12-31 --zone UTC";

fn share_clock(shell: &Shell, command: &mut Command) {
    let shim = shell.path("clock.so");
    if !shim.exists() {
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/promises/shift_clock.c");
        let flags = ["-shared", "-fPIC", "-o", "clock.so", source];
        assert!(shell.command_of("cc").args(flags).status().unwrap().success());
    }
    command.env("LD_PRELOAD", shim).env("SHIFT_CLOCK_LINK", shell.path("shift"));
}

/// For the servers and for Alice's later commands. Day 0 is today.
fn begin_day(market: &Market, day: u64) {
    std::os::unix::fs::symlink((day * 86_400).to_string(), market.path("next")).unwrap();
    std::fs::rename(market.path("next"), market.path("shift")).unwrap();
}

fn on_day(market: &Market, day: u64, line: &str) {
    begin_day(market, day);
    let mut command = market.command(&format!("wallet {line} -w alice"));
    share_clock(market, &mut command);
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

fn assert_that_a_restore_keeps_the_days(market: &Market) {
    let days = |wallet| -> Value {
        market.json(&format!("wallet statement -w {wallet} {STATEMENT}"))[0]["days"].take()
    };
    let before = days("alice");
    market.feed("wallet restore -w new --wait 90", &market.ok("wallet words -w alice")).unwrap();
    assert_eq!(days("new"), before, "a past day has changed");
}

#[test]
fn a_payment_that_waited_in_the_outbox_keeps_its_day_in_a_restore() {
    let market = Market::open_with(share_clock);
    on_day(&market, 1, &format!("pay {} 100 --offline --send-within 3d", market.invoice("bob")));
    on_day(&market, 2, "sync --wait 90");
    assert_that_a_restore_keeps_the_days(&market);
}

#[test]
fn a_payment_that_came_back_on_a_later_day_keeps_both_days_in_a_restore() {
    let market = Market::open_with(share_clock);
    on_day(&market, 1, &format!("pay {} 100 --offline --id 1", market.invoice("bob")));
    on_day(&market, 2, "cancel 1");
    on_day(&market, 2, "sync --wait 90");
    assert_that_a_restore_keeps_the_days(&market);
}

#[test]
fn a_close_that_has_yet_to_pay_out_keeps_its_day_in_a_restore() {
    let market = Market::open_with(share_clock);
    on_day(&market, 1, "close --wait 90");
    on_day(&market, 1, "sync --wait 90");
    assert_that_a_restore_keeps_the_days(&market);
}

#[test]
fn the_outbox_sends_nothing_for_an_order_that_has_expired() {
    let market = Market::open_with(share_clock);
    for (order, life) in [("A", "2h"), ("B", "2d")] {
        let ask = format!("wallet invoice -w bob --order {order} --amount 100 --expires {life}");
        on_day(&market, 0, &format!("pay '{}' --offline --send-within 3d", market.ok(&ask).trim()));
    }
    on_day(&market, 1, "sync --wait 90");
    assert_eq!(market.statuses("alice"), ["rejected", "saved"]);
}
