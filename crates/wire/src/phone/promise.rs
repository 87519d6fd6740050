//! A relay's signed word that it holds a payment, from which the payer makes a ticket.

use serde::{Deserialize, Serialize};

use crate::crypto::{SignKey, Signature, digest};
use crate::directory::Directory;
use crate::forwarding::Bucket;
use crate::payment::{Face, Notice, SpareKey};
use crate::{Height, RelayId, ReleaseHash, codec};

/// The payee's relay has the letter, and the payer's relay will pay it up to the cutoff, whatever
/// becomes of the payer's channel (R29).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    by: RelayId,
    payee_relay: RelayId,
    height: Height,
    signature: Signature,
}

/// All of an offer that a payer could get wrong on purpose, so that its payee could not collect.
#[derive(Clone, Copy, Serialize)]
pub struct Promised<'a> {
    pub face: Face,
    pub release_hash: ReleaseHash,
    pub notice: &'a Notice,
    pub spare: SpareKey,
    pub bucket: Bucket,
}

impl Promised<'_> {
    fn digest(&self, directory: &Directory, payee_relay: RelayId, height: Height) -> [u8; 32] {
        digest("promise", &[&directory.authority.0, &codec::encode(&(payee_relay, height, self))])
    }
}

impl Promise {
    pub fn sign(
        directory: &Directory,
        (by, key): (RelayId, &SignKey),
        payee_relay: RelayId,
        height: Height,
        promised: Promised,
    ) -> Self {
        let signature = key.sign(promised.digest(directory, payee_relay, height));
        Self { by, payee_relay, height, signature }
    }

    #[must_use]
    pub fn covers(&self, directory: &Directory, promised: Promised) -> bool {
        let digest = promised.digest(directory, self.payee_relay, self.height);
        directory.relay(self.by).is_some_and(|it| it.identity_key.verifies(digest, &self.signature))
    }

    /// The payer's relay.
    pub fn by(&self) -> RelayId {
        self.by
    }

    /// Where the letter waits.
    pub fn payee_relay(&self) -> RelayId {
        self.payee_relay
    }

    /// When the payment was first promised. Asking again does not change it.
    pub fn height(&self) -> Height {
        self.height
    }
}
