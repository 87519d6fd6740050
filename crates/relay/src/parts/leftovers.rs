//! Money that has moved for payments whose records are gone, until the turn's end books it.

use std::collections::{BTreeMap, btree_map};

use tallyfern_wire::PaymentHash;

#[derive(Default)]
pub(crate) struct Leftovers(BTreeMap<PaymentHash, i64>);

impl Leftovers {
    pub fn add(&mut self, hash: PaymentHash, amount: i64) {
        let sum = self.0.remove(&hash).unwrap_or(0).saturating_add(amount);
        self.0.extend((sum != 0).then_some((hash, sum)));
    }
}

impl IntoIterator for Leftovers {
    type Item = (PaymentHash, i64);
    type IntoIter = btree_map::IntoIter<PaymentHash, i64>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}
