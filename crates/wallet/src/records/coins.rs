//! The wallet's plain coins, and what the user wishes done with the money.

use serde::{Deserialize, Serialize};
use tallyfern_channel::tx::{MAX_FUNDING_COINS, payout_fee};
use tallyfern_wire::chain::Coin;
use tallyfern_wire::crypto::{Secret, VerifyKey};
use tallyfern_wire::limits::MAX_AMOUNT;
use tallyfern_wire::{Amount, upgrade};

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Wish {
    Withdraw { amount: Amount, to: VerifyKey },
    Leave { to: VerifyKey },
    Close,
    PayOut(Payout),
}

/// A withdrawal from plain coins.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Payout {
    /// `None` for all that there is.
    pub amount: Option<Amount>,
    pub to: VerifyKey,
    /// It spends this many of the account's first coins. 0 until they are chosen.
    pub coins: u8,
    /// So much of those coins may have to go back to a payer, and stays with the wallet.
    #[serde(with = "upgrade::added_since_0_7")]
    pub keeps: Amount,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct OwnCoin {
    pub coin: Coin,
    /// The index of the channel that paid it out. `None` for the seed's coin key.
    pub channel: Option<u32>,
}

impl OwnCoin {
    pub fn sum(coins: &[OwnCoin]) -> Amount {
        coins.iter().fold(0, |sum, own| own.coin.amount.saturating_add(sum)).min(MAX_AMOUNT)
    }
}

impl Payout {
    pub fn fee(&self, coins: &[OwnCoin]) -> Amount {
        let part = self.amount.or((self.keeps > 0).then_some(self.keeps));
        payout_fee(coins.len(), OwnCoin::sum(coins), part)
    }

    /// What it pays from these coins. `None` for all of them.
    pub fn paid_from(&self, coins: &[OwnCoin]) -> Option<Amount> {
        let rest = || OwnCoin::sum(coins).saturating_sub(self.fee(coins) + self.keeps);
        self.amount.or_else(|| (self.keeps > 0).then(rest))
    }

    pub fn is_unsigned_withdrawal(&self) -> bool {
        self.amount.is_some() && self.coins == 0
    }

    pub fn needs(&self, coins: &[OwnCoin]) -> Amount {
        self.amount.unwrap_or(1).saturating_add(self.fee(coins) + self.keeps)
    }

    pub fn is_covered_by(&self, coins: &[OwnCoin]) -> bool {
        OwnCoin::sum(coins) >= self.needs(coins)
    }
}

pub(crate) fn largest(coins: &[OwnCoin]) -> Vec<OwnCoin> {
    let mut coins = coins.to_vec();
    coins.sort_by_key(|own| std::cmp::Reverse(own.coin.amount));
    coins.truncate(MAX_FUNDING_COINS);
    coins
}

/// What a close pays is found from the seed alone.
pub(crate) fn payout_secret(seed: &Secret, index: u32) -> Secret {
    seed.derive("channel payout key", &[&index.to_le_bytes()])
}

pub(crate) const OVERTAKEN: &str =
    "the withdrawal is cancelled, as it waits for the watchtowers and the wallet is leaving";
