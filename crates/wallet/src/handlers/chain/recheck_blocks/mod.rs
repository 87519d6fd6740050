//! R22: looking again at all that is less than 100 blocks deep, beside the session.

mod coins;
mod lines;

use tallyfern_chain::Anchor;
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::deadlines::BURIED_BLOCKS;

use crate::borrows::RecheckBlocksHandler;
use crate::io::Event;
use crate::parts::chain::facts::Facts;
use crate::parts::chain::recent::Role;
use crate::parts::chain::unburied::PATIENCE_BLOCKS;
use crate::records::home::funding_txid;

const UNDONE: &str = "a reorg has undone the channel's funding. Payments wait until it is back";

impl RecheckBlocksHandler<'_> {
    /// Comes before all else that is made of `facts`.
    pub fn recheck(&mut self, facts: &Facts, anchor: Option<Anchor>) {
        anchor.into_iter().for_each(|it| self.unburied.set_anchor(it));
        self.note_young_coins(facts);
        let was_unfunded = self.reorgs().is_unfunded();
        let mut recent = self.unburied.recent.clone();
        for funding in self.channels.homes().map(|home| home.channel.terms().funding) {
            if facts.status(&funding) == Some(&OutputStatus::Unknown) {
                recent.miss_funding(funding.txid, facts.tip);
            }
        }
        let is_ending =
            |txid| self.channels.homes().any(|it| funding_txid(it) == txid && !it.is_usable());
        let patience = |txid| PATIENCE_BLOCKS + if is_ending(txid) { 0 } else { BURIED_BLOCKS };
        let upset = recent.recheck(facts, patience);
        let before = self.unburied.set_recent(recent);
        upset.into_iter().for_each(|line| self.channels.follow_close_again(line));
        self.follow_fundings(&before);
        if self.unburied.has_absent() && before != self.unburied.recent {
            self.chain.outdate();
        }
        self.drop_void_opening(facts);
        self.recheck_coins(facts);
        let own: Vec<_> = self.unburied.coins.iter().map(|it| it.own.coin.outpoint).collect();
        self.unburied.note_spends(Role::Plain, &own, facts);
        if self.reorgs().is_unfunded() && !was_unfunded && self.channels.usable_home().is_some() {
            self.effects.emit(Event::Delayed(UNDONE.into()));
        }
    }

    /// Comes after all else.
    pub fn forget_buried(&mut self, facts: &Facts) {
        self.note_young_coins(facts);
        let mut recent = self.unburied.recent.clone();
        // What was noted while the query was under way has not been looked at again.
        if recent.to_ask().all(|outpoint| facts.status(&outpoint).is_some()) {
            recent.bury(facts.tip, &self.unamended_fundings());
            let before = self.unburied.set_recent(recent);
            self.unburied.forget_spare_homes(&before);
        }
    }
}
