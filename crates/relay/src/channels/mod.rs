//! The relay's channels, with phones and with other relays.

mod record;
mod table;

use tallyfern_channel::Channel;
use tallyfern_wire::{PhoneId, Tag};

pub(crate) use self::record::{ChannelRecord, Party, Phase};
pub(crate) use self::table::Channels;
use crate::Relay;

impl Relay {
    pub(crate) fn open_channel(&self, tag: &Tag) -> Option<&Channel> {
        self.channels.get(tag).filter(|record| record.is_open()).map(|record| &*record.channel)
    }

    /// `None` for a trunk.
    pub(crate) fn phone_of(&self, tag: &Tag) -> Option<PhoneId> {
        self.channels.get(tag)?.phone()
    }

    pub(crate) fn seen_channel(&self, tag: &Tag) -> &ChannelRecord {
        self.channels.get(tag).expect("the caller has seen the channel")
    }

    /// Sets going what the channel's phase calls for.
    pub(crate) fn take_up_channel(&mut self, tag: Tag) {
        let record = self.seen_channel(&tag);
        let has_claims = record.has_claims();
        if let Party::Relay(relay) = record.party {
            self.peer(relay).trunks.add(tag);
        }
        if has_claims {
            self.watch_claim_deadline(tag);
        }
        self.take_up_funding(tag);
        self.take_up_replaced(tag);
        self.take_up_close(tag);
    }

    /// Gives the channel's other party.
    pub(crate) fn enter_phase(&mut self, tag: Tag, phase: Phase) -> Party {
        let party = self.channels.set_phase(tag, phase).party;
        self.take_up_channel(tag);
        party
    }

    pub(crate) fn delete_channel(&mut self, tag: Tag) {
        let party = self.channels.remove(tag).party;
        self.loans.losses.forget_close(&tag);
        self.towers.allowances.forget(&tag);
        self.count_loan(party);
        if let Party::Relay(relay) = party {
            self.peer(relay).trunks.remove(&tag);
        }
    }
}
