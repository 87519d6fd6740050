//! The orders that the user has allowed, though the wallet cannot tell whether they are new.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfern_wire::Amount;

use crate::records::calendar::Date;
use crate::records::doubt::Doubts;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Grants {
    /// Single payments, refunds and withdrawals.
    orders: u32,
    shown: Doubts,
    /// When the user was first shown those.
    shown_ms: u64,
    /// Of the last batch that was allowed, with the amounts that the user was shown.
    rows: BTreeMap<u64, Amount>,
}

impl Grants {
    /// They replace those that were left, so a repeated command grants no more.
    pub fn allow_orders(&mut self, count: u32, shown: Doubts, now: Date) {
        if !self.shown.covers(&shown) {
            self.shown_ms = now.unix_ms();
        }
        (self.orders, self.shown) = (count, shown);
    }

    pub fn allow_rows(&mut self, rows: BTreeMap<u64, Amount>) {
        self.rows = rows;
    }

    pub fn orders_despite(&self, doubts: &Doubts) -> u32 {
        if self.shown.covers(doubts) { self.orders } else { 0 }
    }

    pub fn were_shown(&self, doubts: &Doubts, by: Date) -> bool {
        self.shown.covers(doubts) && self.shown_ms <= by.unix_ms()
    }

    pub fn row(&self, id: u64) -> Option<Amount> {
        self.rows.get(&id).copied()
    }

    pub fn spend(&mut self, orders: u32, rows: &[u64]) {
        self.orders = self.orders.saturating_sub(orders);
        rows.iter().for_each(|id| _ = self.rows.remove(id));
    }
}
