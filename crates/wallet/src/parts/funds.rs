//! The money outside channels, and what the user has ordered done with the money.

use tallyfern_wire::Amount;
use tallyfern_wire::chain::Coin;
use tallyfern_wire::channel::SPLICE_FEE;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::pass::Allowance;

use crate::effects::Effects;
use crate::io::Event;
use crate::parts::stored::Stored;
use crate::records::coins::{OwnCoin, Payout, Wish};
use crate::records::orders::Opening;

const IN_DOUBT: &str = "a reorg has undone the coins of a withdrawal, which is still paid if they \
                        return. Look at its address before you order it anew";

pub(crate) type Funds = Stored<FundsRecord>;

pub(crate) struct FundsRecord {
    /// The channel that the user asked for, until one is final.
    pub opening: Option<Opening>,
    /// The user wants a channel, so the wallet opens another after a close.
    pub stays: bool,
    pub room: Amount,
    pub wish: Option<Wish>,
    pub coins: Vec<OwnCoin>,
    /// The last look at the address found more that is worth a deposit than `coins` may hold.
    pub has_unlisted_coins: bool,
    /// Of splices, and of closes that are no longer kept.
    pub past_fees: Amount,
    /// What its relay has last said of its pass.
    pub allowance: Option<Allowance>,
    /// The balance that its relay takes it to keep its sales within.
    pub sales_limit: Option<Amount>,
}

impl Funds {
    /// A payout that is signed spends no channel, and may still confirm.
    pub fn drop_channel_wish(&mut self) {
        self.edit().wish.take_if(|wish| !matches!(wish, Wish::PayOut(it) if it.coins > 0));
    }

    pub fn coins(&self) -> impl Iterator<Item = Coin> {
        self.coins.iter().map(|own| own.coin)
    }

    /// What the coins that pass `test` are worth, with those that a first channel is to take in.
    pub fn plain_money(&self, test: impl Fn(&OwnCoin) -> bool) -> Amount {
        let opening = self.opening.as_ref();
        let is_brought = |own: &OwnCoin| opening.is_some_and(|it| it.coins.contains(&own.coin));
        let others = self.coins.iter().filter(|own| !is_brought(own)).copied();
        let brought = opening.and_then(|it| {
            let coin = Coin { amount: it.balance, ..*it.coins.first()? };
            Some(OwnCoin { coin, channel: None })
        });
        OwnCoin::sum(&others.chain(brought).filter(test).collect::<Vec<_>>())
    }

    /// Those of a first opening too, largest first.
    pub fn plain_coins(&self) -> Vec<OwnCoin> {
        let brought = self.opening.iter().flat_map(|opening| &opening.coins);
        let brought = brought.map(|&coin| OwnCoin { coin, channel: None });
        let mut coins: Vec<_> = self.coins.iter().copied().chain(brought).collect();
        coins.sort_by_key(|own| (std::cmp::Reverse(own.coin.amount), own.coin.outpoint));
        coins.dedup_by_key(|own| own.coin.outpoint);
        coins
    }

    /// A lost coin may come back, even from under a rival, and the signed withdrawal with it.
    /// So that is neither cancelled nor made again from other coins.
    pub fn unsign_payout(&mut self, wish: Payout, effects: &mut Effects) {
        if wish.amount.is_some() {
            self.drop_wish();
            effects.doubt_withdrawal();
            return effects.emit(Event::Delayed(IN_DOUBT.into()));
        }
        self.take_wish(Wish::PayOut(Payout { coins: 0, ..wish }));
    }

    pub fn withdrawing(&self) -> Amount {
        match self.wish {
            Some(Wish::Withdraw { amount, .. }) => amount + SPLICE_FEE,
            Some(Wish::PayOut(payout)) => payout.amount.map_or(0, |amount| amount + SPLICE_FEE),
            _ => 0,
        }
    }

    /// A payout comes from plain coins, even beside an open channel.
    pub fn withdrawing_from_channel(&self) -> Amount {
        if self.is_paying_out() { 0 } else { self.withdrawing() }
    }

    pub fn is_paying_out(&self) -> bool {
        matches!(self.wish, Some(Wish::PayOut(_)))
    }

    pub fn drop_wish(&mut self) {
        self.edit().wish = None;
    }

    pub fn take_wish(&mut self, wish: Wish) {
        self.edit().wish = Some(wish);
    }

    /// Whether the wallet opens another channel after a close.
    pub fn want_channel(&mut self, stays: bool) {
        self.edit().stays = stays;
    }

    pub fn keep_allowance(&mut self, allowance: Allowance) {
        if self.allowance != Some(allowance) {
            self.edit().allowance = Some(allowance);
        }
    }

    pub fn keep_sales_limit(&mut self, limit: Amount) {
        if self.sales_limit != Some(limit) {
            self.edit().sales_limit = Some(limit);
        }
    }

    pub fn add_fees(&mut self, fees: Amount) {
        self.edit().past_fees += fees;
    }

    pub fn add_coin(&mut self, own: OwnCoin) {
        self.edit().coins.push(own);
    }

    pub fn note_unlisted_coins(&mut self, are_there: bool) {
        if self.has_unlisted_coins != are_there {
            self.edit().has_unlisted_coins = are_there;
        }
    }

    pub fn retain_coins(&mut self, is_kept: impl FnMut(&OwnCoin) -> bool) {
        self.edit().coins.retain(is_kept);
    }

    pub fn raise_room(&mut self, room: Amount) {
        self.edit().room = self.room.max(room);
    }

    pub fn leave(&mut self, to: VerifyKey) {
        let record = self.edit();
        (record.wish, record.stays) = (Some(Wish::Leave { to }), false);
    }

    /// Takes back a leave for which nothing is signed. A payout may be what cancels a funding, so it
    /// still goes, to the wallet's `own` address.
    pub fn stay(&mut self, own: VerifyKey, has_usable_channel: bool) {
        match self.wish {
            Some(Wish::Leave { .. }) if has_usable_channel => {
                let record = self.edit();
                (record.wish, record.stays) = (None, true);
            }
            Some(Wish::PayOut(all @ Payout { amount: None, coins: 0, .. })) => {
                self.edit().wish = Some(Wish::PayOut(Payout { to: own, ..all }));
            }
            _ => {}
        }
    }

    pub fn on_spliced(&mut self, fee: Amount, withdrawn: Amount) {
        self.add_fees(fee);
        self.edit().wish.take_if(|wish| withdrawn > 0 && matches!(wish, Wish::Withdraw { .. }));
    }

    pub fn begin_opening(&mut self, opening: Opening) {
        let record = self.edit();
        (record.room, record.opening) = (opening.room, Some(opening));
    }

    pub fn take_opening(&mut self) -> Option<Opening> {
        self.edit().opening.take()
    }

    /// Tells whether the opening had such a coin.
    pub fn drop_opening_with(&mut self, is_spent: impl Fn(&Coin) -> bool) -> bool {
        self.edit().opening.take_if(|opening| opening.coins.iter().any(is_spent)).is_some()
    }

    pub fn exchange_opening_coins(&mut self, is_spent: impl Fn(&Coin) -> bool, change: Vec<Coin>) {
        let Some(opening) = &mut self.edit().opening else { return };
        opening.coins.retain(|coin| !is_spent(coin));
        opening.coins.extend(change);
        opening.balance = opening.balance.min(opening.coins.iter().map(|it| it.amount).sum());
    }

    /// `coins` are all that the wallet has, with those of an opening.
    pub fn begin_payout(&mut self, wish: Payout, coins: Vec<OwnCoin>) {
        let record = self.edit();
        (record.coins, record.opening, record.wish) = (coins, None, Some(Wish::PayOut(wish)));
    }

    /// A channel has opened since the payout was ordered, so the money leaves through it.
    pub fn pay_out_from_channel(&mut self, wish: Payout) {
        let Payout { amount, to, .. } = wish;
        let record = self.edit();
        record.stays = amount.is_some();
        record.wish =
            Some(amount.map_or(Wish::Leave { to }, |amount| Wish::Withdraw { amount, to }));
    }

    /// Puts the `chosen` coins first, where `wish` counts them.
    pub fn choose_payout_coins(&mut self, wish: Payout, chosen: Vec<OwnCoin>) {
        let record = self.edit();
        record.coins.retain(|own| chosen.iter().all(|it| it.coin != own.coin));
        record.coins.splice(..0, chosen);
        record.wish = Some(Wish::PayOut(wish));
    }

    pub fn remove_coin(&mut self, at: usize) {
        self.edit().coins.remove(at);
    }
}
