//! Each undecided payment's notice and spare key, with which it can follow a payee that moves.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyfern_replica::StateView;
use tallyfern_wire::PaymentHash;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::forwarding::Bucket;
use tallyfern_wire::payment::{Notice, SpareKey};

use crate::store::{LoadError, PagedTable, Prefix, stored};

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
    by_bucket: BTreeSet<(Bucket, PaymentHash)>,
}

stored!(Addresses: table);

impl Addresses {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        let mut by_bucket = Vec::new();
        let table = PagedTable::load(state, Prefix::Addresses, |hash, address: &Address| {
            by_bucket.push((address.bucket.0, hash));
            false
        })?;
        Ok(Self { table, by_bucket: by_bucket.into_iter().collect() })
    }

    pub fn keep(&mut self, hash: PaymentHash, address: Address) {
        self.by_bucket.insert((address.bucket.0, hash));
        self.table.insert(hash, address);
    }

    pub fn forget(&mut self, hash: PaymentHash) {
        if let Some(address) = self.table.remove(&hash) {
            self.by_bucket.remove(&(address.bucket.0, hash));
        }
    }

    pub fn key(&self, hash: &PaymentHash) -> Option<Secret> {
        self.table.get(hash)?.key
    }

    pub fn get(&self, hash: &PaymentHash) -> Option<&Address> {
        self.table.get(hash)
    }

    pub fn in_bucket(&self, bucket: Bucket) -> Vec<PaymentHash> {
        let [first, last] = [0, 0xff].map(|byte| (bucket, PaymentHash([byte; 32])));
        self.by_bucket.range(first..=last).map(|(_, hash)| *hash).collect()
    }

    pub fn set_key(&mut self, hash: &PaymentHash, key: Secret) {
        self.table.edit(hash).expect("the caller has seen the address").key = Some(key);
    }
}
