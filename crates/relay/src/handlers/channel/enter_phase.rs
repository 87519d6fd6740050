//! Moving a channel into a phase, and setting going what that phase calls for.

use tallyfern_wire::deadlines::BURIED_BLOCKS;
use tallyfern_wire::{Height, PhoneId, Tag};

use crate::borrows::EnterPhaseHandler;
use crate::effects::Due;
use crate::parts::channels::{ChannelRecord, Party, Phase};

impl EnterPhaseHandler<'_> {
    /// Sets going what the channel's phase calls for.
    pub fn take_up_channel(&mut self, tag: Tag) {
        let record = self.channels.seen(&tag);
        let has_claims = record.has_claims();
        if let Party::Relay(relay) = record.party {
            self.peers.trunks_mut(relay).add(tag);
        }
        if has_claims {
            self.watch_claims().watch_claim_deadline(tag);
        }
        self.take_up_funding(tag);
        self.take_up_replaced(tag);
        self.take_up_close(tag);
    }

    /// Gives the channel's other party.
    pub fn enter_phase(&mut self, tag: Tag, phase: Phase) -> Party {
        let party = self.channels.set_phase(tag, phase).party;
        self.take_up_channel(tag);
        party
    }

    fn take_up_close(&mut self, tag: Tag) {
        if self.channels.close(&tag).is_some() {
            self.closes.resolve_again(tag, self.channels);
            self.closes.set_followed(tag, true, self.channels);
        }
    }

    fn take_up_funding(&mut self, tag: Tag) {
        let Some(funding) = self.channels.get(&tag).and_then(ChannelRecord::funding) else {
            return;
        };
        if !funding.abandoned {
            funding.inputs().iter().for_each(|&input| self.utxos.reserve(input));
        }
        self.effects.watch((self.chain.height() + 1, Due::Funding(tag)));
    }

    /// The phone needs nothing more of its spliced channels that were signed by this height.
    pub fn leave_replaced(&mut self, phone: PhoneId, signed_by: Height) {
        let is_old = |tag: &Tag| self.channels.seen(tag).signed_at <= signed_by;
        for old in self.channels.replaced(phone).filter(is_old).collect::<Vec<_>>() {
            self.enter_phase(old, Phase::Replaced { phone_has_left: true });
        }
    }

    fn take_up_replaced(&mut self, tag: Tag) {
        if let Phase::Replaced { phone_has_left: true } = self.channels.seen(&tag).phase {
            self.effects.watch((self.chain.height() + BURIED_BLOCKS, Due::Replaced(tag)));
        }
    }
}
