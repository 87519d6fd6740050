//! Carrying out the plan. The relay opens trunks ahead of need, beside the old ones.

mod opening;
mod position;
mod retiring;

use tallyfern_wire::RelayId;

use crate::borrows::PlanningHandler;
use crate::plan::MAX_TRUNKS;

impl PlanningHandler<'_> {
    /// Once a block, before the trunks and the coins are tended.
    pub fn plan_funds(&mut self) {
        let plan = self.plan();
        if plan.has_shortfall() {
            self.liquidity.note_shortage(self.chain.height());
        }
        self.liquidity.expect_funding(plan.largest_funding());
    }

    /// Once a block, and when a link comes up.
    pub fn plan_trunks(&mut self, relay: RelayId) {
        if self.peers.link_to(relay).is_none() {
            return;
        }
        self.drop_stalled_opening(relay);
        self.close_retired_trunks(relay);
        if !self.liquidity.is_short(self.chain.height()) && self.peer(relay).is_content() {
            return;
        }
        let mut plan = self.plan();
        for tag in plan.to_retire(relay) {
            self.retire(relay, tag);
            plan = self.plan();
        }
        if let Some(size) = plan.to_open(relay).filter(|_| !self.is_opening_trunk(relay))
            && self.peers.trunks_mut(relay).haggle().begin(self.chain.height())
        {
            self.ask_for_trunk(relay, size);
        }
    }

    fn is_opening_trunk(&self, relay: RelayId) -> bool {
        self.peers.opening(relay).is_under_way()
            || self.unclosed_trunks(relay).count() >= MAX_TRUNKS
            || self.lasting_trunks(relay).any(|(tag, ..)| self.channels.funding(&tag).is_some())
    }
}
