//! Putting the relay's coins behind a close, and buying out what pins it.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::iter::zip;
use std::mem::take;
use std::slice;

use bitcoin::OutPoint;
use tallyfern_channel::closing::{Backing, Bid, Resolution};
use tallyfern_channel::tx::{COIN_SPEND_FEE, FeeCoin};
use tallyfern_wire::channel::Coin;
use tallyfern_wire::limits::MAX_CLAIM_LOCKS;
use tallyfern_wire::{Amount, Tag};

use crate::borrows::BidForCloseHandler;
use crate::io::{Outbid, timed_out};
use crate::parts::channels::Channels;
use crate::parts::closes::{LentCoins, Lot};
use crate::parts::recent::Recent;
use crate::parts::utxos::{Borrower, Pledge};

/// A trunk's thousands of tiny locks must not each burn a coin in one block.
const COINS_PER_CLOSE: usize = MAX_CLAIM_LOCKS;

impl BidForCloseHandler<'_> {
    /// Once a block, before anything else takes coins.
    pub fn keep_fee_coins(&mut self) {
        self.utxos.keep_fee_coins(|coin| pledge(self.channels, self.recent, coin));
    }

    /// A block's price comes after the block, so the bids at this tip have not met it.
    pub fn bid_again(&mut self) {
        for tag in Vec::from_iter(self.closes.bids().tags()) {
            self.closes.resolve_again(tag, self.channels);
        }
    }

    pub fn on_outbid(&mut self, all: Vec<Outbid>) {
        for tag in self.closes.bids_mut().on_refusals(all, self.chain.height()) {
            self.closes.resolve_again(tag, self.channels);
        }
    }

    /// A close has coins only for as long as each of its plans asks for them.
    pub fn backed_plan(&mut self, tag: Tag) -> Option<Resolution> {
        let mut held = self.closes.bids_mut().take_coins(tag);
        held.values_mut().for_each(|coins| coins.retain(|&coin| self.utxos.take_back(coin, tag)));
        let (mut coins, mut too_dear) = (LentCoins::new(), Vec::new());
        let mut resolution = self.plan_with(tag, &coins, &too_dear)?;
        let mut wants = wants_of(&resolution);
        wants.retain(|bid| !self.borrow(tag, bid, &held, &mut coins));

        // With no coin to buy a pin out, the going rate is still worth a try: the pin may be gone.
        wants.retain(|bid| self.closes.bids().pin(tag, &bid.lot, self.chain.height()).is_some());
        too_dear.extend(wants.into_iter().map(|bid| bid.lot));
        if !too_dear.is_empty() {
            resolution = self.plan_with(tag, &coins, &too_dear)?;
            for bid in wants_of(&resolution).iter().filter(|bid| too_dear.contains(&bid.lot)) {
                self.borrow(tag, bid, &held, &mut coins);
            }
        }
        if !coins.is_empty() {
            resolution = self.plan_with(tag, &coins, &too_dear)?;
        }
        self.closes.bids_mut().on_offered(tag, (&resolution.bids, coins), self.chain.height());
        let alone = self.lone_timeouts(tag, &resolution).collect();
        self.closes.bids_mut().on_offered_alone(tag, alone, self.chain.height());
        Some(resolution)
    }

    /// Tells whether the bid has got a coin.
    fn borrow(&mut self, tag: Tag, bid: &Bid, held: &LentCoins, coins: &mut LentCoins) -> bool {
        let Some(amount) = bid.coin_wanted else { return false };
        let (borrower, held) = (Borrower { tag, stake: bid.stake }, held.get(&bid.lot));
        let tip = self.chain.height();
        let pledge = |coin| pledge(self.channels, self.recent, coin);
        let one =
            self.utxos.lend(borrower, (amount, held.and_then(|it| it.first().copied())), pledge);
        let lent = one.map(|coin| vec![coin]).or_else(|| {
            let most = self.closes.bids().granted(tag, &bid.lot).max(bid.stake);
            self.closes.bids().pin(tag, &bid.lot, tip).filter(|&pin| pin <= most)?;
            let for_each = COIN_SPEND_FEE.saturating_mul(self.chain.fee_rate());
            let cost = |coins| amount.saturating_add(for_each.saturating_mul(coins as Amount));
            self.utxos.lend_several(borrower, cost, pledge)
        });
        lent.map(|lent| coins.insert(bid.lot.clone(), lent)).is_some()
    }

    fn plan_with(&self, tag: Tag, coins: &LentCoins, too_dear: &[Lot]) -> Option<Resolution> {
        let key = self.utxos.key_and_script().0;
        let backer = |lot: &[OutPoint]| {
            let lent = coins.get(lot).into_iter().flatten();
            let coins =
                lent.filter_map(|&coin| self.utxos.spendable(coin)).map(|(outpoint, amount, _)| {
                    FeeCoin { coin: Coin { outpoint, amount, key: key.public() }, key }
                });
            let pin = self.closes.bids().pin(tag, lot, self.chain.height());
            let pin = pin.filter(|_| too_dear.iter().all(|it| it != lot)).unwrap_or(0);
            Backing { coins: coins.collect(), pin, granted: self.closes.bids().granted(tag, lot) }
        };
        let mut plan = self.resolution().plan(tag, &backer)?;
        // Overdue locks are each offered alone too.
        let bids = self.closes.bids();
        let alone = self.lone_timeouts(tag, &plan);
        let alone =
            BTreeSet::from_iter(alone.filter(|it| bids.goes_alone(tag, it, self.chain.height())));
        let waits = |lot: &Lot| lot.len() > 1 && lot.iter().any(|it| alone.contains(it));
        let offers = zip(take(&mut plan.bids), take(&mut plan.packages));
        (plan.bids, plan.packages) =
            offers.filter(|(bid, _)| !bids.is_spoilt(tag, &bid.lot) && !waits(&bid.lot)).unzip();
        Some(plan)
    }

    /// The trunk locks that have a timeout to themselves.
    fn lone_timeouts(&self, tag: Tag, plan: &Resolution) -> impl Iterator<Item = OutPoint> {
        let is_trunk = self.channels.phone_of(&tag).is_none();
        let offers = zip(&plan.bids, &plan.packages).filter(move |_| is_trunk);
        let is_timeout = |package| !timed_out(slice::from_ref(package)).is_empty();
        let lone = offers.filter(move |&(bid, package)| bid.lot.len() == 1 && is_timeout(package));
        lone.map(|(bid, _)| bid.lot[0])
    }
}

/// The bids that lack a coin and have most at stake.
fn wants_of(resolution: &Resolution) -> Vec<Bid> {
    let mut wants: Vec<_> = resolution.bids.iter().filter(|it| it.coin_wanted.is_some()).collect();
    wants.sort_by_key(|bid| Reverse(bid.stake));
    wants.into_iter().take(COINS_PER_CLOSE).cloned().collect()
}

fn pledge(channels: &Channels, recent: &Recent, coin: OutPoint) -> Pledge {
    match channels.watchers(coin).next() {
        _ if recent.is_awaited_by_undone(coin) => Pledge::Undone,
        Some(_) => Pledge::Funding,
        None => Pledge::None,
    }
}
