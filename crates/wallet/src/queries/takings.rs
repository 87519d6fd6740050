//! What an order has had, and what a close could still bring it.

use tallyfern_wire::PaymentHash;
use tallyfern_wire::deadlines::is_final;
use tallyfern_wire::sale::Bill;

use crate::borrows::TakingsQuery;
use crate::parts::payee::contests::Takings;
use crate::records::doubt::Doubt;
use crate::records::home::Home;
use crate::records::incoming::Incoming;

impl TakingsQuery<'_> {
    pub fn of(&self, bill: &Bill, payments: impl IntoIterator<Item = Incoming>) -> Takings {
        let released = Vec::from_iter(self.accepted.released_for(bill));
        let mut locked = released.clone();
        locked.retain(|it| self.channels.homes().any(|home| self.may_open(home, &it.hash)));
        let is_silent =
            self.diary.doubts(false).iter().any(|it| matches!(it, Doubt::SilentRelay(_)));
        Takings::of(bill, payments, self.accepted.iter(), (released, locked), is_silent)
    }

    /// A close opens all of a state's locks or none, so it cannot leave a second payment out.
    fn may_open(&self, home: &Home, hash: &PaymentHash) -> bool {
        let ending = home.report().and_then(|it| it.ending).zip(self.chain.covered_tip());
        let is_decided = home.is_closed()
            || (ending.is_some_and(|(ending, tip)| is_final(ending.height, tip))
                && !self.unopened.lacks_locked_letters(home.line));
        let mut states = home.unheard.iter().map(|it| it.live()).chain(home.channel.live_states());
        !is_decided && states.any(|live| live.state.claimed_hashes().any(|it| it == hash))
    }
}
