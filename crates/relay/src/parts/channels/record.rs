//! The record of one channel, with a phone or with another relay.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tallyfern_channel::{Channel, LiveState};
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::upgrade::{self, Dropped};
use tallyfern_wire::{Amount, Height, PhoneId, RelayId};

use super::close::Close;
use super::funding::Unconfirmed;
use crate::parts::towers::GrantRound;

/// All may read it, and only `Channels` can change it.
#[derive(Serialize, Deserialize)]
pub(crate) struct ChannelRecord {
    pub party: Party,
    /// Shared with the threads that sign for it.
    #[serde(serialize_with = "write_shared", deserialize_with = "read_shared")]
    pub channel: Arc<Channel>,
    pub phase: Phase,
    pub signed_at: Height,
    /// The host's balance in state 0.
    pub first_room: Amount,
    /// Towers have kept room for it, or for the channel that it was spliced from.
    #[serde(with = "upgrade::added_since_0_7")]
    pub has_had_grant: bool,
    /// Its splice took coins of the phone's in, for no fee.
    #[serde(with = "upgrade::added_since_0_7")]
    pub is_free_deposit: bool,
    /// When its grants last went out: that for its records, and that for its diary.
    #[serde(with = "upgrade::added_since_0_8")]
    pub grant_rounds: [Option<GrantRound>; 2],
}

fn write_shared<S: Serializer>(channel: &Arc<Channel>, out: S) -> Result<S::Ok, S::Error> {
    Channel::serialize(channel, out)
}

fn read_shared<'de, D: Deserializer<'de>>(input: D) -> Result<Arc<Channel>, D::Error> {
    Channel::deserialize(input).map(Arc::new)
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Party {
    Phone {
        id: PhoneId,
        ticket: Ticket,
        /// By which the phone's words give its key.
        index: u32,
        salt: Dropped<[u8; 16]>,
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
    /// `None` for a trunk.
    pub fn phone(&self) -> Option<PhoneId> {
        match self.party {
            Party::Phone { id, .. } => Some(id),
            Party::Relay(_) => None,
        }
    }

    pub fn funding(&self) -> Option<&Unconfirmed> {
        match &self.phase {
            Phase::Funding(funding) => Some(funding),
            _ => None,
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open)
    }

    pub fn has_claims(&self) -> bool {
        self.channel.live_states().any(|live| !live.state.claims.is_empty())
    }

    /// Whether no height or transaction matters to it, but the spend of its funding.
    pub fn is_resting(&self) -> bool {
        // Nothing rests on a blank draft, and nobody can publish it.
        let is_signed_or_backed = |it: &&LiveState| !it.is_blank || it.their_commitment.is_some();
        let mut live = self.channel.live_states().filter(is_signed_or_backed);
        self.is_open() && live.all(|it| it.state.claims.is_empty())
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
