//! A script in the making: generated traffic, and phones and events added to it in any order.

use std::io::{self, BufWriter, Write};
use std::ops::Range;

use tallyfern_wire::{Amount, RelayId};

use super::Options;
use crate::generate::{self, SET_UP_T};
use crate::script::{Disk, Event, Line, Millis, Pay, PaymentId, Phone, RunHeight, Target, World};

pub(super) const RTT_MS: u32 = 50;
/// Small, so that no balance and no room runs out.
const AMOUNT: Amount = 10;

/// A payment that is timed, and the moment from which nothing but the system holds it up.
#[derive(Clone, Copy)]
pub(super) struct Probe {
    pub id: PaymentId,
    pub from_t: Millis,
}

pub(super) struct Draft {
    pub world: World,
    pub end_t: Millis,
    lines: Vec<Line>,
    /// Payments are numbered from 1.
    pub last_id: PaymentId,
}

/// Four relays, on which each phone wakes every two minutes.
pub(super) fn traffic(
    options: &Options,
    phones: u32,
    rate: u32,
    seconds: u32,
) -> generate::Options {
    generate::Options {
        seed: options.seed,
        phones: options.scaled(phones),
        rate: options.scaled(rate).into(),
        seconds,
        rtt_ms: RTT_MS,
        cycle_s: 120,
        ..generate::Options::mostly_online()
    }
}

impl Draft {
    /// With no phones yet.
    pub fn quiet(options: &Options, relays: u16) -> Self {
        let world = World { relays, rtt_ms: RTT_MS, seed: options.seed, ..World::new(0) };
        Self { world, end_t: 0, lines: Vec::new(), last_id: 0 }
    }

    pub fn busy(traffic: &generate::Options) -> anyhow::Result<Self> {
        let (world, mut lines) = (generate::checked_world(traffic)?, Vec::new());
        generate::events(traffic, &world, |t, event| {
            lines.push(Line { t, event });
            Ok(())
        })?;
        let payments = lines.iter().filter(|line| matches!(line.event, Event::Pay(_))).count();
        let end_t = Millis::from(traffic.seconds) * 1000;
        Ok(Self { world, end_t, lines, last_id: payments as PaymentId })
    }

    /// New phones, spread over the relays.
    pub fn phones(&mut self, count: u32) -> Range<Phone> {
        self.world.phones += count;
        self.world.phones - count..self.world.phones
    }

    pub fn phone_at(&mut self, relay: RelayId) -> Phone {
        loop {
            let phone = self.phones(1).start;
            if self.world.relay_of(phone) == relay {
                return phone;
            }
        }
    }

    pub fn blocks(&self, count: u32) -> Millis {
        Millis::from(count) * self.world.block_ms as Millis
    }

    pub fn at(&mut self, t: Millis, event: Event) {
        self.lines.push(Line { t, event });
    }

    pub fn events_mut(&mut self) -> impl Iterator<Item = &mut Event> {
        self.lines.iter_mut().map(|line| &mut line.event)
    }

    pub fn kill(&mut self, t: Millis, node: impl Into<Target>) {
        self.at(t, Event::Kill { node: node.into() });
    }

    pub fn start(&mut self, t: Millis, node: impl Into<Target>, disk: Disk) {
        self.at(t, Event::Start { node: node.into(), disk });
    }

    pub fn wake(&mut self, t: Millis, phone: Phone) {
        self.at(t, Event::wake(phone, None, None));
    }

    pub fn stay(&mut self, phone: Phone, span: Range<Millis>) {
        self.wake(span.start, phone);
        self.at(span.end, Event::Sleep { phone, silent: false });
    }

    pub fn pay(&mut self, t: Millis, from: Phone, to: Phone) -> Probe {
        self.pay_until(t, from, to, None)
    }

    pub fn pay_until(
        &mut self,
        t: Millis,
        from: Phone,
        to: Phone,
        expires_at: Option<RunHeight>,
    ) -> Probe {
        self.last_id += 1;
        let id = self.last_id;
        self.at(t, Event::Pay(Pay { id, from, to, amount: AMOUNT, expiry: None, expires_at }));
        Probe { id, from_t: t }
    }

    pub fn hold(&mut self, from: Phone, to: Phone) -> Probe {
        self.pay(SET_UP_T, from, to)
    }

    /// At each of the `times`, a new phone of `relay` wakes to a held payment, and stays.
    pub fn wakers(
        &mut self,
        payer: RelayId,
        relay: RelayId,
        times: impl IntoIterator<Item = Millis>,
    ) -> Vec<Probe> {
        let payer = self.phone_at(payer);
        let waker = |from_t| {
            let phone = self.phone_at(relay);
            self.wake(from_t, phone);
            Probe { from_t, ..self.hold(payer, phone) }
        };
        times.into_iter().map(waker).collect()
    }

    /// Two new phones that are always awake, one paying the other at each of the `times`.
    pub fn regulars(
        &mut self,
        payer: RelayId,
        payee: RelayId,
        times: impl IntoIterator<Item = Millis>,
    ) -> Vec<Probe> {
        let (from, to) = (self.phone_at(payer), self.phone_at(payee));
        self.wake(0, from);
        self.wake(0, to);
        times.into_iter().map(|t| self.pay(t, from, to)).collect()
    }

    pub fn write(mut self, out: impl Write) -> io::Result<()> {
        self.at(self.end_t, Event::End);
        self.lines.sort_by_key(|line| line.t);
        let mut out = BufWriter::new(out);
        writeln!(out, "{}", self.world.to_line())?;
        self.lines.iter().try_for_each(|line| generate::write_line(&mut out, line))?;
        out.flush()
    }
}

pub(super) fn every(step_ms: usize, span: Range<Millis>) -> impl Iterator<Item = Millis> + Clone {
    span.step_by(step_ms)
}
