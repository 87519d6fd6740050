//! Keeping the wallet's coins, and finding a restored wallet's at the key of every channel that it may have had.

use std::ops::Range;

use tallyfern_channel::tx::{COIN_SPEND_FEE, MAX_FUNDING_COINS};
use tallyfern_wire::chain::{Coin, is_commitment};
use tallyfern_wire::channel::SPLICE_FEE;

use crate::borrows::ScanCoinsHandler;
use crate::parts::chain::facts::Facts;
use crate::records::coins::{OwnCoin, Wish};
use crate::records::home::Home;

/// Anyone can send dust to an address, and every coin is part of each write.
const MAX_FOUND_COINS: usize = 512;
/// A close can pay dust too, so a wallet with fewer coins than this still counts it.
const DUST_PLACES: usize = 64;

impl ScanCoinsHandler<'_> {
    pub fn keep_coin(&mut self, own: OwnCoin) {
        let outpoint = own.coin.outpoint;
        if !self.unburied.is_young(outpoint)
            && self.funds.coins().all(|kept| kept.outpoint != outpoint)
        {
            self.funds.add_coin(own);
            self.chain.see_coins(None);
        }
    }

    pub fn drop_opening(&mut self) {
        for coin in self.funds.take_opening().into_iter().flat_map(|it| it.coins) {
            self.keep_coin(OwnCoin { coin, channel: None });
        }
    }

    pub fn keep_found_coins(&mut self, mut coins: Vec<Coin>) {
        // A payout's change confirms before its coins are known to be gone.
        if matches!(self.funds.wish, Some(Wish::PayOut(it)) if it.coins > 0) {
            return;
        }
        coins.sort_by_key(|coin| std::cmp::Reverse(coin.amount));
        let next_deposit = coins.iter().skip(MAX_FOUND_COINS).take(MAX_FUNDING_COINS);
        let worth = next_deposit.fold(0, |sum, coin| coin.amount.saturating_add(sum));
        self.funds.note_unlisted_coins(worth > 2 * SPLICE_FEE);
        for coin in coins.into_iter().take(MAX_FOUND_COINS) {
            self.keep_coin(OwnCoin { coin, channel: None });
        }
    }

    /// A new channel waits for a scan, so with short wakes it must not meet a fresh one in each.
    pub fn scan_for_silent_relays(&mut self) {
        if !self.recovery.unasked.is_empty()
            && !self.money().lacks_channel()
            && self.ownership.read_only().is_none()
        {
            self.recovery.scan_again();
        }
    }

    pub fn keep_payouts(&mut self, indexes: impl IntoIterator<Item = u32>, found: Vec<Vec<Coin>>) {
        for (index, coins) in indexes.into_iter().zip(found).filter(|(_, coins)| !coins.is_empty())
        {
            // Anybody can pay these keys, and a coin that is not worth spending would stay for good.
            for coin in coins {
                if coin.amount > COIN_SPEND_FEE || self.funds.coins.len() < DUST_PLACES {
                    self.keep_coin(OwnCoin { coin, channel: Some(index) });
                }
            }
            if self.channels.next_channel <= index {
                // Nobody has told the restore of a channel, but payers may be waiting for its next.
                let is_first_trace = self.channels.next_channel == 0 && self.funds.wish.is_none();
                if is_first_trace && self.recovery.generation > 0 {
                    self.funds.want_channel(true);
                }
                self.channels.use_indexes_below(index + 1);
            }
        }
    }

    pub fn on_scan(&mut self, page: Range<u32>, found: Vec<Vec<Coin>>, facts: Option<&Facts>) {
        // The answer that has the payouts may be the first to show their commitment.
        let is_closing = |home: &Home| {
            let spend = facts.and_then(|it| it.spends.get(&home.channel.terms().funding));
            home.phase.is_closing() || spend.is_some_and(|it| is_commitment(&it.tx))
        };
        // A close that the wallet knows whole finds its own payouts, and the books count them then.
        let is_followed = |index| {
            let mut homes = self.channels.homes().filter(|it| it.index == index);
            homes.any(|it| is_closing(it) && !it.is_restored() && !it.was_undone())
        };
        let (indexes, found): (Vec<_>, _) =
            page.clone().zip(found).filter(|&(index, _)| !is_followed(index)).unzip();
        self.keep_payouts(indexes, found);
        if !page.is_empty() && page == self.recovery.page_to_scan() {
            self.recovery.on_page_scanned(&page, self.channels.next_channel);
        }
    }
}
