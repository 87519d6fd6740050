//! What reorgs have undone, and what the wallet is owed for it (R22).

use tallyfern_channel::LiveState;
use tallyfern_wire::chain::Coin;
use tallyfern_wire::{Amount, channel};

use crate::borrows::ReorgsQuery;
use crate::records::home::{Home, funding_txid};

impl<'a> ReorgsQuery<'a> {
    /// A reorg takes payouts off a close's report until they are final again, though the wallet
    /// still counts them: as coins, or in the channel that they went into.
    pub fn unlisted_payouts(&self, home: &Home, listed: &[channel::Coin]) -> Amount {
        let (coins, recent) = (&self.unburied.coins, &self.unburied.recent);
        let is_unlisted = |coin: &Coin| {
            let is_payout =
                |inputs: Vec<_>| !inputs.into_iter().any(|it| self.unburied.is_young(it));
            listed.iter().all(|it| it.outpoint != coin.outpoint)
                && recent.inputs_in_close(coin.outpoint.txid, home.line).is_some_and(is_payout)
                && (recent.has_moved_on(coin.outpoint) || self.funds.coins().any(|it| it == *coin))
        };
        let is_read_again = home.was_undone() && !home.is_closed();
        let own = coins.iter().filter(|it| is_read_again && it.own.channel == Some(home.index));
        own.map(|it| it.own.coin).filter(is_unlisted).map(|it| it.amount).sum()
    }

    pub fn void_homes(&self) -> impl Iterator<Item = &'a Home> + use<'a> {
        let all = self.channels.homes().chain(&self.unburied.spare_homes);
        let unburied = self.unburied;
        all.filter(move |home| unburied.is_void(home))
    }

    /// The least that the relay still owes for a void channel.
    pub fn unpaid_amends(&self, home: &Home) -> Amount {
        let kept = |LiveState { state, .. }: &LiveState| {
            state.balances.host + state.claims.iter().map(|claim| claim.amount).sum::<Amount>()
        };
        let most_kept = home.channel.live_states().map(kept).max().unwrap_or(0);
        let room = self.unburied.recent.first_room(funding_txid(home)).unwrap_or(0);
        let buried =
            self.funds.coins.iter().filter(|own| !self.unburied.is_young(own.coin.outpoint));
        let coins = self.unburied.coins_on_chain().chain(buried.copied());
        let paid = coins.filter(|own| own.channel == Some(home.index));
        room.saturating_sub(most_kept).saturating_sub(paid.map(|own| own.coin.amount).sum())
    }

    pub fn is_unfunded(&self) -> bool {
        self.channels.home.as_ref().is_some_and(|home| self.unburied.is_unfunded(home))
    }
}
