//! Counting a coin only while the chain has it, and again if a reorg gives it back.

use bitcoin::OutPoint;
use serde::{Deserialize, Serialize};
use tallyfern_wire::chain::{Coin, OutputStatus, Spend};
use tallyfern_wire::deadlines::{BURIED_BLOCKS, is_final};
use tallyfern_wire::{Amount, Height, channel};

use super::recent::LOOKOUT_BLOCKS;
use super::{PATIENCE_BLOCKS, Unburied};
use crate::account::{Home, OwnCoin, Payout, Wish};
use crate::reading::Facts;
use crate::{Event, Wallet};

const IN_DOUBT: &str = "a reorg has undone the coins of a withdrawal, which is still paid if they \
                        return. Look at its address before you order it anew";

/// A coin that was made or spent in the last 100 blocks, or has gone missing.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct YoungCoin {
    pub own: OwnCoin,
    /// Or when it last went missing.
    noted_at: Height,
    is_missing: bool,
}

impl Wallet {
    /// Whether the recheck decides if the coin counts.
    pub(crate) fn is_young(&self, outpoint: OutPoint) -> bool {
        self.account.unburied.coins.iter().any(|it| it.own.coin.outpoint == outpoint)
    }

    /// Whether the coin is not final, or has been undone, in a transaction that the wallet lacks.
    /// A spend of it could then be neither made nor called off, as its sender may bring it back.
    pub(crate) fn may_vanish(&self, own: &OwnCoin, facts: &Facts) -> bool {
        let outpoint = own.coin.outpoint;
        let is_shallow = match facts.status(&outpoint) {
            Some(&OutputStatus::Unspent { height, .. }) => !is_final(height, facts.tip),
            _ => self.is_young(outpoint),
        };
        is_shallow && !self.account.unburied.recent.knows(outpoint.txid)
    }

    /// The young ones, spent or not.
    pub(super) fn coins_on_chain(&self) -> impl Iterator<Item = OwnCoin> {
        self.account.unburied.coins.iter().filter(|it| !it.is_missing).map(|it| it.own)
    }

    pub(crate) fn paid_by_close(&self, home: &Home) -> Amount {
        home.report().map_or(0, |it| it.on_chain() + self.unlisted_payouts(home, &it.coins))
    }

    /// A reorg takes payouts off a close's report until they are final again, though the wallet
    /// still counts them: as coins, or in the channel that they went into.
    pub(crate) fn unlisted_payouts(&self, home: &Home, listed: &[channel::Coin]) -> Amount {
        let Unburied { coins, recent, .. } = &self.account.unburied;
        let is_unlisted = |coin: &Coin| {
            let is_payout = |inputs: Vec<_>| !inputs.into_iter().any(|it| self.is_young(it));
            listed.iter().all(|it| it.outpoint != coin.outpoint)
                && recent.inputs_in_close(coin.outpoint.txid, home.line).is_some_and(is_payout)
                && (recent.has_moved_on(coin.outpoint) || self.coins().any(|it| it == *coin))
        };
        let is_read_again = home.was_undone() && !home.is_closed();
        let own = coins.iter().filter(|it| is_read_again && it.own.channel == Some(home.index));
        own.map(|it| it.own.coin).filter(is_unlisted).map(|it| it.amount).sum()
    }

    pub(super) fn misses_coins(&self) -> bool {
        self.account.unburied.coins.iter().any(|it| it.is_missing)
    }

    /// Whether a close's coin has only just gone, with a transaction that its relay will offer again.
    /// A restored wallet counts such a coin before it is final.
    pub(crate) fn expects_coins_back(&self, tip: Height) -> bool {
        let Unburied { coins, recent, .. } = &self.account.unburied;
        let mut missing = coins.iter().filter(|it| it.is_missing && it.own.channel.is_some());
        missing.any(|it| {
            !recent.knows(it.own.coin.outpoint.txid) && tip < it.noted_at + PATIENCE_BLOCKS
        })
    }

    /// A deposit that has yet to confirm is not missing.
    pub(super) fn note_young_coins(&mut self, facts: &Facts) {
        let is_young = |own: &OwnCoin| match facts.status(&own.coin.outpoint) {
            Some(OutputStatus::Unspent { height, .. }) => facts.tip < height + BURIED_BLOCKS,
            Some(OutputStatus::Spent(_)) => true,
            Some(OutputStatus::Unknown) | None => own.channel.is_some(),
        };
        let brought = self.account.opening.iter().flat_map(|opening| &opening.coins);
        let brought = brought.filter(|coin| {
            facts.final_spend(&coin.outpoint).is_some()
                || self.account.unburied.recent.is_absent(coin.outpoint.txid)
        });
        let all = self.account.coins.iter().copied().filter(is_young);
        let all = all.chain(brought.map(|&coin| OwnCoin { coin, channel: None }));
        for own in all.filter(|own| !self.is_young(own.coin.outpoint)).collect::<Vec<_>>() {
            self.account.edit().unburied.coins.push(YoungCoin {
                own,
                noted_at: facts.tip,
                is_missing: false,
            });
        }
    }

    /// A first opening goes on with the coin that cancelled its last funding, which a reorg may bring
    /// back instead. The wallet then opens with whatever it has, as after any close.
    pub(super) fn drop_void_opening(&mut self, facts: &Facts) {
        let recent = &self.account.unburied.recent;
        let mut brought = self.account.opening.iter().flat_map(|opening| &opening.coins);
        if brought.any(|coin| recent.void_since(coin.outpoint.txid).is_some()) {
            self.note_young_coins(facts);
            self.drop_opening();
            self.account.edit().stays = true;
        }
    }

    /// The funding is stuck. If a deposit in it is in no block, the wallet opens with what it has,
    /// and the recheck counts that coin again should it return.
    pub(crate) fn drop_opening_on_missing_coins(&mut self, facts: &Facts) {
        let brought = self.account.opening.iter().flat_map(|opening| &opening.coins);
        let is_missing = |it: &&Coin| facts.status(&it.outpoint) == Some(&OutputStatus::Unknown);
        let missing: Vec<_> = brought.filter(is_missing).copied().collect();
        if missing.is_empty() {
            return;
        }
        for coin in missing {
            let coins = &mut self.account.edit().unburied.coins;
            coins.retain(|it| it.own.coin != coin);
            let own = OwnCoin { coin, channel: None };
            coins.push(YoungCoin { own, noted_at: facts.tip, is_missing: true });
            self.account.edit().coins.retain(|it| it.coin != coin);
        }
        self.drop_opening();
        self.account.edit().stays = true;
    }

    pub(super) fn recheck_coins(&mut self, facts: &Facts) {
        for (at, young) in self.account.unburied.coins.clone().into_iter().enumerate().rev() {
            let YoungCoin { own, mut noted_at, is_missing } = young;
            let lacks = facts.status(&own.coin.outpoint).map(|it| *it == OutputStatus::Unknown);
            if lacks == Some(!is_missing) {
                noted_at = if is_missing { noted_at } else { facts.tip };
                self.account.edit().unburied.coins[at] =
                    YoungCoin { own, noted_at, is_missing: !is_missing };
            }
            let (outpoint, recent) = (own.coin.outpoint, &self.account.unburied.recent);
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
                    if is_back || self.is_own_rival(spend, facts.tip) {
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
                self.account.edit().unburied.coins.remove(at);
            }
        }
    }

    /// Whether a payout spends it or waits for it, and it comes from a transaction that the wallet lacks.
    fn is_deposit_paid_out(&self, own: OwnCoin) -> bool {
        let Some(Wish::PayOut(wish)) = self.account.wish else { return false };
        let waits = wish.coins == 0 && wish.amount.is_some();
        own.channel.is_none()
            && !self.account.unburied.recent.knows(own.coin.outpoint.txid)
            && self
                .coins()
                .take(if waits { usize::MAX } else { wish.coins.into() })
                .any(|it| it == own.coin)
    }

    fn is_own_rival(&self, spend: &Spend, tip: Height) -> bool {
        let recent = &self.account.unburied.recent;
        recent.has_absent()
            && is_final(spend.height, tip)
            && !recent.knows(spend.txid())
            && spend.inputs().all(|input| self.is_young(input))
    }

    /// A lost coin may come back, even from under a rival, and the signed withdrawal with it.
    /// So that is neither cancelled nor made again from other coins.
    fn unsign_payout(&mut self, wish: Payout) {
        if wish.amount.is_some() {
            (self.account.edit().wish, self.doubts_withdrawal) = (None, true);
            return self.emit(Event::Delayed(IN_DOUBT.into()));
        }
        self.account.edit().wish = Some(Wish::PayOut(Payout { coins: 0, ..wish }));
    }

    fn count_coin(&mut self, own: OwnCoin, counts: bool) {
        let is_brought = self.account.opening.iter().any(|it| it.coins.contains(&own.coin));
        match (self.account.coins.iter().position(|it| it.coin == own.coin), counts) {
            (None, true) if !is_brought => {
                self.account.edit().coins.push(own);
                self.covered().chain.seen_coins = None;
            }
            (Some(at), false) => {
                if let Some(Wish::PayOut(wish)) = self.account.wish
                    && at < wish.coins.into()
                {
                    // A payout from other coins could confirm beside this one.
                    if self.account.unburied.recent.has_undone() {
                        return;
                    }
                    self.unsign_payout(wish);
                }
                self.account.edit().coins.remove(at);
            }
            _ => {}
        }
    }
}
