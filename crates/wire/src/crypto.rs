//! Keys, key derivation and sealing. Every primitive is a library's.

use std::sync::LazyLock;

use aws_lc_rs::{aead, agreement};
use bitcoin::hashes::{Hash, HashEngine, Hmac, HmacEngine, sha256};
use bitcoin::secp256k1::{All, Message, Scalar, Secp256k1, SecretKey, XOnlyPublicKey, schnorr};
use secp256k1::{Keypair, Parity};

use crate::ids::byte_string;

/// The process's secp256k1 context, for all but a [`SignKey`].
pub static SECP: LazyLock<Secp256k1<All>> = LazyLock::new(Secp256k1::new);
static SIGNER: LazyLock<secp256k1::Secp256k1<secp256k1::All>> = LazyLock::new(Default::default);

pub const SEAL_OVERHEAD_BYTES: usize = 16;

byte_string!(
    /// 32 secret bytes: a node's seed, a shared secret or a key derived from either.
    secret Secret,
    32
);
byte_string!(
    /// An X25519 public key.
    public DhPublic,
    32
);
byte_string!(
    /// A BIP 340 public key, not yet checked to lie on the curve.
    public VerifyKey,
    32
);
byte_string!(
    /// A BIP 340 signature.
    public Signature,
    64
);

/// Twelve bytes that must differ for every message sealed under one key.
pub type Nonce = [u8; 12];

pub fn sha256(bytes: &[u8]) -> [u8; 32] {
    sha256::Hash::hash(bytes).to_byte_array()
}

/// A hash of `parts` that no other `purpose` can produce. Only the last part may vary in length.
pub fn digest(purpose: &str, parts: &[&[u8]]) -> [u8; 32] {
    static UNKEYED: LazyLock<HmacEngine<sha256::Hash>> =
        LazyLock::new(|| HmacEngine::new(&[0; 32]));
    mac(UNKEYED.clone(), purpose, parts)
}

fn mac(mut engine: HmacEngine<sha256::Hash>, purpose: &str, parts: &[&[u8]]) -> [u8; 32] {
    engine.input(purpose.as_bytes());
    engine.input(&[0]);
    parts.iter().for_each(|part| engine.input(part));
    Hmac::from_engine(engine).to_byte_array()
}

impl Secret {
    /// Draws from the operating system. Protocol logic derives its secrets instead.
    pub fn random() -> Self {
        let mut bytes = [0; 32];
        getrandom::fill(&mut bytes).expect("the system has a random source");
        Self(bytes)
    }

    /// A one-way child (HMAC-SHA256). Only the last part of `context` may vary in length.
    pub fn derive(&self, purpose: &str, context: &[&[u8]]) -> Secret {
        Secret(mac(HmacEngine::new(&self.0), purpose, context))
    }

    /// Encrypts and authenticates with ChaCha20-Poly1305.
    pub fn seal(&self, nonce: Nonce, associated: &[u8], mut plain: Vec<u8>) -> Vec<u8> {
        let nonce = aead::Nonce::assume_unique_for_key(nonce);
        self.cipher()
            .seal_in_place_append_tag(nonce, aead::Aad::from(associated), &mut plain)
            .expect("messages are far below the cipher's limit");
        plain
    }

    pub fn open(&self, nonce: Nonce, associated: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let nonce = aead::Nonce::assume_unique_for_key(nonce);
        let mut bytes = sealed.to_vec();
        let plain = self.cipher().open_in_place(nonce, aead::Aad::from(associated), &mut bytes);
        let plain_len = plain.ok()?.len();
        bytes.truncate(plain_len);
        Some(bytes)
    }

    fn cipher(&self) -> aead::LessSafeKey {
        let key = aead::UnboundKey::new(&aead::CHACHA20_POLY1305, &self.0);
        aead::LessSafeKey::new(key.expect("the key is 32 bytes"))
    }
}

/// An X25519 key pair.
pub struct DhKey {
    secret: Secret,
    private: agreement::PrivateKey,
    public: DhPublic,
}

impl DhKey {
    pub fn new(secret: Secret) -> Self {
        let private = agreement::PrivateKey::from_private_key(&agreement::X25519, &secret.0)
            .expect("any 32 bytes are an X25519 key");
        let public = private.compute_public_key().expect("X25519 keys have a public half");
        let public = DhPublic(public.as_ref().try_into().expect("X25519 keys are 32 bytes"));
        Self { secret, private, public }
    }

    pub fn public(&self) -> DhPublic {
        self.public
    }

    pub fn secret(&self) -> &Secret {
        &self.secret
    }

    /// The raw shared secret, or `None` for a low-order `other`. Derive keys from it.
    pub fn agree(&self, other: &DhPublic) -> Option<Secret> {
        let other = agreement::UnparsedPublicKey::new(&agreement::X25519, &other.0);
        agreement::agree(&self.private, other, (), |shared| {
            shared.try_into().map(Secret).map_err(drop)
        })
        .ok()
    }
}

/// A BIP 340 key pair.
#[derive(Clone)]
pub struct SignKey(Keypair);

impl SignKey {
    pub fn new(secret: Secret) -> Self {
        Self(Keypair::from_seckey_byte_array(&SIGNER, secret.0).expect("a hash is a valid scalar"))
    }

    pub fn public(&self) -> VerifyKey {
        VerifyKey(self.0.x_only_public_key().0.serialize())
    }

    /// For ECDSA, in which the public key stands for its point with an even y.
    pub fn even_secret(&self) -> SecretKey {
        let secret = SecretKey::from_slice(&self.0.secret_bytes()).expect("it is a key");
        if self.0.x_only_public_key().1 == Parity::Even { secret } else { secret.negate() }
    }

    /// The key of [`VerifyKey::tweaked`]. `tweak` must be a hash that covers this key.
    #[must_use]
    pub fn tweaked(&self, tweak: [u8; 32]) -> Self {
        let tweak = secp256k1::Scalar::from_be_bytes(tweak).expect("a hash is a valid scalar");
        Self(self.0.add_xonly_tweak(&SIGNER, &tweak).expect("a hash does not cancel its input"))
    }

    /// Deterministic, so a signature can be made again instead of stored.
    pub fn sign(&self, digest: [u8; 32]) -> Signature {
        Signature(SIGNER.sign_schnorr_no_aux_rand(&digest, &self.0).to_byte_array())
    }

    /// With `note` as BIP 340's auxiliary data. Only this key can tell the note, by signing again.
    pub fn sign_with_note(&self, digest: [u8; 32], note: &[u8; 32]) -> Signature {
        Signature(SIGNER.sign_schnorr_with_aux_rand(&digest, &self.0, note).to_byte_array())
    }
}

impl VerifyKey {
    pub fn point(&self) -> Option<XOnlyPublicKey> {
        XOnlyPublicKey::from_slice(&self.0).ok()
    }

    /// Adds `tweak` times the generator, as BIP 341 does. `None` if the key is off the curve.
    pub fn tweaked(&self, tweak: [u8; 32]) -> Option<Self> {
        let (point, _) =
            self.point()?.add_tweak(&SECP, &Scalar::from_be_bytes(tweak).ok()?).ok()?;
        Some(Self(point.serialize()))
    }

    pub fn verifier(&self) -> Verifier {
        Verifier(self.point())
    }

    #[must_use]
    pub fn verifies(&self, digest: [u8; 32], signature: &Signature) -> bool {
        self.verifier().verifies(digest, signature)
    }
}

/// A parsed key, which saves a square root at each use. One that is off the curve verifies nothing.
#[derive(Clone, Copy)]
pub struct Verifier(Option<XOnlyPublicKey>);

impl Verifier {
    #[must_use]
    pub fn verifies(&self, digest: [u8; 32], signature: &Signature) -> bool {
        let (Some(key), Ok(signature)) = (self.0, schnorr::Signature::from_slice(&signature.0))
        else {
            return false;
        };
        SECP.verify_schnorr(&signature, &Message::from_digest(digest), &key).is_ok()
    }
}

/// The long-lived keys of a phone, relay or tower, all derived from its seed.
impl Secret {
    /// Authenticates the node's Noise links, and opens what is sealed to it.
    pub fn link_key(&self) -> DhKey {
        DhKey::new(self.derive("link key", &[]))
    }

    /// Signs invoices (a phone), tickets (a relay) or the directory (its authority).
    pub fn identity_key(&self) -> SignKey {
        SignKey::new(self.derive("identity key", &[]))
    }

    /// Owns the node's plain coins on chain.
    pub fn coin_key(&self) -> SignKey {
        SignKey::new(self.derive("coin key", &[]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sealed_bytes_open_only_unchanged_and_in_their_context() {
        let key = Secret([1; 32]);
        let mut sealed = key.seal([0; 12], b"context", b"text".to_vec());
        assert_eq!(key.open([0; 12], b"context", &sealed).as_deref(), Some(&b"text"[..]));
        assert_eq!(key.open([0; 12], b"other", &sealed), None);
        sealed[0] ^= 1;
        assert_eq!(key.open([0; 12], b"context", &sealed), None);
    }

    /// Signatures are made again in place of being stored, also after an upgrade.
    #[test]
    fn a_key_signs_as_it_did_with_the_library_of_earlier_releases() {
        for number in 0..200u8 {
            let [secret, digest, note] = [0, 1, 2].map(|it| sha256(&[it, number]));
            let (key, message) = (SignKey::new(Secret(secret)), Message::from_digest(digest));
            let earlier = bitcoin::key::Keypair::from_seckey_slice(&SECP, &secret).unwrap();
            let public = earlier.x_only_public_key().0;
            assert_eq!(key.public().point(), Some(public));
            let even = (public, bitcoin::key::Parity::Even);
            assert_eq!(key.even_secret().x_only_public_key(&SECP), even);
            let plain = SECP.sign_schnorr_no_aux_rand(&message, &earlier);
            assert_eq!(key.sign(digest).0, plain.serialize());
            let noted = SECP.sign_schnorr_with_aux_rand(&message, &earlier, &note);
            assert_eq!(key.sign_with_note(digest, &note).0, noted.serialize());
            assert_eq!(Some(key.tweaked(note).public()), key.public().tweaked(note));
        }
    }

    #[test]
    fn both_sides_agree_and_a_low_order_key_is_refused() {
        let (a, b) = (Secret([1; 32]).link_key(), Secret([2; 32]).link_key());
        assert!(a.agree(&b.public()).is_some());
        assert_eq!(a.agree(&b.public()), b.agree(&a.public()));
        assert_eq!(a.agree(&DhPublic([0; 32])), None);
    }
}
