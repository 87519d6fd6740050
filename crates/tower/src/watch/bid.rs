//! The contest for one output: the rival that is in the way, and the coin that the tower has put in.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Transaction, Txid};
use tallyfern_chain::Rejection;
use tallyfern_channel::records::{Plan, Task};
use tallyfern_channel::tx::ChainView;
use tallyfern_wire::chain::Coin;
use tallyfern_wire::deadlines::CONFIRM_BLOCKS;
use tallyfern_wire::{Amount, Height};

use super::purse::{Loan, Purse};

/// What a mate's coin and its change add to an offer.
const COIN_VBYTES: u64 = 101;
/// With this few blocks left, or a quarter of the window, any rival that lingers is outbid,
/// and an offer that misses a block is raised.
pub(super) const LAST_BLOCKS: Height = 8;
/// How much each missed block raises a bid, and so the most by which it overpays.
const RAISE: Amount = 4;

#[derive(Default)]
pub(super) struct Bid {
    /// Kept for as long as a transaction with it may be in the mempool.
    coin: Option<Coin>,
    /// The offers that had a coin and may have been taken.
    with_coins: BTreeSet<Txid>,
    /// In an offer that the chain has yet to answer.
    new_coin: Option<Coin>,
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
    coin: Option<(Coin, Txid)>,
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

pub(super) fn is_late((published, deadline): (Height, Height), tip: Height) -> bool {
    deadline.saturating_sub(tip) <= (deadline.saturating_sub(published) / 4).max(LAST_BLOCKS)
}

impl Bid {
    pub fn coins(&self) -> impl Iterator<Item = Coin> {
        self.coin.into_iter().chain(self.new_coin)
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
        self.coin = self.new_coin.take().or(self.coin);
        if self.offered_at.replace(chain.tip).is_some_and(|earlier| earlier < chain.tip) {
            self.missed_rate = Some(self.tried_rate);
        }
        let may_raise = haste == Haste::Last;
        let raised = self.raised_rate(task).filter(|&rate| may_raise && rate > chain.fee_rate);
        let raised =
            raised.map(|fee_rate| self.fund(task, ChainView { fee_rate, ..chain }, haste, purse));
        let lacks_coin = raised.as_ref().is_some_and(Funded::lacks_coin);
        let funded =
            raised.filter(|_| !lacks_coin).unwrap_or_else(|| self.fund(task, chain, haste, purse));
        let is_coinless = (lacks_coin || funded.lacks_coin()) && self.refused_at != Some(chain.tip);
        if !funded.lacks_coin() {
            self.tried_rate = self.tried_rate.max(funded.fee_rate);
        }
        let Funded { mut plan, coin, fee_rate } = funded;
        let chain = ChainView { fee_rate, ..chain };
        if let Some(coin) = coin {
            self.new_coin = Some(coin).filter(|&coin| self.coin != Some(coin));
            plan.offers.clear();
            task.offer(&mut ChainView { fee_coin: Some(purse.fee_coin(coin)), ..chain }, &mut plan);
        }
        let remember = |tx: Transaction| {
            let spends =
                |coin: &Coin| tx.input.iter().any(|it| it.previous_output == coin.outpoint);
            let (outpoint, vbytes) = (tx.input[0].previous_output, tx.vsize() as u64);
            let coin = coin.filter(spends).map(|coin| (coin, tx.compute_txid()));
            let is_new = coin.is_some_and(|(_, txid)| self.with_coins.insert(txid));
            (Offered { outpoint, vbytes, coin, is_new }, tx)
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
        let coin =
            wanted.and_then(|amount| purse.lend(self.coin, Loan { amount, fee_rate, is_urgent }));
        Funded { plan, coin, fee_rate }
    }

    /// Gives back a coin that the chain did not take, and one whose offer a rival has replaced.
    pub fn hear(&mut self, refused: &[(Offered, &Rejection)], tip: Height) -> Vec<Coin> {
        for (_, txid) in refused.iter().filter(|(it, _)| it.is_new).filter_map(|(it, _)| it.coin) {
            self.with_coins.remove(&txid);
        }
        let mut replaced = None;
        self.rival = match refused.first() {
            Some(&(offer, &Rejection::ReplacementTooCheap { conflict, required, .. })) => {
                replaced = self.coin.take_if(|_| !self.with_coins.contains(&conflict));
                let earlier = self.rival.filter(|rival| rival.offer.outpoint == offer.outpoint);
                let since = earlier.map_or(tip, |rival| rival.since);
                Some(Rival { offer, since, fee_to_replace: required })
            }
            _ => None,
        };
        let is_refused = |coin: &mut Coin| {
            refused.iter().filter_map(|(it, _)| it.coin).any(|(it, _)| it == *coin)
        };
        let freed = self.new_coin.take_if(is_refused).into_iter().chain(replaced);
        freed.inspect(|_| self.refused_at = Some(tip)).collect()
    }

    /// A tower bids under twice the going rate, and a higher bid would confirm at once. So a rival
    /// that is dearer than that to replace, and yet lingers, is not a tower's: it is a large
    /// transaction at a low rate, made to keep the remedy out. A cheaper one keeps it out as well,
    /// so late in the window even a mate's, or this tower's own, is outbid.
    pub fn rate_to_unpin(
        &self,
        (published, deadline): (Height, Height),
        tip: Height,
        going_rate: Amount,
    ) -> Option<Amount> {
        let Rival { offer, since, fee_to_replace } = self.rival?;
        let left = deadline.saturating_sub(tip);
        // At the very end, the bid that replaces it needs those blocks itself.
        let patience = if left <= CONFIRM_BLOCKS { 1 } else { CONFIRM_BLOCKS };
        let lingers = tip >= since.saturating_add(patience);
        let is_dear = fee_to_replace / (offer.vbytes + COIN_VBYTES) / 2 > going_rate;
        let rate = fee_to_replace.div_ceil(offer.vbytes).max(going_rate);
        (lingers && (is_dear || is_late((published, deadline), tip))).then_some(rate)
    }
}
