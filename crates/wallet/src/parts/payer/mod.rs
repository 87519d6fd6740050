//! The open payments that this wallet makes, and every step by which one of them changes.
//!
//! A step that the user is to be shown gives its event, so that no stage changes in silence.

pub(crate) mod delays;
pub(crate) mod early;
pub(crate) mod lookups;
pub(crate) mod offers;
pub(crate) mod pace;
pub(crate) mod promises;

use std::collections::BTreeSet;
use std::ops::Deref;

use tallyfern_channel::State;
use tallyfern_wire::crypto::{DhKey, DhPublic, Secret};
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::forwarding::{Bucket, MAX_LOOKUPS};
use tallyfern_wire::invoice::Payee;
use tallyfern_wire::limits::MAX_HOLDS;
use tallyfern_wire::payment::ticket::PaymentTicket;
use tallyfern_wire::payment::{Face, PaymentSecret};
use tallyfern_wire::phone::{Ending, Outcome, Rejection};
use tallyfern_wire::{Amount, Height, PaymentHash, Preimage, RelayId, StateNumber};

use crate::effects::Effects;
use crate::invariants::{Broken, holds};
use crate::io::Event;
use crate::parts::book::Book;
use crate::records::handling::Handling;
use crate::records::home::Line;
use crate::records::outgoing::{Expiry, Origin, Outgoing, OutgoingStage, Sealing};
use crate::records::payment::{Direction, Payment};
use crate::records::purchase::Purchase;

/// The second book has the stranded ones, which no step of a channel may touch.
#[derive(Default)]
pub(crate) struct OutgoingPayments(Book<Outgoing>, Book<Outgoing>);

/// What an order and a backup both say of a payment.
pub(crate) struct Terms {
    pub id: u64,
    pub face: Face,
    pub fee: Amount,
    pub memo: String,
    pub purchase: Purchase,
    pub line: Line,
}

impl Terms {
    fn queued(self) -> Outgoing {
        let Terms { id, face, fee, memo, purchase, line } = self;
        Outgoing {
            id,
            payee: None,
            face,
            fee,
            memo,
            purchase,
            stage: OutgoingStage::Queued,
            line,
            origin: Origin::UnmarkedLabel,
            outcome: None,
            returned_after: None,
            safe: false,
            back_from: None,
            handling: Handling::default(),
            is_stranded: false,
        }
    }
}

impl Deref for OutgoingPayments {
    type Target = Book<Outgoing>;

    fn deref(&self) -> &Book<Outgoing> {
        &self.0
    }
}

impl OutgoingPayments {
    pub fn load(&mut self, number: u64, sent: Outgoing) {
        let book = if sent.is_stranded { &mut self.1 } else { &mut self.0 };
        book.load(sent.face.hash, number, sent);
    }

    pub fn free_places(&self) -> usize {
        MAX_HOLDS.saturating_sub(self.len())
    }

    pub fn to_records(&self) -> impl Iterator<Item = Payment> {
        self.0.records(direction).chain(self.1.records(direction))
    }

    pub fn record(&self, hash: &PaymentHash) -> Option<Payment> {
        self.0.record(hash, direction)
    }

    pub fn finished_records(&self) -> impl Iterator<Item = Payment> {
        self.0.finished_records(direction)
    }

    pub fn stranded(&self, hash: &PaymentHash) -> Option<Payment> {
        self.1.record(hash, direction)
    }

    pub fn stranded_under(&self, id: u64) -> Option<PaymentHash> {
        self.1.iter().find(|it| it.id == id).map(|it| it.face.hash)
    }

    /// Each with its line and its id.
    pub fn all_stranded(&self) -> Vec<(PaymentHash, Line, u64)> {
        self.1.iter().map(|it| (it.face.hash, it.line, it.id)).collect()
    }

    pub fn strand(&mut self, hash: &PaymentHash) {
        if let Some((number, sent)) = self.0.remove(hash) {
            self.1.add(*hash, number, Outgoing { is_stranded: true, ..sent });
        }
    }

    /// Each with its number. Unless `is_all`, only those that have changed in this turn.
    pub fn cancelling(&self, is_all: bool) -> impl Iterator<Item = (u64, &Outgoing)> {
        let changes = self.1.changes(is_all).map(|(number, sent, _)| (number, sent));
        changes.filter(|(_, sent)| sent.is_cancelling())
    }

    /// Stops an order whose hold was never signed. A note has no id that a restore must know.
    pub fn withdraw(&mut self, hash: &PaymentHash, reason: Rejection, effects: &mut Effects) {
        let sent = self.selected(hash);
        if sent.is_note() {
            return self.show_rejected(hash, reason, effects);
        }
        sent.handling.call_off(sent.handling.called_off().unwrap_or(reason));
        self.strand(hash);
    }

    /// The relay has not saved it, and its hold was never signed.
    pub fn end_unsaved(&mut self, hash: &PaymentHash, reason: Rejection, effects: &mut Effects) {
        if self.get(hash).is_some_and(Outgoing::is_being_called_off) {
            self.withdraw(hash, reason, effects);
        } else {
            self.show_rejected(hash, reason, effects);
        }
    }

    /// The caller ends it in the same turn.
    pub fn take_stranded(&mut self, hash: &PaymentHash) {
        if let Some((number, sent)) = self.1.remove(hash) {
            self.0.add(*hash, number, Outgoing { is_stranded: false, ..sent });
        }
    }

    pub fn store_all(&mut self) {
        self.0.store_all();
        self.1.store_all();
    }

    pub fn take_writes(&mut self, writes: &mut Vec<Payment>) {
        self.0.take_writes(direction, writes);
        self.1.take_writes(direction, writes);
    }

    fn selected(&mut self, hash: &PaymentHash) -> &mut Outgoing {
        self.0.edit(hash).expect("the caller has seen it open")
    }

    #[must_use]
    pub fn queue(&mut self, number: u64, terms: Terms, payee: Payee, sealing: Sealing) -> Event {
        let Terms { id, face, fee, .. } = terms;
        let sent =
            Outgoing { payee: Some(payee), origin: Origin::Order(sealing), ..terms.queued() };
        self.0.add(face.hash, number, sent);
        Event::Queued { id, amount: face.amount, fee }
    }

    /// For one that [wants renewal](Outgoing::wants_renewal), and whose money is safe.
    pub fn renew(&mut self, hash: &PaymentHash, ephemeral: Secret) {
        let (number, sent) = self.0.remove(hash).expect("the caller has seen it open");
        let (payee, lapsed) = sent.payee.zip(sent.sealing()).expect("it is an order");
        let secret = PaymentSecret::for_payer(&DhKey::new(ephemeral), &payee);
        let secret = secret.expect("the payee's key was checked with the order");
        let Outgoing { id, face, fee, memo, purchase, line, handling, .. } = sent;
        let face = Face { hash: secret.preimage().hash(), expiry: 0, ..face };
        let origin = Origin::Order(Sealing { ephemeral, secret, ..lapsed });
        let queued = Terms { id, face, fee, memo, purchase, line }.queued();
        self.0.add(face.hash, number, Outgoing { payee: Some(payee), origin, handling, ..queued });
    }

    /// The queued order that a later copy of this file has renewed as `told`, which keeps its `number`.
    pub fn take_renewed(&mut self, number: u64, told: &Payment) -> Option<Payment> {
        let told = told.outgoing().filter(|it| !it.is_note())?;
        let terms = |it: &Outgoing| (it.id, it.face.amount, it.payee_mark());
        [&mut self.0, &mut self.1].into_iter().find_map(|book| {
            let is_it = |it: &(_, &Outgoing, _)| {
                it.0 == number && it.2 && it.1.is_queued() && terms(it.1) == terms(told)
            };
            let hash = book.changes(true).find(is_it)?.1.face.hash;
            let record = book.record(&hash, direction);
            book.remove(&hash).and(record)
        })
    }

    /// Changes what is to be done with the payments that pass `test`.
    pub fn handle(&mut self, test: impl Fn(&Outgoing) -> bool, change: impl Fn(&mut Handling)) {
        self.select(test).iter().for_each(|hash| change(&mut self.selected(hash).handling));
    }

    /// For the payments that pass `test`. Tells whether the wait of any begins now.
    pub fn outwait_pass(&mut self, test: impl Fn(&Outgoing) -> bool) -> bool {
        let new = self.select(|it| test(it) && !it.handling.is_outwaiting_pass());
        new.iter().for_each(|hash| self.selected(hash).handling.outwait_pass());
        !new.is_empty()
    }

    pub fn keep_ticket(&mut self, hash: &PaymentHash, ticket: PaymentTicket) {
        self.selected(hash).handling.keep_ticket(ticket);
    }

    /// It has no event, as it is no payment to its user yet.
    pub fn queue_note(&mut self, number: u64, terms: Terms) {
        self.0.add(terms.face.hash, number, terms.queued());
    }

    /// Ends an unspent note's record, so that [`Self::add_part`] can put it in the history at its sale.
    pub fn take_note(&mut self, hash: &PaymentHash) -> Outgoing {
        let note = self.selected(hash).clone();
        let ended = self.selected(hash);
        (ended.stage, ended.outcome, ended.returned_after) = (OutgoingStage::Elsewhere, None, None);
        self.0.finish(hash);
        note
    }

    pub fn add_part(&mut self, number: u64, part: Outgoing) {
        self.0.add(part.face.hash, number, part);
    }

    /// For an offer that is made at `height`.
    pub fn fix_expiry(&mut self, hash: &PaymentHash, height: Height) -> &Outgoing {
        let sent = self.selected(hash);
        sent.face.expiry = match sent.sealing().expect("only an order is offered").expiry {
            Expiry::After(blocks) => height.saturating_add(blocks),
            Expiry::At(expiry) => expiry.max(1),
        };
        sent
    }

    /// An offer in a hello goes by the invoice alone, so that undoes nothing.
    pub fn note_payees_relay(&mut self, hash: &PaymentHash, relay: RelayId, key: Option<DhPublic>) {
        let sent = self.selected(hash);
        sent.handling.note_relay_key(key);
        let has_moved = sent.payee.is_some_and(|payee| payee.relay != relay);
        if let Some(sealing) = sent.sealing().filter(|_| has_moved) {
            sent.origin = Origin::Redirected(sealing, relay);
        }
    }

    pub fn mark_overdue(&mut self, hash: &PaymentHash) {
        self.0.edit(hash).into_iter().for_each(|sent| sent.handling.outlive_expiry());
    }

    #[must_use]
    pub fn save(&mut self, hash: &PaymentHash, margins: Margins) -> Option<Event> {
        let sent = self.0.edit(hash).filter(|sent| sent.stage == OutgoingStage::Queued)?;
        sent.stage = OutgoingStage::Saved;
        let (id, fee, expiry) = (sent.id, sent.fee, sent.face.expiry);
        let saved = Event::Saved { id, hash: *hash, expiry, cutoff: margins.cutoff(expiry), fee };
        (!sent.handling.was_elsewhere()).then_some(saved)
    }

    #[must_use]
    pub fn reject(&mut self, hash: &PaymentHash, reason: Rejection) -> Option<Event> {
        let sent = self.0.edit(hash)?;
        let reason = sent.handling.called_off().unwrap_or(reason);
        sent.stage = OutgoingStage::Rejected(reason);
        let id = sent.id;
        self.0.finish(hash);
        Some(Event::Rejected { id, reason })
    }

    /// Keeps the relay's word of a refund until the money is safe. Gives the payment's stage.
    pub fn hear(&mut self, outcome: Outcome) -> Option<OutgoingStage> {
        let sent = self.0.edit(&outcome.ending.hash())?;
        let is_refund = !matches!(outcome.ending, Ending::Delivered(_));
        if is_refund && sent.is_undecided() && sent.delivery().is_none() {
            sent.outcome = Some(outcome);
        }
        Some(sent.stage)
    }

    /// Keeps the proof of a delivery, which shows so far only that the payment was saved.
    #[must_use]
    pub fn hear_delivery(
        &mut self,
        preimage: &Preimage,
        decided: Height,
        margins: Margins,
    ) -> Option<Event> {
        let hash = preimage.hash();
        let saved = self.save(&hash, margins);
        if let Some(sent) =
            self.0.edit(&hash).filter(|it| it.is_undecided() && it.delivery().is_none())
        {
            sent.outcome = Some(Outcome { ending: Ending::Delivered(*preimage), decided });
        }
        saved
    }

    /// Those that are not shown yet, each with its number and the height of its decision.
    pub fn heard_deliveries(&self) -> impl Iterator<Item = (u64, PaymentHash, Height)> {
        let undecided = self.iter().filter(|sent| sent.is_undecided());
        undecided.filter_map(|sent| {
            let (_, decided) = sent.delivery()?;
            Some((self.numbered(&sent.face.hash)?.0, sent.face.hash, decided))
        })
    }

    /// `None` unless it has been heard of, and not yet shown.
    #[must_use]
    pub fn deliver(&mut self, hash: &PaymentHash) -> Option<Event> {
        let sent = self.0.edit(hash).filter(|sent| sent.is_undecided())?;
        let (_, decided) = sent.delivery()?;
        sent.stage = OutgoingStage::Delivered { decided };
        Some(Event::Delivered { id: sent.id, decided })
    }

    /// The phone has signed `state`, or the chain has shown it, and it gives the hold back.
    pub fn prove_return(&mut self, hash: &PaymentHash, state: StateNumber) {
        self.0.edit(hash).into_iter().for_each(|sent| sent.back_from = Some(state));
    }

    /// The update that gives the hold back is complete.
    pub fn return_hold(&mut self, hash: &PaymentHash, last_state: StateNumber, decided: Height) {
        let Some(sent) = self.0.edit(hash) else { return };
        if !sent.is_undecided() {
            return self.0.finish(hash);
        }
        sent.returned_after = Some(last_state);
        sent.outcome.get_or_insert(Outcome { ending: Ending::Refunded(*hash), decided });
    }

    pub fn make_safe(&mut self, hash: &PaymentHash) {
        let sent = self.selected(hash);
        (sent.safe, sent.back_from) = (true, sent.back_from.or(Some(0)));
    }

    pub fn lose_sight_of_hold(&mut self, hash: &PaymentHash) {
        let sent = self.selected(hash);
        (sent.safe, sent.back_from) = (true, None);
    }

    /// One that is in doubt stays open until its relay has the refund token.
    #[must_use]
    pub fn refund(
        &mut self,
        Outcome { ending, decided }: Outcome,
        margins: Margins,
    ) -> [Option<Event>; 3] {
        let hash = ending.hash();
        let saved = self.save(&hash, margins);
        let sent = self.selected(&hash);
        sent.stage = OutgoingStage::Refunded { decided };
        let refunded = Event::Refunded { id: sent.id, decided };
        let declined = sent.is_declined().then_some(Event::Declined { id: sent.id });
        if !matches!(ending, Ending::RefundedInDoubt(_)) {
            self.0.finish(&hash);
        }
        [saved, Some(refunded), declined]
    }

    /// Nothing more is to be done for a payment that is decided.
    pub fn finish(&mut self, hash: &PaymentHash) {
        self.0.finish(hash);
    }

    /// One that is undecided ends as *elsewhere*, unless its delivery has been heard of.
    pub fn leave_to_other_copy(&mut self, hash: &PaymentHash, effects: &mut Effects) {
        effects.emit_all(self.deliver(hash));
        let undecided = self.0.edit(hash).filter(|sent| sent.is_undecided());
        undecided.into_iter().for_each(|sent| sent.stage = OutgoingStage::Elsewhere);
        self.0.finish(hash);
    }

    /// Takes in one that only a backup knows.
    pub fn recover(
        &mut self,
        number: u64,
        terms: Terms,
        origin: Origin,
        back_from: Option<StateNumber>,
    ) {
        let hash = terms.face.hash;
        self.0.add(hash, number, Outgoing { origin, back_from, ..terms.queued() });
        self.0.note_restored(&hash);
    }

    /// In place of the record with its number, even a stranded one.
    pub fn put(&mut self, number: u64, sent: Outgoing, is_open: bool) {
        self.1.remove(&sent.face.hash);
        self.0.put(sent.face.hash, number, sent, is_open);
    }

    pub fn take_restored(&mut self) -> Vec<Payment> {
        self.0.take_restored(direction)
    }

    /// See [`Book::discard`].
    pub fn discard(&mut self, number: u64, hash: &PaymentHash) -> bool {
        self.0.discard(number, hash)
    }

    /// A backup has one that the file knew, perhaps in a channel that a later copy has spliced.
    pub fn rejoin(&mut self, hash: &PaymentHash, line: Line, back_from: Option<StateNumber>) {
        let sent = self.selected(hash);
        // The chain is read again for what the file alone could not prove.
        let has_moved = std::mem::replace(&mut sent.line, line) != line;
        let is_refunded = matches!(sent.stage, OutgoingStage::Refunded { .. });
        if !is_refunded && (has_moved || sent.back_from.is_none()) {
            (sent.safe, sent.back_from) = (false, None);
        }
        sent.back_from = sent.back_from.or(back_from);
    }

    /// Its hold has gone into a splice that a restored wallet knows as `line`.
    pub fn carry_over(&mut self, hash: &PaymentHash, line: Line) {
        self.selected(hash).line = line;
    }

    /// A splice starts again at state 0, with all that the old channel had returned.
    pub fn count_states_afresh(&mut self, line: Line) {
        for hash in self.select(|it| it.line == line && it.back_from.is_some()) {
            self.prove_return(&hash, 0);
        }
    }

    pub fn check(&self) -> Result<(), Broken> {
        self.iter().try_for_each(|sent| {
            let is_over =
                matches!(sent.stage, OutgoingStage::Rejected(_) | OutgoingStage::Elsewhere);
            holds(!is_over, "a payment that is rejected or elsewhere is finished")?;
            let is_delivered = matches!(sent.stage, OutgoingStage::Delivered { .. });
            holds(!is_delivered || sent.delivery().is_some(), "an open delivery has its preimage")?;
            sent.check()
        })
    }

    pub fn lookups(&self) -> Vec<Bucket> {
        let queued = self.iter().filter(|sent| sent.stage == OutgoingStage::Queued);
        let payees = queued.filter_map(|sent| sent.payee);
        let buckets: BTreeSet<_> =
            payees.map(|payee| Bucket::of(&payee.identity_key, payee.relay)).collect();
        buckets.into_iter().take(MAX_LOOKUPS).collect()
    }

    pub fn unsaved_in(&self, state: &State) -> Vec<PaymentHash> {
        self.select(|sent| {
            sent.stage == OutgoingStage::Queued
                && sent.outcome.is_none()
                && state.lock(&sent.face.hash).is_some()
        })
    }

    pub fn show_rejected(&mut self, hash: &PaymentHash, reason: Rejection, effects: &mut Effects) {
        effects.emit_all(self.reject(hash, reason));
    }
}

fn direction(sent: Outgoing) -> Direction {
    Direction::Outgoing(Box::new(sent))
}
