//! Payments that may have been claimed though their lock is gone, and so are refunded only in doubt.
//!
//! A reorg can take a lock from an ended trunk after the payee's relay has paid against it. A plain
//! refund would bring that payee no token, and leave no record to answer the claim with (R3).

use tallyfern_replica::StateView;
use tallyfern_wire::{PaymentHash, RelayId};

use crate::store::{LoadError, Prefix, Table, stored};

/// At most one for each undecided payment: the last relay that lost a lock for it.
pub(crate) struct Doubts(Table<PaymentHash, RelayId>);

stored!(Doubts: 0);

impl Doubts {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        Table::load(state, Prefix::Doubts).map(Self)
    }

    pub fn raise(&mut self, hash: PaymentHash, relay: RelayId) {
        self.0.insert(hash, relay);
    }

    /// For a payment that ends.
    pub fn take(&mut self, hash: &PaymentHash) -> Option<RelayId> {
        self.0.remove(hash)
    }
}
