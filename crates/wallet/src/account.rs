//! All that the wallet stores besides its payments.

use std::ops::Deref;

use serde::{Deserialize, Serialize};
use tallyfern_channel::{Channel, State};
use tallyfern_wire::RelayId;
use tallyfern_wire::codec::{self, DecodeError};
use tallyfern_wire::envelope::Record;
use tallyfern_wire::tower::Ticket;

use crate::{CloseReport, Opening};

const ACCOUNT_VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
pub(crate) struct Account {
    pub relay: RelayId,
    pub next_number: u64,
    /// The channel that the user asked for, until one is final.
    pub opening: Option<Opening>,
    /// Signed attempts at `opening`. They spend the same coins, so at most one confirms.
    pub candidates: Vec<Home>,
    pub home: Option<Home>,
}

/// A channel with its relay.
#[derive(Serialize, Deserialize)]
pub(crate) struct Home {
    pub channel: Channel,
    pub ticket: Ticket,
    /// Penalty records that lack a quorum of acknowledgements, oldest first.
    pub owed: Vec<Record>,
    /// Those of their states that have holds. The relay may publish one unpunished.
    pub uncovered: Vec<State>,
    pub claims: Claims,
    pub phase: Phase,
    /// The relay has proved that this storage is old, so none of its states may be published (R8).
    pub stale: bool,
}

/// What the phone has done about the claim locks of the current state.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Claims {
    Untouched,
    /// The preimages have left the phone behind the towers' gate, so the locks can only be settled.
    Sent,
    /// And a quorum of towers has the claim record.
    Guarded,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Phase {
    Open,
    /// `publish` if this phone has resolved to publish its own commitment.
    Closing {
        publish: bool,
        report: CloseReport,
    },
    Closed(CloseReport),
}

impl Home {
    pub fn new(channel: Channel, ticket: Ticket) -> Self {
        let (owed, uncovered, claims) = (Vec::new(), Vec::new(), Claims::Untouched);
        Self { channel, ticket, owed, uncovered, claims, phase: Phase::Open, stale: false }
    }

    pub fn is_usable(&self) -> bool {
        self.phase == Phase::Open && !self.stale
    }

    /// Whether the relay could still publish a state, as far as this phone has seen for itself.
    pub fn is_exposed(&self) -> bool {
        let is_unspent = match &self.phase {
            Phase::Open => true,
            Phase::Closing { report, .. } => report.ending.is_none(),
            Phase::Closed(_) => false,
        };
        is_unspent && !self.stale
    }

    pub fn has_revealed(&self) -> bool {
        matches!(self.claims, Claims::Sent | Claims::Guarded)
    }
}

/// Remembers whether the account has changed since it was last stored.
pub(crate) struct StoredAccount {
    account: Account,
    changed: bool,
}

impl StoredAccount {
    pub fn new(relay: RelayId) -> Self {
        let account =
            Account { relay, next_number: 0, opening: None, candidates: Vec::new(), home: None };
        Self { account, changed: true }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        Ok(Self { account: codec::decode_versioned(ACCOUNT_VERSION, bytes)?, changed: false })
    }

    pub fn edit(&mut self) -> &mut Account {
        self.changed = true;
        &mut self.account
    }

    pub fn edit_home(&mut self) -> &mut Home {
        self.edit().home.as_mut().expect("the caller has seen the channel")
    }

    pub fn usable_home(&self) -> Option<&Home> {
        self.home.as_ref().filter(|home| home.is_usable())
    }

    pub fn take_number(&mut self) -> u64 {
        self.edit().next_number += 1;
        self.next_number - 1
    }

    pub fn take_write(&mut self) -> Option<Vec<u8>> {
        std::mem::take(&mut self.changed)
            .then(|| codec::encode_versioned(ACCOUNT_VERSION, &self.account))
    }
}

impl Deref for StoredAccount {
    type Target = Account;

    fn deref(&self) -> &Account {
        &self.account
    }
}
