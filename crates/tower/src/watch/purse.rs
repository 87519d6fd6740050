//! The tower's own coins.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use tallyfern_channel::tx::FeeCoin;
use tallyfern_wire::chain::Coin;
use tallyfern_wire::crypto::{SignKey, VerifyKey};
use tallyfern_wire::{Amount, Height, channel};

pub(super) struct Purse {
    key: SignKey,
    owner: VerifyKey,
    /// Listing costs the chain, so it is done only in an emergency, and once a block.
    listed: Option<Height>,
    wanted: bool,
    confirmed: BTreeSet<Coin>,
    free: BTreeSet<(Amount, OutPoint)>,
}

impl Purse {
    pub fn new(key: SignKey) -> Self {
        let (confirmed, free) = Default::default();
        Self { owner: key.public(), key, listed: None, wanted: false, confirmed, free }
    }

    pub fn owner(&self) -> VerifyKey {
        self.owner
    }

    pub fn fee_coin(&self, Coin { outpoint, amount }: Coin) -> FeeCoin<'_> {
        FeeCoin { coin: channel::Coin { outpoint, amount, key: self.owner }, key: &self.key }
    }

    /// For a coin that has not reached the mempool.
    pub fn take_back(&mut self, coin: Coin) {
        self.free.extend(self.confirmed.get(&coin).map(|coin| (coin.amount, coin.outpoint)));
    }

    /// The key whose coins to list now, if it is time to.
    pub fn key_to_list(&mut self, tip: Height, claims_open: bool) -> Option<VerifyKey> {
        // A claim's window can be too short to spend a block on finding out that it needs a coin.
        let due = (self.wanted || claims_open) && self.listed != Some(tip);
        due.then(|| {
            (self.listed, self.wanted) = (Some(tip), false);
            self.owner
        })
    }

    pub fn list(&mut self, coins: Vec<Coin>, lent: impl Iterator<Item = Coin>) {
        self.free = coins.iter().map(|coin| (coin.amount, coin.outpoint)).collect();
        self.confirmed = coins.into_iter().collect();
        for coin in lent {
            self.free.remove(&(coin.amount, coin.outpoint));
        }
    }

    /// The coin that a bid holds if that will do, or else the smallest free one that will.
    pub fn lend(&mut self, held: Option<Coin>, amount: Amount) -> Option<Coin> {
        self.wanted = true;
        held.filter(|coin| coin.amount >= amount && self.confirmed.contains(coin)).or_else(|| {
            let smallest = (amount, OutPoint { vout: 0, ..OutPoint::null() });
            let (amount, outpoint) = self.free.extract_if(smallest.., |_| true).next()?;
            Some(Coin { outpoint, amount })
        })
    }
}
