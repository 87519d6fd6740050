//! One phone: its storage, its wallet while that has work, and what the history needs of it.

use std::collections::BTreeMap;

use tallyfern_channel::closing::Standing;
use tallyfern_wallet::{Direction, Event, Payment, Setup, Turn, Wallet};
use tallyfern_wire::channel::Side;
use tallyfern_wire::phone::Release;
use tallyfern_wire::{Amount, Height, RelayId};

use super::Recorder;
use crate::history::{self, Balance, Line};
use crate::script::{PaymentId, Phone};
use crate::thief::Loot;

const MAX_DESCRIBED: usize = 5;

#[derive(Default)]
pub(super) struct Handset {
    /// Only while the phone is awake or has unfinished business.
    pub wallet: Option<Box<Wallet>>,
    account: Box<[u8]>,
    /// The open ones, by number. The others are never read again.
    payments: BTreeMap<u64, Box<[u8]>>,
    pub undecided: BTreeMap<PaymentId, Undecided>,
    /// Received, less delivered with fees.
    gained: i64,
    pub opened: bool,
    pub named: bool,
    /// A commitment of its channel has confirmed, and the wallet has not seen the close through.
    pub published: bool,
    pub published_as_revoked: bool,
    pub spy: Option<Box<Spy>>,
}

/// A payment that this phone has made, and whose outcome it has not shown.
#[derive(Clone, Copy)]
pub(super) struct Undecided {
    pub to: Phone,
    pub amount: Amount,
    pub fee: Amount,
    /// `None` until it is offered.
    pub expiry: Option<Height>,
    pub saved: bool,
}

/// What is kept of a phone only because the script will misuse it.
#[derive(Default)]
pub(super) struct Spy {
    pub releases: Option<Vec<Release>>,
    pub relays_loot: Option<Loot>,
    /// The `tower_ack` lines of the best state in `relays_loot`.
    pub acks: Vec<Line>,
    pub own_loot: Option<Loot>,
}

impl Handset {
    /// The wallet, started from its storage if it is not running.
    pub fn wallet(&mut self, relay: RelayId, setup: impl FnOnce() -> Setup) -> &mut Wallet {
        self.wallet.get_or_insert_with(|| {
            if self.account.is_empty() {
                return Box::new(Wallet::new(setup(), relay));
            }
            let payments = self.payments.values().map(|bytes| Payment::decode(bytes));
            let restored = payments
                .collect::<Result<_, _>>()
                .and_then(|payments| Wallet::restore(setup(), &self.account, payments));
            Box::new(restored.expect("a wallet reads what it wrote"))
        })
    }

    /// For a phone that is asleep.
    pub fn rest(&mut self) {
        if self.wallet.take_if(|wallet| wallet.is_settled()).is_some() && self.undecided.is_empty()
        {
            // An emptied map keeps its root.
            (self.payments, self.undecided) = Default::default();
        }
    }

    pub fn store(&mut self, turn: &mut Turn) {
        for payment in turn.payments.drain(..) {
            if let Direction::Outgoing(sent) = &payment.direction
                && let Some(undecided) = self.undecided.get_mut(&sent.id.cast_signed())
            {
                undecided.expiry = Some(sent.face.expiry).filter(|&expiry| expiry > 0);
            }
            if payment.is_open() {
                self.payments.insert(payment.number, payment.encode().into());
            } else {
                self.payments.remove(&payment.number);
            }
        }
        let Some(account) = turn.account.take() else { return };
        self.account = account.as_slice().into();
        let channel = self.wallet.as_ref().and_then(|wallet| wallet.channel());
        if let (Some(spy), Some(channel)) = (&mut self.spy, channel) {
            spy.relays_loot.iter_mut().chain(&mut spy.own_loot).for_each(|l| l.observe(channel));
        }
    }

    /// Starts to keep the best revoked state for a cheater on `side`. The wallet must be running.
    pub fn keep_loot(&mut self, side: Side) {
        let channel = self.wallet.as_ref().and_then(|wallet| wallet.channel());
        let (loot, spy) = (channel.map(|it| Loot::new(side, it)), self.spy.get_or_insert_default());
        *if side == Side::Host { &mut spy.relays_loot } else { &mut spy.own_loot } = loot;
    }

    /// Writes the history's line for one of the wallet's events, if it has one.
    pub fn record(&mut self, phone: Phone, event: &Event, recorder: &Recorder) {
        let at = |height| recorder.run_height(height);
        let line = match *event {
            Event::Opened => return self.opened = true,
            Event::Saved { id, expiry, cutoff, fee, .. } => {
                let id = id.cast_signed();
                self.undecided.entry(id).and_modify(|it| (it.saved, it.fee) = (true, fee));
                history::Event::Saved { id, expiry: at(expiry), cutoff: at(cutoff), fee }
            }
            Event::Rejected { id, reason } => {
                self.undecided.remove(&id.cast_signed());
                history::Event::Rejected { id: id.cast_signed(), reason: reason.to_string() }
            }
            Event::Delivered { id, decided } => {
                let paid = self.undecided.remove(&id.cast_signed());
                self.gained -= paid.map_or(0, |paid| paid.amount + paid.fee).cast_signed();
                history::Event::Delivered { id: id.cast_signed(), decided: at(decided) }
            }
            Event::Refunded { id, decided } => {
                self.undecided.remove(&id.cast_signed());
                history::Event::Refunded { id: id.cast_signed(), decided: at(decided) }
            }
            Event::Received { amount, ref memo, .. } => {
                let Ok(id) = memo.parse() else { return };
                self.gained += amount.cast_signed();
                history::Event::Received { id, phone, amount }
            }
            Event::TowerAck { state, tower } => {
                let Some(Spy { relays_loot: Some(loot), acks, .. }) = self.spy.as_deref_mut()
                else {
                    return;
                };
                let before = loot.best();
                loot.acknowledge(state);
                if loot.best() != before {
                    acks.clear();
                }
                let ack = history::Event::TowerAck { phone, state, tower };
                return acks.extend((loot.best() == Some(state)).then(|| recorder.line(ack)));
            }
            _ => return,
        };
        recorder.record(line);
    }

    pub fn is_unfinished(&self) -> bool {
        self.published
            || !self.undecided.is_empty()
            || self.wallet.as_ref().is_some_and(|wallet| !wallet.is_settled())
    }

    /// What keeps it unfinished, for a person who looks into a stuck run.
    pub fn describe(&self) -> String {
        let channel = match self.wallet.as_deref() {
            Some(wallet) if wallet.is_closed() => "closed",
            Some(wallet) if wallet.close_report().is_some() => "closing",
            _ if self.published => "published unnoticed",
            _ => "open",
        };
        let payments = self.payments.values().flat_map(|bytes| Payment::decode(bytes));
        let stages = payments.take(MAX_DESCRIBED).map(|payment| match payment.direction {
            Direction::Outgoing(sent) => format!(", payment {} out is {:?}", sent.memo, sent.stage),
            Direction::Incoming(got) => format!(", payment {} in is {:?}", got.memo, got.stage),
        });
        format!("its channel is {channel}{}", stages.collect::<String>())
    }

    /// The wallet must be running. `start` is what the phone began with.
    pub fn balance(&self, phone: Phone, start: Amount) -> Option<Balance> {
        let wallet = self.wallet.as_ref()?;
        let Some(report) = wallet.close_report() else {
            let funding = wallet.channel().map(|channel| channel.terms().funding);
            let channel = wallet.balance().channel;
            return Some(Balance { phone, channel, funding, ..Balance::default() });
        };
        let (onchain, chain_fees) = (report.on_chain(), report.chain_fees);
        let surplus = (onchain + chain_fees).cast_signed() - start.cast_signed() - self.gained;
        let commitment = report.ending.and_then(|ending| ending.commitment);
        let cheater = commitment.filter(|it| it.standing == Standing::Revoked).map(|it| it.by);
        let had_locks = wallet
            .channel()?
            .live_states()
            .any(|live| !live.state.locks.is_empty() || !live.state.claims.is_empty());
        // What no penalty and no lock can explain is left for the audit to find.
        let penalty = match cheater {
            Some(Side::Guest) => surplus,
            None if !had_locks => 0,
            _ => surplus.max(0),
        };
        let coins = Some(report.coins.iter().map(|coin| coin.outpoint).collect());
        Some(Balance { phone, channel: 0, onchain, chain_fees, penalty, funding: None, coins })
    }
}
