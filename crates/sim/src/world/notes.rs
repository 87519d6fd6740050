//! Sales with both phones offline.

use tallyfern_wallet::{AcceptError, Accepted, Expiry, Order, PurseError, PurseWish, Span};
use tallyfern_wire::purse::SealedTender;
use tallyfern_wire::{Amount, Height};

use super::World;
use crate::Party;
use crate::history::{self, TenderedNote};
use crate::nodes::phone_setup;

impl World {
    /// For two sales, and bound to the invoice that `payee` printed at the start.
    pub fn keep_purse(
        &mut self,
        phone: usize,
        amount: Amount,
        blocks: Height,
        payee: Option<usize>,
    ) -> Result<(), PurseError> {
        self.env.trace(Party::Phone(phone), format_args!("keeps {amount} in notes for {payee:?}"));
        let payee = payee.map(|it| self.invoice_for(it, None).payee);
        let wish = PurseWish { amount, sales: 2, step: 1, blocks, payee };
        self.with_wallet(phone, |wallet| wallet.keep_purse(wish))
    }

    /// Sets the trader's cap, and has her sync for her float. She is then asleep.
    pub fn open_till(&mut self, phone: usize, cap: Amount) {
        self.with_wallet(phone, |wallet| wallet.set_note_cap(cap)).expect("she is not read-only");
        self.wake(phone);
        assert!(self.run_until(120_000, |it| it.wallet(phone).is_synced()), "she gets no answer");
        self.sleep(phone);
    }

    pub(crate) fn end_purses(&mut self, phone: usize) {
        for wish in self.wallet(phone).purse_wishes().to_vec() {
            // A wallet that is read-only fills none.
            self.with_wallet(phone, |it| it.keep_purse(PurseWish { amount: 0, ..wish })).ok();
        }
    }

    pub fn pay_from_purse(
        &mut self,
        from: usize,
        to: usize,
        amount: Amount,
    ) -> Result<SealedTender, PurseError> {
        self.tender(history::Order { from, to, amount, sale: None })
    }

    /// For the order of `to` that has this number and price.
    pub fn pay_order_from_purse(
        &mut self,
        (from, to): (usize, usize),
        (number, price): (u64, Amount),
    ) -> Result<SealedTender, PurseError> {
        let sale = Some(history::Sale { number, price });
        self.tender(history::Order { from, to, amount: price, sale })
    }

    fn tender(&mut self, asked: history::Order) -> Result<SealedTender, PurseError> {
        let from = asked.from;
        let (order, now_ms) = (self.sale(asked), self.phones[from].clock_ms(&self.env));
        let id = order.id;
        let paid = self.with_wallet(from, |wallet| wallet.pay_from_purse(now_ms, order))?;
        // A phone that crashes before it has stored the sale shows no code.
        self.wallet(from).paid_in_notes(id).ok_or(PurseError::Empty)?;
        self.note_tender(asked, &paid.code, &paid.ids, false);
        Ok(paid.code)
    }

    /// As a modified app would: the wallet does not store that the notes are spent.
    pub fn pay_and_forget(
        &mut self,
        from: usize,
        to: usize,
        amount: Amount,
    ) -> Result<SealedTender, PurseError> {
        let asked = history::Order { from, to, amount, sale: None };
        let (order, now_ms) = (self.sale(asked), self.phones[from].clock_ms(&self.env));
        let setup = phone_setup(&mut self.env, from);
        let mut copy = self.env.phone_stores[from].restore(setup, self.phones[from].keystore);
        let paid = copy.pay_from_purse(now_ms, order)?;
        self.note_tender(asked, &paid.code, &paid.ids, true);
        Ok(paid.code)
    }

    /// With any time left.
    pub fn accept_notes(
        &mut self,
        phone: usize,
        code: &SealedTender,
    ) -> Result<Accepted, AcceptError> {
        self.phones[phone].accept_notes(&mut self.env, code, Some(Span::from_seconds(1)))
    }

    fn sale(&mut self, history::Order { to, amount, sale, .. }: history::Order) -> Order {
        let (id, invoice) = (self.next_order, self.invoice_for(to, sale));
        self.next_order += 1;
        Order { id, invoice, amount, memo: format!("sale {id}"), expiry: Expiry::At(0) }
    }

    /// Each note is an order of its own.
    fn note_tender(
        &mut self,
        history::Order { from, to, sale, .. }: history::Order,
        code: &SealedTender,
        ids: &[u64],
        is_forgotten: bool,
    ) {
        let key = self.env.shape.seed_of(Party::Phone(to)).payment_key();
        let tender = code.open(&key).expect("it is sealed to its payee");
        self.env.trace(Party::Phone(from), format_args!("shows phone-{to} the notes {ids:?}"));
        let (from, history) = (from % self.env.shape.phones, &mut self.env.history);
        for (note, &id) in tender.notes.iter().rev().zip(ids) {
            let (hash, amount) = (note.secret.hash(), note.amount);
            history.orders.insert(id, history::Order { from, to, amount, sale });
            history.routes.entry(hash).or_insert([tender.purse.relay.0, tender.payee_relay.0]);
            let memo = tender.words.memo.clone();
            history.notes.entry(hash).or_default().push(TenderedNote { id, memo, is_forgotten });
        }
    }
}
