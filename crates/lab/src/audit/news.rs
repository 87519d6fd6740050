//! When wallets had their news: only with coverage, only of what had happened, and a payer promptly.

use super::payments::{PROMISE_MS, closing_t};
use super::record::{Outcome, Payment, Record};
use super::{Kind, Violations};
use crate::script::{Millis, Phone};

/// Each process reads its own clock.
const SKEW_MS: Millis = 100;
/// A line's height is the last that the fleet has heard of.
const HEIGHT_LAG_MS: Millis = 5000;

pub fn check(record: &Record, found: &mut Violations) {
    for payment in &record.payments {
        let payers = payment.saved.map(|it| it.t);
        let payers = payers.into_iter().chain(decided(payment).map(|_| payment.outcome_t));
        let payees = payment.received_t.map(|t| (payment.to, t));
        for (phone, t) in payers.map(|t| (payment.from, t)).chain(payees) {
            if t + SKEW_MS < payment.tap_t || !is_covered(record, phone, t) {
                let cause = format_args!("phone {phone} cannot have heard of it at t={t}");
                found.add(Kind::BadHistory, payment, cause);
            }
        }
        let Some(height) = decided(payment) else { continue };
        let time_until = |height| record.clock.time_until(height, record.world.block_ms);
        if time_until(height - 1) > payment.outcome_t + HEIGHT_LAG_MS {
            let cause = format_args!("shown as decided at {height}, before that block");
            found.add(Kind::BadHistory, payment, cause);
        }
        check_payer_is_told(record, payment, record.clock.first_seen_t(height + 1), found);
    }
}

fn decided(payment: &Payment) -> Option<i64> {
    let (Outcome::Delivered { decided } | Outcome::Refunded { decided }) = payment.outcome? else {
        return None;
    };
    Some(decided.into())
}

/// The set-up has no lines for coverage.
fn is_covered(record: &Record, phone: Phone, t: Millis) -> bool {
    t < 0 || record.coverage.since(phone, t).next().is_some_and(|stay| stay.from.t <= t)
}

/// Promise 1 has a payer learn its outcome in its next 30 s of coverage.
fn check_payer_is_told(
    record: &Record,
    payment: &Payment,
    known_t: Millis,
    found: &mut Violations,
) {
    let (payer, told_t) = (payment.from, payment.outcome_t.min(record.drain_t));
    let mut waits = (record.coverage.since(payer, known_t))
        .take_while(|stay| stay.from.t < told_t)
        .map(|stay| (stay.from.t.max(known_t), stay.until_t.min(told_t)))
        .filter(|(from_t, until_t)| from_t + PROMISE_MS < *until_t)
        .peekable();
    if waits.peek().is_none() {
        return;
    }
    let (relay, closed_t) =
        (record.relay_at(payer, payment.tap_t), closing_t(record, payer, payment));
    let restarts_t = &record.phones[&payer].restarts_t;
    let first_chance_t = |(from_t, until_t): (Millis, Millis)| {
        let starts = restarts_t.iter().copied().filter(|&t| t > from_t);
        let ends = starts.clone().chain([until_t]);
        [from_t].into_iter().chain(starts).zip(ends).find_map(|(start_t, end_t)| {
            let range = (start_t, end_t.min(until_t).min(closed_t));
            record.faults.could_deliver_for([relay; 2], range, PROMISE_MS)
        })
    };
    match waits.filter(|it| !record.had_poor_link(payer, it.0)).find_map(first_chance_t) {
        Some(t) => {
            let cause = format_args!("phone {payer} had 30 s of coverage from t={t}, untold");
            found.add(Kind::PayerNotTold, payment, cause);
        }
        None => {
            let cause = "untold for 30 s, through an outage, a close, a restart or a poor link";
            found.add(Kind::Shortfall, payment, cause);
        }
    }
}
