//! One side's secrets for one channel.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::{Secret, SignKey};
use tallyfern_wire::{RevocationSecret, StateNumber};

use crate::shachain::Stretches;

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

impl ChannelKeys {
    /// `seed` must never have served another funded channel.
    pub fn new(seed: Secret) -> Self {
        Self::with_signer(seed, seed.derive("channel key", &[]))
    }

    /// For a side that must be able to find its payouts without `seed`.
    pub fn with_signer(seed: Secret, signing_secret: Secret) -> Self {
        Self { seed, signing_secret, signer: OnceLock::new(), stretches: Stretches::default() }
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

    /// Names the channel's records at towers. It follows from the key that signs, so that a backup
    /// cannot send a wallet to ask for them under another name.
    pub fn uploader_secret(&self) -> Secret {
        self.signing_secret.derive("uploader key", &[])
    }
}
