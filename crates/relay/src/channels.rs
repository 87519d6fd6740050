//! The record of one channel, with a phone or with another relay.

use serde::{Deserialize, Serialize};
use tallyfern_channel::Channel;
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{PhoneId, RelayId, Tag};

use crate::Relay;
use crate::closing::Close;
use crate::funding::Unconfirmed;

#[derive(Serialize, Deserialize)]
pub(crate) struct ChannelRecord {
    pub party: Party,
    pub channel: Box<Channel>,
    pub phase: Phase,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Party {
    Phone { id: PhoneId, ticket: Ticket },
    Relay(RelayId),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Phase {
    Funding(Box<Unconfirmed>),
    Open,
    /// From here on only the chain decides its claim and trunk locks (R3).
    Closing(Box<Close>),
}

impl ChannelRecord {
    pub fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open)
    }

    /// Open, or still expected to open.
    pub fn is_alive(&self) -> bool {
        match &self.phase {
            Phase::Funding(funding) => !funding.abandoned,
            Phase::Open => true,
            Phase::Closing(_) => false,
        }
    }
}

impl Relay {
    pub(crate) fn open_channel(&self, tag: &Tag) -> Option<&Channel> {
        self.channels.get(tag).filter(|record| record.is_open()).map(|record| &*record.channel)
    }

    pub(crate) fn edit_channel(&mut self, tag: &Tag) -> &mut ChannelRecord {
        self.channels.edit(tag).expect("the caller has seen the channel")
    }

    pub(crate) fn index_channel(&mut self, tag: Tag) {
        let record = self.channels.get(&tag).expect("it is in the table");
        self.chain.watched.insert((record.channel.terms().funding, tag));
        let has_claims = record.channel.live_states().any(|live| !live.state.claims.is_empty());
        match (record.party, record.is_alive()) {
            (Party::Phone { id, .. }, true) => self.account(id).channel = Some(tag),
            (Party::Phone { .. }, false) => {}
            (Party::Relay(relay), _) => drop(self.peer(relay).trunks.entry(tag).or_default()),
        }
        if has_claims {
            self.watch_claim_deadline(tag);
        }
        self.index_funding(tag);
        self.index_close(tag);
    }

    /// The channel takes no more payments, so its phone may open another.
    pub(crate) fn retire_channel(&mut self, tag: Tag) {
        let party = self.channels.get(&tag).expect("the caller has seen the channel").party;
        if let Party::Phone { id, .. } = party {
            self.account(id).channel.take_if(|current| *current == tag);
        }
    }

    pub(crate) fn delete_channel(&mut self, tag: Tag) {
        self.retire_channel(tag);
        let record = self.channels.remove(&tag).expect("the caller has seen the channel");
        self.chain.watched.remove(&(record.channel.terms().funding, tag));
        if let Party::Relay(relay) = record.party {
            self.peer(relay).trunks.remove(&tag);
        }
    }
}
