//! Receipts from before 0.6.0, which name no owner. None is added, and each goes with its payment.

use tallyfern_replica::StateView;
use tallyfern_wire::PaymentHash;
use tallyfern_wire::backup::Receipt;

use crate::store::{LoadError, Prefix, Table, stored};

pub(crate) struct OwnerlessReceipts(Table<PaymentHash, Vec<Receipt>>);

stored!(OwnerlessReceipts: 0);

impl OwnerlessReceipts {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        Table::load(state, Prefix::Receipts).map(Self)
    }

    pub fn of(&self, hash: &PaymentHash) -> impl Iterator<Item = Receipt> {
        self.0.get(hash).into_iter().flatten().copied()
    }

    pub fn remove(&mut self, hash: &PaymentHash) {
        self.0.remove(hash);
    }
}
