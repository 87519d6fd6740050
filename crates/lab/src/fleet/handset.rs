//! One phone: its storage, its wallet while that has work, and what the history needs of it.

use std::collections::{BTreeMap, HashSet};
use std::convert::Infallible;
use std::mem::{Discriminant, discriminant};

use tallyfern_wallet::phone::Status;
use tallyfern_wallet::{
    AcceptError, Accepted, Direction, Event, Mark, OutgoingStage, Payment, PaymentKey, Setup, Span,
    Turn, Wallet,
};
use tallyfern_wire::channel::Side;
use tallyfern_wire::purse::SealedTender;
use tallyfern_wire::{Amount, Height, PaymentHash, RelayId};

use super::Recorder;
use super::market::{EndedNotes, loss_in};
use super::purse::Purse;
use super::replays::Replays;
use crate::history::{self, Balance, Line};
use crate::script::{Pay, PaymentId, Phone};
use crate::thief::Loot;

const MAX_DESCRIBED: usize = 5;
/// With more open payments, a wallet is dearer to restore than to keep.
const MAX_SHELVED_PAYMENTS: usize = 32;
const LOST_OUTBOX: &str = "the phone was lost before the payment was saved";

#[derive(Default)]
pub(super) struct Handset {
    /// Only while the phone is awake, or has more to do than wait for saved payments.
    pub wallet: Option<Box<Wallet>>,
    /// What it is to pay in the set-up.
    pub held: Vec<Pay>,
    account: Box<[u8]>,
    /// Its keystore.
    mark: Option<Mark>,
    /// The open ones, by number.
    payments: BTreeMap<u64, Box<[u8]>>,
    /// All that is kept of the finished ones.
    received: HashSet<PaymentHash>,
    pub undecided: BTreeMap<PaymentId, Undecided>,
    purse: Purse,
    ended_notes: EndedNotes,
    /// Of the notes that it has locked, by their numbers.
    notes_expiries: BTreeMap<u64, Height>,
    pub opened: bool,
    pub named: bool,
    /// A server has answered it since the set-up.
    pub knows_scripts_link: bool,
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
    /// A wallet that is lost has made it.
    pub is_lost: bool,
}

/// What is kept of a phone only because the script will misuse it.
#[derive(Default)]
pub(super) struct Spy {
    pub replays: Option<Replays>,
    /// The host of the channel in `relays_loot`.
    pub relay: Option<RelayId>,
    pub relays_loot: Option<Loot>,
    /// The `tower_ack` lines of the best state in `relays_loot`.
    pub acks: Vec<Line>,
    pub own_loot: Option<Loot>,
    pub shown: Option<Shown>,
}

/// The lines of a phone that will be lost. Its next wallet may show each once more.
#[derive(Default)]
pub(super) struct Shown {
    by_lost_wallets: HashSet<(Discriminant<history::Event>, PaymentId)>,
    by_this_wallet: HashSet<(Discriminant<history::Event>, PaymentId)>,
    /// The finished payments in this wallet's history, each by its number. Only a restore asks for them.
    finished: BTreeMap<PaymentKey, BTreeMap<u64, Payment>>,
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
                .and_then(|payments| Wallet::load(setup(), &self.account, payments));
            let mut wallet = restored.expect("a wallet reads what it wrote");
            wallet.check_mark(self.mark);
            Box::new(wallet)
        })
    }

    /// For a phone that is asleep.
    pub fn rest(&mut self) {
        // Those payments keep it unfinished, so the drain wakes it whatever else its wallet has left.
        let only_waits = (1..=MAX_SHELVED_PAYMENTS).contains(&self.undecided.len())
            && self.payments.len() == self.undecided.len()
            && self.unsaved() == 0;
        let is_idle = |wallet: &mut Box<Wallet>| {
            (wallet.is_settled() || only_waits && wallet.close_report().is_none())
                && wallet.accepted().is_empty()
        };
        if self.wallet.take_if(is_idle).is_some() && self.undecided.is_empty() {
            // An emptied map keeps its root.
            (self.payments, self.undecided) = Default::default();
        }
    }

    pub fn replays(&mut self) -> Option<&mut Replays> {
        self.spy.as_mut()?.replays.as_mut()
    }

    pub fn unsaved(&self) -> usize {
        self.held.len() + self.undecided.values().filter(|payment| !payment.saved).count()
    }

    /// Takes the running wallet's turn, and stores it.
    pub fn turn(&mut self, now_ms: u64, phone: Phone, recorder: &Recorder) -> Turn {
        let wallet = self.wallet.as_mut().expect("the caller has started it");
        let shown = self.spy.as_ref().and_then(|spy| spy.shown.as_ref());
        wallet.join_history(|told| {
            let lines = shown.and_then(|it| it.finished.get(&told.key())).into_iter().flatten();
            lines.map(|(_, line)| (0, line.clone())).collect()
        });
        let Ok(mut turn) =
            wallet.poll(now_ms, |hash| Ok::<_, Infallible>(self.received.contains(hash)));
        for (line, gain) in
            turn.payments.iter().filter_map(|it| self.ended_notes.line_of(phone, it))
        {
            self.purse.gained += gain;
            recorder.record(history::Event::Sale(line));
        }
        let is_note =
            |it: &&Payment| matches!(&it.direction, Direction::Outgoing(it) if it.is_note());
        for note in turn.payments.iter().filter(is_note) {
            turn.events.retain(|event| event.order_id() != note.order_id());
        }
        let losses = turn.events.iter().filter_map(loss_in);
        losses.for_each(|line| recorder.record(history::Event::Sale(line)));
        self.store(&mut turn);
        turn
    }

    /// With any time left. The wallet must be running.
    pub fn accept(&mut self, now_ms: u64, code: &SealedTender) -> Result<Accepted, AcceptError> {
        let (wallet, least) =
            (self.wallet.as_mut().expect("the caller has started it"), Span::from_seconds(1));
        wallet.accept_notes(
            now_ms,
            code,
            Some(least),
            |hash| Ok(self.received.contains(hash)),
            |_| Ok(Vec::new()),
        )
    }

    pub fn notes_expiries(&self) -> impl Iterator<Item = Height> {
        let accepted = self.wallet.iter().flat_map(|it| it.accepted()).map(|it| it.face.expiry);
        self.notes_expiries.values().copied().chain(accepted)
    }

    fn store(&mut self, turn: &mut Turn) {
        for payment in turn.payments.drain(..) {
            self.received.extend(payment.repeat_key());
            if let Direction::Outgoing(sent) = &payment.direction
                && let Some(undecided) = self.undecided.get_mut(&sent.id.cast_signed())
            {
                undecided.expiry = Some(sent.face.expiry).filter(|&expiry| expiry > 0);
                // As a phone's driver does. A payment that was never saved went with the outbox.
                if sent.stage == OutgoingStage::Elsewhere && undecided.saved {
                    turn.events.push(Event::Elsewhere { id: Some(sent.id), hash: sent.face.hash });
                }
            }
            if let Direction::Outgoing(sent) = &payment.direction
                && sent.is_note()
            {
                self.notes_expiries.remove(&payment.number);
                self.notes_expiries
                    .extend(payment.is_open().then_some((payment.number, sent.face.expiry)));
            }
            if payment.is_open() {
                self.payments.insert(payment.number, payment.encode().into());
            } else {
                self.payments.remove(&payment.number);
                if let Some(shown) = self.spy.as_mut().and_then(|spy| spy.shown.as_mut()) {
                    shown
                        .finished
                        .entry(payment.key())
                        .or_default()
                        .insert(payment.number, payment);
                }
            }
        }
        let Some(account) = turn.account.take() else { return };
        (self.account, self.mark) = (account.as_slice().into(), turn.mark);
        let (Some(spy), Some(wallet)) = (&mut self.spy, &self.wallet) else { return };
        let Some(channel) = wallet.channel() else { return };
        for (side, loot) in [(Side::Host, &mut spy.relays_loot), (Side::Guest, &mut spy.own_loot)] {
            match loot {
                Some(loot) if loot.terms().funding == channel.terms().funding => {
                    loot.observe(channel);
                }
                Some(loot) => {
                    *loot = Loot::new(side, channel);
                    (spy.relay, spy.acks) = (Some(wallet.relay()), Vec::new());
                }
                None => {}
            }
        }
    }

    /// All that is left is the seed. The wallet must be running.
    pub fn lose(&mut self, setup: Setup) {
        self.wallet.iter().for_each(|wallet| self.purse.note_closes(wallet));
        if let Some(shown) = self.spy.as_mut().and_then(|spy| spy.shown.as_mut()) {
            shown.by_lost_wallets.extend(shown.by_this_wallet.drain());
            shown.finished.clear();
        }
        (self.account, self.mark, self.payments, self.received) = Default::default();
        self.undecided.values_mut().for_each(|payment| payment.is_lost = true);
        self.wallet = Some(Box::new(Wallet::recover(setup)));
    }

    /// Follows each turn. A backup can have an offer that the close then leaves out. A saved payment
    /// that the restored wallet lacks stays undecided, for the audit to find.
    pub fn reject_lost_outbox(&mut self, recorder: &Recorder) {
        let is_unheard = |payment: &Undecided| payment.is_lost && !payment.saved;
        let has_asked = |wallet: &Wallet| {
            wallet.status() != Status::Restoring && wallet.silent_relay().is_none()
        };
        let is_lost = self.spy.as_ref().is_some_and(|spy| spy.shown.is_some());
        if !(is_lost
            && self.undecided.values().any(is_unheard)
            && self.wallet.as_deref().is_some_and(has_asked))
        {
            return;
        }
        let payments = self.payments.values().flat_map(|bytes| Payment::decode(bytes));
        let id = |payment: Payment| match payment.direction {
            Direction::Outgoing(sent) => Some(sent.id.cast_signed()),
            Direction::Incoming(_) => None,
        };
        let restored: HashSet<_> = payments.filter_map(id).collect();
        for (id, _) in
            self.undecided.extract_if(.., |id, it| is_unheard(it) && !restored.contains(id))
        {
            recorder.record(history::Event::Rejected { id, reason: LOST_OUTBOX.into() });
        }
    }

    fn is_repeat(&mut self, line: &history::Event) -> bool {
        use history::Event::{Delivered, Received, Refunded, Rejected, Saved};
        let (
            Some(shown),
            Saved { id, .. }
            | Rejected { id, .. }
            | Delivered { id, .. }
            | Refunded { id, .. }
            | Received { id, .. },
        ) = (self.spy.as_mut().and_then(|spy| spy.shown.as_mut()), line)
        else {
            return false;
        };
        shown.by_this_wallet.insert((discriminant(line), *id));
        shown.by_lost_wallets.remove(&(discriminant(line), *id))
    }

    /// Starts to keep the best revoked state for a cheater on `side`. The wallet must be running.
    pub fn keep_loot(&mut self, side: Side) {
        let channel = self.wallet.as_ref().and_then(|wallet| wallet.channel());
        let (loot, spy) = (channel.map(|it| Loot::new(side, it)), self.spy.get_or_insert_default());
        spy.relay = self.wallet.as_ref().map(|wallet| wallet.relay());
        *if side == Side::Host { &mut spy.relays_loot } else { &mut spy.own_loot } = loot;
    }

    /// Writes the history's line for one of the wallet's events, if it has one.
    pub fn record(&mut self, phone: Phone, event: &Event, recorder: &Recorder) {
        let at = |height| recorder.run_height(height);
        let line = match *event {
            Event::Opened => {
                self.opened = true;
                let relay = self.wallet.as_ref().map(|wallet| wallet.relay());
                let Some(relay) = relay.filter(|_| recorder.has_started()) else { return };
                history::Event::Opened { phone, relay }
            }
            Event::Spliced { fee, .. } => return self.purse.splice_fees += fee,
            Event::Lapsed { amount, .. } => return self.purse.lapsed += amount,
            Event::Closed => return self.wallet.iter().for_each(|it| self.purse.note_closes(it)),
            Event::Restored { .. } => {
                // A restored wallet hears nothing of a close that is over.
                self.published &=
                    self.wallet.as_ref().is_some_and(|it| it.close_report().is_some());
                return;
            }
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
                self.purse.gained -= paid.map_or(0, |paid| paid.amount + paid.fee).cast_signed();
                history::Event::Delivered { id: id.cast_signed(), decided: at(decided) }
            }
            Event::Refunded { id, decided } => {
                self.undecided.remove(&id.cast_signed());
                history::Event::Refunded { id: id.cast_signed(), decided: at(decided) }
            }
            Event::Elsewhere { id: Some(id), .. } => {
                self.undecided.remove(&id.cast_signed());
                history::Event::Elsewhere { id: id.cast_signed() }
            }
            Event::Pending { ref memo, .. } => {
                let Ok(id) = memo.parse() else { return };
                history::Event::Revealed { id }
            }
            Event::Received { amount, ref memo, .. } => {
                let Ok(id) = memo.parse() else { return };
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
        if self.is_repeat(&line) {
            return;
        }
        if let history::Event::Received { amount, .. } = line {
            self.purse.gained += amount.cast_signed();
        }
        recorder.record(line);
    }

    pub fn is_unfinished(&self) -> bool {
        self.published
            || !self.held.is_empty()
            || !self.undecided.is_empty()
            || self
                .wallet
                .as_ref()
                .is_some_and(|wallet| !wallet.is_settled() || !wallet.accepted().is_empty())
    }

    /// What keeps it unfinished, for a person who looks into a stuck run.
    pub fn describe(&self) -> String {
        let channel = match self.wallet.as_deref() {
            Some(wallet) if wallet.channel().is_none() => "missing",
            Some(wallet) if wallet.is_closed() => "reopened",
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
    pub fn balance(&mut self, phone: Phone, start: Amount) -> Option<Balance> {
        Some(self.purse.balance(phone, self.wallet.as_ref()?, start))
    }
}
