//! Making and checking one side's signatures on a state.

use std::iter::repeat;

use bitcoin::hashes::Hash;
use tallyfern_wire::channel::{CommitmentSignatures, Side, Sides, SplitSignatures};
use tallyfern_wire::crypto::{SignKey, Signature, Verifier};

use crate::tx::Commitment;
use crate::{LiveState, State, Terms, Violation, require};

type Digest = [u8; 32];

/// All that is signed for one state, by publisher.
#[derive(Clone, Debug)]
pub(crate) struct Digests {
    /// Names the state in a `Presigned`.
    pub guess: [u8; 8],
    commitments: Sides<Digest>,
    second_stages: Sides<Vec<Digest>>,
    splits: Option<Sides<Digest>>,
    /// Only the host signs these.
    successes: Vec<Digest>,
}

impl Digests {
    /// Those that may be signed for `live` as it stands.
    pub fn of(terms: &Terms, live: &LiveState) -> Self {
        let all = Self::new(terms, &live.state);
        if live.is_blank { all.blank() } else { all }
    }

    /// Without the guest's spends of its claim locks, in either commitment.
    pub fn blank(mut self) -> Self {
        self.second_stages.guest.clear();
        self.successes.clear();
        self
    }

    pub fn new(terms: &Terms, state: &State) -> Self {
        let pair = Commitment::pair(terms, state);
        let splits = pair.host.split_digest().zip(pair.guest.split_digest());
        Self {
            guess: *pair.host.txid().as_byte_array().first_chunk().expect("a txid is longer"),
            commitments: Sides::from_fn(|side| pair[side].digest()),
            second_stages: Sides::from_fn(|side| pair[side].second_stage_digests()),
            splits: splits.map(|(host, guest)| Sides { host, guest }),
            successes: Commitment::success_digests(&pair, terms, state),
        }
    }

    pub fn has_splits(&self) -> bool {
        self.splits.is_some()
    }

    pub fn sign_splits(&self, key: &SignKey) -> Option<SplitSignatures> {
        self.splits.map(|digests| Sides::from_fn(|side| key.sign(digests[side])))
    }

    pub fn commitment(&self, publisher: Side) -> [u8; 32] {
        self.commitments[publisher]
    }

    pub fn sign_commitment(&self, key: &SignKey, publisher: Side) -> CommitmentSignatures {
        CommitmentSignatures {
            commitment: key.sign(self.commitments[publisher]),
            second_stages: self.second_stages[publisher].iter().map(|&d| key.sign(d)).collect(),
        }
    }

    pub fn sign_successes(&self, host: &SignKey) -> Vec<Signature> {
        self.successes.iter().map(|&digest| host.sign(digest)).collect()
    }

    pub fn check_successes(&self, host: Verifier, given: &[Signature]) -> Result<(), Violation> {
        let valid = all_verify(repeat(host), &self.successes, given);
        require(valid, "a success signature is wrong or missing")
    }

    pub fn check_splits(&self, key: Verifier, given: &SplitSignatures) -> Result<(), Violation> {
        let digests = self.splits.ok_or(Violation("split signatures for a state without holds"))?;
        let valid =
            all_verify(repeat(key), &[digests.host, digests.guest], &[given.host, given.guest]);
        require(valid, "a split signature is wrong")
    }

    pub fn check_commitment(
        &self,
        key: Verifier,
        publisher: Side,
        given: &CommitmentSignatures,
    ) -> Result<(), Violation> {
        let valid = key.verifies(self.commitments[publisher], &given.commitment);
        require(valid, "a commitment signature is wrong")?;
        let valid = all_verify(repeat(key), &self.second_stages[publisher], &given.second_stages);
        require(valid, "a second stage signature is wrong or missing")
    }
}

pub(crate) fn all_verify(
    keys: impl Iterator<Item = Verifier>,
    digests: &[Digest],
    signatures: &[Signature],
) -> bool {
    let mut signed = keys.zip(digests).zip(signatures);
    digests.len() == signatures.len()
        && signed.all(|((key, &digest), given)| key.verifies(digest, given))
}
