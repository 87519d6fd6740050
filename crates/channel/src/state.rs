//! A channel's fixed terms, and the contents of one of its states.

use bitcoin::OutPoint;
use serde::{Deserialize, Serialize};
use tallyfern_wire::channel::{
    ChannelKind, ClaimLock, CommitmentSignatures, Lock, Sides, SplitSignatures,
};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::{Amount, RevocationHash, StateNumber};

use crate::tx::path::Tweaks;

/// What never changes in a channel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub kind: ChannelKind,
    pub funding: OutPoint,
    /// The funding output's value: both balances, all locks and the host's reserve for chain fees.
    pub capacity: Amount,
    /// Checked to be distinct points on the curve when the channel opens.
    pub keys: Sides<VerifyKey>,
    /// The funding output's Taproot key. It follows from `keys`, but at the cost of a tweak.
    pub funding_key: VerifyKey,
    pub penalty_window: u16,
    #[serde(skip)]
    pub(crate) tweaks: Tweaks,
}

/// What both commitments with one state number pay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub number: StateNumber,
    /// Net of locks, and without the reserve.
    pub balances: Sides<Amount>,
    /// Holds or trunk locks, by the channel's kind, in order of hash.
    pub locks: Vec<Lock>,
    /// Only in a phone's channel. Off chain they end together; on chain each has its own fate.
    pub claims: Vec<ClaimLock>,
    /// For each side's own commitment.
    pub revocation_hashes: Sides<RevocationHash>,
}

/// A state that is not yet revoked by both sides, with the other side's signatures on it so far.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveState {
    pub state: State,
    pub their_splits: Option<SplitSignatures>,
    pub their_commitment: Option<CommitmentSignatures>,
}
