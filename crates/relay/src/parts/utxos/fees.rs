//! The coins that are kept from fundings, and lending coins to closes.
//!
//! None of this is stored. It is worked out again at each block, and so by each new leader.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use tallyfern_wire::{Amount, Tag};

use super::{FEE_RESERVE, UtxoPool, fewest, first_outpoint};

/// The other half may pay for splices that phones cannot do without.
const KEPT: Amount = FEE_RESERVE / 2;
/// It bumps a phone's commitment at 64 times the usual rate.
pub(crate) const FEE_COIN: Amount = KEPT / 4;

#[derive(Default)]
pub(super) struct FeeCoins {
    /// Only for closes with a deadline.
    kept: BTreeSet<OutPoint>,
    lent: BTreeMap<OutPoint, Borrower>,
    lent_by_stake: BTreeSet<(Amount, OutPoint)>,
    /// The plain coins that no close has, be they free or not.
    unlent: BTreeSet<(Amount, OutPoint)>,
}

#[derive(Clone, Copy)]
pub(crate) struct Borrower {
    pub tag: Tag,
    /// What is lost if it is late, or 0 if it has no deadline.
    pub stake: Amount,
}

/// What else may spend a coin.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pledge {
    None,
    /// The relay has signed it, so even if it is abandoned its guest can put it in a child's way.
    Funding,
    /// A transaction that a reorg has undone, and that must come back.
    Undone,
}

impl FeeCoins {
    /// Notes a coin of the pool. Tells whether it is set apart for fees.
    pub fn file(&mut self, coin: (Amount, OutPoint), is_plain: bool) -> bool {
        let is_lent = self.lent.contains_key(&coin.1);
        _ = if is_plain && !is_lent { self.unlent.insert(coin) } else { self.unlent.remove(&coin) };
        is_lent || self.kept.contains(&coin.1)
    }

    pub fn stop_keeping(&mut self, outpoint: OutPoint) {
        self.kept.remove(&outpoint);
    }

    /// For a coin that leaves the pool.
    pub fn forget(&mut self, coin: (Amount, OutPoint)) {
        self.end_loan(coin.1);
        self.unlent.remove(&coin);
    }

    fn end_loan(&mut self, outpoint: OutPoint) {
        if let Some(borrower) = self.lent.remove(&outpoint) {
            self.lent_by_stake.remove(&(borrower.stake, outpoint));
        }
    }
}

impl UtxoPool {
    /// Sets fitting coins apart, until there are enough.
    pub fn keep_fee_coins(&mut self, pledge: impl Fn(OutPoint) -> Pledge) {
        let mut room = self.room_to_keep();
        let sizes = (FEE_COIN / 2, first_outpoint())..(2 * FEE_COIN + 1, first_outpoint());
        let fitting = self.free.range(sizes).rev().filter(|&&(amount, outpoint)| {
            let fits =
                amount <= room && self.is_plain(&outpoint) && pledge(outpoint) == Pledge::None;
            room -= if fits { amount } else { 0 };
            fits
        });
        for outpoint in fitting.map(|&(_, outpoint)| outpoint).collect::<Vec<_>>() {
            self.fees.kept.insert(outpoint);
            self.file(outpoint);
        }
    }

    /// The free coins, largest first, and then perhaps those that are set apart.
    pub fn largest_unreserved(&self, with_fee_coins: bool) -> impl Iterator<Item = OutPoint> {
        let kept = self.fees.kept.iter().copied().filter(move |_| with_fee_coins);
        self.free.iter().rev().map(|&(_, outpoint)| outpoint).chain(kept)
    }

    pub fn missing_fee_coins(&self) -> usize {
        (self.room_to_keep() / FEE_COIN) as usize
    }

    fn room_to_keep(&self) -> Amount {
        KEPT - self.fees.kept.iter().map(|&outpoint| self.amount(outpoint)).sum::<Amount>()
    }

    /// A coin of at least `amount`. The one that was `held` keeps the transaction the same.
    pub fn lend(
        &mut self,
        borrower: Borrower,
        (amount, held): (Amount, Option<OutPoint>),
        pledge: impl Fn(OutPoint) -> Pledge,
    ) -> Option<OutPoint> {
        let will_do = |it: &OutPoint| self.amount(*it) >= amount && pledge(*it) != Pledge::Undone;
        let held = held.filter(|it| will_do(it) && !self.fees.lent.contains_key(it));
        let free = || self.at_least(amount).filter(|it| self.is_plain(it));
        let unpledged = || free().find(|&it| pledge(it) == Pledge::None);
        let outpoint = held.or_else(unpledged).or_else(|| match borrower.stake {
            0 => free().next(),
            stake => self.commandeer(amount, stake, will_do),
        })?;
        self.begin_loan(outpoint, borrower);
        Some(outpoint)
    }

    /// The fewest of the largest coins that no close has, if they cover their `cost`.
    pub fn lend_several(
        &mut self,
        borrower: Borrower,
        cost: impl Fn(usize) -> Amount,
        pledge: impl Fn(OutPoint) -> Pledge,
    ) -> Option<Vec<OutPoint>> {
        let largest = self.fees.unlent.iter().rev().filter(|it| pledge(it.1) != Pledge::Undone);
        let chosen = fewest(largest, cost)?;
        chosen.iter().for_each(|&outpoint| self.begin_loan(outpoint, borrower));
        Some(chosen)
    }

    fn begin_loan(&mut self, outpoint: OutPoint, borrower: Borrower) {
        self.fees.end_loan(outpoint);
        self.fees.lent.insert(outpoint, borrower);
        self.fees.lent_by_stake.insert((borrower.stake, outpoint));
        self.file(outpoint);
    }

    /// A kept coin, or else a funding's, or else that of the close with least at stake.
    fn commandeer(
        &self,
        amount: Amount,
        stake: Amount,
        will_do: impl Fn(&OutPoint) -> bool,
    ) -> Option<OutPoint> {
        let FeeCoins { kept, lent, lent_by_stake, unlent } = &self.fees;
        let kept = kept.iter().filter(|it| !lent.contains_key(it));
        let others = unlent.range((amount, first_outpoint())..);
        let lesser = lent_by_stake.range(..(stake, first_outpoint()));
        kept.chain(others.chain(lesser).map(|(_, outpoint)| outpoint)).copied().find(will_do)
    }

    /// Tells whether the close still had the coin.
    pub fn take_back(&mut self, outpoint: OutPoint, tag: Tag) -> bool {
        let is_its = self.fees.lent.get(&outpoint).is_some_and(|it| it.tag == tag);
        if is_its {
            self.fees.end_loan(outpoint);
            self.file(outpoint);
        }
        is_its
    }

    fn amount(&self, outpoint: OutPoint) -> Amount {
        self.coins.get(&outpoint).map_or(0, |coin| coin.amount)
    }
}
