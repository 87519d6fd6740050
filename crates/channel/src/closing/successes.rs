//! How a phone takes a claim lock with its successes, or its dear second stage.

use bitcoin::{OutPoint, Transaction};
use tallyfern_wire::Amount;
use tallyfern_wire::chain::Spend;
use tallyfern_wire::channel::{Coin, Side};

use super::current::Current;
use super::resolver::Resolver;
use crate::records::ladder::Ladder;
use crate::tx::BUDGET;
use crate::tx::bidding::{Urgency, going_rate};
use crate::tx::coins::{RECOIN_VBYTES, recoin};
use crate::tx::commitment::Joint;
use crate::tx::scripts::Wait;
use crate::tx::success::{DEAR_DELAY, PAYOUT, PlacedLock, REST};

impl Resolver<'_> {
    /// In the host's commitment. `None` without the host's signatures.
    pub(super) fn successes(
        &self,
        current: Current,
        at: usize,
        secrets: &[[u8; 32]],
    ) -> Option<Ladder> {
        let theirs = current.live.claim_signatures(self.closing.terms.kind, at)?.successes;
        let rungs = self.placed(current, at).successes();
        let sign = |(at, rung): (_, &Joint)| {
            rung.signed_by(&self.closing.key.sign(rung.digest()), theirs.get(at), secrets)
        };
        Some(Ladder::new(rungs[0].value, rungs.iter().enumerate().map(sign).collect()))
    }

    /// In the phone's commitment, once it can be offered. With its fee.
    pub(super) fn dear_stage(
        &mut self,
        current: Current,
        at: usize,
        secrets: &[[u8; 32]],
    ) -> Option<(Transaction, Amount)> {
        let theirs = current.live.claim_signatures(self.closing.terms.kind, at)?.dear_stage?;
        let first_tip = Wait { until: 0, blocks: DEAR_DELAY }.first_tip(current.height);
        self.reached(first_tip).then_some(())?;
        let stage = self.placed(current, at).dear_stage()?;
        let fee = stage.value - stage.tx.output[0].value.to_sat();
        Some((stage.signed(&self.countersign(stage.digest(), theirs), secrets), fee))
    }

    /// What lifts a top rung to the last block's price. A child that pays less confirms only once
    /// the flood is over, when it is not needed.
    fn least_child_fee(&self, top: &Transaction) -> Amount {
        let vbytes = top.vsize() as u64 + RECOIN_VBYTES;
        self.chain.fee_rate.saturating_mul(vbytes).saturating_sub(BUDGET)
    }

    /// A phone touches its own money only when the going rate has outrun the relay's budget, and
    /// adds no child where towers would add none.
    pub(super) fn offer_success(&mut self, ladder: &Ladder, urgency: Urgency) {
        let shortfall = urgency.bid(ladder.top().vsize() as u64, BUDGET, &self.chain).shortfall;
        let (rung, for_towers_child) = ladder.offer(urgency, &self.chain);
        let shortfall = if for_towers_child == 0 { 0 } else { shortfall };
        let tx = if shortfall > 0 { ladder.top() } else { rung };
        let child = (shortfall > 0).then(|| self.child_from_payout(tx, shortfall)).flatten();
        let package = [tx.clone()].into_iter().chain(child).collect();
        self.offer(package, vec![ladder.outpoint()], ladder.value(), None);
    }

    /// Nobody else can spend the payout, so nobody can evict this.
    fn child_from_payout(&self, success: &Transaction, shortfall: Amount) -> Option<Transaction> {
        let outpoint = OutPoint::new(success.compute_txid(), PAYOUT);
        let amount = success.output[PAYOUT as usize].value.to_sat();
        let coin = Coin { outpoint, amount, key: self.scripts.keys.guest };
        let fee = (shortfall + RECOIN_VBYTES * going_rate(&self.chain)).min(amount);
        let lifts = fee >= self.least_child_fee(success);
        lifts.then(|| recoin(&coin, self.closing.key, &[], 0, fee))?
    }

    /// Follows what a success in the host's commitment has made. Gives what it left of the budget.
    pub(super) fn follow_success(
        &mut self,
        current: Current,
        at: usize,
        success: &Spend,
    ) -> Amount {
        let txid = success.txid();
        // In an older kind of channel the spend can have any outputs.
        let rungs = self.placed(current, at).successes();
        let rung = rungs.iter().find(|rung| rung.tx.compute_txid() == txid);
        let rest = rung.map_or(0, |rung| rung.tx.output[REST as usize].value.to_sat());
        if rest > 0 {
            self.follow_revocable(current, OutPoint::new(txid, REST), rest, success.height);
        }
        if self.closing.side == Side::Guest {
            self.follow_child(OutPoint::new(txid, PAYOUT));
        }
        rest
    }

    /// Any other spend of the payout is no part of the close.
    fn follow_child(&mut self, payout: OutPoint) {
        let own = self.scripts.pay_to(Side::Guest);
        let is_child = |spend @ Spend { tx, .. }: &Spend| {
            spend.is_whole()
                && tx.input.len() == 1
                && matches!(&tx.output[..], [only] if only.script_pubkey == own)
        };
        if self.chain.spends.spend(&payout).is_some_and(is_child) {
            self.out.coins.retain(|coin| coin.outpoint != payout);
            self.spend(payout);
        } else {
            self.out.watch.push(payout);
        }
    }

    fn placed<'b>(&self, Current { outline, live, .. }: Current<'b>, at: usize) -> PlacedLock<'b> {
        let revocation = &live.state.revocation_hashes[outline.publisher];
        outline.placed(self.closing.terms.kind, at, revocation, &live.state.claims[at])
    }
}
