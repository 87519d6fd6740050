//! One side's secrets for one channel.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::{Secret, SignKey};
use tallyfern_wire::{RevocationHash, RevocationSecret, StateNumber};

use crate::shachain::{LAST_STATE, Stretches};

/// Stands for a seed that this side does not have.
const NO_SEED: Secret = Secret([0; 32]);

#[derive(Clone, Serialize, Deserialize)]
pub struct ChannelKeys {
    seed: Secret,
    signing_secret: Secret,
    /// Costs a curve multiplication, which loading thousands of idle channels should not pay.
    #[serde(skip)]
    signer: OnceLock<SignKey>,
    #[serde(skip)]
    stretches: Stretches,
}

/// What the other side is given of `seed` when a channel opens.
pub fn first_revocation_hashes(seed: Secret) -> [RevocationHash; 2] {
    ChannelKeys::new(seed).first_hashes()
}

impl ChannelKeys {
    /// `seed` must never have served another funded channel.
    pub fn new(seed: Secret) -> Self {
        Self::with_signer(seed, seed.derive("channel key", &[]))
    }

    /// For a side that must be able to find its payouts without `seed`.
    pub fn with_signer(seed: Secret, signing_secret: Secret) -> Self {
        Self { seed, signing_secret, signer: OnceLock::new(), stretches: Stretches::default() }
    }

    /// Keys that can spend and publish, but never revoke (R8).
    pub fn without_seed(signing_secret: Secret) -> Self {
        Self::with_signer(NO_SEED, signing_secret)
    }

    pub fn has_seed(&self) -> bool {
        self.seed != NO_SEED
    }

    /// Whether the signing key follows from the seed. A relay's did before 0.5.0, so that all its
    /// attempts to open with one coin had the same secrets.
    pub fn is_signer_from_seed(&self) -> bool {
        Self::new(self.seed).signing_secret == self.signing_secret
    }

    /// Whether `secret` is this side's for `state`, which may be any number.
    pub fn revokes(&self, state: StateNumber, secret: &RevocationSecret) -> bool {
        self.secret_of(state).as_ref() == Some(secret)
    }

    /// This side's for `state`, which may be any number.
    pub fn secret_of(&self, state: StateNumber) -> Option<RevocationSecret> {
        (self.has_seed() && state <= LAST_STATE).then(|| self.revocation_secret(state))
    }

    pub(crate) fn first_hashes(&self) -> [RevocationHash; 2] {
        [0, 1].map(|state| self.revocation_secret(state).hash())
    }

    /// Owns everything that the channel pays this side.
    pub fn signing_secret(&self) -> Secret {
        self.signing_secret
    }

    pub fn signer(&self) -> &SignKey {
        self.signer.get_or_init(|| SignKey::new(self.signing_secret()))
    }

    pub fn revocation_secret(&self, state: StateNumber) -> RevocationSecret {
        self.stretches.secret(|| self.seed.derive("shachain seed", &[]), state)
    }

    /// Names the channel's records at towers.
    pub fn uploader_secret(&self) -> Secret {
        self.signing_secret.derive("uploader key", &[])
    }
}
