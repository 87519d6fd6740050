//! Promises 1 to 3: one outcome, in time, and paid within 30 s of coverage.

use super::record::{Outcome, Payment, Record, Saved};
use super::time::NEVER;
use super::{Counts, Kind, Violations};
use crate::history::Publisher;
use crate::script::{Millis, Phone};

/// A payee with this much coverage before the cutoff is paid in it.
pub const PROMISE_MS: Millis = 30_000;
/// A phone and its relay may go on this long after a theft, until its block has reached them.
const CLOSING_MS: Millis = 10_000;

pub fn check(record: &Record, counts: &mut Counts, found: &mut Violations) {
    for payment in &record.payments {
        counts.payments += 1;
        match payment.outcome {
            Some(Outcome::Delivered { .. }) => counts.delivered += 1,
            Some(Outcome::Refunded { .. }) => counts.refunded += 1,
            Some(Outcome::Rejected) => counts.rejected += 1,
            Some(Outcome::Elsewhere) => check_unproved(record, payment, found),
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
        (Some(Outcome::Delivered { .. } | Outcome::Refunded { .. }), None) => {
            add(Kind::BadHistory, "decided with no `saved` line to give its fee and expiry");
        }
        _ => {}
    }
    match (payment.outcome, payment.received_t) {
        (Some(Outcome::Delivered { .. }), None) => {
            add(Kind::DeliveredNotReceived, "delivered, but the payee never received it");
        }
        (
            Some(outcome @ (Outcome::Rejected | Outcome::Refunded { .. } | Outcome::Elsewhere)),
            Some(_),
        ) => {
            add(Kind::ReceivedNotDelivered, &format!("both received and {outcome}"));
        }
        (None, Some(_)) => add(Kind::ReceivedNotDelivered, "received, but never delivered"),
        _ => {}
    }
}

/// Only a penalty leaves a restored payer with its money and no proof of a refund.
fn check_unproved(record: &Record, payment: &Payment, found: &mut Violations) {
    let is_restored = record.phones[&payment.from].was_restored(payment.tap_t + 1..);
    // Its hold is in the channel that was open at the tap, or else in the next.
    let was_closing = closing_t(record, payment.from, payment) <= payment.tap_t;
    let mut reopenings_t =
        Vec::from_iter(record.gaps_since(payment.from, payment.tap_t).map(|it| it.until_t));
    reopenings_t.sort_unstable();
    reopenings_t.dedup();
    let replaced_t = reopenings_t.get(usize::from(was_closing)).copied().unwrap_or(NEVER.t);
    let is_robbed = record.published.iter().any(|((close, _), it)| {
        close.phone == Some(payment.from)
            && (it.by, it.revoked) == (Publisher::Relay, true)
            && it.at.t > payment.tap_t
            && record.clock.time_until(it.at.height - 1, record.world.block_ms) < replaced_t
    });
    if is_restored && is_robbed {
        found.add(Kind::Shortfall, payment, "elsewhere, after a restore and a breach");
    } else {
        found.add(
            Kind::SavedThenLost,
            payment,
            "elsewhere, with no restore and breach to cause it",
        );
    }
}

fn check_deadlines(record: &Record, payment: &Payment, saved: &Saved, found: &mut Violations) {
    let Saved { expiry, cutoff, .. } = *saved;
    let has_margins =
        i64::from(expiry) - i64::from(cutoff) == i64::from(record.world.margins().cutoff_blocks());
    if !has_margins || payment.expires_at.is_some_and(|asked| asked != expiry) {
        let cause = format_args!("expiry {expiry} and cutoff {cutoff} do not fit the script");
        found.add(Kind::BadHistory, payment, cause);
    }
    let Some(outcome @ (Outcome::Delivered { decided } | Outcome::Refunded { decided })) =
        payment.outcome
    else {
        return;
    };
    let relay = record.relay_at(payment.from, payment.tap_t);
    if decided > expiry && record.faults.could_not_commit(relay, expiry.into()) {
        let cause = format_args!("{outcome} at {decided}, as {relay} was out at expiry {expiry}");
        found.add(Kind::Shortfall, payment, cause);
    } else if decided > expiry {
        let cause = format_args!("{outcome} at {decided}, but {relay} worked at expiry {expiry}");
        found.add(Kind::DecidedLate, payment, cause);
    }
    if matches!(outcome, Outcome::Refunded { .. }) && decided < cutoff {
        let decided_by_t = record.clock.time_until(i64::from(decided) + 1, record.world.block_ms);
        let ends = [payment.from, payment.to];
        if ends.into_iter().all(|phone| closing_t(record, phone, payment) > decided_by_t) {
            let cause =
                format_args!("at {decided}, before cutoff {cutoff}, with no channel closed");
            found.add(Kind::RefundedEarly, payment, cause);
        }
    }
}

/// When the channel that the phone had at the payment's tap began to close.
pub fn closing_t(record: &Record, phone: Phone, payment: &Payment) -> Millis {
    record.gaps_since(phone, payment.tap_t).map(|gap| gap.from_t).min().unwrap_or(NEVER.t)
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
    let Some(&(first_t, ..)) = unpaid.peek() else { return };
    let held_until_t = match payment.outcome {
        Some(Outcome::Refunded { decided }) if decided < saved.cutoff => {
            record.clock.time_until(decided.into(), record.world.block_ms)
        }
        _ => NEVER.t,
    };
    counts.missed += 1;
    let unexcused = unpaid.find_map(|(from_t, until_t, stay)| {
        let has_link = !record.had_poor_link(payment.to, stay.from.t);
        has_link.then(|| first_chance_t(record, payment, saved, (from_t, until_t)))?
    });
    if let Some(t) = unexcused {
        let cause = format_args!("phone {} had 30 s of coverage from t={t}, unpaid", payment.to);
        found.add(Kind::Missed, payment, cause);
    } else if held_until_t > first_t + PROMISE_MS {
        let cause = "unpaid for 30 s, through an outage, a close, a restart or a poor link";
        found.add(Kind::Shortfall, payment, cause);
    }
}

/// The start of 30 s within the range in which nothing excuses a wait. A payee's close excuses only
/// the time until its next channel, as what is held for it follows it there.
fn first_chance_t(
    record: &Record,
    payment: &Payment,
    saved: &Saved,
    (mut from_t, mut until_t): (Millis, Millis),
) -> Option<Millis> {
    let (payee, payers_relay) = (payment.to, record.relay_at(payment.from, payment.tap_t));
    let gaps: Vec<_> = record.gaps_since(payee, payment.tap_t).collect();
    until_t = until_t.min(closing_t(record, payment.from, payment));
    // A payee that was awake may have been in mid-claim. Then its old relay has a say.
    let woke_t = record.coverage.since(payee, saved.t).next().map_or(NEVER.t, |it| it.from.t);
    let mut old_relays = Vec::new();
    for gap in gaps.iter().filter(|gap| woke_t.max(saved.t) <= gap.from_t + CLOSING_MS) {
        old_relays.push(record.relay_at(payee, gap.from_t));
    }
    loop {
        let end_t = from_t + PROMISE_MS;
        let restarts = record.phones[&payee].restarts_t.iter().copied().filter(|&t| t < end_t);
        let closed = gaps.iter().filter(|gap| gap.from_t < end_t).map(|gap| gap.until_t);
        let open_t = restarts.chain(closed).fold(from_t, Millis::max);
        let relays = old_relays.iter().copied().chain([record.relay_at(payee, open_t)]);
        let can_deliver = |relay| {
            record.faults.could_deliver_for([payers_relay, relay], (open_t, until_t), PROMISE_MS)
        };
        let clear_t = relays.map(can_deliver).try_fold(open_t, |t, it| Some(t.max(it?)))?;
        if clear_t == from_t {
            return Some(from_t);
        }
        from_t = clear_t;
    }
}
