//! The contest for one output: the rival that is in the way, and the coins that the tower has put in.

use std::collections::BTreeSet;
use std::mem::take;

use bitcoin::{OutPoint, Transaction, Txid};
use tallyfern_chain::Rejection;
use tallyfern_channel::records::{Plan, Task};
use tallyfern_channel::tx::{ChainView, Window};
use tallyfern_wire::chain::Coin;
use tallyfern_wire::deadlines::CONFIRM_BLOCKS;
use tallyfern_wire::{Amount, Height};

use super::purse::{Loan, Purse};

/// What a mate's coin and its change add to an offer.
const COIN_VBYTES: u64 = 101;
/// How much each missed block raises a bid, and so the most by which it overpays.
const RAISE: Amount = 4;

#[derive(Default)]
pub(super) struct Bid {
    /// Kept for as long as a transaction with them may be in the mempool.
    coins: Vec<Coin>,
    /// The offers that had a coin and may have been taken.
    with_coins: BTreeSet<Txid>,
    /// In an offer that the chain has yet to answer.
    new_coins: Vec<Coin>,
    /// The tip at which a coin last came back. Until the next, others get their turn with it.
    refused_at: Option<Height>,
    rival: Option<Rival>,
    /// The tip of the last offer.
    offered_at: Option<Height>,
    /// The highest rate that an offer had the means to pay.
    tried_rate: Amount,
    /// The same, among those that have missed a block.
    missed_rate: Option<Amount>,
}

/// Another spend in the mempool, which the last offers were too cheap to replace.
#[derive(Clone, Copy)]
struct Rival {
    offer: Offered,
    since: Height,
    fee_to_replace: Amount,
}

/// What is remembered of a transaction while the chain considers it.
#[derive(Clone, Copy)]
pub(super) struct Offered {
    /// Its first input.
    outpoint: OutPoint,
    vbytes: u64,
    /// Its txid, if it has a coin.
    with_coin: Option<Txid>,
    /// It has a coin, and no earlier offer that may have been taken is the same.
    is_new: bool,
}

/// A bid's transactions at one tip.
pub(super) struct Offers {
    pub txs: Vec<(Offered, Transaction)>,
    /// It would have used a coin, if the purse had had one.
    pub is_coinless: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Haste {
    None,
    /// It may have any coin.
    Urgent,
    /// A missed block also raises its bid, whatever the quote says.
    Last,
}

/// The plan at one rate, as it is with no coin, and the coin that was lent for it.
struct Funded {
    plan: Plan,
    coin: Option<Coin>,
    fee_rate: Amount,
}

impl Funded {
    fn lacks_coin(&self) -> bool {
        self.plan.coin_wanted.is_some() && self.coin.is_none()
    }
}

/// From then on any rival that lingers is outbid, and an offer that misses a block is raised.
pub(super) fn is_late(window: Window, tip: Height) -> bool {
    window.is_in_last(4, tip)
}

impl Bid {
    pub fn coins(&self) -> impl Iterator<Item = Coin> {
        self.coins.iter().chain(&self.new_coins).copied()
    }

    /// `chain` has the rate that seems enough.
    pub fn offer(
        &mut self,
        task: &Task,
        chain: ChainView,
        haste: Haste,
        purse: &mut Purse,
    ) -> Offers {
        // With no answer, it may have been taken.
        if !self.new_coins.is_empty() {
            self.coins = take(&mut self.new_coins);
        }
        if self.offered_at.replace(chain.tip).is_some_and(|earlier| earlier < chain.tip) {
            self.missed_rate = Some(self.tried_rate);
        }
        let (may_raise, quote) = (haste == Haste::Last, chain.fee_rate);
        let raised = self.raised_rate(task).filter(|&rate| may_raise && rate > chain.fee_rate);
        let raised =
            raised.map(|fee_rate| self.fund(task, ChainView { fee_rate, ..chain }, haste, purse));
        let lacks_coin = raised.as_ref().is_some_and(Funded::lacks_coin);
        let funded =
            raised.filter(|_| !lacks_coin).unwrap_or_else(|| self.fund(task, chain, haste, purse));
        let pool = self.pool(task, &funded, haste, purse);
        let is_short = funded.lacks_coin() && pool.is_none();
        let is_coinless = (lacks_coin || is_short) && self.refused_at != Some(chain.tip);
        if !is_short {
            self.tried_rate = self.tried_rate.max(funded.fee_rate);
        }
        let Funded { mut plan, coin, fee_rate } = funded;
        let (chain, mut coins) = (ChainView { fee_rate, ..chain }, Vec::from_iter(coin));
        if let Some(coin) = coin {
            plan.offers.clear();
            task.offer(&mut ChainView { fee_coin: Some(purse.fee_coin(coin)), ..chain }, &mut plan);
        } else if let Some((pool, fee)) = pool {
            (plan.offers, coins) = (task.offers_with(chain, &pool, purse.key(), fee), pool);
        }
        // It follows the others, so it replaces no child that pays more.
        let late = task.late_rung(chain.tip).filter(|&(_, rate)| {
            let coins_have_failed =
                |missed| is_short || (rate >= quote && (lacks_coin || missed >= rate));
            may_raise && self.missed_rate.is_some_and(coins_have_failed)
        });
        plan.offers.extend(late.map(|(rung, _)| rung.clone()));
        let coin = coins.first().copied();
        if coins != self.coins {
            self.new_coins = coins;
        }
        let remember = |tx: Transaction| {
            let spends =
                |coin: &Coin| tx.input.iter().any(|it| it.previous_output == coin.outpoint);
            let (outpoint, vbytes) = (tx.input[0].previous_output, tx.vsize() as u64);
            let with_coin = coin.filter(spends).map(|_| tx.compute_txid());
            let is_new = with_coin.is_some_and(|txid| self.with_coins.insert(txid));
            (Offered { outpoint, vbytes, with_coin, is_new }, tx)
        };
        let txs = plan.offers.into_iter().map(remember).collect();
        Offers { txs, is_coinless }
    }

    /// A cheat can fill blocks with offers that no quote counts. So after a miss the record pays all
    /// that it can, and after another a coin pays more.
    fn raised_rate(&self, task: &Task) -> Option<Amount> {
        let (missed, own) = (self.missed_rate?, task.own_rate().max(1));
        Some(if missed < own { own } else { missed.saturating_mul(RAISE) })
    }

    fn fund(&self, task: &Task, chain: ChainView, haste: Haste, purse: &mut Purse) -> Funded {
        let mut plan = Plan::default();
        task.offer(&mut { chain }, &mut plan);
        let wanted = plan.coin_wanted.filter(|_| self.refused_at != Some(chain.tip));
        let (fee_rate, is_urgent) = (chain.fee_rate, haste != Haste::None);
        let loan = |amount| Loan { to: task.outpoint(), amount, fee_rate, is_urgent };
        let coin = wanted.and_then(|amount| purse.lend(&self.coins, loan(amount)));
        Funded { plan, coin, fee_rate }
    }

    /// Several coins, where no one will do. Offers that are confirming in turn keep theirs: they are
    /// likely to be the going rate themselves.
    fn pool(
        &self,
        task: &Task,
        funded: &Funded,
        haste: Haste,
        purse: &mut Purse,
    ) -> Option<(Vec<Coin>, Amount)> {
        let may_pool = haste != Haste::None && self.refused_at != self.offered_at;
        let amount = funded.plan.coin_wanted.filter(|_| may_pool && funded.lacks_coin())?;
        let loan = Loan { to: task.outpoint(), amount, fee_rate: funded.fee_rate, is_urgent: true };
        purse.pool(&self.coins, loan, haste == Haste::Last)
    }

    /// Gives back the coins that the chain did not take, and those whose offer a rival has replaced.
    pub fn hear(&mut self, refused: &[(Offered, &Rejection)], tip: Height) -> Vec<Coin> {
        for txid in refused.iter().filter(|(it, _)| it.is_new).filter_map(|(it, _)| it.with_coin) {
            self.with_coins.remove(&txid);
        }
        let mut freed = Vec::new();
        self.rival = match refused.first() {
            Some(&(offer, &Rejection::ReplacementTooCheap { conflict, required, .. })) => {
                if !self.with_coins.contains(&conflict) {
                    freed = take(&mut self.coins);
                }
                let earlier = self.rival.filter(|rival| rival.offer.outpoint == offer.outpoint);
                let since = earlier.map_or(tip, |rival| rival.since);
                Some(Rival { offer, since, fee_to_replace: required })
            }
            _ => None,
        };
        if refused.iter().any(|(it, _)| it.with_coin.is_some()) {
            freed.retain(|coin| !self.new_coins.contains(coin));
            freed.extend(
                take(&mut self.new_coins).into_iter().filter(|it| !self.coins.contains(it)),
            );
        }
        if !freed.is_empty() {
            self.refused_at = Some(tip);
        }
        freed
    }

    /// A tower bids under twice the going rate, and a higher bid would confirm at once. So a rival
    /// that is dearer than that to replace, and yet lingers, is not a tower's: it is a large
    /// transaction at a low rate, made to keep the remedy out. A cheaper one keeps it out as well,
    /// so late in the window even a mate's, or this tower's own, is outbid.
    pub fn rate_to_unpin(&self, window: Window, tip: Height, going_rate: Amount) -> Option<Amount> {
        let Rival { offer, since, fee_to_replace } = self.rival?;
        let left = window.deadline.saturating_sub(tip);
        // At the very end, the bid that replaces it needs those blocks itself.
        let patience = if left <= CONFIRM_BLOCKS { 1 } else { CONFIRM_BLOCKS };
        let lingers = tip >= since.saturating_add(patience);
        let is_dear = fee_to_replace / (offer.vbytes + COIN_VBYTES) / 2 > going_rate;
        let rate = fee_to_replace.div_ceil(offer.vbytes).max(going_rate);
        (lingers && (is_dear || is_late(window, tip))).then_some(rate)
    }
}
