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
use tallyfern_wire::deadlines::CONFIRM_BLOCKS;
use tallyfern_wire::limits::MAX_CLAIM_LOCKS;
use tallyfern_wire::{Amount, Preimage, Tag};

use super::bids::{Loans, Lot};
use crate::channels::Channels;
use crate::coins::{Borrower, Pledge};
use crate::reorgs::Recent;
use crate::{Outbid, Relay, timed_out};

/// A trunk's thousands of tiny locks must not each burn a coin in one block.
const COINS_PER_CLOSE: usize = MAX_CLAIM_LOCKS;

impl Relay {
    /// Once a block, before anything else takes coins.
    pub(crate) fn keep_fee_coins(&mut self) {
        self.purse.keep_fee_coins(|coin| pledge(&self.channels, &self.recent, coin));
    }

    pub(crate) fn on_outbid(&mut self, all: Vec<Outbid>) {
        for tag in self.chain.bids.on_refusals(all, self.height()) {
            self.resolve_again(tag);
        }
    }

    /// R3: a success that was in the mempool delivers once the lock's timeout is overdue. Its maker can
    /// take it out again in each block, and with it the timeout, until the payer has been refunded.
    pub(crate) fn on_shown(&mut self, lock: OutPoint, preimage: Preimage) {
        let tag = self.chain.followers(lock.txid).next();
        let Some(tag) = tag.filter(|_| !self.rollback.is_old()) else { return };
        let timeout = self.payments.get(&preimage.hash()).and_then(|payment| {
            self.channels.get(&tag)?.channel.terms().kind.trunk_timeout(payment.face.expiry)
        });
        if timeout.is_some_and(|timeout| self.height() >= timeout + CONFIRM_BLOCKS) {
            self.deliver_over(tag, preimage);
        }
        if self.chain.bids.on_shown(tag, lock) {
            self.resolve_again(tag);
        }
    }

    /// A close has coins only for as long as each of its plans asks for them.
    pub(super) fn backed_plan(&mut self, tag: Tag) -> Option<Resolution> {
        let mut held = self.chain.bids.take_coins(tag);
        held.values_mut().for_each(|coins| coins.retain(|&coin| self.purse.take_back(coin, tag)));
        let (mut coins, mut too_dear) = (Loans::new(), Vec::new());
        let mut resolution = self.plan_with(tag, &coins, &too_dear)?;
        let mut wants = wants_of(&resolution);
        wants.retain(|bid| !self.borrow(tag, bid, &held, &mut coins));

        // With no coin to buy a pin out, the going rate is still worth a try: the pin may be gone.
        wants.retain(|bid| self.chain.bids.pin(tag, &bid.lot, self.height()).is_some());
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
        self.chain.bids.on_offered(tag, (&resolution.bids, coins), self.height());
        let alone = self.lone_timeouts(tag, &resolution).collect();
        self.chain.bids.on_offered_alone(tag, alone, self.height());
        Some(resolution)
    }

    /// Tells whether the bid has got a coin.
    fn borrow(&mut self, tag: Tag, bid: &Bid, held: &Loans, coins: &mut Loans) -> bool {
        let Some(amount) = bid.coin_wanted else { return false };
        let (borrower, held) = (Borrower { tag, stake: bid.stake }, held.get(&bid.lot));
        let tip = self.height();
        let pledge = |coin| pledge(&self.channels, &self.recent, coin);
        let one =
            self.purse.lend(borrower, (amount, held.and_then(|it| it.first().copied())), pledge);
        let lent = one.map(|coin| vec![coin]).or_else(|| {
            let most = self.chain.bids.granted(tag, &bid.lot).max(bid.stake);
            self.chain.bids.pin(tag, &bid.lot, tip).filter(|&pin| pin <= most)?;
            let for_each = COIN_SPEND_FEE.saturating_mul(self.chain.fee_rate);
            let cost = |coins| amount.saturating_add(for_each.saturating_mul(coins as Amount));
            self.purse.lend_several(borrower, cost, pledge)
        });
        lent.map(|lent| coins.insert(bid.lot.clone(), lent)).is_some()
    }

    fn plan_with(&self, tag: Tag, coins: &Loans, too_dear: &[Lot]) -> Option<Resolution> {
        let key = self.purse.key_and_script().0;
        let backer = |lot: &[OutPoint]| {
            let lent = coins.get(lot).into_iter().flatten();
            let coins =
                lent.filter_map(|&coin| self.purse.spendable(coin)).map(|(outpoint, amount, _)| {
                    FeeCoin { coin: Coin { outpoint, amount, key: key.public() }, key }
                });
            let pin = self.chain.bids.pin(tag, lot, self.height());
            let pin = pin.filter(|_| too_dear.iter().all(|it| it != lot)).unwrap_or(0);
            Backing { coins: coins.collect(), pin, granted: self.chain.bids.granted(tag, lot) }
        };
        let mut plan = self.plan(tag, &backer)?;
        // Overdue locks are each offered alone too.
        let bids = &self.chain.bids;
        let alone = self.lone_timeouts(tag, &plan);
        let alone = BTreeSet::from_iter(alone.filter(|it| bids.goes_alone(tag, it, self.height())));
        let waits = |lot: &Lot| lot.len() > 1 && lot.iter().any(|it| alone.contains(it));
        let offers = zip(take(&mut plan.bids), take(&mut plan.packages));
        (plan.bids, plan.packages) =
            offers.filter(|(bid, _)| !bids.is_spoilt(tag, &bid.lot) && !waits(&bid.lot)).unzip();
        Some(plan)
    }

    /// The trunk locks that have a timeout to themselves.
    fn lone_timeouts(&self, tag: Tag, plan: &Resolution) -> impl Iterator<Item = OutPoint> {
        let is_trunk = self.phone_of(&tag).is_none();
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
