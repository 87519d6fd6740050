//! The chain's height, as towers have given it.

use tallyfern_wire::GroupId;

use crate::borrows::HeightsQuery;
use crate::parts::towers::heights::{Heights, Reckoning};
use crate::parts::towers::route::Route;
use crate::records::outgoing::OutgoingStage;

impl HeightsQuery<'_> {
    pub fn height(&self) -> Option<Heights> {
        self.towers.height.fresh(self.context.now_ms(), self.directory.block_ms)
    }

    /// For the steps that give nothing away, so that an idle phone need not ask first.
    pub fn reckoned_height(&self) -> Option<Reckoning> {
        let height = (!self.has_lost_towers()).then_some(&self.towers.height)?;
        height.reckoned(self.context.now_ms(), self.directory.block_ms)
    }

    /// Whether its height has grown old, and it has asked for another in vain.
    pub fn has_lost_towers(&self) -> bool {
        self.height().is_none() && self.towers.height.is_known() && self.towers.routing.is_lost()
    }

    /// Whether a payment is moving, or the phone has yet to hear from its towers.
    pub fn wants_height(&self) -> bool {
        !self.towers.height.is_known()
            || self.link.session().is_some_and(|session| !session.inbox.is_empty())
            || self.channels.channel().is_some_and(|channel| !channel.state().claims.is_empty())
            || self.outgoing.iter().any(|sent| sent.stage == OutgoingStage::Queued)
    }

    pub fn group_order(&self) -> Vec<GroupId> {
        self.directory.group_order(&self.channels.home().ticket.tag)
    }

    pub fn first_route(&self) -> Route {
        Route::first(&self.group_order(), |group| {
            self.silences.contains(group, self.context.now_ms())
        })
    }
}
