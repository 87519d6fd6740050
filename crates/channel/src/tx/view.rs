//! What a planner knows of the chain.

use std::borrow::Borrow;
use std::collections::{BTreeMap, HashMap};

use bitcoin::OutPoint;
use tallyfern_wire::chain::Spend;
use tallyfern_wire::channel::Coin;
use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::{Amount, Height};

/// The confirmed spends of watched outputs.
pub trait Spends {
    fn spend(&self, outpoint: &OutPoint) -> Option<&Spend>;
}

impl<S: Borrow<Spend>> Spends for BTreeMap<OutPoint, S> {
    fn spend(&self, outpoint: &OutPoint) -> Option<&Spend> {
        self.get(outpoint).map(S::borrow)
    }
}

impl<S: Borrow<Spend>> Spends for HashMap<OutPoint, S> {
    fn spend(&self, outpoint: &OutPoint) -> Option<&Spend> {
        self.get(outpoint).map(S::borrow)
    }
}

/// A confirmed coin that may pay fees. Its change returns to its key.
#[derive(Clone, Copy)]
pub struct FeeCoin<'a> {
    pub coin: Coin,
    pub key: &'a SignKey,
}

#[derive(Clone, Copy)]
pub struct ChainView<'a> {
    pub spends: &'a dyn Spends,
    pub tip: Height,
    /// What got into the last block, for each virtual byte.
    pub fee_rate: Amount,
    /// Used in at most one transaction of a plan, and only if nothing else can pay.
    pub fee_coin: Option<FeeCoin<'a>>,
}
