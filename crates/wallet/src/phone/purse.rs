//! A sale with both phones offline. The payee calls [`Phone::accept`]. See `docs/guides/notes.md`.

use tallyfern_wire::Amount;
use tallyfern_wire::purse::SealedTender;

use super::{Error, PaymentStatus, PaymentSummary, Phone, Store};
use crate::{Accepted, Order, PaidInNotes, PurseError, PurseWish, Span};

const UNSUBMITTED: &str = "its relay has yet to hear of the sale, from this wallet or its payee";
const RESTORED: &str = "its notes are from before a restore. Unless the lost phone submitted them, only their code collects them";
const WITHHELD: &str =
    "it is withheld. Its notes come back at their cutoff, unless its payee collects them";

impl Store {
    /// How the payment that was ordered under `id` stands. A sale in notes is one payment here.
    pub fn payment_as_ordered(&self, id: u64) -> Result<Option<PaymentSummary>, Error> {
        use PaymentStatus::{Delivered, Elsewhere, Overdue, Queued, Saved};

        let Some(entry) = self.sure_order(id)? else { return Ok(None) };
        let mut dated = entry.clone();
        self.show([&mut dated]).map_err(|it| self.error(it))?;
        let own = PaymentSummary { created_ms: dated.created_ms, ..entry.clone().into() };
        let sent =
            entry.payment.outgoing().filter(|_| own.sale.part_of == Some(own.hash.reference()));
        let Some(amount) = sent.map(|it| it.price()) else { return Ok(Some(own)) };
        let notes = Vec::from_iter(
            self.notes_beside(&entry.payment)?.into_iter().map(PaymentSummary::from),
        );
        let sum = |status| -> Amount {
            notes.iter().filter(|it| it.status == status).map(|it| it.amount).sum()
        };
        let wallet = (sum(Saved) > 0).then(|| self.wallet()).transpose()?;
        let (status, reason) = match wallet {
            Some(_) if sum(Delivered) > 0 => (Saved, None),
            Some(wallet) if wallet.is_withheld(id) => (Queued, Some(WITHHELD.into())),
            Some(wallet) if wallet.is_unsubmitted(id) => (Queued, Some(UNSUBMITTED.into())),
            Some(wallet) if wallet.paid_in_notes(id).is_none() => (Saved, Some(RESTORED.into())),
            Some(_) => (Saved, None),
            None if sum(Overdue) > 0 => (Overdue, None),
            None if sum(own.status) >= amount => (own.status, own.reason.clone()),
            None => {
                (Elsewhere, Some(format!("only {} of it is known to be delivered", sum(Delivered))))
            }
        };
        let (fee, change) =
            (notes.iter().map(|it| it.fee).sum(), notes.iter().map(|it| it.change).sum());
        Ok(Some(PaymentSummary { status, amount, fee, change, reason, ..own }))
    }
}

impl Phone {
    /// See [`crate::Wallet::keep_purse`].
    pub fn keep_purse(&mut self, wish: PurseWish) -> Result<(), Error> {
        self.wallet.check_pass_for_wish(&wish)?;
        self.wallet.keep_purse(wish)?;
        self.finish_turn()
    }

    /// Needs no coverage. The notes are stored as spent when this returns. A repeated order pays
    /// nothing more, and gives the same code until its notes have ended.
    pub fn pay_from_purse(&mut self, order: Order) -> Result<PaidInNotes, Error> {
        self.wallet.check_writer()?;
        // The device may have slept since the last turn.
        self.finish_turn()?;
        if self.made(&order)?.is_some() {
            return Ok(self
                .wallet
                .paid_in_notes(order.id)
                .ok_or(PurseError::Made(order.id))?
                .clone());
        }
        self.fee_from_purse(&order)?;
        let permit = self.check_ids([(&order).into()])?;
        let paid = self.wallet.pay_from_purse(self.clock.unix_ms(), order)?;
        self.spend(permit);
        self.store_order()?;
        // Until the mark is stored, the file before this one could spend the notes again.
        self.check_disk().map(|()| paid).map_err(|cause| Error::SaleUnshown(cause.into()))
    }

    /// Checks a new order as [`Self::pay_from_purse`] does, and spends nothing.
    pub fn fee_from_purse(&mut self, order: &Order) -> Result<Amount, Error> {
        _ = self.check_ids([order.into()])?;
        self.check_purchases(std::slice::from_ref(order))?;
        // Notes are spent at once, and cannot wait for the relay's date.
        if let Some(bill) = order.invoice.bill() {
            super::sales::check_is_open(bill, self.wallet.likely_date())?;
        }
        self.tell_time();
        match self.wallet.fee_from_purse(order) {
            Err(lack @ (PurseError::Empty | PurseError::Short(_))) => {
                self.wallet.check_pass_for_purse(order.amount)?;
                Err(lack.into())
            }
            fee => Ok(fee?),
        }
    }

    pub(super) fn accept_notes(
        &mut self,
        code: &SealedTender,
        least: Option<Span>,
    ) -> Result<Accepted, Error> {
        self.finish_turn()?;
        let (store, now_ms) = (&self.store, self.clock.unix_ms());
        let accepted = self.wallet.accept_notes(
            now_ms,
            code,
            least,
            |hash| store.has_received(hash),
            |order| store.payments_towards(order),
        )?;
        self.store_order().map(|()| accepted)
    }

    /// See [`crate::Wallet::withhold_sale`].
    pub fn withhold_sale(&mut self, id: u64) -> Result<bool, Error> {
        let is_withheld = self.wallet.withhold_sale(id)?;
        self.finish_turn().map(|()| is_withheld)
    }

    /// See [`crate::Wallet::note_cap`].
    pub fn set_note_cap(&mut self, cap: Amount) -> Result<(), Error> {
        self.wallet.set_note_cap(cap)?;
        self.finish_turn()
    }
}
