//! Whether an id has been used. Every order and every read asks here.

use std::collections::BTreeMap;

use tallyfern_wire::Amount;

use super::orders::OWN_IDS;
use super::{Error, Phone, Store};
use crate::{AskedId, Doubts, IdSet, IdUse, Order, OrderId, Wallet};

/// How many orders [`Phone::allow_orders`] is usually asked for.
pub const USUAL_GRANTS: u32 = 10;

/// Digests, which the diary keeps among its ids.
#[derive(Clone, Copy, Debug)]
pub struct BatchId {
    pub key: u64,
    /// Of the key and all the rows.
    pub rows: u64,
}

/// The grants that some orders take.
#[derive(Default)]
#[must_use]
pub(super) struct Permit {
    orders: u32,
    rows: Vec<u64>,
    /// From [`Store::all_drawn_orders`], for the wallet's first order with an id of twelve digits.
    drawn: Option<IdSet>,
}

impl From<&Order> for AskedId {
    fn from(order: &Order) -> Self {
        Self::Payment(order.id, Some(order.amount))
    }
}

impl Store {
    /// `wallet` must be read first: a doubt ends in the same write that brings its ids.
    pub fn id_uses<'a>(
        &'a self,
        wallet: &'a Wallet,
    ) -> Result<impl Fn(AskedId) -> Result<IdUse, Error> + 'a, Error> {
        let is_past = self.past_ids()?.finder();
        Ok(move |asked: AskedId| {
            let is_stored = match asked {
                AskedId::Withdrawal(id) => self.withdrawal(id)?.is_some(),
                _ => self.order(asked.id().number())?.is_some(),
            };
            if is_stored || is_past(asked.id()) {
                return Ok(IdUse::Used);
            }
            let doubts = wallet.doubts_about(asked);
            Ok(if doubts.is_empty() { IdUse::Free } else { IdUse::Unknown(doubts) })
        })
    }

    /// For a read that has found no order: an error unless the id has never been used.
    pub fn check_absence(&self, asked: AskedId) -> Result<(), Error> {
        match self.id_uses(&self.wallet()?)?(asked)? {
            IdUse::Free => Ok(()),
            IdUse::Unknown(doubts) => Err(Error::NotKnown(doubts)),
            IdUse::Used if self.past_ids()?.contains(asked.id()) => {
                Err(Error::IdPast(asked.id().number()))
            }
            IdUse::Used => Err(Error::JustStored),
        }
    }

    /// As [`Self::order`], but `None` only if the id has never been used.
    pub fn sure_order(&self, id: u64) -> Result<Option<super::Entry>, Error> {
        if let Some(entry) = self.order(id)? {
            return Ok(Some(entry));
        }
        match self.check_absence(AskedId::Payment(id, None)) {
            Err(Error::JustStored) => self.order(id),
            checked => checked.map(|()| None),
        }
    }

    /// For a read that has found no order of this wallet's own: an error if a restore may have missed it.
    pub fn check_has_all_sales(&self) -> Result<(), Error> {
        let doubts = self.account()?.doubts_of_history();
        if doubts.is_empty() { Ok(()) } else { Err(Error::NotKnown(doubts)) }
    }

    /// Whether a batch with this key has had these rows. `None` if none is known.
    pub fn is_same_batch(&self, batch: BatchId) -> Result<Option<bool>, Error> {
        let is_past = self.past_ids()?.finder();
        Ok(is_past(OrderId::Batch(batch.key)).then(|| is_past(OrderId::Batch(batch.rows))))
    }
}

impl Phone {
    /// For orders that the history lacks: an error unless each id is free, or is allowed.
    pub(super) fn check_ids(
        &self,
        ids: impl IntoIterator<Item = AskedId>,
    ) -> Result<Permit, Error> {
        let (use_of, grants) =
            (self.store.id_uses(&self.wallet)?, self.wallet.parts.diary.grants());
        let mut permit = Permit::default();
        let mut looks_drawn = false;
        for asked in ids {
            looks_drawn |= OWN_IDS.contains(&asked.id().number());
            match (use_of(asked)?, asked) {
                (IdUse::Free, _) => {}
                (IdUse::Used, _) => return Err(Error::IdPast(asked.id().number())),
                // The wallet refuses it for that cause.
                (IdUse::Unknown(_), _) if self.wallet.read_only().is_some() => {}
                (IdUse::Unknown(_), AskedId::Row(id)) if grants.row(id).is_some() => {
                    permit.rows.push(id)
                }
                (IdUse::Unknown(doubts), AskedId::Row(_)) => return Err(Error::IdUnknown(doubts)),
                (IdUse::Unknown(doubts), _) => {
                    permit.orders += 1;
                    if permit.orders > grants.orders_despite(&doubts) {
                        return Err(Error::IdUnknown(doubts));
                    }
                }
            }
        }
        // A wallet in doubt may lack some of those lines.
        if looks_drawn && self.wallet.doubts().is_empty() {
            permit.drawn = self.store.all_drawn_orders()?;
        }
        Ok(permit)
    }

    /// Once the orders are queued. Both are stored in one write.
    pub(super) fn spend(&mut self, Permit { orders, rows, drawn }: Permit) {
        if let Some(ids) = drawn {
            self.wallet.parts.effects.recall_ids(&ids);
            self.wallet.parts.diary.tell_ids(ids);
        }
        if orders > 0 || !rows.is_empty() {
            self.wallet.parts.diary.grants_mut().spend(orders, &rows);
        }
    }

    /// Lets the next `count` single orders pass that would get [`Error::IdUnknown`]. One that only
    /// the lost phone knew is then paid again. Show the user the doubts: no later one is overruled.
    pub fn allow_orders(&mut self, count: u32) -> Result<Doubts, Error> {
        self.wallet.check_writer()?;
        let (doubts, now) = (self.wallet.doubts(), self.wallet.date());
        self.wallet.parts.diary.grants_mut().allow_orders(count, doubts.clone(), now);
        self.finish_turn().map(|()| doubts)
    }

    /// Likewise for these rows of a batch at these amounts, in place of any that were allowed before.
    pub fn allow_rows(&mut self, rows: BTreeMap<u64, Amount>) -> Result<(), Error> {
        self.wallet.check_writer()?;
        self.wallet.parts.diary.grants_mut().allow_rows(rows);
        self.finish_turn()
    }

    pub fn allows_row(&self, id: u64, amount: Amount) -> bool {
        self.wallet.parts.diary.grants().row(id) == Some(amount)
    }

    /// As [`Self::check_orders`], for a batch.
    pub fn check_rows(&self, rows: &[Order]) -> Result<(), Error> {
        self.check_orders_as(rows, |it| AskedId::Row(it.id))
    }

    /// As [`Self::queue`]. A restored wallet then knows the batch, even with no office.
    pub fn queue_rows(&mut self, batch: BatchId, rows: Vec<Order>) -> Result<(), Error> {
        let (count, ids) = (rows.len(), rows.iter().map(|it| it.id).collect());
        let is_new = count > 0 && self.store.is_same_batch(batch)?.is_none();
        self.queue_as(rows, |it| AskedId::Row(it.id))?;
        self.wallet.let_outwait_pass(&ids);
        if is_new {
            self.wallet.note_batch([batch.key, batch.rows], count);
        }
        Ok(())
    }
}
