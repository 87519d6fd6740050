//! Whether the history could have come from wallets that lived through this script.

use crate::record::{Event, Millis, Op, Phone};
use crate::run::Run;
use crate::verdict::{Kind, Verdict};

/// A later event makes it another script.
const MAX_LAG_MS: Millis = 5000;
/// Each process reads its own clock.
const SKEW_MS: Millis = 100;

pub fn check(run: &Run, verdict: &mut Verdict) {
    check_news(run, verdict);
    check_coverage(run, verdict);
    check_faults(run, verdict);
}

/// A wallet has news only with coverage, and only of what has happened.
fn check_news(run: &Run, verdict: &mut Verdict) {
    let is_covered = |phone: Phone, t: Millis| {
        t < 0 || run.phones[&phone].stays.iter().any(|stay| (stay.start..=stay.end).contains(&t))
    };
    for (id, payment) in &run.payments {
        let decided = payment.outcomes.iter().filter_map(|line| match line.event {
            Event::Delivered { decided, .. } | Event::Refunded { decided, .. } => {
                Some((line.t, decided))
            }
            _ => None,
        });
        let payers = payment.saved.iter().map(|it| it.t).chain(decided.clone().map(|(t, _)| t));
        let payees = payment.received.iter().map(|line| (payment.to, line.t));
        for (phone, t) in payers.map(|t| (payment.from, t)).chain(payees) {
            let is_possible = t.saturating_add(SKEW_MS) >= payment.tapped && is_covered(phone, t);
            let example = format_args!("phone {phone} cannot have heard of payment {id} at t={t}");
            verdict.require(is_possible, Kind::ImpossibleLine, example);
        }
        for (t, height) in decided {
            let is_past = run.time_of(height) <= t.saturating_add(MAX_LAG_MS);
            let example = format_args!("payment {id} is decided at {height}, before that block");
            verdict.require(is_past, Kind::ImpossibleLine, example);
        }
    }
}

/// Each wake and sleep of the script shows in the history, and no other wake does.
fn check_coverage(run: &Run, verdict: &mut Verdict) {
    let mut wakes = std::collections::HashMap::<Phone, Vec<Millis>>::new();
    for step in &run.record.script {
        let (t, latest) = (step.t, step.t.saturating_add(MAX_LAG_MS));
        let (Op::Wake { phone, .. } | Op::Sleep { phone }) = step.op else { continue };
        let mut stays = run.phones.get(&phone).into_iter().flat_map(|life| &life.stays);
        let is_played = if matches!(step.op, Op::Wake { .. }) {
            wakes.entry(phone).or_default().push(t);
            stays.any(|stay| stay.start <= latest && stay.end >= t)
        } else {
            !stays.any(|stay| stay.start < t && stay.end > latest)
        };
        verdict.require(is_played, Kind::ScriptNotPlayed, format_args!("phone {phone} at t={t}"));
    }
    for (phone, life) in &run.phones {
        for t in life.stays.iter().map(|stay| stay.start).filter(|&t| t < run.drain_t) {
            let woken =
                wakes.get(phone).into_iter().flatten().filter(|&&at| at <= t + SKEW_MS).max();
            let lag_ms = woken.map_or(Millis::MAX, |&at| t.saturating_sub(at));
            verdict.keep_highest("script: latest wake, in ms", lag_ms);
            let example = format_args!("phone {phone} woke by itself at t={t}");
            verdict.require(lag_ms <= MAX_LAG_MS, Kind::ScriptNotPlayed, example);
        }
    }
}

/// A fault that changes nothing leaves no line, so these are counted for the reader to compare.
fn check_faults(run: &Run, verdict: &mut Verdict) {
    for step in &run.record.script {
        match step.op {
            Op::Kill | Op::Pause | Op::Partition => verdict.count("faults in the script"),
            Op::Restart { disk: Some(ref disk), .. } if disk == "empty" => {
                verdict.count("phones lost");
            }
            Op::End => {
                let is_over = (step.t..Millis::MAX).contains(&run.drain_t);
                verdict.require(is_over, Kind::ScriptNotPlayed, format_args!("it never ended"));
            }
            _ => {}
        }
    }
    for line in &run.record.history {
        if let Event::Fault(fault) = &line.event
            && ["kill", "pause", "partition"].contains(&fault.op.as_str())
        {
            verdict.count("faults in the history");
        }
    }
}
