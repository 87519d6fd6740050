//! The relay's own coins: what funds channels and bumps fees.

mod fees;

use std::collections::BTreeSet;

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, ScriptBuf, Transaction, Txid};
use serde::{Deserialize, Serialize};
use tallyfern_channel::Stake;
use tallyfern_channel::tx::{MAX_FUNDING_COINS, recoin};
use tallyfern_wire::Amount;
use tallyfern_wire::chain::{self, USUAL_FEE_RATE, coin_script, has_bell_leaf};
use tallyfern_wire::channel::Coin;
use tallyfern_wire::crypto::{Secret, SignKey, VerifyKey};
use tallyfern_wire::limits::MAX_AMOUNT;

use self::fees::FeeCoins;
pub(crate) use self::fees::{Borrower, FEE_COIN, Pledge};
use crate::invariants::{Broken, holds};
use crate::parts::chain::Chain;
use crate::plan::TOP_UP_FEE;
use crate::store::{Table, stored};

/// Kept out of channels, to bump closes with.
pub const FEE_RESERVE: Amount = 300_000;
/// What a funding pays without a child, and the most that a child brings it to.
pub(crate) const BUMP_RATES: (Amount, Amount) = (2, 256);
/// In a withdrawal or a join. Signing takes time that grows with the square of this.
pub(crate) const MAX_SPENT_COINS: usize = 128;

/// A smaller coin would lose much of its worth in a join's fee.
const LEAST_JOINED: Amount = 1000;

pub(crate) fn first_outpoint() -> OutPoint {
    OutPoint::new(Txid::all_zeros(), 0)
}

#[derive(Serialize, Deserialize)]
pub(crate) struct OwnCoin {
    amount: Amount,
    /// For what a closed channel paid to its own key.
    channel_key: Option<Secret>,
}

impl OwnCoin {
    pub fn amount(&self) -> Amount {
        self.amount
    }

    pub fn is_plain(&self) -> bool {
        self.channel_key.is_none()
    }
}

/// Coins that are out of the pool, and that a reorg may bring back.
pub(crate) type Coins = Vec<(OutPoint, OwnCoin)>;

pub(crate) struct UtxoPool {
    key: SignKey,
    script: ScriptBuf,
    coins: Table<OutPoint, OwnCoin>,
    /// The coins that are neither reserved nor set apart for fees.
    free: BTreeSet<(Amount, OutPoint)>,
    /// For a funding, or another transaction that is on its way.
    reserved: BTreeSet<OutPoint>,
    fees: FeeCoins,
    /// The transactions whose coins are not final.
    unfinal: BTreeSet<Txid>,
    /// Wide, as an older faucet made any amount for whoever asked.
    total: u128,
    /// What a signed withdrawal takes away, while the pool has the coin that its order names.
    leaving: Option<(OutPoint, Amount)>,
}

stored!(UtxoPool: coins);

impl UtxoPool {
    pub fn new(key: SignKey, coins: Table<OutPoint, OwnCoin>) -> Self {
        let script = coin_script(&key.public()).expect("our own key is on the curve");
        let outpoints: Vec<_> = coins.iter().map(|(outpoint, _)| *outpoint).collect();
        let (free, reserved, fees, unfinal, leaving) = Default::default();
        let total = worth(&coins);
        let mut utxos = Self { key, script, coins, free, reserved, fees, unfinal, total, leaving };
        outpoints.into_iter().for_each(|outpoint| utxos.file(outpoint));
        utxos
    }

    pub fn change_key(&self) -> VerifyKey {
        self.key.public()
    }

    pub fn key_and_script(&self) -> (&SignKey, &ScriptBuf) {
        (&self.key, &self.script)
    }

    /// Reserved coins count, as most of each comes back as change.
    pub fn total(&self) -> Amount {
        self.total.min(MAX_AMOUNT.into()) as Amount
    }

    /// The most that one funding can take now.
    pub fn reach(&self) -> Amount {
        self.free.iter().rev().take(MAX_FUNDING_COINS).map(|(amount, _)| amount).sum()
    }

    /// The largest free coins, until they are worth twice `amount`. `None` if one funding could
    /// take them.
    pub fn to_join(&self, amount: Amount) -> Option<Vec<(chain::Coin, SignKey)>> {
        let mut worth = 0;
        let largest = Vec::from_iter(self.free.iter().rev().take_while(|(coin, _)| {
            (worth < 2 * amount && *coin >= LEAST_JOINED).then(|| worth += coin).is_some()
        }));
        (largest.len() > MAX_FUNDING_COINS).then_some(())?;
        largest
            .into_iter()
            .take(MAX_SPENT_COINS)
            .map(|&(_, outpoint)| self.idle(outpoint))
            .collect()
    }

    pub fn worth_of(&self, outpoint: &OutPoint) -> Option<Amount> {
        self.coins.get(outpoint).map(OwnCoin::amount)
    }

    pub fn has_any(&self, coins: &[Coin]) -> bool {
        coins.iter().any(|coin| self.coins.get(&coin.outpoint).is_some())
    }

    pub fn free_coins_over(&self, amount: Amount, at_most: usize) -> usize {
        self.at_least(amount).take(at_most).count()
    }

    pub fn largest_plain(&self) -> Option<Coin> {
        let &(amount, outpoint) =
            self.free.iter().rev().find(|(_, outpoint)| self.is_plain(outpoint))?;
        Some(Coin { outpoint, amount, key: self.key.public() })
    }

    /// Whether the pool will see the coin's change.
    pub fn is_plain(&self, outpoint: &OutPoint) -> bool {
        self.coins.get(outpoint).is_some_and(OwnCoin::is_plain)
    }

    pub fn is_concerned(&self, tx: &Transaction) -> bool {
        tx.input.iter().any(|input| self.coins.get(&input.previous_output).is_some())
            || tx.output.iter().any(|output| output.script_pubkey == self.script)
    }

    /// Gives the coins that it spent.
    pub fn on_transaction(&mut self, tx: &Transaction) -> Coins {
        let spent = self.take_out(tx.input.iter().map(|input| input.previous_output));
        let mut txid = None;
        for (output, vout) in tx.output.iter().zip(0..) {
            if output.script_pubkey == self.script {
                let txid = *txid.get_or_insert_with(|| tx.compute_txid());
                self.add(OutPoint { txid, vout }, output.value.to_sat(), None);
            }
        }
        spent
    }

    /// For a transaction that is undone.
    pub fn take_outputs(&mut self, tx: &Transaction) -> Coins {
        let txid = tx.compute_txid();
        self.take_out((0..tx.output.len() as u32).map(|vout| OutPoint { txid, vout }))
    }

    fn take_out(&mut self, outpoints: impl Iterator<Item = OutPoint>) -> Coins {
        let take = |outpoint| {
            self.reserve(outpoint);
            let coin = self.coins.remove(&outpoint)?;
            self.reserved.remove(&outpoint);
            self.fees.forget((coin.amount, outpoint));
            self.total -= u128::from(coin.amount);
            Some((outpoint, coin))
        };
        outpoints.filter_map(take).collect()
    }

    pub fn put_back(&mut self, coins: Coins) {
        coins.into_iter().for_each(|(at, coin)| self.add(at, coin.amount, coin.channel_key));
    }

    /// A coin of `amount` at the same key as the one at `outpoint`.
    pub fn at_key_of(&self, outpoint: OutPoint, amount: Amount) -> Option<OwnCoin> {
        Some(OwnCoin { amount, channel_key: self.coins.get(&outpoint)?.channel_key })
    }

    pub fn add(&mut self, outpoint: OutPoint, amount: Amount, channel_key: Option<Secret>) {
        if self.coins.get(&outpoint).is_none() {
            self.coins.insert(outpoint, OwnCoin { amount, channel_key });
            self.file(outpoint);
            self.total += u128::from(amount);
        }
    }

    pub fn reserve(&mut self, outpoint: OutPoint) {
        if self.coins.get(&outpoint).is_some() {
            self.reserved.insert(outpoint);
            self.fees.stop_keeping(outpoint);
            self.file(outpoint);
        }
    }

    pub fn release(&mut self, outpoint: OutPoint) {
        self.reserved.remove(&outpoint);
        self.file(outpoint);
    }

    /// Puts the coin in the indexes that it now belongs in.
    fn file(&mut self, outpoint: OutPoint) {
        let Some(coin) = self.coins.get(&outpoint).map(|it| (it.amount, outpoint)) else { return };
        let is_apart = self.fees.file(coin, self.is_plain(&outpoint));
        match is_apart || self.reserved.contains(&outpoint) {
            true => self.free.remove(&coin),
            false => self.free.insert(coin),
        };
    }

    pub fn set_unfinal(&mut self, txids: BTreeSet<Txid>) {
        self.unfinal = txids;
    }

    /// The smallest final coin that covers `cost(1)`, or else the largest and the fewest more.
    fn with_final_coin(&self, cost: impl Fn(usize) -> Amount) -> Option<Vec<OutPoint>> {
        let is_final = |coin: &OutPoint| !self.unfinal.contains(&coin.txid);
        if let Some(single) = self.at_least(cost(1)).find(is_final) {
            return Some(vec![single]);
        }
        let first = self.free.iter().rfind(|(_, coin)| is_final(coin))?;
        fewest([first].into_iter().chain(self.free.iter().rev().filter(|&it| it != first)), cost)
    }

    /// Reserves the fewest coins that cover their cost, with a final one among them if any is free.
    /// Should a reorg take another away, the relay can then call a splice off without a close.
    pub fn take(
        &mut self,
        cost: impl Fn(usize) -> Amount,
    ) -> Option<Vec<(OutPoint, Amount, SignKey)>> {
        let chosen = (self.with_final_coin(&cost))
            .or_else(|| self.at_least(cost(1)).next().map(|single| vec![single]))
            .or_else(|| fewest(self.free.iter().rev(), &cost))?;
        chosen.iter().for_each(|&outpoint| self.reserve(outpoint));
        chosen.into_iter().map(|outpoint| self.spendable(outpoint)).collect()
    }

    /// The same, with one of `wanted` among them if any is free.
    pub fn take_with_one_of(
        &mut self,
        wanted: &[OutPoint],
        cost: impl Fn(usize) -> Amount,
    ) -> Option<Vec<(OutPoint, Amount, SignKey)>> {
        let own = wanted.iter().filter_map(|&it| self.spendable(it));
        let free = own.filter(|coin| self.free.contains(&(coin.1, coin.0)));
        let Some((outpoint, amount, key)) = free.max_by_key(|coin| coin.1) else {
            return self.take(cost);
        };
        self.reserve(outpoint);
        let more = match amount >= cost(1) {
            true => Some(Vec::new()),
            false => self.take(|coins| cost(coins + 1) - amount),
        };
        if more.is_none() {
            self.release(outpoint);
        }
        Some([(outpoint, amount, key)].into_iter().chain(more?).collect())
    }

    /// The coin, if nothing else wants it.
    pub fn idle(&self, outpoint: OutPoint) -> Option<(chain::Coin, SignKey)> {
        let (_, amount, key) = self.spendable(outpoint)?;
        self.free.contains(&(amount, outpoint)).then_some((chain::Coin { outpoint, amount }, key))
    }

    pub fn spendable(&self, outpoint: OutPoint) -> Option<(OutPoint, Amount, SignKey)> {
        let coin = self.coins.get(&outpoint)?;
        Some((
            outpoint,
            coin.amount,
            coin.channel_key.map_or_else(|| self.key.clone(), SignKey::new),
        ))
    }

    fn at_least(&self, amount: Amount) -> impl Iterator<Item = OutPoint> {
        self.free.range((amount, first_outpoint())..).map(|(_, outpoint)| *outpoint)
    }

    pub fn check(&self) -> Result<(), Broken> {
        let is_owned =
            |(amount, at): &(_, _)| self.coins.get(at).is_some_and(|it| it.amount == *amount);
        holds(self.total == worth(&self.coins), "the coins add up")?;
        holds(self.free.iter().all(is_owned), "a free coin is in the pool")
    }

    /// What the relay has outside channels and may put into them.
    pub fn funds(&self) -> Amount {
        let leaving = self.leaving.filter(|(coin, _)| self.coins.get(coin).is_some());
        self.total().saturating_sub(FEE_RESERVE + leaving.map_or(0, |(_, amount)| amount))
    }

    /// For the withdrawal that is signed, if one is. Its first input is the coin of its order, and
    /// its first output is paid out.
    pub fn set_leaving(&mut self, withdrawal: Option<&Transaction>) {
        self.leaving = withdrawal.map(|tx| {
            let worth = tx.input.iter().filter_map(|it| self.worth_of(&it.previous_output));
            let change = tx.output[1..].iter().map(|it| it.value.to_sat());
            (tx.input[0].previous_output, worth.sum::<Amount>().saturating_sub(change.sum()))
        });
    }

    /// The most room that one splice can add now.
    pub fn most_for_top_up(&self) -> Amount {
        self.funds().min(self.reach()).saturating_sub(TOP_UP_FEE)
    }

    pub fn can_spare(&self, amount: Amount) -> bool {
        amount <= self.funds()
    }

    /// R12: a funding is bumped only by a child, as a replacement would change its txid.
    pub fn with_cpfp(&self, tx: Transaction, is_urgent: bool, chain: &Chain) -> Vec<Transaction> {
        let (rate, (key, script)) = (chain.fee_rate().min(BUMP_RATES.1), self.key_and_script());
        // A splice may pay nothing ahead for the bytes of its bells.
        let prepaid =
            if tx.input.iter().any(has_bell_leaf) { USUAL_FEE_RATE } else { BUMP_RATES.0 };
        let change = tx.output.iter().zip(0..).find(|(it, _)| it.script_pubkey == *script);
        let child = change.filter(|_| is_urgent && rate > prepaid).and_then(|(change, vout)| {
            let outpoint = OutPoint::new(tx.compute_txid(), vout);
            let coin = Coin { outpoint, amount: change.value.to_sat(), key: key.public() };
            recoin(&coin, key, &[], rate, (rate - prepaid) * tx.vsize() as Amount)
        });
        [tx].into_iter().chain(child).collect()
    }

    pub fn release_stake(&mut self, stake: &Stake) {
        stake.coins().for_each(|coin| self.release(coin));
    }
}

fn worth(coins: &Table<OutPoint, OwnCoin>) -> u128 {
    coins.iter().map(|(_, coin)| u128::from(coin.amount)).sum()
}

/// The first of the `largest` coins that cover their cost.
pub(super) fn fewest<'a>(
    largest: impl Iterator<Item = &'a (Amount, OutPoint)>,
    cost: impl Fn(usize) -> Amount,
) -> Option<Vec<OutPoint>> {
    let largest: Vec<_> = largest.take(MAX_FUNDING_COINS).collect();
    let worth = |count| largest[..count].iter().map(|(amount, _)| amount).sum::<Amount>();
    let count = (1..=largest.len()).find(|&count| worth(count) >= cost(count))?;
    Some(largest[..count].iter().map(|(_, outpoint)| *outpoint).collect())
}

#[cfg(test)]
mod tests {
    use tallyfern_replica::StateView;

    use tallyfern_replica::store::MemoryStore;

    use super::*;

    use crate::Prefix;

    #[test]
    fn gifts_of_more_than_all_the_money_are_kept_and_counted() {
        let key = Secret([1; 32]).coin_key();
        let mut utxos = UtxoPool::new(
            key.clone(),
            Table::load(&StateView::of(&MemoryStore::default()), Prefix::Coins).unwrap(),
        );
        let gifts = (0..10_000).map(|vout| OutPoint { vout, ..OutPoint::null() });
        gifts.clone().for_each(|outpoint| utxos.add(outpoint, MAX_AMOUNT, None));
        let mut utxos = UtxoPool::new(key, utxos.coins);
        assert!(utxos.total() == MAX_AMOUNT && utxos.check().is_ok());
        assert_eq!((utxos.take_out(gifts).len(), utxos.total()), (10_000, 0));
    }
}
