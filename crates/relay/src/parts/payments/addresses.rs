//! Each undecided payment's notice and spare key, with which it can follow a payee that moves.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyfern_replica::StateView;
use tallyfern_wire::PaymentHash;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::forwarding::Bucket;
use tallyfern_wire::payment::{Notice, SpareKey};

use crate::invariants::{Broken, holds};
use crate::store::{Indexer, LoadError, PagedTable, Prefix, Readings, stored};

/// What it takes to send an undecided payment elsewhere.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Address {
    /// With the version that the payer knew.
    pub bucket: (Bucket, u64),
    pub notice: Notice,
    pub spare: SpareKey,
    /// The notice's key, once it has gone to a relay that it was not sealed to.
    pub key: Option<Secret>,
}

pub(crate) struct Addresses {
    table: PagedTable<PaymentHash, Address>,
    by_bucket: PagedTable<(Bucket, PaymentHash), ()>,
}

stored!(Addresses: table, by_bucket);

impl Addresses {
    pub(super) fn open(
        state: &StateView,
        indexer: &Indexer,
        has_no_index: bool,
    ) -> Result<Self, LoadError> {
        let mut table = PagedTable::<_, Address>::open(state, Prefix::Addresses)?;
        let mut by_bucket = PagedTable::open(state, Prefix::PaymentsByBucket)?;
        table.index_next(indexer, has_no_index, |hash, address| {
            by_bucket.insert((address.bucket.0, hash), ());
        })?;
        Ok(Self { table, by_bucket })
    }

    pub(super) fn check(&self) -> Result<(), Broken> {
        let mut rows = BTreeSet::new();
        self.table.inspect(|hash, address| {
            rows.insert((address.bucket.0, *hash));
            Ok(())
        })?;
        holds(self.by_bucket.has_just(rows), "each bucket lists just its own payments")
    }

    pub fn keep(&mut self, hash: PaymentHash, address: Address) {
        self.by_bucket.insert((address.bucket.0, hash), ());
        self.table.insert(hash, address);
    }

    pub fn forget(&mut self, hash: PaymentHash) {
        if let Some(address) = self.table.remove(&hash) {
            self.by_bucket.delete((address.bucket.0, hash));
        }
    }

    pub fn key(&self, hash: &PaymentHash) -> Option<Secret> {
        self.table.get(hash)?.key
    }

    pub fn get(&self, hash: &PaymentHash) -> Option<&Address> {
        self.table.get(hash)
    }

    pub fn read_ahead(&self, hash: PaymentHash, readings: &mut Readings) {
        self.table.read_ahead(hash, readings);
    }

    pub fn in_bucket(&self, bucket: Bucket) -> Vec<PaymentHash> {
        let [first, last] = [0, 0xff].map(|byte| (bucket, PaymentHash([byte; 32])));
        self.by_bucket.keys(first..=last).map(|(_, hash)| hash).collect()
    }

    pub fn set_key(&mut self, hash: &PaymentHash, key: Secret) {
        self.table.edit(hash).expect("the caller has seen the address").key = Some(key);
    }
}
