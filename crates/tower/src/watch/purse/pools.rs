//! Several coins for one offer, as pieces that were cut at one rate are too small at a higher one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid};
use tallyfern_channel::tx::COIN_SPEND_FEE;
use tallyfern_wire::Amount;
use tallyfern_wire::chain::Coin;

use super::{Loan, Purse};

const MAX_POOLED_COINS: usize = 64;
/// Well within what the chain lets one transaction wait for.
const MAX_POOLED_CUTS: usize = 32;
/// Beside its coins, a child is no larger than so many of them.
const CHILD_INPUTS: Amount = 2;

/// What the offer that has a coin was to pay.
#[derive(Clone, Copy)]
pub(super) struct Lent {
    pub to: OutPoint,
    pub fee: Amount,
    pub fee_rate: Amount,
}

impl Purse {
    /// The coins that a bid holds and the largest free ones, with the fee that they must pay. If
    /// those are too few and it `may_take_over`, also coins whose offers the flood has outbid.
    pub fn pool(
        &mut self,
        held: &[Coin],
        loan: Loan,
        may_take_over: bool,
    ) -> Option<(Vec<Coin>, Amount)> {
        let loan = loan.rounded();
        let own = || held.iter().copied().filter(|coin| self.is_still_with(coin, loan.to));
        let others = |coins| largest(coins).filter(|coin| !held.contains(coin));
        let (coins, fee) = self.gather(own().chain(others(&self.free)), loan).or_else(|| {
            let outbid = may_take_over.then(|| others(&self.outbid))?;
            let mut all = Vec::from_iter(others(&self.free).chain(outbid));
            all.sort_by_key(|coin| Reverse(coin.amount));
            self.gather(own().chain(all), loan)
        })?;
        coins.iter().for_each(|&coin| self.note_loan(coin, Loan { amount: fee, ..loan }));
        Some((coins, fee))
    }

    /// As few as pay for the loan, their own inputs, their stuck cuts and the offers that they replace.
    fn gather(&self, coins: impl Iterator<Item = Coin>, loan: Loan) -> Option<(Vec<Coin>, Amount)> {
        let for_each = COIN_SPEND_FEE * loan.fee_rate;
        let (mut pool, mut replaced) = (Vec::new(), BTreeMap::new());
        let mut cuts = BTreeSet::<&Txid>::new();
        let (mut worth, mut fee) = (0, loan.amount.saturating_sub(for_each));
        let is_of_use = |it: &Coin| it.amount > for_each && !self.tolls.contains_key(&it.outpoint);
        let coins = Vec::from_iter(coins.filter(is_of_use).take(MAX_POOLED_COINS));
        // With the funds used up, thousands of cases ask in each block.
        if coins.iter().map(|it| it.amount).sum::<Amount>() < loan.amount {
            return None;
        }
        for coin in coins {
            let new = self.lineage(coin).take_while(|(txid, _)| !cuts.contains(txid));
            let new = Vec::from_iter(new.take(MAX_POOLED_CUTS + 1));
            if cuts.len() + new.len() > MAX_POOLED_CUTS {
                continue;
            }
            let lagging = new.iter().filter(|(_, it)| it.fee_rate < loan.fee_rate);
            fee += for_each + lagging.map(|(_, it)| it.vbytes * loan.fee_rate).sum::<Amount>();
            cuts.extend(new.into_iter().map(|(txid, _)| txid));
            // An offer at the same rate is this one again.
            let outbid = self.lent.get(&coin).filter(|it| it.fee_rate < loan.fee_rate);
            replaced.extend(outbid.map(|it| (it.to, it.fee)));
            worth += coin.amount;
            pool.push(coin);
            let for_size = (pool.len() as Amount + CHILD_INPUTS) * COIN_SPEND_FEE;
            let fee = fee.max(replaced.values().sum::<Amount>() + for_size);
            if worth >= fee {
                return Some((pool, fee));
            }
        }
        None
    }
}

fn largest(coins: &BTreeSet<(Amount, OutPoint)>) -> impl Iterator<Item = Coin> {
    coins.iter().rev().take(MAX_POOLED_COINS).map(|&(amount, outpoint)| Coin { outpoint, amount })
}
