//! What the relay has put into each phone's channel, or has signed for.

use tallyfern_replica::{Batch, StateView};
use tallyfern_wire::{Amount, PhoneId};

use super::losses::Losses;
use super::top_ups::TopUp;
use crate::invariants::{Broken, holds};
use crate::table::Table;
use crate::{LoadError, Prefix};

pub(crate) struct Loans {
    by_phone: Table<PhoneId, Amount>,
    total: Amount,
    /// What lending has cost.
    pub losses: Losses,
    pub top_ups: Table<PhoneId, TopUp>,
    /// At the last block, those may have been over their share.
    pub has_much_unused: bool,
}

impl Loans {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        let by_phone = Table::load(state, Prefix::Loans)?;
        let (losses, top_ups) = (Losses::load(state)?, Table::load(state, Prefix::TopUps)?);
        Ok(Self {
            total: by_phone.iter().map(|(_, amount)| amount).sum(),
            by_phone,
            losses,
            top_ups,
            has_much_unused: false,
        })
    }

    pub fn write_changes(&mut self, batch: &mut Batch) {
        self.by_phone.write_changes(batch);
        self.losses.write_changes(batch);
        self.top_ups.write_changes(batch);
    }

    pub fn total(&self) -> Amount {
        self.total
    }

    pub fn set(&mut self, phone: PhoneId, loan: Option<Amount>) {
        if self.by_phone.get(&phone) == loan.as_ref() {
            return;
        }
        self.total -= self.by_phone.remove(&phone).unwrap_or(0);
        if let Some(amount) = loan {
            self.by_phone.insert(phone, amount);
            self.total += amount;
        }
    }

    /// `has_channel` tells whether a phone has one that is open or closing, or a funding that is not final.
    pub fn check(&self, has_channel: impl Fn(PhoneId) -> bool) -> Result<(), Broken> {
        let total: Amount = self.by_phone.iter().map(|(_, amount)| amount).sum();
        holds(self.total == total, "the loans add up")?;
        holds(self.by_phone.iter().all(|(&phone, _)| has_channel(phone)), "a loan is in a channel")
    }
}
