//! Promises 1 and 2: one outcome for each payment, in time, and no saved payment is lost.

use std::mem::discriminant;

use crate::record::{Event, Millis};
use crate::run::{Life, Payment, Run};
use crate::verdict::{Kind, Verdict};

pub fn check(run: &Run, verdict: &mut Verdict) {
    for (&id, payment) in &run.payments {
        verdict.count("payments");
        check_payer(run, id, payment, verdict);
        check_payee(run, id, payment, verdict);
    }
}

fn check_payer(run: &Run, id: i64, payment: &Payment, verdict: &mut Verdict) {
    let (payer, name) = (&run.phones[&payment.from], format_args!("payment {id}"));
    let Some(first) = payment.outcomes.first() else {
        if !payment.saved.is_empty() {
            // A penalty pays a restored payer, and proves no refund to it.
            let later = payer.gaps.iter().filter(|it| it.end > payment.tapped);
            // Its hold is in the channel that was open at the tap, or that opened next.
            let was_closing = later.clone().any(|it| it.start <= payment.tapped);
            let mut closes = later.take(1 + usize::from(was_closing));
            let is_unprovable = payment.is_elsewhere
                && payer.was_wiped(payment.tapped..Millis::MAX)
                && closes
                    .any(|gap| gap.commitment.is_some_and(|it| it.revoked && it.by == "relay"));
            verdict.count("saved payments with no outcome shown");
            verdict.require(!is_unprovable, Kind::Shortfall, format_args!("{name} is elsewhere"));
            return verdict.require(is_unprovable, Kind::SavedThenLost, name);
        }
        verdict.count("payments lost with an outbox");
        return verdict.require(payer.was_wiped(payment.tapped..Millis::MAX), Kind::Stuck, name);
    };
    let agree =
        payment.outcomes.iter().all(|it| discriminant(&it.event) == discriminant(&first.event));
    let once = agree && shown_once(payer, payment.outcomes.iter().map(|line| line.t));
    verdict.require(once, Kind::TwoOutcomes, name);
    let (Event::Delivered { decided, .. } | Event::Refunded { decided, .. }) = first.event else {
        verdict.count("payments rejected");
        return verdict.require(payment.saved.is_empty(), Kind::SavedThenLost, name);
    };
    verdict.count(if payment.is_delivered() { "payments delivered" } else { "payments refunded" });
    let Some(saved) = payment.saved.first() else {
        return verdict.require(
            false,
            Kind::ImpossibleLine,
            format_args!("{name} was never saved"),
        );
    };
    let terms = |it: &crate::run::Saved| (it.expiry, it.cutoff, it.fee);
    let same = payment.saved.iter().all(|it| terms(it) == terms(saved));
    let once = same && shown_once(payer, payment.saved.iter().map(|it| it.t));
    verdict.require(once, Kind::PaidTwice, format_args!("{name} was saved twice"));

    let (expiry, cutoff) = (saved.expiry, saved.cutoff);
    let example = format_args!("{name}: cutoff {cutoff}, expiry {expiry}, decided {decided}");
    let has_margins = expiry - cutoff == run.record.world.margins.cutoff_blocks();
    verdict.require(has_margins, Kind::ImpossibleLine, example);
    if decided > expiry {
        verdict.count("payments decided past their expiry");
        let was_out = run.relay_was_out(run.payers_relay(payment, saved), expiry);
        verdict.require(false, if was_out { Kind::Shortfall } else { Kind::DecidedLate }, example);
    }
    if !payment.is_delivered() && decided < cutoff {
        verdict.count("payments refunded before their cutoff");
        // One of the two had no channel at some time while the payment was held.
        let mut gaps = payer.gaps.iter().chain(&run.phones[&payment.to].gaps);
        let closed = gaps.any(|it| it.end > payment.tapped && it.start <= run.time_of(decided + 2));
        verdict.require(closed, Kind::RefundedEarly, example);
    }
}

fn check_payee(run: &Run, id: i64, payment: &Payment, verdict: &mut Verdict) {
    let name = format_args!("payment {id}, from phone {} to {}", payment.from, payment.to);
    for line in &payment.received {
        let is_right = matches!(line.event, Event::Received { phone, amount, .. }
            if (phone, amount) == (payment.to, payment.amount));
        verdict.require(is_right, Kind::WrongPayeeOrAmount, name);
    }
    let once = shown_once(&run.phones[&payment.to], payment.received.iter().map(|line| line.t));
    verdict.require(once, Kind::PaidTwice, name);
    let (delivered, received) = (payment.is_delivered(), !payment.received.is_empty());
    verdict.require(delivered || !received, Kind::ReceivedNotDelivered, name);
    verdict.require(received || !delivered, Kind::DeliveredNotReceived, name);
}

/// A wallet that is restored from its seed may show an event again.
fn shown_once(phone: &Life, times: impl Iterator<Item = Millis> + Clone) -> bool {
    times.clone().zip(times.skip(1)).all(|(earlier, later)| phone.was_wiped(earlier..later))
}
