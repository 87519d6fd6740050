//! The credit that each peer has granted this relay. It holds while the peer is down, and for a new leader.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfern_replica::StateView;
use tallyfern_wire::credit::{Credit, Draws, Grant, Totals};
use tallyfern_wire::{Amount, PaymentHash, RelayId};

use super::Payments;
use crate::plan::{SMALL, Size, class_of};
use crate::store::{LoadError, Prefix, Table, stored};

pub(super) struct Credits {
    table: Table<RelayId, Account>,
    /// What each peer takes the draws to be.
    told: BTreeMap<RelayId, Draws>,
}

#[derive(Serialize, Deserialize)]
struct Account {
    totals: Totals,
    /// As in [`Grant`].
    most: Amount,
}

stored!(Credits: table);

impl Credits {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        Ok(Self { table: Table::load(state, Prefix::Credits)?, told: BTreeMap::new() })
    }

    /// The peer may have a letter for this draw, and so the draw cannot serve another payment.
    pub fn end(&mut self, relay: RelayId, amount: Amount) {
        if let Some(Account { totals, .. }) = self.table.edit(&relay) {
            let draw = Credit { largest: 0, ..Credit::payment(amount) };
            totals.ended = totals.ended.plus(draw).at_most(totals.granted);
        }
    }
}

impl Payments {
    /// What has been admitted for `relay`'s phones, and may have no letter there.
    pub fn open_draws(&self, relay: RelayId) -> Credit {
        let notes = self.index.notes_bound_at(relay);
        // The notes of one sale share a top-up.
        let count = notes.count.div_ceil(tallyfern_wire::purse::MAX_PURSE_NOTES as u64);
        let largest = self.largest_purse(relay);
        self.unanswered_to(relay).with(Credit { sum: notes.amount, count, largest })
    }

    /// The part of that which has a payee.
    pub fn unanswered_to(&self, relay: RelayId) -> Credit {
        self.totals.draws_on(relay)
    }

    /// Whether the payment is a part of that.
    pub fn is_unanswered_by(&self, relay: RelayId, hash: &PaymentHash) -> bool {
        self.get(hash).is_some_and(|it| it.draws_on() == Some(relay))
    }

    /// No purse has been backed beyond the credit. 0.9.0 kept a cap only for the largest note.
    fn largest_purse(&self, relay: RelayId) -> Amount {
        let (largest, of_0_9) = self.index.purses_at(relay);
        let granted = self.credits.table.get(&relay).map_or(0, |it| it.totals.unused().largest);
        largest.min(granted).max(of_0_9.min(self.largest_note().max(Size::most_under(SMALL.cap))))
    }

    /// The largest payment that `relay` takes. `None` until it has said so.
    pub fn most_for(&self, relay: RelayId) -> Option<Amount> {
        self.credits.table.get(&relay).map(|it| it.most)
    }

    /// What this relay may still save for `relay`'s phones without asking.
    pub fn credit_left(&self, relay: RelayId) -> Credit {
        idle_in(&self.draws(relay))
    }

    pub fn on_grant(&mut self, relay: RelayId, Grant { totals, most, recall_to }: Grant) {
        let old = self.credits.table.get(&relay);
        let mut totals = old.map_or(Totals::default(), |it| it.totals).merged(totals);
        if let Some(left) = recall_to {
            let kept = self.open_draws(relay).with(left);
            totals.ended = totals.ended.at_least(totals.granted.minus(kept));
            self.forget_report(relay);
        }
        self.credits.told.entry(relay).and_modify(|it| it.totals.granted = totals.granted);
        self.credits.table.insert(relay, Account { totals, most });
    }

    fn draws(&self, relay: RelayId) -> Draws {
        Draws {
            totals: self.credits.table.get(&relay).map(|it| it.totals).unwrap_or_default(),
            open: self.open_draws(relay),
            largest_note: *class_of(self.largest_note()).end(),
        }
    }

    /// The next one is due whatever has changed.
    pub fn forget_report(&mut self, relay: RelayId) {
        self.credits.told.remove(&relay);
    }

    /// A peer that grants what it is asked for takes that to be drawn.
    pub fn note_ask(&mut self, relay: RelayId, draw: Credit) {
        self.credits.told.entry(relay).and_modify(|it| it.open = it.open.with(draw));
    }

    /// The draws, if a quarter of the credit has gone since the peer was told.
    pub fn take_urgent_report(&mut self, relay: RelayId) -> Option<Draws> {
        self.take_report_if(relay, |told, now| idle_in(now).is_well_under(idle_in(told)))
    }

    /// Or if the peer keeps coins for draws that have gone, or knows of no such note.
    pub fn take_report(&mut self, relay: RelayId) -> Option<Draws> {
        self.take_report_if(relay, |told, now| {
            idle_in(now).is_well_under(idle_in(told))
                || !now.open.holds(told.open)
                || now.largest_note != told.largest_note
        })
    }

    fn take_report_if(
        &mut self,
        relay: RelayId,
        is_news: impl Fn(&Draws, &Draws) -> bool,
    ) -> Option<Draws> {
        let now = self.draws(relay);
        self.credits.told.get(&relay).is_none_or(|told| is_news(told, &now)).then_some(())?;
        self.credits.told.insert(relay, now);
        Some(now)
    }
}

fn idle_in(draws: &Draws) -> Credit {
    draws.totals.unused().without(draws.open)
}
