//! Promises 1 to 3: one outcome, in time, and paid within 30 s of coverage.

use super::record::{Outcome, Payment, Record, Saved};
use super::time::NEVER;
use super::{Counts, Kind, Violations};
use crate::script::Millis;

/// A payee with this much coverage before the cutoff is paid in it.
const PROMISE_MS: Millis = 30_000;

pub fn check(record: &Record, counts: &mut Counts, found: &mut Violations) {
    for payment in &record.payments {
        counts.payments += 1;
        match payment.outcome {
            Some(Outcome::Delivered { .. }) => counts.delivered += 1,
            Some(Outcome::Refunded { .. }) => counts.refunded += 1,
            Some(Outcome::Rejected) => counts.rejected += 1,
            None => {}
        }
        check_outcome(payment, found);
        if let Some(saved) = &payment.saved {
            check_deadlines(record, payment, saved, found);
            check_cutoff_refusal(record, payment, saved, found);
            check_paid_promptly(record, payment, saved, counts, found);
        }
    }
}

fn check_outcome(payment: &Payment, found: &mut Violations) {
    let mut add = |kind, cause: &str| found.add(kind, payment, cause);
    match (payment.outcome, payment.saved) {
        (None, None) => add(Kind::NoOutcome, "never saved or rejected"),
        (None, Some(_)) => add(Kind::SavedThenLost, "saved, but neither delivered nor refunded"),
        (Some(Outcome::Rejected), Some(_)) => add(Kind::SavedThenLost, "saved, but rejected"),
        (Some(Outcome::Delivered { .. }), None) => {
            add(Kind::BadHistory, "delivered with no `saved` line to give its fee and expiry");
        }
        _ => {}
    }
    match (payment.outcome, payment.received_t) {
        (Some(Outcome::Delivered { .. }), None) => {
            add(Kind::DeliveredNotReceived, "delivered, but the payee never received it");
        }
        (Some(outcome @ (Outcome::Rejected | Outcome::Refunded { .. })), Some(_)) => {
            add(Kind::ReceivedNotDelivered, &format!("both received and {outcome}"));
        }
        (None, Some(_)) => add(Kind::ReceivedNotDelivered, "received, but never delivered"),
        _ => {}
    }
}

fn check_deadlines(record: &Record, payment: &Payment, saved: &Saved, found: &mut Violations) {
    let Saved { expiry, cutoff, .. } = *saved;
    if cutoff > expiry || payment.expires_at.is_some_and(|asked| asked != expiry) {
        let cause = format_args!("expiry {expiry} and cutoff {cutoff} do not fit the script");
        found.add(Kind::BadHistory, payment, cause);
    }
    let Some(outcome @ (Outcome::Delivered { decided } | Outcome::Refunded { decided })) =
        payment.outcome
    else {
        return;
    };
    let relay = record.world.relay_of(payment.from);
    if decided > expiry && !record.faults.could_not_commit(relay, expiry.into()) {
        let cause = format_args!("{outcome} at {decided}, but {relay} worked at expiry {expiry}");
        found.add(Kind::DecidedLate, payment, cause);
    }
    if matches!(outcome, Outcome::Refunded { .. }) && decided < cutoff {
        let decided_by_t = record.clock.time_until(i64::from(decided) + 1, record.world.block_ms);
        if closing_t(record, payment) > decided_by_t {
            let cause =
                format_args!("at {decided}, before cutoff {cutoff}, with no channel closed");
            found.add(Kind::RefundedEarly, payment, cause);
        }
    }
}

/// When either channel began to close. A breach counts from the theft, not from the confirmation.
fn closing_t(record: &Record, payment: &Payment) -> Millis {
    let closing = |phone| {
        let t = record.phones.get(&phone)?.closing_t?;
        Some(record.breaches_t.get(&record.world.relay_of(phone)).map_or(t, |&theft| theft.min(t)))
    };
    [payment.from, payment.to].into_iter().filter_map(closing).min().unwrap_or(NEVER.t)
}

fn check_cutoff_refusal(record: &Record, payment: &Payment, saved: &Saved, found: &mut Violations) {
    if payment.received_t.is_none() {
        return;
    }
    // `saved` can come long after the lock, if the payer was cut off. The payer's first coverage
    // after the tap cannot.
    let mut locked_t = payment.tap_t;
    if locked_t >= 0 {
        let first = record.coverage.since(payment.from, locked_t).next();
        locked_t = first.map_or(locked_t, |stay| stay.from.t.max(locked_t).min(saved.t));
    }
    let cutoff = saved.cutoff;
    match record.coverage.since(payment.to, locked_t).next().map(|stay| stay.from.height) {
        Some(height) if height <= cutoff.into() => {}
        Some(height) => {
            let cause = format_args!("the payee first woke at {height}, past cutoff {cutoff}");
            found.add(Kind::DeliveredPastCutoff, payment, cause);
        }
        None => found.add(Kind::DeliveredPastCutoff, payment, "the payee never had coverage"),
    }
}

fn check_paid_promptly(
    record: &Record,
    payment: &Payment,
    saved: &Saved,
    counts: &mut Counts,
    found: &mut Violations,
) {
    let paid_t = payment.received_t.unwrap_or(NEVER.t);
    if paid_t <= saved.t + PROMISE_MS {
        return;
    }
    let due_until_t =
        record.clock.time_until(saved.cutoff.into(), record.world.block_ms).min(paid_t - 1);
    let mut unpaid = (record.coverage.since(payment.to, saved.t))
        .take_while(|stay| stay.from.t < due_until_t)
        .map(|stay| (stay.from.t.max(saved.t), stay.until_t.min(due_until_t), stay))
        .filter(|(from_t, until_t, _)| from_t + PROMISE_MS <= *until_t)
        .peekable();
    if unpaid.peek().is_none() {
        return;
    }
    counts.missed += 1;
    let relays = [payment.from, payment.to].map(|phone| record.world.relay_of(phone));
    let closing_t = closing_t(record, payment);
    let payee = &record.phones[&payment.to];
    let unexcused = unpaid.find_map(|(mut from_t, until_t, stay)| {
        if payee.had_poor_link(stay.from.t) {
            return None;
        }
        loop {
            let range = (from_t, until_t.min(closing_t));
            let clear_t = record.faults.could_deliver_for(relays, range, PROMISE_MS)?;
            match payee.restarts_t.iter().rfind(|&&t| clear_t < t && t < clear_t + PROMISE_MS) {
                Some(&restart_t) => from_t = restart_t,
                None => return Some(clear_t),
            }
        }
    });
    if let Some(t) = unexcused {
        let cause = format_args!("phone {} had 30 s of coverage from t={t}, unpaid", payment.to);
        found.add(Kind::Missed, payment, cause);
    }
}
