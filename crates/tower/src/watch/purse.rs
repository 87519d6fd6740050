//! The tower's own coins.
//!
//! A coin serves one transaction a block. With more cases than coins, a few shams would hold them
//! all, so the purse then cuts pieces off its coins, and lends those at once.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Transaction, Txid};
use tallyfern_channel::tx::{FeeCoin, recoin};
use tallyfern_wire::chain::Coin;
use tallyfern_wire::crypto::{SignKey, VerifyKey};
use tallyfern_wire::{Amount, Height, channel};

const MAX_PIECES: usize = 64;
const MAX_CUTS: usize = 256;
const MAX_FEE_RATE: Amount = 1024;

#[derive(Clone, Copy)]
pub(super) struct Loan {
    pub amount: Amount,
    pub fee_rate: Amount,
    /// For a claim, or late in a window. While coins are scarce, others get only half of them.
    pub is_urgent: bool,
}

pub(super) struct Purse {
    key: SignKey,
    owner: VerifyKey,
    /// Listing costs the chain, so it is done only in an emergency, and once a block.
    listed: Option<Height>,
    wanted: bool,
    is_scarce: bool,
    /// Those that are confirmed, and those of `cuts`.
    known: BTreeSet<Coin>,
    free: BTreeSet<(Amount, OutPoint)>,
    /// Yet to confirm, parents first.
    cuts: Vec<Transaction>,
    /// What each pays. An older cut has missed a block, and counts as paying nothing.
    cut_rates: BTreeMap<Txid, Amount>,
    /// Since the last listing.
    loans: usize,
}

impl Purse {
    pub fn new(key: SignKey) -> Self {
        let (known, free, cuts, cut_rates) = Default::default();
        let (owner, listed, wanted, is_scarce) = (key.public(), None, false, false);
        Self { owner, key, listed, wanted, is_scarce, known, free, cuts, cut_rates, loans: 0 }
    }

    pub fn owner(&self) -> VerifyKey {
        self.owner
    }

    pub fn fee_coin(&self, Coin { outpoint, amount }: Coin) -> FeeCoin<'_> {
        FeeCoin { coin: channel::Coin { outpoint, amount, key: self.owner }, key: &self.key }
    }

    /// To offer ahead of whatever spends a coin that was lent.
    pub fn cuts(&self) -> &[Transaction] {
        &self.cuts
    }

    /// For a coin that has not reached the mempool.
    pub fn take_back(&mut self, coin: Coin) {
        self.free.extend(self.known.get(&coin).map(|coin| (coin.amount, coin.outpoint)));
    }

    /// The key whose coins to list now, if it is time to.
    pub fn key_to_list(&mut self, tip: Height, claims_open: bool) -> Option<VerifyKey> {
        // A claim's window can be too short to spend a block on finding out that it needs a coin.
        let due = (self.wanted || claims_open || !self.cuts.is_empty()) && self.listed != Some(tip);
        due.then(|| {
            (self.listed, self.wanted) = (Some(tip), false);
            self.owner
        })
    }

    pub fn list(&mut self, coins: Vec<Coin>, lent: impl Iterator<Item = Coin>) {
        let mut unspent = BTreeMap::from_iter(coins.iter().map(|it| (it.outpoint, it.amount)));
        self.cuts.retain(|cut| {
            let waits = unspent.remove(&cut.input[0].previous_output).is_some();
            unspent.extend(outputs(cut).filter(|_| waits).map(|it| (it.outpoint, it.amount)));
            waits
        });
        self.cut_rates = self.cuts.iter().map(|cut| (cut.compute_txid(), 0)).collect();
        self.known =
            unspent.into_iter().map(|(outpoint, amount)| Coin { outpoint, amount }).collect();
        self.free = self.known.iter().map(|coin| (coin.amount, coin.outpoint)).collect();
        self.loans = 0;
        for coin in lent {
            self.free.remove(&(coin.amount, coin.outpoint));
        }
    }

    /// So many cases may want a coin in this block.
    pub fn expect(&mut self, borrowers: usize) {
        self.is_scarce = borrowers > self.free.len().max(1);
    }

    /// The coin that a bid holds if that will do, or else the smallest free one that will.
    pub fn lend(&mut self, held: Option<Coin>, loan: Loan) -> Option<Coin> {
        self.wanted = true;
        let held = held.filter(|coin| coin.amount >= loan.amount && self.known.contains(coin));
        let keeps_the_rest = self.is_scarce && self.free.len() <= self.known.len() / 2;
        if held.is_some() || keeps_the_rest && !loan.is_urgent {
            return held;
        }
        // As the offer rounds it.
        let fee_rate = loan.fee_rate.clamp(1, MAX_FEE_RATE).next_power_of_two();
        let smallest = (loan.amount, OutPoint { vout: 0, ..OutPoint::null() });
        // A cheaper cut would hold the offer back.
        let keeps_up = |(_, outpoint): &(_, OutPoint)| {
            self.cut_rates.get(&outpoint.txid).is_none_or(|&paid| paid >= fee_rate)
        };
        let (amount, outpoint) = self.free.extract_if(smallest.., keeps_up).next()?;
        let coin = Coin { outpoint, amount };
        self.loans += 1;
        let cuts = self.is_scarce && loan.is_urgent;
        cuts.then(|| self.cut(coin, loan.amount, fee_rate)).flatten().or(Some(coin))
    }

    /// Gives the first piece. Few sizes, and no more pieces than loans so far, leave few unused.
    fn cut(&mut self, coin: Coin, amount: Amount, fee_rate: Amount) -> Option<Coin> {
        let piece = amount.checked_next_power_of_two()?;
        if self.cuts.len() >= MAX_CUTS || coin.amount / 2 < piece {
            return None;
        }
        // One piece's worth is left for the fee and the rest.
        let most = usize::try_from(coin.amount / piece - 1).unwrap_or(MAX_PIECES);
        let whole = self.fee_coin(coin).coin;
        let cut = (1..=most.min(self.loans).min(MAX_PIECES))
            .rev()
            .find_map(|pieces| recoin(&whole, &self.key, &vec![piece; pieces], fee_rate, 0))?;
        self.known.remove(&coin);
        self.known.extend(outputs(&cut));
        self.free.extend(outputs(&cut).skip(1).map(|it| (it.amount, it.outpoint)));
        self.cut_rates.insert(cut.compute_txid(), fee_rate);
        let first = outputs(&cut).next();
        self.cuts.push(cut);
        first
    }
}

fn outputs(tx: &Transaction) -> impl Iterator<Item = Coin> {
    let txid = tx.compute_txid();
    (0..).zip(&tx.output).map(move |(vout, output)| Coin {
        outpoint: OutPoint::new(txid, vout),
        amount: output.value.to_sat(),
    })
}
