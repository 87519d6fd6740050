//! The record of one channel, with a phone or with another relay.

use serde::{Deserialize, Serialize};
use tallyfern_channel::Channel;
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{Amount, Height, PhoneId, RelayId, Tag};

use crate::Relay;
use crate::closing::Close;
use crate::funding::Unconfirmed;

#[derive(Serialize, Deserialize)]
pub(crate) struct ChannelRecord {
    pub party: Party,
    pub channel: Box<Channel>,
    pub phase: Phase,
    pub signed_at: Height,
    /// The host's balance in state 0.
    pub first_room: Amount,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Party {
    Phone {
        id: PhoneId,
        ticket: Ticket,
        /// By which the phone's words give its key.
        index: u32,
        /// Keeps the stored layout. Before 0.3.0 it salted the phone's revocation seed.
        unused: [u8; 16],
    },
    Relay(RelayId),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Phase {
    Funding(Box<Unconfirmed>),
    Open,
    /// It updates no more until a splice of it is final, or none can be (R12).
    Splicing,
    /// Its splice is final. It is kept to revoke its last state, and to punish after a reorg.
    Replaced {
        phone_has_left: bool,
    },
    /// From here on only the chain decides its claim and trunk locks (R3).
    Closing(Box<Close>),
}

impl ChannelRecord {
    pub fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open)
    }

    pub fn has_claims(&self) -> bool {
        self.channel.live_states().any(|live| !live.state.claims.is_empty())
    }

    /// Whether no height or transaction matters to it, but the spend of its funding.
    pub fn is_resting(&self) -> bool {
        self.is_open() && !self.has_claims()
    }

    /// Open, or still expected to open.
    pub fn is_alive(&self) -> bool {
        match &self.phase {
            Phase::Funding(funding) => !funding.abandoned,
            Phase::Open => true,
            Phase::Splicing | Phase::Replaced { .. } | Phase::Closing(_) => false,
        }
    }
}

impl Relay {
    pub(crate) fn open_channel(&self, tag: &Tag) -> Option<&Channel> {
        self.channels.get(tag).filter(|record| record.is_open()).map(|record| &*record.channel)
    }

    /// `None` for a trunk.
    pub(crate) fn phone_of(&self, tag: &Tag) -> Option<PhoneId> {
        match self.channels.get(tag)?.party {
            Party::Phone { id, .. } => Some(id),
            Party::Relay(_) => None,
        }
    }

    pub(crate) fn edit_channel(&mut self, tag: &Tag) -> &mut ChannelRecord {
        self.channels.edit(tag).expect("the caller has seen the channel")
    }

    pub(crate) fn index_channel(&mut self, tag: Tag) {
        let record = self.channels.get(&tag).expect("it is in the table");
        self.chain.watched.insert((record.channel.terms().funding, tag));
        let has_claims = record.has_claims();
        match (record.party, &record.phase) {
            (Party::Phone { id, .. }, Phase::Open | Phase::Splicing) => {
                self.account(id).channel = Some(tag)
            }
            (Party::Phone { id, .. }, Phase::Closing(_)) => {
                _ = self.account(id).closing.insert(tag)
            }
            (Party::Phone { .. }, _) => {}
            (Party::Relay(relay), _) => drop(self.peer(relay).trunks.entry(tag).or_default()),
        }
        if has_claims {
            self.watch_claim_deadline(tag);
        }
        self.index_funding(tag);
        self.index_replaced(tag);
        self.index_close(tag);
    }

    /// The channel takes no more payments, so its phone may open another.
    pub(crate) fn retire_channel(&mut self, tag: Tag) {
        let party = self.channels.get(&tag).expect("the caller has seen the channel").party;
        if let Party::Phone { id, .. } = party {
            self.account(id).channel.take_if(|current| *current == tag);
            self.count_loan(party);
        }
    }

    pub(crate) fn delete_channel(&mut self, tag: Tag) {
        self.retire_channel(tag);
        let record = self.channels.remove(&tag).expect("the caller has seen the channel");
        self.chain.watched.remove(&(record.channel.terms().funding, tag));
        match record.party {
            Party::Phone { id, .. } => drop(self.account(id).closing.remove(&tag)),
            Party::Relay(relay) => drop(self.peer(relay).trunks.remove(&tag)),
        }
    }
}
