//! What the registrar and a relay say to each other, one message in a frame.
//!
//! The registrar dials with [`PASS_LINK_HELLO`], and each side's first frame is empty. Each then has one
//! question open at most, and asks it again on the next link.

use serde::{Deserialize, Serialize};

use super::{Barrier, Leeway, Pass, Spending};
use crate::{Amount, Height, PhoneId, RelayId, Tag, upgrade};

/// The version of these messages. That of 0.9.0 was empty, so neither release misreads the other's.
pub const PASS_LINK_HELLO: &[u8] = &[2];
/// In each list of a message.
pub const MAX_PASS_ENTRIES: usize = 512;

/// What a wallet has used of its limits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub spent: Spending,
    pub balance: Amount,
}

/// What one relay must know of one wallet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassEntry {
    pub pass: Pass,
    /// Only the relay that has last claimed a wallet lets it pay.
    pub is_home: bool,
    /// Its earlier relays that have yet to say what it has used there.
    pub awaited: Vec<RelayId>,
    /// What each of the others has said.
    #[serde(with = "upgrade::added_since_0_9")]
    pub elsewhere: Vec<(RelayId, Usage)>,
    /// From its last home.
    #[serde(with = "upgrade::added_since_0_9")]
    pub leeway: Option<Leeway>,
}

/// The relay is to be this wallet's home, unless another has a later claim.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub wallet: PhoneId,
    /// When its phone asked for a channel, or called on one. The phone has no say in that.
    pub height: Height,
    pub has_channel: bool,
    /// A channel that it has shown to have had, at a relay that has ended.
    pub earlier: Option<(RelayId, Tag)>,
}

/// What a relay knows of a wallet that has had a channel there, and that so gets a pass.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub wallet: PhoneId,
    /// When the relay signed its channel, if it has one. That counts as a claim.
    pub channel: Option<Height>,
    /// The relay lets it pay no more.
    pub has_left: bool,
    /// Empty unless it has left.
    pub usage: Usage,
    /// If it has left, and had heard of a limit.
    pub leeway: Option<Leeway>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToRegistrar {
    Ask {
        claims: Vec<Claim>,
        /// A page of the census, or wallets that have left and whose usage has changed.
        reports: Vec<Report>,
        /// The serial of the relay's directory, if it has the answers for all its members.
        census_done_under: Option<u32>,
    },
    /// Answers `News`, once that is committed.
    Taken,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromRegistrar {
    Answers(Vec<(PhoneId, Result<PassEntry, Barrier>)>),
    News(Vec<(PhoneId, PassEntry)>),
}
