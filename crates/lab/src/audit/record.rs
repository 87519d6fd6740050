//! A script and its history, joined into one small entry for each payment and each phone.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::io::BufRead;
use std::ops::RangeBounds;

use anyhow::Context;
use bitcoin::Txid;
use tallyfern_wire::{Amount, Height, RelayId, StateNumber, TowerId};

use super::faults::Faults;
use super::sales::Sales;
use super::spells::{self, Gap, Spells};
use super::time::{Clock, Coverage, Edge, Moment, NEVER};
use super::{Kind, Violations};
use crate::history::{self, Balance, Channel, Event, Fault, FaultOp, Publisher};
use crate::script::{self, Link, Millis, Node, PaymentId, Phone, RunHeight, World};

/// A reason can have a number in it.
const MAX_REASONS: usize = 32;

/// The 30 s promise is for links at least this good.
const MAX_RTT_MS: u32 = 3000;
const MIN_KBIT_S: u32 = 8;
const MAX_LOSS_PERCENT: f64 = 10.0;
const MAX_FADE_MS: u32 = 1000;

/// Ten million of these are normal, so heights take 32 bits.
pub struct Payment {
    pub id: PaymentId,
    pub from: Phone,
    pub to: Phone,
    pub amount: Amount,
    pub tap_t: Millis,
    pub expires_at: Option<i32>,
    pub saved: Option<Saved>,
    pub received_t: Option<Millis>,
    pub outcome: Option<Outcome>,
    /// When its payer was shown that.
    pub outcome_t: Millis,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Saved {
    pub t: Millis,
    pub fee: Amount,
    pub expiry: i32,
    pub cutoff: i32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Rejected,
    Delivered { decided: i32 },
    Refunded { decided: i32 },
    Elsewhere,
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Rejected => "rejected",
            Self::Delivered { .. } => "delivered",
            Self::Refunded { .. } => "refunded",
            Self::Elsewhere => "elsewhere",
        })
    }
}

impl fmt::Display for Payment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "payment {}", self.id)
    }
}

#[derive(Default)]
pub struct PhoneRecord {
    /// What its `received` lines add up to.
    pub received: i128,
    pub balance: Option<Box<Balance>>,
    spells: Option<Box<Spells>>,
    pub cheated: bool,
    pub restarts_t: Vec<Millis>,
    /// Those from its words alone.
    restores_t: Vec<Millis>,
    /// Each change of its wakes' link, which starts as the world's.
    links_from_t: Vec<(Millis, Link)>,
}

impl PhoneRecord {
    pub fn was_restored(&self, within: impl RangeBounds<Millis>) -> bool {
        self.restores_t.iter().any(|t| within.contains(t))
    }
}

/// For each commitment, the phone whose channel it closes. A trunk has none.
pub type Closers = HashMap<Txid, Option<Phone>>;

/// A commitment. Ordered, so that findings come in the same order every time.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CloseId {
    pub phone: Option<Phone>,
    trunk: String,
    pub state: StateNumber,
}

impl CloseId {
    fn new(channel: Channel, state: StateNumber) -> Self {
        match channel {
            Channel::Phone(phone) => Self { phone: Some(phone), trunk: String::new(), state },
            Channel::Trunk(name) => {
                let trunk = name.as_str().map_or_else(|| name.to_string(), str::to_owned);
                Self { phone: None, trunk, state }
            }
        }
    }
}

impl fmt::Display for CloseId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.phone {
            Some(phone) => write!(f, "phone {phone}")?,
            None => write!(f, "trunk {}", script::json::quote(&self.trunk))?,
        }
        write!(f, ", state {}", self.state)
    }
}

#[derive(Clone, Copy)]
pub struct Published {
    pub at: Moment,
    pub txid: Option<Txid>,
    pub by: Publisher,
    pub revoked: bool,
}

#[derive(Clone, Copy)]
pub struct Penalized {
    pub at: Moment,
    pub txid: Option<Txid>,
}

pub struct Record {
    pub world: World,
    pub base_height: Option<Height>,
    /// When scripted time ended.
    pub drain_t: Millis,
    /// In order of id.
    pub payments: Vec<Payment>,
    pub sales: Sales,
    /// The phones that the script or the history names.
    pub phones: HashMap<Phone, PhoneRecord>,
    pub breaches_t: HashMap<RelayId, Vec<Millis>>,
    pub acks: HashMap<(Phone, StateNumber), Vec<TowerId>>,
    /// Also by txid, as a phone's next channel counts its states from 0 again. A reorg repeats
    /// lines, and the last one counts.
    pub published: BTreeMap<(CloseId, Option<Txid>), Published>,
    pub penalized: BTreeMap<CloseId, Vec<Penalized>>,
    /// When each payer heard of its refund, and the height at which its relay decided it.
    pub refunds: HashMap<PaymentId, (Millis, RunHeight)>,
    /// By reason, for the first few reasons.
    pub rejections: BTreeMap<String, u64>,
    pub kills: Vec<(Millis, Node)>,
    pub coverage: Coverage,
    pub clock: Clock,
    pub faults: Faults,
    pub fault_lines: Vec<(Millis, Fault)>,
}

/// What can be used only once all of it is sorted.
#[derive(Default)]
struct Unsorted {
    edges: Vec<Edge>,
    faults: Vec<(Moment, Fault)>,
    drain_t: Option<Millis>,
}

impl Record {
    pub fn read(
        script: script::Reader<impl BufRead>,
        history: history::Reader<impl BufRead>,
        found: &mut Violations,
    ) -> anyhow::Result<Self> {
        let world = script.world().clone();
        let mut record = Self {
            faults: Faults::new(&world, Vec::new()),
            fault_lines: Vec::new(),
            world,
            base_height: None,
            drain_t: 0,
            payments: Vec::new(),
            sales: Sales::default(),
            phones: HashMap::new(),
            breaches_t: HashMap::new(),
            acks: HashMap::new(),
            published: BTreeMap::new(),
            penalized: BTreeMap::new(),
            refunds: HashMap::new(),
            rejections: BTreeMap::new(),
            kills: Vec::new(),
            coverage: Coverage::default(),
            clock: Clock::default(),
        };
        for line in script {
            record.add_scripted(line.context(script::FILE_NAME)?);
        }
        record.payments.sort_unstable_by_key(|payment| payment.id);
        if let Some(twins) = record.payments.windows(2).find(|pair| pair[0].id == pair[1].id) {
            anyhow::bail!("{}: payment id {} is used twice", script::FILE_NAME, twins[0].id);
        }
        let mut unsorted = Unsorted::default();
        for line in history {
            record.add_seen(line.context(history::FILE_NAME)?, &mut unsorted, found);
        }
        match unsorted.drain_t {
            Some(t) => record.drain_t = t,
            None => found.add(Kind::BadHistory, "the run", "no `drain` line: it did not finish"),
        }
        record.coverage = Coverage::new(unsorted.edges);
        record.fault_lines = unsorted.faults.iter().map(|(at, it)| (at.t, it.clone())).collect();
        record.faults = Faults::new(&record.world, unsorted.faults);
        Ok(record)
    }

    pub fn commitments(&self, close: &CloseId) -> impl Iterator<Item = &Published> {
        let from = self.published.range((close.clone(), None)..);
        from.take_while(move |((other, _), _)| other == close).map(|(_, published)| published)
    }

    pub fn closers(&self) -> Closers {
        self.published.keys().filter_map(|(close, txid)| Some(((*txid)?, close.phone))).collect()
    }

    /// In order of phone.
    pub fn sorted_phones(&self) -> Vec<(Phone, &PhoneRecord)> {
        let mut phones: Vec<_> = self.phones.iter().map(|(&phone, seen)| (phone, seen)).collect();
        phones.sort_unstable_by_key(|&(phone, _)| phone);
        phones
    }

    fn phone(&mut self, phone: Phone) -> &mut PhoneRecord {
        self.phones.entry(phone).or_default()
    }

    fn spells(&mut self, phone: Phone) -> &mut Spells {
        self.phone(phone).spells.get_or_insert_default()
    }

    pub fn relay_at(&self, phone: Phone, t: Millis) -> RelayId {
        let spells = self.phones.get(&phone).and_then(|it| it.spells.as_ref());
        spells.and_then(|it| it.relay_at(t)).unwrap_or(self.world.relay_of(phone))
    }

    pub fn link_at(&self, phone: Phone, t: Millis) -> Link {
        let changes = self.phones.get(&phone).map_or(&[][..], |it| &it.links_from_t);
        let earlier = &changes[..changes.partition_point(|&(from_t, _)| from_t <= t)];
        earlier.last().map_or_else(|| self.world.link(), |&(_, link)| link)
    }

    pub fn had_poor_link(&self, phone: Phone, t: Millis) -> bool {
        let Link { rtt_ms, kbit_s, loss_percent, fade_ms, .. } = self.link_at(phone, t);
        rtt_ms > MAX_RTT_MS
            || kbit_s.is_some_and(|rate| rate < MIN_KBIT_S)
            || loss_percent > MAX_LOSS_PERCENT
            || loss_percent > 0.0 && fade_ms > MAX_FADE_MS
    }

    /// The phone's times without a channel that had not ended by `t`.
    pub fn gaps_since(&self, phone: Phone, t: Millis) -> impl Iterator<Item = Gap> {
        let spells = self.phones.get(&phone).and_then(|it| it.spells.as_ref());
        let gaps = spells.map(|it| it.gaps(self.world.relay_of(phone), &self.breaches_t));
        gaps.into_iter().flatten().filter(move |gap| gap.until_t > t)
    }

    fn add_scripted(&mut self, script::Line { t, event }: script::Line) {
        use script::Event::*;
        event.phones().for_each(|phone| _ = self.phone(phone));
        match event {
            Pay(script::Pay { id, from, to, amount, expires_at, .. }) => {
                self.payments.push(Payment {
                    id,
                    from,
                    to,
                    amount,
                    tap_t: t,
                    expires_at: expires_at.map(narrow),
                    saved: None,
                    received_t: None,
                    outcome: None,
                    outcome_t: NEVER.t,
                });
            }
            Sale(sale) => _ = self.sales.scripted.insert(sale.id, sale),
            Wake { phone, .. } => {
                let changed = event.link(&self.world).filter(|&it| it != self.link_at(phone, t));
                self.phone(phone).links_from_t.extend(changed.map(|link| (t, link)));
            }
            Restart { phone, disk } => {
                let phone = self.phone(phone);
                phone.restarts_t.push(t);
                phone.restores_t.extend((disk == script::Disk::Empty).then_some(t));
            }
            Close { phone } => self.spells(phone).closes.push(spells::Close::Scripted(t)),
            Cheat { phone } => {
                self.spells(phone).closes.push(spells::Close::Scripted(t));
                self.phone(phone).cheated = true;
            }
            Breach { relay, .. } => self.breaches_t.entry(relay).or_default().push(t),
            End => self.drain_t = t,
            _ => {}
        }
    }

    fn add_seen(&mut self, line: history::Line, unsorted: &mut Unsorted, found: &mut Violations) {
        let at = Moment { t: line.t, height: line.height };
        // A confirmation carries its block's height, and may be written long after that block.
        if !matches!(line.event, Event::Published { .. } | Event::Penalized { .. }) {
            self.clock.observe(at);
        }
        match line.event {
            Event::Start { base_height } => self.base_height = Some(base_height),
            Event::Online { phone } => unsorted.edges.push(Edge { phone, online: true, at }),
            Event::Offline { phone } => unsorted.edges.push(Edge { phone, online: false, at }),
            Event::Opened { phone, relay } => self.spells(phone).openings.push((at, relay)),
            Event::Rejected { id, reason } => {
                if self.rejections.len() < MAX_REASONS || self.rejections.contains_key(&reason) {
                    *self.rejections.entry(reason).or_default() += 1;
                }
                self.add_outcome(id, (at.t, Outcome::Rejected), found);
            }
            Event::Saved { id, expiry, cutoff, fee } => {
                let saved = Saved { t: at.t, fee, expiry: narrow(expiry), cutoff: narrow(cutoff) };
                self.add_saved(id, saved, found);
            }
            Event::Received { id, phone, amount } => {
                self.phone(phone).received += i128::from(amount);
                self.add_received(id, (phone, amount), at.t, found);
            }
            Event::Delivered { id, decided } => {
                self.add_outcome(
                    id,
                    (at.t, Outcome::Delivered { decided: narrow(decided) }),
                    found,
                );
            }
            Event::Refunded { id, decided } => {
                self.refunds.insert(id, (at.t, decided));
                self.add_outcome(id, (at.t, Outcome::Refunded { decided: narrow(decided) }), found);
            }
            Event::Elsewhere { id } => self.add_outcome(id, (at.t, Outcome::Elsewhere), found),
            Event::TowerAck { phone, state, tower } => {
                self.acks.entry((phone, state)).or_default().push(tower);
            }
            Event::Published { channel, by, state, revoked, txid } => {
                let close = CloseId::new(channel, state);
                if let Some(phone) = close.phone {
                    self.spells(phone).closes.push(spells::Close::Confirmed { at, revoked });
                }
                let new = Published { at, txid, by, revoked };
                let known = self.published.entry((close, txid)).or_insert(new);
                if known.at.t < at.t {
                    *known = new;
                }
            }
            Event::Penalized { channel, state, txid } => {
                let close = CloseId::new(channel, state);
                self.penalized.entry(close).or_default().push(Penalized { at, txid });
            }
            Event::Fault(fault) => {
                let killed = fault.nodes.iter().filter(|_| fault.op == FaultOp::Kill);
                let nodes = killed.flat_map(|target| target.nodes(&self.world));
                self.kills.extend(nodes.map(|node| (at.t, node)));
                unsorted.faults.push((at, fault));
            }
            Event::Balance(balance) => {
                let phone = balance.phone;
                if self.phone(phone).balance.replace(Box::new(balance)).is_some() {
                    found.add(Kind::BadHistory, format_args!("phone {phone}"), "two balances");
                }
            }
            Event::Sale(line) => {
                if let history::SaleLine::NoteReceived { phone, amount, .. } = line {
                    self.phone(phone).received += i128::from(amount);
                }
                self.sales.seen.push((at.t, line));
            }
            Event::Drain => unsorted.drain_t = Some(at.t),
            Event::Revealed { .. } | Event::Cause { .. } => {}
        }
    }

    fn payment(&mut self, id: PaymentId, found: &mut Violations) -> Option<&mut Payment> {
        // Most scripts count their ids up by one, and a search of millions misses the cache.
        let guess = self.payments.first().map(|first| id.abs_diff(first.id) as usize);
        let at = guess
            .filter(|&at| self.payments.get(at).is_some_and(|payment| payment.id == id))
            .or_else(|| self.payments.binary_search_by_key(&id, |payment| payment.id).ok());
        if at.is_none() {
            found.add(Kind::BadHistory, format_args!("payment {id}"), "it is not in the script");
        }
        self.payments.get_mut(at?)
    }

    /// A wallet may say `saved` again after a restore, but not with other terms.
    fn add_saved(&mut self, id: PaymentId, saved: Saved, found: &mut Violations) {
        let Some(payment) = self.payment(id, found) else { return };
        let Some(known) = payment.saved.replace(saved) else { return };
        let (payer, between) = (payment.from, known.t.min(saved.t)..known.t.max(saved.t));
        payment.saved = Some(Saved { t: between.start, ..known });
        let name = format_args!("payment {id}");
        if known != (Saved { t: known.t, ..saved }) {
            found.add(Kind::BadHistory, name, "saved twice, with different terms");
        } else if !self.phones[&payer].was_restored(between) {
            found.add(Kind::BadHistory, name, "saved twice, with no restore in between");
        }
    }

    fn add_received(
        &mut self,
        id: PaymentId,
        (phone, amount): (Phone, Amount),
        t: Millis,
        found: &mut Violations,
    ) {
        let Some(payment) = self.payment(id, found) else { return };
        if payment.received_t.replace(t).is_some() {
            found.add(Kind::ReceivedTwice, &payment, format_args!("again, by phone {phone}"));
        }
        if (phone, amount) != (payment.to, payment.amount) {
            let (to, due) = (payment.to, payment.amount);
            let cause = format_args!("phone {phone} received {amount}, not phone {to} {due}");
            found.add(Kind::WrongPayeeOrAmount, &payment, cause);
        }
    }

    fn add_outcome(
        &mut self,
        id: PaymentId,
        (t, outcome): (Millis, Outcome),
        found: &mut Violations,
    ) {
        let Some(payment) = self.payment(id, found) else { return };
        match payment.outcome {
            Some(first) => {
                found.add(Kind::TwoOutcomes, payment, format_args!("{first} and {outcome}"));
            }
            None => (payment.outcome, payment.outcome_t) = (Some(outcome), t),
        }
    }
}

fn narrow(height: RunHeight) -> i32 {
    i32::try_from(height).expect("the readers take 32-bit heights")
}
