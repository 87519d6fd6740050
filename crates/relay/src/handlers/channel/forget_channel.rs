//! Forgetting a channel that no reorg can bring back.

use tallyfern_wire::Tag;

use crate::borrows::ForgetChannelHandler;
use crate::parts::channels::Party;

impl ForgetChannelHandler<'_> {
    pub fn delete_channel(&mut self, tag: Tag) {
        let party = self.channels.remove(tag).party;
        self.loans.losses_mut().forget_close(&tag);
        self.towers.forget_channel(&tag);
        self.loans.recount(party, self.channels, self.recent);
        if let Party::Relay(relay) = party {
            self.peers.remove_trunk(relay, &tag);
        }
    }

    pub fn on_replaced_due(&mut self, tag: Tag) {
        if self.channels.is_replaced(&tag) {
            self.delete_channel(tag);
        }
    }
}
