//! What each payer with a pass has paid at this relay within the last day.

use tallyfern_replica::StateView;
use tallyfern_wire::pass::{Day, Spending};
use tallyfern_wire::{PaymentHash, PhoneId};

use super::{Payment, Payments};
use crate::store::{LoadError, PagedTable, Prefix, Readings, stored};

pub(crate) struct Spendings {
    table: PagedTable<PhoneId, Spending>,
}

stored!(Spendings: table);

impl Payments {
    /// For a payment that is proposed. It counts for a day from its saving, however late that comes.
    pub fn count_in(&mut self, hash: &PaymentHash, day: Day) {
        let Some(payment) = self.table.get(hash) else { return };
        let (payer, hour) = (payment.payer, Some(day.last_hour()));
        if payment.counted_in != hour {
            self.spendings.take_back(payment);
            self.change(hash, |it| it.counted_in = hour);
            self.table.get(hash).inspect(|it| self.spendings.count(it));
        }
        if self.spendings.of(&payer).is_some_and(|it| it.has_any_before(day)) {
            self.spendings.table.edit(&payer).into_iter().for_each(|it| it.forget_before(day));
        }
    }
}

impl Spendings {
    pub fn open(state: &StateView) -> Result<Self, LoadError> {
        Ok(Self { table: PagedTable::open(state, Prefix::Spendings)? })
    }

    pub fn of(&self, payer: &PhoneId) -> Option<&Spending> {
        self.table.get(payer)
    }

    pub fn read_ahead(&self, payer: PhoneId, readings: &mut Readings) {
        self.table.read_ahead(payer, readings);
    }

    pub(super) fn count(&mut self, payment: &Payment) {
        let Some(hour) = payment.counted_in else { return };
        let mut spent = self.of(&payment.payer).cloned().unwrap_or_default();
        spent.add(hour, payment.face.amount);
        self.table.insert(payment.payer, spent);
    }

    /// For one that is about to end undelivered, or to go with no outcome.
    pub(super) fn take_back(&mut self, payment: &Payment) {
        if let Some(hour) = payment.counted_in.filter(|_| payment.outcome().is_none())
            && let Some(spent) = self.table.edit(&payment.payer)
        {
            spent.take_back(hour, payment.face.amount);
        }
    }
}
