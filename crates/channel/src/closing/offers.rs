//! Paying for what a close broadcasts.

use bitcoin::{OutPoint, ScriptBuf, Transaction};
use tallyfern_wire::Amount;

use super::resolver::Resolver;
use super::{Backing, Bid};
use crate::tx::ChainView;
use crate::tx::bidding::{Urgency, Window};
use crate::tx::coins::pooled_child;
use crate::tx::path::output;
use crate::tx::sweep::{Take, TopUp, child, child_shortfall, sweep, vbytes};

impl<'a> Resolver<'a> {
    /// Offers a commitment or second stage that spends `value`, with a child if it needs one.
    pub(super) fn offer_prepaid(&mut self, tx: Transaction, value: Amount, stake: Amount) {
        let pin = self.pin(&[tx.input[0].previous_output], stake);
        let shortfall = child_shortfall(&tx, value, &self.chain).max(pin);
        self.offer_with_child(tx, shortfall, stake);
    }

    /// A split has no deadline, so it gets no child that costs over `most`.
    pub(super) fn offer_split(&mut self, tx: Transaction, value: Amount, most: Amount) {
        let shortfall = child_shortfall(&tx, value, &self.chain);
        self.offer_with_child(tx, if shortfall <= most { shortfall } else { 0 }, 0);
    }

    fn offer_with_child(&mut self, tx: Transaction, shortfall: Amount, stake: Amount) {
        let lot = vec![tx.input[0].previous_output];
        let (top_up, coin_wanted) = self.top_up(&lot, shortfall);
        let pooled = || pooled_child(&tx, &(self.backer)(&lot).coins, coin_wanted?, &self.chain);
        let child = top_up.map(|top_up| child(&tx, top_up)).or_else(pooled);
        self.offer([tx].into_iter().chain(child).collect(), lot, stake, coin_wanted);
    }

    /// Offers one transaction that takes `takes` for this side. What the reserve has `prepaid` all
    /// goes to the fee, as it is too little to be worth change.
    pub(super) fn offer_sweep(&mut self, takes: &[&Take], urgency: Urgency, prepaid: Amount) {
        let value = takes.iter().map(|take| take.value).sum();
        let lot: Vec<_> = takes.iter().map(|take| take.outpoint).collect();
        let mut bid = urgency.bid(vbytes(takes.iter().copied(), 1), value, &self.chain);
        // What is short, all of the outputs pay first.
        let own_money = bid.shortfall.min(value - bid.fee);
        (bid.fee, bid.shortfall) = (bid.fee + own_money, bid.shortfall - own_money);
        if let Urgency::Race(_) = urgency {
            let pin = self.pin(&lot, self.pinned_value(takes));
            bid.fee = bid.fee.max(pin.min(value));
            bid.shortfall = bid.shortfall.max(pin.saturating_sub(value));
        }
        let mine = self.scripts.pay_to(self.closing.side);
        let outputs = vec![match value - bid.fee.max(prepaid) {
            // Nodes relay no payment of 0, and no transaction of under 65 bytes.
            0 => output(0, ScriptBuf::new_op_return([0; 3])),
            rest => output(rest, mine),
        }];
        let (top_up, coin_wanted) = self.top_up(&lot, bid.shortfall);
        let stake = if let Urgency::None { .. } = urgency { 0 } else { value };
        self.offer(vec![sweep(takes, outputs, self.closing.key, top_up)], lot, stake, coin_wanted);
    }

    /// Offers one transaction that takes waived locks back. Their payouts are fixed, so only a fee
    /// coin can raise its fee.
    pub(super) fn offer_returns(&mut self, takes: &[&Take]) {
        let own = self.scripts.keys[self.closing.side];
        let payouts: Vec<_> = takes.iter().map(|take| take.waived_payout(&own)).collect();
        let value: Amount = takes.iter().map(|take| take.value).sum();
        let fee = value - payouts.iter().map(|payout| payout.value.to_sat()).sum::<Amount>();
        let lot: Vec<_> = takes.iter().map(|take| take.outpoint).collect();
        let urgency = Urgency::Race(Window::at_once(self.chain.tip));
        let bid = urgency.bid(vbytes(takes.iter().copied(), takes.len()), fee, &self.chain);
        let pin = self.pin(&lot, self.pinned_value(takes));
        let shortfall = bid.shortfall.max(pin.saturating_sub(fee));
        let (top_up, coin_wanted) = self.top_up(&lot, shortfall);
        self.offer(vec![sweep(takes, payouts, self.closing.key, top_up)], lot, value, coin_wanted);
    }

    /// The price of a pin that is worth buying out, or else 0.
    fn pin(&self, lot: &[OutPoint], stake: Amount) -> Amount {
        let Backing { pin, granted, .. } = (self.backer)(lot);
        if pin <= stake.max(granted) { pin } else { 0 }
    }

    /// Of those that are pinned when they go alone. The others need no buy-out, and must not pay for one.
    fn pinned_value(&self, takes: &[&Take]) -> Amount {
        let pinned = takes.iter().filter(|take| (self.backer)(&[take.outpoint]).pin > 0);
        pinned.map(|take| take.value).sum()
    }

    /// With the size of coin that it takes.
    fn top_up(
        &mut self,
        lot: &[OutPoint],
        shortfall: Amount,
    ) -> (Option<TopUp<'a>>, Option<Amount>) {
        let mut backed =
            ChainView { fee_coin: (self.backer)(lot).coins.first().copied(), ..self.chain };
        let view = if backed.fee_coin.is_some() { &mut backed } else { &mut self.chain };
        let mut wanted = None;
        (TopUp::ask(shortfall, view, &mut wanted), wanted)
    }

    pub(super) fn offer(
        &mut self,
        package: Vec<Transaction>,
        lot: Vec<OutPoint>,
        stake: Amount,
        coin_wanted: Option<Amount>,
    ) {
        let txid = package.last().expect("no package is empty").compute_txid();
        self.out.bids.push(Bid { lot, txid, stake, coin_wanted });
        self.out.packages.push(package);
        self.wake_at(self.chain.tip + 1);
    }
}
