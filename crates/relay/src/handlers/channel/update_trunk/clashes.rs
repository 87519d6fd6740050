//! Two payments with one hash that cross between two relays. A trunk carries one of them at a time.

use tallyfern_wire::channel::Changes;
use tallyfern_wire::{RelayId, Tag};

use crate::borrows::UpdateTrunkHandler;

impl UpdateTrunkHandler<'_> {
    /// After an update. The host drops a wish whose hash the other side has used first, so that
    /// payment is held again, and its next release finds another trunk.
    pub(super) fn yield_to_namesakes(&mut self, relay: RelayId, tag: Tag, changes: &Changes) {
        let locks = changes.added.iter().map(|it| (it.offered_by, it.hash));
        for (side, hash) in locks.chain(changes.repaid.iter().map(|it| (it.by, it.hash))) {
            if side != self.settings.own_side(relay)
                && self.peers.trunks(relay)[&tag].has_offered(&hash)
                && !self.channels.has_own_lock(&tag, &hash)
            {
                self.decide_payment().call_attempt_off(relay, hash);
                self.decide_payment().on_own_lock_gone(relay, hash);
            }
        }
    }
}
