//! How much more money the wallet's pass lets in. Its relay decides, and the wallet only avoids asking in vain.

use tallyfern_wire::Amount;
use tallyfern_wire::pass::Barrier;

use crate::borrows::MoneyQuery;
use crate::records::coins::{OwnCoin, largest};

impl MoneyQuery<'_> {
    /// `None` if no limit is known. It is negative while the wallet has more than its limit.
    fn room_for_money(&self) -> Option<i128> {
        let allowance = self.funds.allowance?;
        let tier = self.directory.tier_of(allowance.pass)?;
        let own = self.channels.usable_home().map_or(0, |home| {
            let state = home.channel.state();
            let claims = state.claims.iter().map(|it| it.amount);
            state.balances.guest
                + state.locks.iter().map(|it| it.amount).chain(claims).sum::<Amount>()
        });
        let room = i128::from(tier.balance) - i128::from(own) - i128::from(allowance.besides);
        Some(if allowance.pass.is_suspended { 0 } else { room })
    }

    /// Those of `coins` that fit. The others stay plain coins, until they fit or are withdrawn.
    pub fn within_limit(&self, coins: Vec<OwnCoin>) -> Vec<OwnCoin> {
        self.fitting(coins, self.funds.withdrawing())
    }

    /// What a withdrawal of `needed` can draw from coins that are over the limit without it.
    pub fn freed_by(&self, needed: Amount) -> Amount {
        let sum = |leaving| OwnCoin::sum(&self.fitting(largest(&self.funds.coins), leaving));
        sum(needed).saturating_sub(sum(0))
    }

    fn fitting(&self, mut coins: Vec<OwnCoin>, leaving: Amount) -> Vec<OwnCoin> {
        let Some(room) = coins.first().and_then(|_| self.room_for_money()) else { return coins };
        // A splice that adds nothing to the balance is always allowed.
        let mut room = room.max(0) as u128 + u128::from(leaving);
        coins.retain(|it| room.checked_sub(it.coin.amount.into()).map(|it| room = it).is_some());
        coins
    }

    /// For notes that are worth `amount`, with all else that has been accepted and not yet claimed.
    pub fn check_sale(&self, amount: Amount) -> Result<(), Barrier> {
        match self.room_for_money() {
            Some(room) if room < amount.into() => {
                let is_suspended = self.funds.allowance.is_some_and(|it| it.pass.is_suspended);
                Err(if is_suspended { Barrier::Suspended } else { Barrier::Balance })
            }
            _ => Ok(()),
        }
    }
}
