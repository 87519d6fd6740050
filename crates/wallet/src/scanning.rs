//! Finding a restored wallet's payouts on chain, at the key of every channel that it may have had.

use std::ops::Range;

use tallyfern_channel::tx::COIN_SPEND_FEE;
use tallyfern_wire::chain::Coin;
use tallyfern_wire::crypto::{SignKey, VerifyKey};

use crate::Wallet;
use crate::account::OwnCoin;
use crate::opening::payout_secret;

const PAGE_KEYS: u32 = 64;
/// Past the last index that a relay has named, in case one that knew more is gone.
const SPARE_KEYS: u32 = 32;
/// Likewise, for a look that the user has asked for, if no relay has named a channel.
const FAR_KEYS: u32 = 1024;
/// The first this many are looked at, and as many up to each named index. Only a lie leaves a gap.
const END_KEYS: u32 = 8192;
/// A close can pay dust too, so a wallet with fewer coins than this still counts it.
const DUST_PLACES: usize = 64;

impl Wallet {
    pub(crate) fn start_scan(&mut self) {
        let account = self.account.edit();
        (account.scans, account.scanned) = (true, 0);
    }

    /// An earlier phone can close its channel at any time, and a silent relay does not tell of it.
    pub(crate) fn scan_again(&mut self) {
        let account = &self.account;
        if account.generation > 0 && account.recovery.is_none() && !account.scans {
            self.start_scan();
        }
    }

    /// A new channel waits for a scan, so with short wakes it must not meet a fresh one in each.
    pub(crate) fn scan_for_silent_relays(&mut self) {
        if !self.account.unasked.is_empty() && !self.lacks_channel() && self.read_only().is_none() {
            self.scan_again();
        }
    }

    /// The channel indexes to look at next.
    pub(crate) fn page_to_scan(&self) -> Range<u32> {
        let first = self.account.scanned;
        first..first + if self.account.scans { PAGE_KEYS } else { 0 }
    }

    /// Each splice takes a key, and only a relay that is silent or gone may know how many there were.
    pub(crate) fn far_page(&self) -> Option<Range<u32>> {
        let (account, relays) = (&self.account, &self.setup.directory.relays);
        let is_any_unheard =
            !account.unasked.is_empty() || relays.iter().any(|it| it.status.has_ended());
        let is_lost = account.generation > 0 && !account.ended.iter().any(|it| it.has_had_backup);
        let first = account.next_channel;
        (account.scans && is_lost && is_any_unheard).then(|| first..first.saturating_add(FAR_KEYS))
    }

    pub(crate) fn payout_keys(&self, indexes: impl Iterator<Item = u32>) -> Vec<VerifyKey> {
        indexes.map(|index| SignKey::new(payout_secret(&self.setup.seed, index)).public()).collect()
    }

    pub(crate) fn keep_payouts(
        &mut self,
        indexes: impl IntoIterator<Item = u32>,
        found: Vec<Vec<Coin>>,
    ) {
        for (index, coins) in indexes.into_iter().zip(found).filter(|(_, coins)| !coins.is_empty())
        {
            // Anybody can pay these keys, and a coin that is not worth spending would stay for good.
            for coin in coins {
                if coin.amount > COIN_SPEND_FEE || self.account.coins.len() < DUST_PLACES {
                    self.keep_coin(OwnCoin { coin, channel: Some(index) });
                }
            }
            if self.account.next_channel <= index {
                self.account.edit().next_channel = index + 1;
            }
        }
    }

    pub(crate) fn on_scan(&mut self, page: Range<u32>, found: Vec<Vec<Coin>>) {
        // A close that the wallet knows whole finds its own payouts, and the books count them then.
        let is_followed = |index| {
            let mut homes = self.account.homes().filter(|it| it.index == index);
            homes.any(|it| it.phase.is_closing() && !it.is_restored() && !it.was_undone())
        };
        let (indexes, found): (Vec<_>, _) =
            page.clone().zip(found).filter(|&(index, _)| !is_followed(index)).unzip();
        self.keep_payouts(indexes, found);
        if !page.is_empty() && page == self.page_to_scan() {
            let account = self.account.edit();
            let ends =
                account.named_indexes.values().map(|it| it + 1).chain([account.next_channel]);
            let next_end = ends.filter(|end| page.end < end + SPARE_KEYS).min();
            let last_ones = next_end.map_or(0, |end| end.saturating_sub(END_KEYS));
            account.scanned = if page.end < END_KEYS { page.end } else { page.end.max(last_ones) };
            account.scans = next_end.is_some();
        }
    }
}
