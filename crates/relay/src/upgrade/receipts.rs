//! Receipts from before 0.6.0, which name no owner. None is added, and each goes with its payment.

use tallyfern_replica::StateView;
use tallyfern_wire::PaymentHash;
use tallyfern_wire::backup::Receipt;

use crate::store::{LoadError, PagedTable, Prefix, stored};

pub(crate) struct OwnerlessReceipts(PagedTable<PaymentHash, Vec<Receipt>>);

stored!(OwnerlessReceipts: 0);

impl OwnerlessReceipts {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        PagedTable::open(state, Prefix::Receipts)?.often_unused().map(Self)
    }

    pub fn of(&self, hash: &PaymentHash) -> impl Iterator<Item = Receipt> {
        self.0.get(hash).into_iter().flatten().copied()
    }

    pub fn remove(&mut self, hash: &PaymentHash) {
        self.0.remove(hash);
    }
}
