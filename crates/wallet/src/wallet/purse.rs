//! The calls for a sale with both phones offline: keeping notes, paying with them and accepting them.

use tallyfern_wire::purse::SealedTender;
use tallyfern_wire::sale::OrderName;
use tallyfern_wire::{Amount, PaymentHash};

use crate::parts::purse::Submission;
use crate::records::accepted::{AcceptError, Accepted};
use crate::records::custody::ReadOnly;
use crate::records::incoming::Incoming;
use crate::records::life::Span;
use crate::records::orders::Order;
use crate::records::purse::{LostNotes, PaidInNotes, PurseError, PurseSummary, PurseWish};
use crate::wallet::Wallet;

impl Wallet {
    /// As [`Self::accepted`], with one entry for all of a sale's notes.
    pub fn accepted_sales(&self) -> Vec<Accepted> {
        Accepted::by_sale(self.accepted())
    }

    /// It takes the place of any other wish for that payee. The notes are locked under coverage.
    pub fn keep_purse(&mut self, wish: PurseWish) -> Result<(), PurseError> {
        self.parts.purse().keep_purse(wish)
    }

    pub fn purse_wishes(&self) -> &[PurseWish] {
        &self.parts.purses.wishes
    }

    pub fn purses(&self) -> Vec<PurseSummary> {
        self.parts.notes().summaries()
    }

    /// Needs no coverage. The order's id must be new, and the code must not be shown before the next
    /// turn is stored.
    pub fn pay_from_purse(&mut self, now_ms: u64, order: Order) -> Result<PaidInNotes, PurseError> {
        self.parts.context.set_time(now_ms);
        let (order, purchase) = self.with_purchase(order, None);
        self.parts.purse().pay_from_purse(order, purchase)
    }

    /// Of the notes that [`Self::pay_from_purse`] would spend.
    pub fn fee_from_purse(&mut self, order: &Order) -> Result<Amount, PurseError> {
        self.parts.purse().fee_from_purse(order)
    }

    /// Until all of that sale's notes have ended.
    pub fn paid_in_notes(&self, id: u64) -> Option<&PaidInNotes> {
        self.parts.purses.sale(id).map(|sale| &sale.paid)
    }

    /// For a sale whose code the payee has refused. This phone will not submit it, so its notes come
    /// back at their cutoff unless she does. False if it may have been submitted already.
    pub fn withhold_sale(&mut self, id: u64) -> Result<bool, ReadOnly> {
        self.check_writer().map(|()| self.parts.purses.withhold(id))
    }

    pub fn is_withheld(&self, id: u64) -> bool {
        self.parts.purses.sale(id).is_some_and(|it| it.stage == Submission::Withheld)
    }

    /// How much is still to be locked for one of the wishes.
    pub fn purse_lacks(&self, wish: &PurseWish) -> Amount {
        let notes = self.parts.purses.kept_for(wish).map(|it| self.parts.notes().notes_in(it.id));
        wish.amount.saturating_sub(notes.iter().flatten().map(|it| it.face.amount).sum())
    }

    /// Whether it is a sale in notes that its relay is not known to have heard of.
    pub fn is_unsubmitted(&self, id: u64) -> bool {
        self.parts.purses.sale(id).is_some_and(|it| it.stage != Submission::Answered)
    }

    /// As [`Self::accept`]. It gives the whole sale, under the hash of its largest note.
    pub fn accept_notes<E: From<AcceptError>>(
        &mut self,
        now_ms: u64,
        code: &SealedTender,
        least: Option<Span>,
        is_received: impl FnMut(&PaymentHash) -> Result<bool, E>,
        towards: impl FnMut(&OrderName) -> Result<Vec<Incoming>, E>,
    ) -> Result<Accepted, E> {
        self.parts.context.set_time(now_ms);
        self.parts.accept_proof().accept_notes(code, least, is_received, towards)
    }

    /// The most that the wallet accepts in open notes between two syncs. It is 0 at first.
    pub fn note_cap(&self) -> Amount {
        self.parts.till.cap
    }

    /// How much more in open notes its relay has promised to deliver. Each sync raises that towards the cap.
    pub fn note_float(&self) -> Amount {
        self.parts.notes().float_need().left
    }

    /// A higher cap counts from the next sync, at which the relay sets coins aside for it.
    pub fn set_note_cap(&mut self, cap: Amount) -> Result<(), ReadOnly> {
        self.check_writer().map(|()| self.parts.till.set_cap(cap))
    }

    /// The latest, oldest first.
    pub fn lost_notes(&self) -> &[LostNotes] {
        &self.parts.till.losses
    }
}
