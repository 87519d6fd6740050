//! How much of each peer's letters the relay keeps coins for. A peer can make letters up, and must
//! not shut all other payments out with them.

use std::collections::BTreeMap;

use tallyfern_replica::StateView;
use tallyfern_wire::{Amount, Height, RelayId};

use crate::store::{LoadError, Prefix, Table, stored};
use crate::timing::FORECAST_BLOCKS;

pub(crate) struct Quotas {
    /// Stored, as a new leader could not tell letters that were allowed from those that were not.
    table: Table<RelayId, Amount>,
    awaited: BTreeMap<RelayId, Awaited>,
}

/// One peer's payments that have been allowed, and have no letter yet.
#[derive(Clone, Copy, Default)]
pub(crate) struct Awaited {
    pub amount: Amount,
    /// The largest.
    pub stake: Amount,
    last_at: Height,
}

stored!(Quotas: table);

impl Quotas {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        Ok(Self { table: Table::load(state, Prefix::LetterQuotas)?, awaited: BTreeMap::new() })
    }

    pub fn of(&self, relay: RelayId) -> Amount {
        self.table.get(&relay).copied().unwrap_or(0)
    }

    pub fn set(&mut self, relay: RelayId, quota: Amount) {
        if self.of(relay) != quota {
            self.table.insert(relay, quota);
        }
    }

    pub fn awaited(&self, relay: RelayId) -> Awaited {
        self.awaited.get(&relay).copied().unwrap_or_default()
    }

    pub fn largest_awaited_stake(&self) -> Amount {
        self.awaited.values().map(|it| it.stake).max().unwrap_or(0)
    }

    pub fn on_allowed(
        &mut self,
        relay: RelayId,
        (amount, stake): (Amount, Amount),
        height: Height,
    ) {
        let it = self.awaited.entry(relay).or_default();
        (it.amount, it.stake) = (it.amount.saturating_add(amount), it.stake.max(stake));
        it.last_at = height;
    }

    /// Gives the part of `amount` that was not awaited.
    pub fn on_letter(&mut self, relay: RelayId, amount: Amount) -> Amount {
        let awaited = self.awaited(relay).amount;
        if awaited > amount {
            self.awaited.entry(relay).and_modify(|it| it.amount -= amount);
        } else {
            self.awaited.remove(&relay);
        }
        amount.saturating_sub(awaited)
    }

    /// Once a block. Those were never saved.
    pub fn forget_overdue(&mut self, height: Height) {
        self.awaited.retain(|_, it| height < it.last_at + FORECAST_BLOCKS);
    }
}
