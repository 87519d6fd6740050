//! For a wallet that stays online: many orders in one write, and one turn at a time.
//!
//! What is queued here is on the disk only after [`Phone::store_queued`], or any later turn. Until
//! then nothing of it is sent, and the caller must tell nobody of it.

use std::collections::BTreeMap;

use tallyfern_wire::Amount;
use tallyfern_wire::sale::Bill;

use super::{Error, Phone, names_no_payee};
use crate::records::address::Address;
use crate::records::coins::{Payout, Wish};
use crate::records::doubt::AskedId;
use crate::records::orders::{FundsError, Order};
use crate::records::outgoing::Outgoing;

impl Phone {
    /// The stored payment with the order's id. An error if that has other terms.
    pub fn made(&self, order: &Order) -> Result<Option<Outgoing>, Error> {
        self.sent(order.id)?.map(|sent| check_is_repeat(&sent, order).map(|()| sent)).transpose()
    }

    /// Whether all of these could be made now. None may be a repeat.
    pub fn check_orders(&self, orders: &[Order]) -> Result<(), Error> {
        self.check_orders_as(orders, |it| it.into())
    }

    pub(super) fn check_orders_as(
        &self,
        orders: &[Order],
        ask: fn(&Order) -> AskedId,
    ) -> Result<(), Error> {
        if !orders.is_empty() {
            _ = self.check_ids(orders.iter().map(ask))?;
            self.check_purchases(orders)?;
            self.wallet.check_orders(orders)?;
        }
        Ok(())
    }

    /// Queues all that are no repeats, or none. If one repeats a sale in notes that is withheld, those
    /// notes are submitted after all, so that it is paid once even if its payee has kept their code.
    pub fn queue(&mut self, orders: Vec<Order>) -> Result<(), Error> {
        self.queue_as(orders, |it| it.into())
    }

    pub(super) fn queue_as(
        &mut self,
        orders: Vec<Order>,
        ask: fn(&Order) -> AskedId,
    ) -> Result<(), Error> {
        self.check_disk()?;
        let (mut unstored, mut places, mut repeats) = (Vec::new(), BTreeMap::new(), Vec::new());
        for order in orders {
            if let Some(sent) = self.made(&order)? {
                self.check_can_send_notes(&sent)?;
                repeats.push(order.id);
            } else if places.insert(order.id, unstored.len()).is_some() {
                return Err(Error::IdTaken(order.id));
            } else {
                unstored.push(order);
            }
        }
        for sent in self.wallet.parts.outgoing.iter() {
            places.remove(&sent.id).map(|at| check_is_repeat(sent, &unstored[at])).transpose()?;
        }
        let new = Vec::from_iter(unstored.into_iter().filter(|it| places.contains_key(&it.id)));
        let permit = self.check_ids(new.iter().map(ask))?;
        self.check_purchases(&new)?;
        self.tell_time();
        self.wallet.pay_all(new)?;
        self.spend(permit);
        repeats.into_iter().for_each(|id| self.wallet.parts.purses.resume(id));
        Ok(())
    }

    /// The amount and address of the withdrawal with this id, even if it is only queued.
    pub fn withdrawal_terms(&self, id: u64) -> Result<Option<(Amount, Option<Address>)>, Error> {
        Ok(match self.wallet.parts.funds.wish.filter(|_| self.queued_withdrawal == Some(id)) {
            Some(
                Wish::Withdraw { amount, to }
                | Wish::PayOut(Payout { amount: Some(amount), to, .. }),
            ) => Some((amount, Some(Address(to)))),
            _ => self.store.withdrawal(id)?.map(|it| (it.amount.unsigned_abs(), it.address())),
        })
    }

    /// As [`Self::withdraw_as`].
    pub fn queue_withdrawal(&mut self, id: u64, amount: Amount, to: Address) -> Result<(), Error> {
        if let Some(known) = self.withdrawal_terms(id)? {
            return (known == (amount, Some(to))).then_some(()).ok_or(Error::WithdrawalIdTaken(id));
        }
        let permit = self.check_ids([AskedId::Withdrawal(id)])?;
        if self.wallet.awaited_withdrawal() > 0 {
            return Err(FundsError::Busy.into());
        }
        self.wallet.withdraw(amount, to.0)?;
        self.spend(permit);
        self.queued_withdrawal = Some(id);
        Ok(())
    }

    /// Nothing that `work` does is stored or sent until the next [`Self::store_queued`], whichever
    /// calls it makes. So its caller can store its own records first. Show no answer before then.
    pub fn without_storing<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let before = std::mem::replace(&mut self.defers_turns, true);
        let done = work(self);
        self.defers_turns = before;
        done
    }

    pub fn store_queued(&mut self) -> Result<(), Error> {
        if self.wallet.parts.is_unsaved() { self.finish_turn() } else { self.check_disk() }
    }

    /// Goes online, or else waits for the next turn and takes it. [`Self::take_events`] has its events.
    pub async fn step(&mut self) -> Result<(), Error> {
        self.check_disk()?;
        if self.radio.is_none() {
            return self.go_online();
        }
        if self.run_errand().await? { Ok(()) } else { self.next_turn().await }
    }
}

fn check_is_repeat(sent: &Outgoing, order: &Order) -> Result<(), Error> {
    let has_same_terms = (sent.price(), &sent.memo) == (order.amount, &order.memo)
        && sent.purchase.slip.bill().map(Bill::identity)
            == order.invoice.bill().map(Bill::identity);
    match sent.is_to(&order.invoice.payee) {
        _ if has_same_terms && names_no_payee(&order.invoice) => Ok(()),
        Some(true) if has_same_terms => Ok(()),
        None if has_same_terms => Err(Error::IdUnchecked(order.id)),
        _ => Err(Error::IdTaken(order.id)),
    }
}
