//! How much of a channel is the relay's own money.

use tallyfern_admin::Money;
use tallyfern_wire::channel::Side;

use super::record::ChannelRecord;

impl ChannelRecord {
    /// Its balance, its reserve and the locks that it has offered, in the last finished state.
    pub fn share(&self) -> Money {
        self.stake(self.channel.side()) + self.own_reserve()
    }

    /// The same in state 0.
    pub fn first_share(&self) -> Money {
        let hosts = Money::from(self.first_room) + self.reserve();
        if self.channel.side() == Side::Host { hosts } else { self.capacity() - hosts }
    }

    pub fn own_reserve(&self) -> Money {
        if self.channel.side() == Side::Host { self.reserve() } else { 0 }
    }

    pub fn capacity(&self) -> Money {
        self.channel.terms().capacity.into()
    }

    fn reserve(&self) -> Money {
        self.capacity() - self.stake(Side::Host) - self.stake(Side::Guest)
    }

    fn stake(&self, side: Side) -> Money {
        let state = self.channel.state();
        let locks = state.locks.iter().filter(|it| it.offered_by == side).map(|it| it.amount);
        let claims = state.claims.iter().filter(|_| side == Side::Host).map(|it| it.amount);
        locks.chain(claims).chain([state.balances[side]]).map(Money::from).sum()
    }
}
