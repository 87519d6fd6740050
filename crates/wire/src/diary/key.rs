//! A diary's one key. It signs pages as Ed25519, and agrees on a secret with each tower as X25519.
//!
//! So whoever shares a secret with a diary's name is its writer, and a tower that gets a page from
//! the writer need check no signature.

use std::sync::Arc;

use aws_lc_rs::digest::{SHA512, digest};
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};

use crate::crypto::{DhKey, Secret};
use crate::ids::byte_string;

byte_string!(
    /// An Ed25519 public key, not yet checked to lie on the curve.
    public DiaryName,
    32
);
byte_string!(
    /// An Ed25519 signature.
    public DiarySignature,
    64
);

pub struct DiaryKey {
    signer: Ed25519KeyPair,
    link: Arc<DhKey>,
}

impl DiaryKey {
    pub fn new(seed: Secret) -> Self {
        let signer = Ed25519KeyPair::from_seed_unchecked(&seed.0).expect("any 32 bytes are a seed");
        // RFC 8032 takes its scalar from these bytes, and X25519 clamps them alike.
        let scalar = *digest(&SHA512, &seed.0).as_ref().first_chunk().expect("a hash is longer");
        Self { signer, link: DhKey::new(Secret(scalar)).into() }
    }

    pub fn name(&self) -> DiaryName {
        DiaryName(self.signer.public_key().as_ref().try_into().expect("the key has 32 bytes"))
    }

    /// Its public half is the name's point, in Montgomery form.
    pub fn link(&self) -> &Arc<DhKey> {
        &self.link
    }

    pub fn sign(&self, digest: [u8; 32]) -> DiarySignature {
        let signature = self.signer.sign(&digest);
        DiarySignature(signature.as_ref().try_into().expect("the signature has 64 bytes"))
    }
}

impl DiaryName {
    #[must_use]
    pub fn verifies(&self, digest: [u8; 32], signature: &DiarySignature) -> bool {
        UnparsedPublicKey::new(&ED25519, &self.0).verify(&digest, &signature.0).is_ok()
    }
}
