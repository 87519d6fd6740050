//! What the registrar and a relay say to each other, one message in a frame.
//!
//! The registrar dials, with an empty hello, and each side's first frame is empty. Each then has one
//! question open at most, and asks it again on the next link.

use serde::{Deserialize, Serialize};

use super::{Barrier, Pass, Spending};
use crate::{Amount, PhoneId, RelayId};

/// In each list of a message.
pub const MAX_PASS_ENTRIES: usize = 512;

/// What a wallet has used of its limits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub spent: Spending,
    pub balance: Amount,
}

/// What one relay must know of one wallet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassEntry {
    pub pass: Pass,
    /// Only the relay that has last claimed a wallet lets it pay.
    pub is_home: bool,
    /// Its earlier relays that have yet to say what it has used there.
    pub awaited: Vec<RelayId>,
    /// What the others have said.
    pub elsewhere: Usage,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToRegistrar {
    Ask {
        /// Wallets whose home the relay is to be.
        claims: Vec<PhoneId>,
        /// Wallets that it knew before, each with whether it has a channel. All get a pass.
        earlier: Vec<(PhoneId, bool)>,
    },
    /// Answers `News`, in its order, once that is committed. It has no usage where the relay is the home.
    Taken(Vec<Option<Usage>>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromRegistrar {
    Answers(Vec<(PhoneId, Result<PassEntry, Barrier>)>),
    News(Vec<(PhoneId, PassEntry)>),
}
