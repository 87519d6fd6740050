//! When each phone had no channel, and with which relay it had one.

use std::collections::{HashMap, HashSet};

use crate::outages::{RECOVERY_MS, first_clear};
use crate::record::{Event, Height, Millis, Op, Phone, Published};
use crate::run::Run;

/// From the first sign that a channel is ending until the phone's next one is open.
pub struct Gap<'a> {
    pub start: Millis,
    pub end: Millis,
    pub old_relay: u16,
    pub is_scripted: bool,
    pub commitment: Option<&'a Published>,
}

pub struct Opening {
    pub t: Millis,
    pub height: Height,
    pub relay: u16,
}

/// Needs the run's openings and heights.
pub fn gaps<'a>(run: &Run<'a>) -> HashMap<Phone, Vec<Gap<'a>>> {
    // By phone, and by the number of openings before the channel's end.
    let mut gaps = std::collections::BTreeMap::<(Phone, usize), Gap>::new();
    let mut excused = HashMap::<(Phone, usize), usize>::new();
    let mut note = |phone, index: usize, t: Millis, commitment: Option<&'a Published>| {
        let openings = run.phones.get(&phone).map_or(&[][..], |life| &life.openings);
        let old_relay = openings[..index].last().map_or(run.first_relay(phone), |it| it.relay);
        let end = openings.get(index).map_or(Millis::MAX, |it| it.t);
        let new = Gap { start: t, end, old_relay, is_scripted: false, commitment };
        let gap = gaps.entry((phone, index)).or_insert(new);
        // Each time that a phone is lost while its next channel opens, that one is closed too.
        let is_second = gap.commitment.zip(commitment).is_some_and(|(first, second)| {
            first.txid != second.txid && second.by == "relay" && !second.revoked
        });
        let losses = || run.phones[&phone].wiped.iter().filter(|it| (gap.start..t).contains(it));
        let excused = excused.entry((phone, index)).or_default();
        if is_second && losses().count() > *excused {
            *excused += 1;
            return;
        }
        gap.start = gap.start.min(t);
        gap.is_scripted |= commitment.is_none();
        gap.commitment = commitment.or(gap.commitment);
    };
    let openings = |phone| run.phones.get(&phone).into_iter().flat_map(|life| &life.openings);
    let mut thefts = Vec::new();
    for step in &run.record.script {
        match step.op {
            Op::Breach { relay } => thefts.push((step.t, relay)),
            // A cheat with nothing to publish ends no channel, so only its commitment counts.
            Op::Close { phone } => {
                note(phone, openings(phone).filter(|it| it.t <= step.t).count(), step.t, None);
            }
            _ => {}
        }
    }
    let (mut confirmed, mut closed_late) = (HashSet::new(), HashSet::new());
    for line in &run.record.history {
        let Event::Published(published @ Published { phone: Some(phone), .. }) = &line.event else {
            continue;
        };
        // After a reorg the same commitment confirms again.
        if !confirmed.insert(published.txid) {
            continue;
        }
        // The line can be written long after its block.
        let t = line.t.min(run.time_of(line.height));
        let index = openings(*phone).filter(|it| it.height <= line.height).count();
        if published.by == "relay"
            && !published.revoked
            && let Some((left, lost_t)) = left_in_outage(run, *phone, index, t)
            && closed_late.insert((*phone, left))
        {
            note(*phone, left, lost_t, Some(published));
            continue;
        }
        let is_theft = published.revoked && published.by == "relay";
        let is_its = |it: &&(Millis, u16)| is_theft && it.0 <= t && it.1 == run.relay_at(*phone, t);
        note(*phone, index, thefts.iter().rfind(is_its).map_or(t, |it| it.0), Some(published));
    }
    let mut by_phone = HashMap::<_, Vec<_>>::new();
    gaps.into_iter().for_each(|((phone, _), gap)| by_phone.entry(phone).or_default().push(gap));
    by_phone
}

/// The channel before the one at `index`, and when the phone was lost, if it then opened the next elsewhere
/// as its relay was out, and no close came in between. That relay closes the old channel once it is back,
/// so it must have been by `closed_t`.
fn left_in_outage(
    run: &Run,
    phone: Phone,
    index: usize,
    closed_t: Millis,
) -> Option<(usize, Millis)> {
    let (life, left) = (run.phones.get(&phone)?, index.checked_sub(1)?);
    let (before, next) = (life.openings[..left].last(), &life.openings[left]);
    let relay = before.map_or(run.first_relay(phone), |it| it.relay);
    let since_t = before.map_or(Millis::MIN, |it| it.t);
    let lost_t = *life.wiped.iter().find(|t| (since_t..next.t).contains(t))?;
    let outages = run.outages.spans_without(|weather| weather.relay_serves(relay));
    let was_out = outages.iter().any(|span| span.start <= next.t && lost_t < span.end);
    let idle = outages.iter().map(|span| span.start..span.end - RECOVERY_MS);
    let was_back = first_clear(lost_t..closed_t, 0, &Vec::from_iter(idle)).is_some();
    let was_closed = run.record.history.iter().any(|line| {
        matches!(&line.event, Event::Published(it) if it.phone == Some(phone))
            && line.height < next.height
            && before.is_none_or(|it| it.height <= line.height)
    });
    (next.relay != relay && was_out && was_back && !was_closed).then_some((left, lost_t))
}
