//! Sales in notes: each note is paid and received once, and what a trader has accepted arrives.

use std::collections::{BTreeMap, HashMap};

use tallyfern_wire::{Amount, PaymentHash};

use super::payments::PROMISE_MS;
use super::record::Record;
use super::{Kind, Violations};
use crate::history::SaleLine;
use crate::script::{Millis, PaymentId, Phone, RunHeight, Sale};

#[derive(Default)]
pub struct Sales {
    pub scripted: BTreeMap<PaymentId, Sale>,
    pub seen: Vec<(Millis, SaleLine)>,
}

#[derive(Default)]
struct Story {
    answers: u32,
    sold: Option<Sold>,
    received: Amount,
    spent_twice: Amount,
    missed: Amount,
}

#[derive(Clone, Copy)]
struct Sold {
    t: Millis,
    amount: Amount,
    cutoff: RunHeight,
    confirmed: bool,
}

impl Sales {
    /// What each note has cost its payer.
    pub fn costs(&self) -> impl Iterator<Item = (Phone, i128)> {
        self.seen.iter().filter_map(|(_, line)| match *line {
            SaleLine::NotePaid { phone, amount, fee, .. } => {
                Some((phone, i128::from(amount) + i128::from(fee)))
            }
            _ => None,
        })
    }
}

pub fn check(record: &Record, found: &mut Violations) {
    check_notes(&record.sales, found);
    let mut stories = stories(&record.sales);
    for (id, sale) in &record.sales.scripted {
        let Story { answers, sold, received, spent_twice, missed } =
            stories.remove(id).unwrap_or_default();
        let mut unless = |holds: bool, kind, cause: &str| {
            (!holds).then(|| found.add(kind, format_args!("sale {id}"), cause));
        };
        unless(answers == 1, Kind::BadHistory, "it needs one `sold` or `unsold` line");
        unless(received <= sale.amount, Kind::ReceivedTwice, "more than its price was received");
        let Some(sold) = sold else { continue };
        unless(sold.amount == sale.amount, Kind::WrongPayeeOrAmount, "another amount was accepted");
        // A loss that is proved late has been shown as missed too.
        let ended = received.saturating_add(missed);
        let has_ended = (ended..=ended.saturating_add(spent_twice)).contains(&sale.amount);
        unless(has_ended, Kind::SavedThenLost, "its notes do not add up to its price");
        let is_cheat = record.sales.scripted.values().any(|it| it.from == sale.from && it.forget);
        let may_lose = is_cheat && !sold.confirmed;
        unless(
            spent_twice == 0 || may_lose,
            Kind::SavedThenLost,
            "spent twice, though bound or honest",
        );
        unless(
            missed == 0 || may_lose || !had_chance(record, sale, sold),
            Kind::Missed,
            "30 s of coverage, unpaid",
        );
    }
    for id in stories.keys() {
        found.add(Kind::BadHistory, format_args!("sale {id}"), "it is not in the script");
    }
}

fn stories(sales: &Sales) -> BTreeMap<PaymentId, Story> {
    let mut stories = BTreeMap::<_, Story>::new();
    for (t, line) in &sales.seen {
        let Some(story) = line.id().map(|id| stories.entry(id).or_default()) else { continue };
        let add = |sum: &mut Amount, amount| *sum = sum.saturating_add(amount);
        match *line {
            SaleLine::Sold { amount, cutoff, confirmed, .. } => {
                story.answers += 1;
                story.sold = Some(Sold { t: *t, amount, cutoff, confirmed });
            }
            SaleLine::Unsold { .. } => story.answers += 1,
            SaleLine::NoteReceived { amount, .. } => add(&mut story.received, amount),
            SaleLine::SpentTwice { amount, .. } => add(&mut story.spent_twice, amount),
            SaleLine::NoteMissed { amount, .. } => add(&mut story.missed, amount),
            SaleLine::NotePaid { .. } => {}
        }
    }
    stories
}

fn check_notes(sales: &Sales, found: &mut Violations) {
    let (mut paid, mut received) = (BTreeMap::<PaymentHash, _>::new(), HashMap::new());
    for (_, line) in &sales.seen {
        if let SaleLine::NotePaid { note, phone, amount, .. } = *line
            && paid.insert(note, (phone, amount)).is_some()
        {
            found.add(Kind::TwoOutcomes, format_args!("note {note:?}"), "paid twice");
        }
    }
    for (_, line) in &sales.seen {
        let SaleLine::NoteReceived { note, phone, amount, id } = *line else { continue };
        let (name, sale) = (format!("note {note:?}"), id.and_then(|id| sales.scripted.get(&id)));
        if received.insert(note, phone).is_some() {
            found.add(Kind::ReceivedTwice, &name, format_args!("again, by phone {phone}"));
        }
        match paid.get(&note) {
            None => found.add(Kind::ReceivedNotDelivered, name, "received, but never paid"),
            Some(&(payer, cost))
                if cost != amount || sale.is_some_and(|it| (it.from, it.to) != (payer, phone)) =>
            {
                found.add(
                    Kind::WrongPayeeOrAmount,
                    name,
                    format_args!("phone {phone} received {amount}"),
                );
            }
            Some(_) => {}
        }
    }
    for note in paid.keys().filter(|note| !received.contains_key(note)) {
        found.add(
            Kind::DeliveredNotReceived,
            format_args!("note {note:?}"),
            "paid, but never received",
        );
    }
}

/// Whether the trader had a channel, a link and both relays for 30 s before the cutoff.
fn had_chance(record: &Record, sale: &Sale, sold: Sold) -> bool {
    let cutoff_t = record.clock.time_until(sold.cutoff, record.world.block_ms);
    let closed_t =
        record.gaps_since(sale.to, sold.t).map(|gap| gap.from_t).fold(cutoff_t, Millis::min);
    record.coverage.since(sale.to, sold.t).any(|stay| {
        let span = (stay.from.t.max(sold.t), stay.until_t.min(closed_t));
        let relays = [sale.from, sale.to].map(|phone| record.relay_at(phone, sold.t));
        span.0 + PROMISE_MS <= span.1
            && !record.had_poor_link(sale.to, stay.from.t)
            && record.faults.could_deliver_for(relays, span, PROMISE_MS).is_some()
    })
}
