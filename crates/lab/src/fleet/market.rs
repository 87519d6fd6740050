//! Purses, and sales with both phones offline.

use std::collections::BTreeSet;

use tallyfern_wallet::{Direction, Event, Expiry, Order, OutgoingStage, Payment, PurseWish};
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::purse::SealedTender;
use tallyfern_wire::{Amount, PaymentHash};

use super::shard::{Common, Shard};
use crate::history::{self, SaleLine};
use crate::script::{PaymentId, Phone, Purse, Sale};

const MEMO: &str = "sale ";

/// The notes that a phone has paid or been paid. It outlives a lost disk, so each gets one line.
#[derive(Default)]
pub(super) struct EndedNotes(BTreeSet<(PaymentHash, bool)>);

impl EndedNotes {
    /// The line for a stored payment, and what it has gained the phone, if it is a note that has just been paid.
    pub fn line_of(&mut self, phone: Phone, payment: &Payment) -> Option<(SaleLine, i64)> {
        let (face, line) = match &payment.direction {
            Direction::Outgoing(sent)
                if sent.is_note() && matches!(sent.stage, OutgoingStage::Delivered { .. }) =>
            {
                let (note, amount, fee) = (sent.face.hash, sent.face.amount, sent.fee);
                (sent.face, SaleLine::NotePaid { note, phone, amount, fee })
            }
            Direction::Incoming(got)
                if payment.received_hash().is_some() && got.memo.parse::<PaymentId>().is_err() =>
            {
                let (note, amount, id) = (got.face.hash, got.face.amount, id_in(&got.memo));
                (got.face, SaleLine::NoteReceived { note, phone, amount, id })
            }
            _ => return None,
        };
        let is_new = self.0.insert((face.hash, payment.order_id().is_some()));
        is_new.then(|| (line, payment.change()))
    }
}

fn id_in(memo: &str) -> Option<PaymentId> {
    memo.strip_prefix(MEMO)?.parse().ok()
}

pub(super) fn loss_in(event: &Event) -> Option<SaleLine> {
    match event {
        Event::SpentTwice { amount, memo, .. } => {
            Some(SaleLine::SpentTwice { id: id_in(memo)?, amount: *amount })
        }
        Event::Missed { amount, memo, .. } => {
            Some(SaleLine::NoteMissed { id: id_in(memo)?, amount: *amount })
        }
        _ => None,
    }
}

impl Common {
    /// The one that the phone printed at the start.
    pub fn invoice(&self, phone: Phone) -> Invoice {
        Invoice::new(&self.directory, self.world.relay_of(phone), &self.shape.phone_seed(phone))
    }
}

impl Shard {
    /// A purse that the wallet refuses shows in its sales, which are then rejected.
    pub fn keep_purse(&mut self, Purse { phone, amount, blocks, to }: Purse) {
        let (usual, payee) = (PurseWish::of(amount), to.map(|it| self.common.invoice(it).payee));
        self.wallet(phone)
            .keep_purse(PurseWish { blocks: blocks.unwrap_or(usual.blocks), payee, ..usual })
            .ok();
        self.turn(phone, false);
    }

    /// For the drain. Follow it with a turn.
    pub fn end_purses(&mut self, phone: Phone) {
        for wish in self.wallet(phone).purse_wishes().to_vec() {
            self.wallet(phone).keep_purse(PurseWish { amount: 0, ..wish }).ok();
        }
    }

    pub fn tender(&mut self, Sale { id, from, to, amount, forget }: Sale) -> Option<SealedTender> {
        let (invoice, memo) = (self.common.invoice(to), format!("{MEMO}{id}"));
        let order = Order { id: id.cast_unsigned(), invoice, amount, memo, expiry: Expiry::At(0) };
        let now_ms = self.now_ms();
        let paid = self.wallet(from).pay_from_purse(now_ms, order);
        self.handset(from).named = true;
        match forget {
            true => self.restart(from, Default::default()),
            false => self.turn(from, false),
        }
        let refusal = |error: &_| SaleLine::Unsold { id, reason: ToString::to_string(error) };
        let paid = paid
            .inspect_err(|error| self.common.recorder.record(history::Event::Sale(refusal(error))));
        Some(paid.ok()?.code)
    }

    /// Follow it with a turn.
    pub fn open_till(&mut self, phone: Phone) {
        self.wallet(phone).set_note_cap(Amount::MAX).ok();
    }

    pub fn scan(&mut self, Sale { id, to, .. }: Sale, code: &SealedTender) {
        let now_ms = self.now_ms();
        // A phone that was lost has no cap.
        self.open_till(to);
        let line = match self.handset(to).accept(now_ms, code) {
            Ok(it) => {
                let cutoff = self
                    .common
                    .recorder
                    .run_height(self.common.world.margins().cutoff(it.face.expiry));
                SaleLine::Sold { id, amount: it.face.amount, cutoff, confirmed: it.is_confirmed }
            }
            Err(error) => SaleLine::Unsold { id, reason: error.to_string() },
        };
        self.common.recorder.record(history::Event::Sale(line));
        self.turn(to, false);
    }
}
