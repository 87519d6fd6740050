//! Giving a received payment back, and never more than it brought.
//!
//! A refund's id follows from the words, the sale's hash and the refund's number. A restore gets
//! every id back, so any wallet with the words finds all of a sale's refunds, or knows that it cannot.

#[cfg(test)]
mod failures;

use std::collections::BTreeMap;

use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::{Amount, PaymentHash, Reference};

use super::{SaleError, incoming};
use crate::phone::orders::own_id;
use crate::phone::store::Topic;
use crate::phone::{Entry, Error, Intent, Phone, Store};
use crate::records::doubt::AskedId;
use crate::records::ids::OrderId;
use crate::records::incoming::{Incoming, IncomingStage};
use crate::records::orders::Order;
use crate::records::outgoing::{Expiry, Outgoing};

/// Of one payment, with those that have failed.
pub const MAX_REFUNDS: u8 = 32;

#[derive(Clone, Debug)]
pub struct RefundOrder {
    /// The payment that this wallet has received.
    pub sale: Reference,
    /// `None` for all that is left. The relay's fee comes on top.
    pub amount: Option<Amount>,
    /// Counts the sale's refunds from 1, and each is made once. With `None`, a refund that equals
    /// an earlier one is taken for a repeat of that, unless that has failed.
    pub number: Option<u8>,
    /// For a payment that has no return address.
    pub to: Option<Invoice>,
    pub expiry: Expiry,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refund {
    /// Of the payment that makes it.
    pub id: u64,
    pub number: u8,
    pub amount: Amount,
    /// What can still be refunded after it.
    pub left: Amount,
    /// It was made before, and nothing more was paid.
    pub is_repeat: bool,
    /// One that the sale's next refund can have.
    pub next_number: Option<u8>,
}

/// A sale's refunds so far. Each number has a place.
struct Made {
    paid: Amount,
    places: Vec<Option<Outgoing>>,
}

impl Made {
    fn numbered(&self) -> impl DoubleEndedIterator<Item = (u8, Option<&Outgoing>)> {
        (1..=MAX_REFUNDS).zip(self.places.iter().map(Option::as_ref))
    }

    /// One that ended *elsewhere* may have been delivered, so it counts.
    fn standing(&self) -> impl DoubleEndedIterator<Item = (u8, Amount)> {
        self.numbered().filter_map(|(number, sent)| {
            sent.filter(|it| !it.has_failed()).map(|it| (number, it.face.amount))
        })
    }

    fn left(&self) -> Amount {
        self.standing().fold(self.paid, |left, (_, amount)| left.saturating_sub(amount))
    }

    /// Whether nothing is left beside the refund with this number.
    fn is_the_rest(&self, number: u8, amount: Amount) -> bool {
        let others = self.standing().filter(|it| it.0 != number);
        others.fold(amount, |sum, it| sum.saturating_add(it.1)) == self.paid || amount == self.paid
    }

    fn free_numbers(&self) -> impl Iterator<Item = u8> {
        self.numbered().filter(|(_, sent)| sent.is_none()).map(|(number, _)| number)
    }

    fn number_for(&self, amount: Option<Amount>) -> Option<u8> {
        let is_equal = |&(_, made): &(u8, Amount)| amount.map_or(self.left() == 0, |it| it == made);
        self.standing().rfind(is_equal).map(|(number, _)| number).or(self.free_numbers().next())
    }
}

impl Store {
    fn refund_id(&self, sale: &PaymentHash, number: u8) -> u64 {
        own_id(self.seed().derive("refund id", &[&sale.0, &[number]]))
    }

    /// A sale in notes is refunded as one payment, under any of its notes' references.
    pub(super) fn whole_sale(&self, mut got: Incoming) -> Result<Incoming, Error> {
        let Some(sale) = got.slip.details().part_of else { return Ok(got) };
        let notes = incoming(&self.about(&Topic::Notes(sale))?);
        let own = notes.iter().filter(|it| it.is_received() && it.sale_hash() == got.sale_hash());
        let amounts = BTreeMap::from_iter(own.map(|it| (it.face.hash, it.face.amount)));
        (got.face.hash, got.face.amount) = (got.sale_hash(), amounts.values().sum());
        Ok(got)
    }

    /// With a place for each number. A refund that was only queued leaves a gap after a restore.
    pub(super) fn refunds_of(&self, sale: &PaymentHash) -> Result<Vec<Option<Entry>>, Error> {
        (1..=MAX_REFUNDS).map(|number| self.order(self.refund_id(sale, number))).collect()
    }
}

impl Phone {
    /// Stores the refund in the outbox, with or without coverage. It is safe to repeat.
    pub fn refund(&mut self, order: RefundOrder) -> Result<Refund, Error> {
        self.store_queued()?;
        let refund = self.queue_refund(order, |_, _| Ok::<_, Error>(()))?;
        self.store_order().map(|()| refund)
    }

    /// As [`Self::refund`], for a caller of [`Self::queue`]. `approve` sees a new refund's id and its total
    /// with the fee, and can stop it.
    pub fn queue_refund<E: From<Error>>(
        &mut self,
        order: RefundOrder,
        approve: impl FnOnce(u64, Amount) -> Result<(), E>,
    ) -> Result<Refund, E> {
        let (sale, is_rest) = (order.sale, order.amount.is_none());
        // Of her invoice only the payee and her time count: a refund pays no order.
        let asked = |it| order.expiry.lengthened_for(it, self.directory());
        let expiry = order.to.as_ref().map_or(order.expiry, asked);
        let (refund @ Refund { id, amount, .. }, invoice) = self.plan_refund(order)?;
        if !refund.is_repeat {
            let permit = self.check_ids([AskedId::Refund(id)])?;
            let payment = Order { id, invoice, amount, memo: String::new(), expiry };
            approve(id, amount.saturating_add(self.wallet.fee(amount)))?;
            // Once another refund has failed, the amounts no longer show this.
            if is_rest {
                self.store.note(&Intent::rest(id, amount), id)?;
            }
            self.tell_time();
            self.wallet.refund(payment, sale).map_err(Error::from)?;
            self.spend(permit);
        }
        Ok(refund)
    }

    fn plan_refund(&self, order: RefundOrder) -> Result<(Refund, Invoice), Error> {
        self.check_disk()?;
        self.wallet.check_writer()?;
        let lines = incoming(&self.store.about(&Topic::Received(order.sale))?);
        let sale = lines.into_iter().find(Incoming::is_received);
        if sale.is_none() {
            self.store.check_has_all_sales()?;
        }
        let sale = sale.ok_or(SaleError::NotReceived(order.sale))?;
        let sale = self.store.whole_sale(sale)?;
        let made = self.refunds_made(&sale)?;

        let number = order.number.or_else(|| made.number_for(order.amount));
        let place = made.numbered().find(|(it, _)| Some(*it) == number);
        let (number, earlier) = place.ok_or(SaleError::TooManyRefunds)?;
        let (sender, given) = (sale.slip.details().return_to, order.to.map(|it| it.payee));
        let payee = given.or(sender).ok_or(SaleError::NoReturnAddress)?;
        if sender.is_some_and(|it| it.payment_key != payee.payment_key) {
            return Err(SaleError::OtherWallet.into());
        }
        if order.amount.is_none() && earlier.is_none() && self.awaits_notes_of(&sale) {
            return Err(SaleError::NotWholeYet.into());
        }
        let amount = order.amount.or(earlier.map(|it| it.face.amount)).unwrap_or(made.left());
        let id = self.store.refund_id(&sale.face.hash, number);
        let left = match earlier {
            Some(sent) if sent.face.amount != amount || sent.is_to(&payee) == Some(false) => {
                return Err(SaleError::NumberTaken(number).into());
            }
            Some(_)
                if order.amount.is_none()
                    && !made.is_the_rest(number, amount)
                    && self.store.noted(&Intent::rest(id, amount))?.is_none() =>
            {
                return Err(SaleError::NumberTaken(number).into());
            }
            Some(_) => made.left(),
            None if amount > made.left() || made.left() == 0 => {
                return Err(SaleError::TooMuch { left: made.left() }.into());
            }
            None => made.left() - amount,
        };
        let next_number = made.free_numbers().find(|&it| it != number);
        let refund = Refund { id, number, amount, left, is_repeat: earlier.is_some(), next_number };
        Ok((refund, Invoice::unsigned(payee)))
    }

    fn awaits_notes_of(&self, sale: &Incoming) -> bool {
        let Some(name) = sale.slip.details().part_of else { return false };
        let parts = &self.wallet.parts;
        let pending = parts.incoming.iter().filter(|it| it.stage == IncomingStage::Pending);
        let mut coming = pending.map(|it| &it.slip).chain(parts.accepted.iter().map(|it| &it.slip));
        let cutoff = self.directory().margins.cutoff(sale.face.expiry);
        coming.any(|it| it.details().part_of == Some(name))
            || (sale.bill().is_some_and(|it| sale.face.amount < it.amount())
                && self.wallet.last_height() <= Some(cutoff))
    }

    fn refunds_made(&self, sale: &Incoming) -> Result<Made, Error> {
        let (mut places, mut unknown) = (Vec::new(), Vec::new());
        for (number, stored) in (1..).zip(self.store.refunds_of(&sale.face.hash)?) {
            let id = self.store.refund_id(&sale.face.hash, number);
            let open = self.wallet.parts.outgoing.iter().find(|sent| sent.id == id);
            let sent = open.or(stored.as_ref().and_then(|it| it.payment.outgoing()));
            unknown.extend(sent.is_none().then_some(OrderId::Payment(id)));
            places.push(sent.cloned());
        }
        if unknown.into_iter().any(self.store.past_ids()?.finder()) {
            return Err(SaleError::RefundForgotten.into());
        }
        Ok(Made { paid: sale.face.amount, places })
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::sale::{Bill, Details, Slip};

    use super::*;
    use crate::Direction;
    use crate::phone::store::Booked;
    use crate::phone::tests::{Rig, turn};

    #[test]
    fn a_refund_of_all_waits_for_the_sales_other_notes() {
        let (mut rig, mut turn) = (Rig::new(), turn(50..51, &[50]));
        let Direction::Incoming(note) = &mut turn.payments[0].direction else { unreachable!() };
        let (sale, key) = (note.face.hash.reference(), rig.phone.store.seed().payment_key());
        let bill = Some(Bill::new(&key, "A".parse().unwrap(), 80, None));
        note.slip = Slip::new(
            Default::default(),
            Details { bill, part_of: Some(sale), ..Details::default() },
        );
        note.stage = IncomingStage::Received;
        rig.phone.store.write(&turn, &Booked::default(), 1).unwrap();
        let to = Some(rig.phone.wallet.invoice());
        let order =
            RefundOrder { sale, amount: None, number: None, to, expiry: Expiry::After(9999) };
        let plan = |amount| rig.phone.plan_refund(RefundOrder { amount, ..order.clone() });
        assert!(matches!(plan(None), Err(Error::Sale(SaleError::NotWholeYet))));
        assert!(plan(Some(50)).is_ok());
    }
}
