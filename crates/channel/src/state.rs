//! A channel's fixed terms, and the contents of one of its states.

use bitcoin::OutPoint;
use serde::{Deserialize, Serialize, Serializer};
use tallyfern_wire::channel::{
    ChannelKind, ClaimLock, CommitmentSignatures, Lock, Sides, SplitSignatures,
};
use tallyfern_wire::crypto::{Signature, VerifyKey};
use tallyfern_wire::{Amount, RevocationHash, StateNumber};

use crate::tx::late::has_late_claim;
use crate::tx::path::Tweaks;
use crate::tx::success::{has_dear_stage, success_count};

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
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "Stored")]
pub struct LiveState {
    pub state: State,
    pub their_splits: Option<SplitSignatures>,
    /// On a phone: the host's `Step::successes`.
    pub their_successes: Vec<Signature>,
    pub their_commitment: Option<CommitmentSignatures>,
    /// The host has signed none of the phone's spends of the claim locks, so no preimage opens them.
    pub is_blank: bool,
}

impl LiveState {
    pub fn unsigned(state: State) -> Self {
        let (their_splits, their_successes, their_commitment) = Default::default();
        Self { state, their_splits, their_successes, their_commitment, is_blank: false }
    }

    /// The claim locks that payments rest on.
    pub fn backed_claims(&self) -> &[ClaimLock] {
        if self.is_blank { &[] } else { &self.state.claims }
    }

    /// On a phone. A state from a diary lacks them too.
    pub fn lacks_successes(&self, kind: ChannelKind) -> bool {
        kind.has_joint_successes()
            && !self.state.claims.is_empty()
            && self.their_successes.is_empty()
    }

    /// For claim lock `at`, in a channel of `kind`.
    pub(crate) fn claim_signatures(
        &self,
        kind: ChannelKind,
        at: usize,
    ) -> Option<ClaimSignatures<'_>> {
        if !kind.has_joint_successes() {
            return Some(ClaimSignatures::default());
        }
        let (mut rest, mut last) = (&self.their_successes[..], None);
        for claim in self.state.claims.get(..=at)? {
            let successes = rest.split_off(..success_count(claim.hashes.len()))?;
            let dear = rest.split_off(..usize::from(has_dear_stage(claim)))?;
            let late = match has_late_claim(kind, claim) {
                true => {
                    Some(Sides { host: *rest.split_off_first()?, guest: *rest.split_off_first()? })
                }
                false => None,
            };
            last = Some(ClaimSignatures { successes, dear_stage: dear.first().copied(), late });
        }
        last
    }
}

/// The host's signatures on the phone's spends of one claim lock.
#[derive(Default)]
pub(crate) struct ClaimSignatures<'a> {
    pub successes: &'a [Signature],
    pub dear_stage: Option<Signature>,
    /// By the commitment's publisher.
    pub late: Option<Sides<Signature>>,
}

type Stored = (State, FirstSignatures<Vec<Signature>>, Option<CommitmentSignatures>);

/// Those that come before a commitment's. The first two are stored as an `Option` would be.
#[derive(Serialize, Deserialize)]
enum FirstSignatures<V> {
    None,
    Splits(SplitSignatures),
    WithSuccesses(Option<SplitSignatures>, V),
    Blank(Option<SplitSignatures>),
}

impl Serialize for LiveState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let first = match (self.their_splits, &self.their_successes[..]) {
            (splits, _) if self.is_blank => FirstSignatures::Blank(splits),
            (None, []) => FirstSignatures::None,
            (Some(splits), []) => FirstSignatures::Splits(splits),
            (splits, successes) => FirstSignatures::WithSuccesses(splits, successes),
        };
        (&self.state, first, &self.their_commitment).serialize(serializer)
    }
}

impl From<Stored> for LiveState {
    fn from(stored: Stored) -> Self {
        let (state, first, their_commitment) = stored;
        let is_blank = matches!(first, FirstSignatures::Blank(_));
        let (their_splits, their_successes) = match first {
            FirstSignatures::None => (None, Vec::new()),
            FirstSignatures::Splits(splits) => (Some(splits), Vec::new()),
            FirstSignatures::WithSuccesses(splits, successes) => (splits, successes),
            FirstSignatures::Blank(splits) => (splits, Vec::new()),
        };
        Self { state, their_splits, their_successes, their_commitment, is_blank }
    }
}
