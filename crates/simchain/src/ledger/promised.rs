//! Transactions that will be in the next block, outside its cap: the faucet's and forced ones.

use std::collections::{HashMap, HashSet};

use bitcoin::{OutPoint, Txid};

use super::rules::Offer;

#[derive(Clone, Default)]
pub(super) struct Promised {
    /// Parents first.
    pub offers: Vec<Offer>,
    /// How many of them are in the store.
    pub stored: usize,
    pub memory_bytes: u64,
    places: HashMap<Txid, usize>,
    spent: HashSet<OutPoint>,
}

impl Promised {
    pub fn push(&mut self, offer: Offer) {
        self.places.insert(offer.txid, self.offers.len());
        self.spent.extend(offer.tx.input.iter().map(|input| input.previous_output));
        self.memory_bytes += offer.memory_bytes;
        self.offers.push(offer);
    }

    pub fn get(&self, txid: Txid) -> Option<&Offer> {
        self.places.get(&txid).map(|&place| &self.offers[place])
    }

    pub fn spends(&self, outpoint: OutPoint) -> bool {
        self.spent.contains(&outpoint)
    }
}
