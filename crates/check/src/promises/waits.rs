//! Promise 3: paid within 30 s of coverage, and never past the cutoff.

use std::collections::HashMap;
use std::ops::Range;

use crate::outages::first_clear;
use crate::record::Millis;
use crate::run::{Payment, Run, Saved};
use crate::verdict::{Kind, Verdict};

const PROMISED_MS: Millis = 30_000;

pub fn check(run: &Run, verdict: &mut Verdict) {
    let mut outages = HashMap::new();
    for (&id, payment) in &run.payments {
        let Some(saved) = payment.saved.first() else { continue };
        let closed_t = run.time_of(saved.cutoff.saturating_add(1));
        if payment.is_delivered() {
            let stays = &run.phones[&payment.to].stays;
            let came =
                stays.iter().any(|stay| stay.start <= closed_t && stay.end >= payment.tapped);
            let example = format_args!("payment {id}: no coverage by height {}", saved.cutoff);
            verdict.require(came, Kind::PaidPastCutoff, example);
        }
        let relays = (run.relay_of(payment.from), run.relay_of(payment.to));
        let spans = outages.entry(relays).or_insert_with(|| unserved(run, relays));
        check_wait(run, id, payment, saved, spans, verdict);
    }
}

fn unserved(run: &Run, (payers, payees): (u16, u16)) -> Vec<Range<Millis>> {
    let towers = run.record.world.towers;
    run.outages.spans_without(|weather| {
        let watching = (0..towers).filter(|&tower| weather.tower_watches(tower)).count();
        // With more towers than groups, some group has two.
        weather.relays_talk(payers, payees) && watching > usize::from(towers / 3)
    })
}

fn check_wait(
    run: &Run,
    id: i64,
    payment: &Payment,
    saved: &Saved,
    unserved: &[Range<Millis>],
    verdict: &mut Verdict,
) {
    let (payer, payee) = (&run.phones[&payment.from], &run.phones[&payment.to]);
    let paid_t = payment.received.first().map_or(Millis::MAX, |line| line.t);
    let closing_t = payer.closing.into_iter().chain(payee.closing).min().unwrap_or(Millis::MAX);
    let last_t = run.time_of(saved.cutoff).min(run.drain_t);
    for stay in payee.stays.iter().filter(|stay| stay.start <= paid_t) {
        let (start, end) = (stay.start.max(saved.t), stay.end.min(last_t));
        if start.saturating_add(PROMISED_MS) > end {
            continue;
        }
        verdict.count("waits with 30 s of coverage");
        let end = end.min(paid_t);
        if end.saturating_sub(start) <= PROMISED_MS {
            verdict
                .keep_highest("waits: the longest within 30 s, in ms", end.saturating_sub(start));
            continue;
        }
        // A script's wake comes a moment before its `online` line.
        let hindered = payee.hindered.iter().any(|t| (stay.start - 1000..end).contains(t));
        if hindered {
            verdict.count("waits over 30 s: the payee restarted, or had a poor link");
        } else if first_clear(start..end, PROMISED_MS, unserved).is_none() {
            verdict.count("waits over 30 s: servers were out");
        } else if let Some(t) = first_clear(start..end.min(closing_t), PROMISED_MS, unserved) {
            let example = format_args!("payment {id}: phone {} from t={t} to {end}", payment.to);
            verdict.require(false, Kind::NotPaidIn30s, example);
        } else {
            verdict.count("waits over 30 s: a channel had closed");
        }
    }
}
