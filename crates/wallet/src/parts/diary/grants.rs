//! The orders that the user has allowed, though the wallet cannot tell whether they are new.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::records::doubt::Doubts;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Grants {
    /// Single payments, refunds and withdrawals.
    orders: u32,
    shown: Doubts,
    /// When the user was first shown those.
    shown_ms: u64,
    /// Of the last batch that was allowed.
    rows: BTreeSet<u64>,
}

impl Grants {
    /// They replace those that were left, so a repeated command grants no more.
    pub fn allow_orders(&mut self, count: u32, shown: Doubts, now_ms: u64) {
        if !self.shown.covers(&shown) {
            self.shown_ms = now_ms;
        }
        (self.orders, self.shown) = (count, shown);
    }

    pub fn allow_rows(&mut self, ids: BTreeSet<u64>) {
        self.rows = ids;
    }

    pub fn orders_despite(&self, doubts: &Doubts) -> u32 {
        if self.shown.covers(doubts) { self.orders } else { 0 }
    }

    pub fn were_shown(&self, doubts: &Doubts, by_ms: u64) -> bool {
        self.shown.covers(doubts) && self.shown_ms <= by_ms
    }

    pub fn has_row(&self, id: u64) -> bool {
        self.rows.contains(&id)
    }

    pub fn spend(&mut self, orders: u32, rows: &[u64]) {
        self.orders = self.orders.saturating_sub(orders);
        rows.iter().for_each(|id| _ = self.rows.remove(id));
    }
}
