//! How relays remember, for the registrar, how far its book has got.
//!
//! The registrar dials with [`HELLO`], and the relay's first frame is empty. The registrar then sends
//! one [`Advance`] at a time, and the relay answers each with the `Option<Checkpoint>` that it holds.

use serde::{Deserialize, Serialize};

use crate::crypto::{SignKey, Signature, VerifyKey, digest};

pub const HELLO: &[u8] = b"checkpoints";

/// Names one state of the book. It is signed, so no relay can make the book look old.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    count: u64,
    /// Drawn by that change, as an old book can count its way up again.
    nonce: [u8; 16],
    signature: Signature,
}

/// The relay takes `to` only if it holds `from`, so it forgets nothing that the caller has not seen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advance {
    pub from: Option<Checkpoint>,
    pub to: Checkpoint,
}

impl Checkpoint {
    pub fn new(key: &SignKey, count: u64, nonce: [u8; 16]) -> Self {
        Self { count, nonce, signature: key.sign(Self::digest(count, &nonce)) }
    }

    /// Of the book's changes.
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn nonce(&self) -> [u8; 16] {
        self.nonce
    }

    pub fn is_by(&self, key: &VerifyKey) -> bool {
        key.verifies(Self::digest(self.count, &self.nonce), &self.signature)
    }

    fn digest(count: u64, nonce: &[u8; 16]) -> [u8; 32] {
        digest("checkpoint", &[&count.to_be_bytes(), nonce])
    }
}
