//! Forwarding records, which keep a printed invoice good after its phone has changed relay.

use serde::{Deserialize, Serialize};

use crate::crypto::{SignKey, Signature, VerifyKey, digest};
use crate::{RelayId, codec};

/// About 50 of a relay's 50,000 phones share a bucket, so a lookup does not name the payee.
const BUCKET_BITS: u32 = 10;
/// Earlier relays that one phone can forward from.
pub const MAX_PAST_RELAYS: usize = 8;
/// Buckets that one hello can look up.
pub const MAX_LOOKUPS: usize = 16;

/// Invoices of `identity` that name `from` are to be paid through `to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forwarding {
    pub identity: VerifyKey,
    pub from: RelayId,
    pub to: RelayId,
    pub moves: u32,
    signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Bucket {
    relay: RelayId,
    prefix: u16,
}

impl Bucket {
    pub fn of(identity: &VerifyKey, relay: RelayId) -> Self {
        let [first, second, ..] = digest("forwarding bucket", &[&identity.0]);
        Self { relay, prefix: u16::from_be_bytes([first, second]) >> (16 - BUCKET_BITS) }
    }
}

impl Forwarding {
    pub fn new(identity: &SignKey, from: RelayId, to: RelayId, moves: u32) -> Self {
        let signature = identity.sign(Self::digest(from, to, moves));
        Self { identity: identity.public(), from, to, moves, signature }
    }

    #[must_use]
    pub fn is_signed(&self) -> bool {
        self.identity.verifies(Self::digest(self.from, self.to, self.moves), &self.signature)
    }

    /// R23: of two records, the one of higher rank holds. More moves rank higher, and then the
    /// higher relay number, as two copies of a wallet can sign the same count.
    pub fn rank(&self) -> u64 {
        u64::from(self.moves) << u16::BITS | u64::from(self.to.0)
    }

    pub fn bucket(&self) -> Bucket {
        Bucket::of(&self.identity, self.from)
    }

    fn digest(from: RelayId, to: RelayId, moves: u32) -> [u8; 32] {
        digest("forwarding", &[&codec::encode(&(from, to, moves))])
    }
}
