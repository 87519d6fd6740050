//! Counting a coin only while the chain has it, and again if a reorg gives it back.

use tallyfern_wire::chain::{Coin, OutputStatus};
use tallyfern_wire::deadlines::BURIED_BLOCKS;

use crate::borrows::RecheckBlocksHandler;
use crate::parts::chain::facts::Facts;
use crate::parts::chain::recent::LOOKOUT_BLOCKS;
use crate::parts::chain::unburied::YoungCoin;
use crate::records::coins::{OwnCoin, Wish};

impl RecheckBlocksHandler<'_> {
    /// A deposit that has yet to confirm is not missing.
    pub(super) fn note_young_coins(&mut self, facts: &Facts) {
        let is_young = |own: &OwnCoin| match facts.status(&own.coin.outpoint) {
            Some(OutputStatus::Unspent { height, .. }) => facts.tip < height + BURIED_BLOCKS,
            Some(OutputStatus::Spent(_)) => true,
            Some(OutputStatus::Unknown) | None => {
                own.channel.is_some() || self.unburied.recent.knows(own.coin.outpoint.txid)
            }
        };
        let brought = self.funds.opening.iter().flat_map(|opening| &opening.coins);
        let brought = brought.filter(|coin| {
            facts.final_spend(&coin.outpoint).is_some()
                || self.unburied.recent.is_absent(coin.outpoint.txid)
        });
        let all = self.funds.coins.iter().copied().filter(is_young);
        let all = all.chain(brought.map(|&coin| OwnCoin { coin, channel: None }));
        for own in all.filter(|own| !self.unburied.is_young(own.coin.outpoint)).collect::<Vec<_>>()
        {
            self.unburied.note_young_coin(own, facts.tip);
        }
    }

    /// A first opening goes on with the coin that cancelled its last funding, which a reorg may bring
    /// back instead. The wallet then opens with whatever it has, as after any close.
    pub(super) fn drop_void_opening(&mut self, facts: &Facts) {
        let recent = &self.unburied.recent;
        let mut brought = self.funds.opening.iter().flat_map(|opening| &opening.coins);
        if brought.any(|coin| recent.void_since(coin.outpoint.txid).is_some()) {
            self.note_young_coins(facts);
            self.scan_coins().drop_opening();
            self.funds.want_channel(true);
        }
    }

    /// The funding is stuck. If a deposit in it is in no block, the wallet opens with what it has,
    /// and the recheck counts that coin again should it return.
    pub fn drop_opening_on_missing_coins(&mut self, facts: &Facts) {
        let brought = self.funds.opening.iter().flat_map(|opening| &opening.coins);
        let is_missing = |it: &&Coin| facts.status(&it.outpoint) == Some(&OutputStatus::Unknown);
        let missing: Vec<_> = brought.filter(is_missing).copied().collect();
        if missing.is_empty() {
            return;
        }
        for coin in missing {
            self.unburied.note_missing_coin(coin, facts.tip);
            self.funds.retain_coins(|it| it.coin != coin);
        }
        self.scan_coins().drop_opening();
        self.funds.want_channel(true);
    }

    pub(super) fn recheck_coins(&mut self, facts: &Facts) {
        for (at, young) in self.unburied.coins.clone().into_iter().enumerate().rev() {
            let YoungCoin { own, mut noted_at, is_missing } = young;
            let lacks = facts.status(&own.coin.outpoint).map(|it| *it == OutputStatus::Unknown);
            if lacks == Some(!is_missing) {
                noted_at = if is_missing { noted_at } else { facts.tip };
                self.unburied.update_coin(at, YoungCoin { own, noted_at, is_missing: !is_missing });
            }
            let (outpoint, recent) = (own.coin.outpoint, &self.unburied.recent);
            let is_over = match facts.status(&outpoint) {
                None => false,
                Some(OutputStatus::Unspent { height, .. }) => {
                    let (is_free, is_spent) =
                        (!recent.is_pledged(outpoint), recent.spends(outpoint));
                    self.count_coin(own, is_free);
                    !is_spent && facts.tip >= height + BURIED_BLOCKS
                }
                Some(OutputStatus::Spent(spend)) => {
                    // Like any coin, one that comes back spent counts until that spend is followed.
                    let is_back =
                        is_missing && !recent.is_pledged(outpoint) && !recent.knows(spend.txid());
                    // A rival's change is then found as that of any other spend of the wallet's.
                    if is_back || self.unburied.is_own_rival(spend, facts.tip) {
                        self.count_coin(own, true);
                    }
                    facts.tip >= spend.height + BURIED_BLOCKS
                }
                Some(OutputStatus::Unknown) => {
                    // The payout is still valid if the deposit returns, and another would pay twice.
                    let is_awaited =
                        self.is_deposit_paid_out(own) && facts.tip < noted_at + BURIED_BLOCKS;
                    self.count_coin(own, is_awaited);
                    facts.tip >= noted_at + LOOKOUT_BLOCKS
                }
            };
            if is_over {
                self.unburied.forget_coin(at);
            }
        }
    }

    /// Whether a payout spends it or waits for it, and it comes from a transaction that the wallet lacks.
    fn is_deposit_paid_out(&self, own: OwnCoin) -> bool {
        let Some(Wish::PayOut(wish)) = self.funds.wish else { return false };
        let waits = wish.coins == 0 && wish.amount.is_some();
        own.channel.is_none()
            && !self.unburied.recent.knows(own.coin.outpoint.txid)
            && self
                .funds
                .coins()
                .take(if waits { usize::MAX } else { wish.coins.into() })
                .any(|it| it == own.coin)
    }

    fn count_coin(&mut self, own: OwnCoin, counts: bool) {
        let is_brought = self.funds.opening.iter().any(|it| it.coins.contains(&own.coin));
        match (self.funds.coins.iter().position(|it| it.coin == own.coin), counts) {
            (None, true) if !is_brought => {
                self.funds.add_coin(own);
                self.chain.see_coins(None);
            }
            (Some(at), false) => {
                if let Some(Wish::PayOut(wish)) = self.funds.wish
                    && at < wish.coins.into()
                {
                    // A payout from other coins could confirm beside this one.
                    if self.unburied.recent.has_undone() {
                        return;
                    }
                    self.funds.unsign_payout(wish, self.effects);
                }
                self.funds.remove_coin(at);
            }
            _ => {}
        }
    }
}
