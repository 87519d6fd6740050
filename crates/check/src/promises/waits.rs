//! Promise 3: paid within 30 s of coverage, and never past the cutoff. A payer that wakes hears
//! its outcomes as promptly.

use std::collections::HashMap;
use std::ops::Range;

use crate::outages::first_clear;
use crate::record::{Event, Line, Millis};
use crate::run::{Life, Payment, Run, Saved};
use crate::verdict::{Kind, Verdict};

const PROMISED_MS: Millis = 30_000;
/// A channel can go on for this long after a theft, until the block has reached both sides.
const UNNOTICED_MS: Millis = 10_000;
/// The only excuse that the promise itself makes.
const NO_LONGER_HELD: &str = "waits over 30 s: refunded at the payer's close";

type Span = Range<Millis>;

struct Waits<'a> {
    run: &'a Run<'a>,
    /// By the payer's relay and the payee's.
    unserved: HashMap<(u16, u16), Vec<Span>>,
}

pub fn check(run: &Run, verdict: &mut Verdict) {
    let mut waits = Waits { run, unserved: HashMap::new() };
    for (&id, payment) in &run.payments {
        let Some(saved) = payment.saved.first() else { continue };
        if payment.is_delivered() {
            check_cutoff(run, id, payment, saved, verdict);
        }
        waits.check_payee(id, payment, saved, verdict);
        waits.check_payer(id, payment, saved, verdict);
    }
}

fn check_cutoff(run: &Run, id: i64, payment: &Payment, saved: &Saved, verdict: &mut Verdict) {
    let stays = &run.phones[&payment.to].stays;
    let came_by = |t| stays.iter().any(|stay| stay.start <= t && stay.end >= payment.tapped);
    let closed_t = run.time_of(saved.cutoff.saturating_add(1));
    let example = format_args!("payment {id}: no coverage by height {}", saved.cutoff);
    verdict.require(came_by(closed_t), Kind::PaidPastCutoff, example);
}

impl Waits<'_> {
    fn check_payee(&mut self, id: i64, payment: &Payment, saved: &Saved, verdict: &mut Verdict) {
        let (run, payee) = (self.run, &self.run.phones[&payment.to]);
        let paid_t = payment.received.first().map_or(Millis::MAX, |line| line.t);
        let last_t = run.time_of(saved.cutoff).min(run.drain_t);
        for stay in payee.stays.iter().filter(|stay| stay.start <= paid_t) {
            let (start, end) = (stay.start.max(saved.t), stay.end.min(last_t));
            if start.saturating_add(PROMISED_MS) > end {
                continue;
            }
            verdict.count("waits with 30 s of coverage");
            if payee.gaps.iter().any(|gap| (saved.t..end.min(paid_t)).contains(&gap.end)) {
                verdict.count("waits with 30 s of coverage, for a payment held across a move");
            }
            let wait = start..end.min(paid_t);
            let wait_ms = wait.end.saturating_sub(start);
            if wait_ms <= PROMISED_MS {
                verdict.keep_highest("waits: the longest within 30 s, in ms", wait_ms);
                continue;
            }
            // Each excuse is added to those before it, and the one that completes the cover counts.
            let (mut spans, mut chance) = (Vec::new(), None);
            for (excuse, more) in self.excuses(payment, saved, stay, &wait) {
                spans.extend(more);
                chance = first_chance(&wait, &mut spans);
                if chance.is_none() {
                    verdict.count(excuse);
                    let example = format_args!("payment {id}, of the {excuse}");
                    verdict.require(excuse == NO_LONGER_HELD, Kind::Shortfall, example);
                    break;
                }
            }
            let Some(t) = chance else { continue };
            let example =
                format_args!("payment {id}: phone {} from t={t} to {}", payment.to, wait.end);
            verdict.require(false, Kind::NotPaidIn30s, example);
        }
    }

    /// The rows of the manual's table, as the times in which the 30 s do not run.
    fn excuses(
        &mut self,
        payment: &Payment,
        saved: &Saved,
        stay: &Span,
        wait: &Span,
    ) -> [(&'static str, Vec<Span>); 6] {
        let run = self.run;
        let (payer, payee) = (&run.phones[&payment.from], &run.phones[&payment.to]);
        let payers_relay = run.payers_relay(payment, saved);
        let moves = payee.gaps.iter().filter(|gap| gap.end > payment.tapped);
        // Only a payee that was awake before its channel ended can have released the payment.
        let first_stay = payee.stays.iter().find(|it| it.end >= payment.tapped).unwrap_or(stay);
        let woke_t = first_stay.start.max(payment.tapped);
        let mid_claim = moves.clone().filter(|gap| woke_t <= gap.start + UNNOTICED_MS);
        let old_relays = mid_claim.flat_map(|gap| self.unserved(payers_relay, gap.old_relay));
        let old_relays = old_relays.collect();
        let is_early = |line: &&Line| matches!(line.event, Event::Refunded { decided, .. } if decided <= saved.cutoff);
        let is_refunded_early = payment.outcomes.iter().any(is_early);
        let payers_close = payer
            .gaps
            .iter()
            .find(|gap| gap.end > run.locked_at(payment, saved) && is_refunded_early);
        [
            (NO_LONGER_HELD, Vec::from_iter(payers_close.map(|it| after(it.start)))),
            ("waits over 30 s: a poor link", Vec::from_iter(poor_link(payee, stay))),
            ("waits over 30 s: servers were out", self.unserved_in(payers_relay, payment, wait)),
            ("waits over 30 s: the payee restarted", restarts(payee).collect()),
            (
                "waits over 30 s: the payee had no channel",
                moves.map(|it| it.start..it.end).collect(),
            ),
            ("waits over 30 s: the old relay, which may have had a lock, was out", old_relays),
        ]
    }

    /// Promise 1 has a sleeping payer learn its outcome at its next wake, unless its channel closed.
    fn check_payer(&mut self, id: i64, payment: &Payment, saved: &Saved, verdict: &mut Verdict) {
        let (run, payer) = (self.run, &self.run.phones[&payment.from]);
        let Some(told) = payment.outcomes.first() else { return };
        let (Event::Delivered { decided, .. } | Event::Refunded { decided, .. }) = told.event
        else {
            return;
        };
        let (known_t, relay) = (run.time_of(decided + 1), run.payers_relay(payment, saved));
        let close = payer.gaps.iter().find(|gap| gap.end > run.locked_at(payment, saved));
        for stay in &payer.stays {
            let wait = stay.start.max(known_t)..stay.end.min(told.t).min(run.drain_t);
            if wait.end.saturating_sub(wait.start) <= PROMISED_MS {
                continue;
            }
            let mut spans = self.unserved(relay, relay);
            spans.extend(restarts(payer).chain(poor_link(payer, stay)));
            spans.extend(close.map(|gap| after(gap.start)));
            let Some(t) = first_chance(&wait, &mut spans) else {
                verdict.count("payers told after 30 s: a close, a restart or an outage");
                let example = format_args!("payment {id}: its payer was told after 30 s");
                verdict.require(false, Kind::Shortfall, example);
                continue;
            };
            let example =
                format_args!("payment {id}: phone {} from t={t} to {}", payment.from, wait.end);
            verdict.require(false, Kind::PayerNotTold, example);
        }
    }

    /// Each relay of the payee's counts for the time that the payee was with it.
    fn unserved_in(&mut self, payers_relay: u16, payment: &Payment, wait: &Span) -> Vec<Span> {
        let run = self.run;
        let moved = run.phones[&payment.to].openings.iter().map(|it| it.t);
        let starts: Vec<_> =
            [wait.start].into_iter().chain(moved.filter(|t| wait.contains(t))).collect();
        let ends = starts.iter().skip(1).copied().chain([wait.end]);
        let mut all = Vec::new();
        for (&start, end) in starts.iter().zip(ends) {
            let spans = self.unserved(payers_relay, run.relay_at(payment.to, start));
            let clipped = spans.into_iter().map(|it| it.start.max(start)..it.end.min(end));
            all.extend(clipped.filter(|it| !it.is_empty()));
        }
        all
    }

    fn unserved(&mut self, payers: u16, payees: u16) -> Vec<Span> {
        let (outages, towers) = (&self.run.outages, self.run.record.world.towers);
        let find = || {
            outages.spans_without(|weather| {
                let watching = (0..towers).filter(|&tower| weather.tower_watches(tower)).count();
                // With more towers than groups, some group has two.
                weather.relays_talk(payers, payees) && watching > usize::from(towers / 3)
            })
        };
        self.unserved.entry((payers, payees)).or_insert_with(find).clone()
    }
}

pub(super) fn first_chance(wait: &Span, spans: &mut [Span]) -> Option<Millis> {
    spans.sort_by_key(|span| span.start);
    first_clear(wait.clone(), PROMISED_MS, spans)
}

fn after(t: Millis) -> Span {
    t..Millis::MAX
}

/// A wallet that restarts has to reconnect, so its 30 s begin again.
pub(super) fn restarts(phone: &Life) -> impl Iterator<Item = Span> {
    phone.restarts.iter().map(|&t| t..t)
}

pub(super) fn poor_link(phone: &Life, stay: &Span) -> Option<Span> {
    // A script's wake comes a moment before its `online` line.
    let woken = stay.start - 1000..stay.end;
    phone.poor_wakes.iter().find(|t| woken.contains(t)).map(|&t| after(t))
}
