//! Carrying out the plan. The relay opens trunks ahead of need, beside the old ones.

mod opening;
mod retiring;

use tallyfern_wire::RelayId;

use crate::borrows::FollowPlanHandler;
use crate::plan::{MAX_TRUNKS, Plan};

impl FollowPlanHandler<'_> {
    fn plan(&self) -> Plan {
        self.position().plan(self.liquidity)
    }

    /// Once a block, before the trunks and the coins are tended.
    pub fn plan_funds(&mut self) {
        let plan = self.plan();
        if plan.has_shortfall() {
            self.liquidity.note_shortage(self.chain.height());
        }
        self.liquidity.expect_funding(plan.largest_funding());
    }

    pub fn plan_for_new_waits(&mut self, relay: RelayId) {
        if self.peers.trunks_mut(relay).take_new_wait(self.chain.height())
            && self.position().peer(relay).has_urgent_wait()
        {
            self.plan_now();
        }
    }

    pub fn plan_for_new_top_ups(&mut self) {
        if self.liquidity.take_new_wait(self.chain.height()) {
            self.plan_now();
        }
    }

    /// Each step of gathering funds takes whole blocks, so none waits for the next block to begin.
    fn plan_now(&mut self) {
        self.plan_funds();
        self.settings.other_relays().for_each(|relay| self.plan_trunks(relay));
    }

    /// Once a block, and when a link comes up.
    pub fn plan_trunks(&mut self, relay: RelayId) {
        if self.peers.link_to(relay).is_none() {
            return;
        }
        self.drop_stalled_opening(relay);
        self.close_retired_trunks(relay);
        if !self.liquidity.is_short(self.chain.height()) && self.position().peer(relay).is_content()
        {
            return;
        }
        let mut plan = self.plan();
        for tag in plan.to_retire(relay) {
            self.retire(relay, tag, plan.is_pressed());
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
            || self.position().unclosed_trunks(relay).count() >= MAX_TRUNKS
            || self
                .position()
                .lasting_trunks(relay)
                .any(|(tag, ..)| self.channels.funding(&tag).is_some())
    }
}
