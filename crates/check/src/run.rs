//! The record, arranged by payment and by phone.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::moves::{self, Gap, Opening};
use crate::outages::Outages;
use crate::record::{Balance, Event, Height, Line, Millis, Op, Phone, Record};
use crate::verdict::{Kind, Verdict};

pub struct Run<'a> {
    pub record: &'a Record,
    pub outages: Outages,
    pub payments: BTreeMap<i64, Payment<'a>>,
    pub phones: BTreeMap<Phone, Life<'a>>,
    pub base_height: i64,
    pub drain_t: Millis,
    /// When each height was first seen.
    heights: BTreeMap<Height, Millis>,
}

pub struct Payment<'a> {
    pub tapped: Millis,
    pub from: Phone,
    pub to: Phone,
    pub amount: u64,
    pub saved: Vec<Saved>,
    pub received: Vec<&'a Line>,
    /// `rejected`, `delivered` and `refunded`.
    pub outcomes: Vec<&'a Line>,
    /// Its payer has shown that it cannot tell.
    pub is_elsewhere: bool,
}

#[derive(Clone, Copy)]
pub struct Saved {
    pub t: Millis,
    pub expiry: Height,
    pub cutoff: Height,
    pub fee: u64,
}

#[derive(Default)]
pub struct Life<'a> {
    pub stays: Vec<Range<Millis>>,
    /// When it restarted from its seed alone.
    pub wiped: Vec<Millis>,
    pub restarts: Vec<Millis>,
    /// Wakes on a link too poor for the third promise.
    pub poor_wakes: Vec<Millis>,
    /// Of its channels after the first.
    pub openings: Vec<Opening>,
    /// In order.
    pub gaps: Vec<Gap<'a>>,
    pub cheats: bool,
    pub balances: Vec<&'a Balance>,
}

impl Life<'_> {
    pub fn was_wiped(&self, within: Range<Millis>) -> bool {
        self.wiped.iter().any(|t| within.contains(t))
    }
}

impl Payment<'_> {
    pub fn is_delivered(&self) -> bool {
        self.outcomes.iter().any(|line| matches!(line.event, Event::Delivered { .. }))
    }
}

impl<'a> Run<'a> {
    pub fn new(record: &'a Record, verdict: &mut Verdict) -> Self {
        let (payments, phones, heights) = Default::default();
        let (outages, drain_t) = (Outages::new(record), Millis::MAX);
        let mut run = Self { record, outages, payments, phones, base_height: 0, drain_t, heights };
        record.script.iter().for_each(|step| run.read_step(step.t, &step.op));
        for line in &record.history {
            let (fits, t) = (run.read_line(line).is_some(), line.t);
            let example = format_args!("a line at t={t} fits no payment, or no stay");
            verdict.require(fits, Kind::ImpossibleLine, example);
        }
        for (phone, gaps) in moves::gaps(&run) {
            run.life_mut(phone).gaps = gaps;
        }
        run
    }

    fn life_mut(&mut self, phone: Phone) -> &mut Life<'a> {
        self.phones.entry(phone).or_default()
    }

    fn read_step(&mut self, t: Millis, op: &Op) {
        match *op {
            Op::Pay { id, from, to, amount } => {
                let (saved, received, outcomes, is_elsewhere) = Default::default();
                let payment = Payment {
                    tapped: t,
                    from,
                    to,
                    amount,
                    saved,
                    received,
                    outcomes,
                    is_elsewhere,
                };
                self.payments.insert(id, payment);
                self.life_mut(from);
                self.life_mut(to);
            }
            Op::Wake { phone, rtt_ms, kbit_s, loss_percent, fade_ms } => {
                let world = &self.record.world;
                let has_long_fades = fade_ms.unwrap_or(world.fade_ms) > 1000;
                let bearable_percent = if has_long_fades { 0.0 } else { 10.0 };
                let is_poor = rtt_ms.unwrap_or(world.rtt_ms) > 3000
                    || kbit_s.is_some_and(|kbit_s| kbit_s < 8)
                    || loss_percent.unwrap_or(world.loss_percent) > bearable_percent;
                self.life_mut(phone).poor_wakes.extend(is_poor.then_some(t));
            }
            Op::Restart { phone, ref disk } => {
                let life = self.life_mut(phone);
                life.restarts.push(t);
                life.wiped.extend((disk.as_deref() == Some("empty")).then_some(t));
            }
            Op::Cheat { phone } => self.life_mut(phone).cheats = true,
            _ => {}
        }
    }

    fn read_line(&mut self, line: &'a Line) -> Option<()> {
        let t = line.t;
        if self.heights.last_key_value().is_none_or(|(&highest, _)| line.height > highest) {
            self.heights.insert(line.height, t);
        }
        match line.event {
            Event::Start { base_height } => self.base_height = base_height.into(),
            Event::Drain => self.drain_t = t,
            Event::Online { phone } => self.life_mut(phone).stays.push(t..Millis::MAX),
            Event::Offline { phone } => {
                self.life_mut(phone).stays.last_mut().filter(|it| it.end == Millis::MAX)?.end = t;
            }
            Event::Saved { id, expiry, cutoff, fee } => {
                self.payments.get_mut(&id)?.saved.push(Saved { t, expiry, cutoff, fee });
            }
            Event::Received { id, .. } => self.payments.get_mut(&id)?.received.push(line),
            Event::Rejected { id } | Event::Delivered { id, .. } | Event::Refunded { id, .. } => {
                self.payments.get_mut(&id)?.outcomes.push(line);
            }
            Event::Elsewhere { id } => self.payments.get_mut(&id)?.is_elsewhere = true,
            Event::Opened { phone, relay } => {
                self.life_mut(phone).openings.push(Opening { t, height: line.height, relay });
            }
            Event::Balance(ref balance) => self.life_mut(balance.phone).balances.push(balance),
            _ => {}
        }
        Some(())
    }

    /// When the chain reached `height`, if it ever did.
    pub fn time_of(&self, height: Height) -> Millis {
        self.heights.range(height..).next().map_or(Millis::MAX, |(_, &t)| t)
    }

    pub fn height_at(&self, t: Millis) -> Height {
        self.heights.iter().take_while(|&(_, &seen_t)| seen_t <= t).last().map_or(0, |it| *it.0)
    }

    /// A moment at which the payer had the channel that it paid from. If that closed over an offer
    /// that the phone had made, `saved` can be shown long after.
    pub fn locked_at(&self, payment: &Payment, saved: &Saved) -> Millis {
        let payer = &self.phones[&payment.from];
        let stay = payer.stays.iter().find(|stay| stay.end >= payment.tapped);
        let offered_t = stay.map_or(saved.t, |stay| stay.start.max(payment.tapped));
        let close = payer.gaps.iter().find(|gap| gap.start >= offered_t);
        close.map_or(saved.t, |gap| gap.start.min(saved.t))
    }

    pub fn payers_relay(&self, payment: &Payment, saved: &Saved) -> u16 {
        self.relay_at(payment.from, self.locked_at(payment, saved))
    }

    pub fn relay_was_out(&self, relay: u16, height: Height) -> bool {
        let t = self.time_of(height);
        let spans = self.outages.spans_without(|weather| weather.relay_serves(relay));
        spans.iter().any(|span| span.contains(&t))
    }

    pub fn relay_at(&self, phone: Phone, t: Millis) -> u16 {
        let openings = self.phones.get(&phone).into_iter().flat_map(|life| &life.openings);
        openings.rev().find(|it| it.t <= t).map_or(self.first_relay(phone), |it| it.relay)
    }

    pub fn first_relay(&self, phone: Phone) -> u16 {
        (phone % u32::from(self.record.world.relays.get())) as u16
    }
}
