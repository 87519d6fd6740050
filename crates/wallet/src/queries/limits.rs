//! How much more money the wallet's pass lets in. Its relay decides, and the wallet only avoids asking in vain.

use tallyfern_wire::Amount;
use tallyfern_wire::channel::SPLICE_FEE;
use tallyfern_wire::pass::Barrier;

use crate::borrows::MoneyQuery;
use crate::records::coins::OwnCoin;

/// Less is not worth a deposit or a withdrawal of its own.
const LEAST_PART: Amount = 2 * SPLICE_FEE + 1;

impl MoneyQuery<'_> {
    /// `None` if no limit is known. It is negative while the wallet has more than its limit.
    fn room_for_money(&self) -> Option<i128> {
        let allowance = self.funds.allowance?;
        let tier = self.directory.tier_of(allowance.pass)?;
        Some(if allowance.pass.is_suspended { 0 } else { self.room_within(tier.balance) })
    }

    fn room_within(&self, limit: Amount) -> i128 {
        let own = self.channels.usable_home().map_or(0, |home| {
            let state = home.channel.state();
            let claims = state.claims.iter().map(|it| it.amount);
            state.balances.guest
                + state.locks.iter().map(|it| it.amount).chain(claims).sum::<Amount>()
        });
        let besides = self.funds.allowance.map_or(0, |it| it.besides);
        i128::from(limit) - i128::from(own) - i128::from(besides)
    }

    /// Those of `coins` that fit, and one more if a part of it does. The others stay plain coins, until
    /// they fit or are withdrawn.
    pub fn within_limit(&self, coins: Vec<OwnCoin>) -> Vec<OwnCoin> {
        let Some(room) = coins.first().and_then(|_| self.room_for_money()) else { return coins };
        // A funding has one output for the phone beside the channel, and a withdrawal takes that.
        let leaving = self.funds.withdrawing_from_channel();
        if leaving > 0 {
            let had = self.channels.usable_home().map_or(0, |it| it.channel.state().balances.guest);
            let fitting = self.whole_coins(&coins, leaving);
            // A splice that cannot pay the withdrawal leaves it out, and so has no room from it.
            let pays = had + OwnCoin::sum(&fitting) >= leaving + self.held_back();
            return if pays { fitting } else { self.whole_coins(&coins, 0) };
        }
        let mut fitting = self.whole_coins(&coins, 0);
        if room - i128::from(OwnCoin::sum(&fitting)) >= self.least_part().into() {
            let mut others =
                coins.into_iter().filter(|it| fitting.iter().all(|own| own.coin != it.coin));
            let part = others.find(|it| it.coin.amount >= 2 * LEAST_PART);
            fitting.extend(part);
        }
        fitting
    }

    /// Those that fit whole into a splice that takes `leaving` out. It may always keep the balance as it is.
    pub fn whole_coins(&self, coins: &[OwnCoin], leaving: Amount) -> Vec<OwnCoin> {
        let Some(room) = self.room_for_money() else { return coins.to_vec() };
        let mut room = room.max(0) as u128 + u128::from(leaving);
        let fits =
            |it: &OwnCoin| room.checked_sub(it.coin.amount.into()).map(|it| room = it).is_some();
        coins.iter().copied().filter(fits).collect()
    }

    /// A new channel takes it in for nothing. A splice has a fee, which no small payment may bring about.
    fn least_part(&self) -> Amount {
        let tier = self.funds.allowance.and_then(|it| self.directory.tier_of(it.pass));
        let limit = tier.filter(|_| self.channels.home.is_some()).map_or(0, |it| it.balance);
        LEAST_PART.max(limit / 2)
    }

    /// What comes back as change, if a funding takes in these coins from [`Self::within_limit`].
    pub fn change_from(&self, coins: &[OwnCoin]) -> Amount {
        let room = self.room_for_money().filter(|_| self.funds.withdrawing_from_channel() == 0);
        let over = room.map_or(0, |it| i128::from(OwnCoin::sum(coins)) - it.max(0));
        if over > 0 { LEAST_PART.max(over as Amount) } else { 0 }
    }

    /// Whether some of the wallet's coins stay out of its channel only because of the pass.
    pub fn has_coins_over_limit(&self) -> bool {
        let fitting = self.within_limit(self.funds.coins.clone());
        fitting.len() < self.funds.coins.len() || self.change_from(&fitting) > 0
    }

    /// Whether a relay has told it, if any can have one for it.
    pub fn knows_limit_of_sales(&self) -> bool {
        let is_lifted = self.funds.sales_limit.is_some() && self.directory.pass_rules().is_none();
        self.funds.allowance.is_some() || is_lifted || !self.directory.has_tiers()
    }

    /// For notes that are worth `amount`, with all else that has been accepted and not yet claimed.
    pub fn check_sale(&self, amount: Amount) -> Result<(), Barrier> {
        // Its relay cannot know of a directory that it has taken from elsewhere.
        let told = self.funds.sales_limit.map(|it| self.room_within(it));
        match told.into_iter().chain(self.room_for_money()).min() {
            Some(room) if room < amount.into() => {
                let is_suspended = self.funds.allowance.is_some_and(|it| it.pass.is_suspended);
                Err(if is_suspended { Barrier::Suspended } else { Barrier::Balance })
            }
            _ => Ok(()),
        }
    }
}
