//! Noise IK from `snow`, on primitives that are twice as fast as its own.

use std::sync::{Arc, LazyLock};

use aws_lc_rs::aead;
use bitcoin::hashes::{Hash as _, HashEngine, sha256};
use snow::params::{CipherChoice, DHChoice, HashChoice, NoiseParams};
use snow::resolvers::CryptoResolver;
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, Error, HandshakeState};
use tallyfern_wire::crypto::{DhKey, DhPublic, Secret};
use tallyfern_wire::limits::PROTOCOL_VERSION;

pub const MAX_MESSAGE_BYTES: usize = u16::MAX as usize;
pub const TAG_BYTES: usize = 16;
const KEY_BYTES: usize = 32;
pub const MESSAGE_1_OVERHEAD_BYTES: usize = 2 * (KEY_BYTES + TAG_BYTES);
pub const MESSAGE_2_OVERHEAD_BYTES: usize = KEY_BYTES + TAG_BYTES;

/// Sent in the clear by both sides, and authenticated as the handshake's prologue.
pub const PREAMBLE: [u8; 3] = [b'T', b'F', PROTOCOL_VERSION];

static PARAMS: LazyLock<NoiseParams> =
    LazyLock::new(|| "Noise_IK_25519_ChaChaPoly_SHA256".parse().expect("a valid protocol name"));

pub fn initiator(own_key: &Arc<DhKey>, peer_key: &DhPublic) -> HandshakeState {
    builder(own_key)
        .and_then(|builder| builder.remote_public_key(&peer_key.0)?.build_initiator())
        .expect("IK has both of its keys")
}

pub fn responder(own_key: &Arc<DhKey>) -> HandshakeState {
    builder(own_key).and_then(Builder::build_responder).expect("IK has its key")
}

fn builder(own_key: &Arc<DhKey>) -> Result<Builder<'_>, Error> {
    Builder::with_resolver(PARAMS.clone(), Box::new(Resolver(own_key.clone())))
        .prologue(&PREAMBLE)?
        .local_private_key(&own_key.secret().0)
}

/// Holds the static key, so that no handshake derives its public half again.
struct Resolver(Arc<DhKey>);

impl CryptoResolver for Resolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(SystemRandom))
    }

    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::new(X25519::new(self.0.clone())))
    }

    fn resolve_hash(&self, _: &HashChoice) -> Option<Box<dyn Hash>> {
        Some(Box::new(Sha256(sha256::Hash::engine())))
    }

    fn resolve_cipher(&self, _: &CipherChoice) -> Option<Box<dyn Cipher>> {
        Some(Box::new(ChaChaPoly(None)))
    }
}

struct SystemRandom;

impl Random for SystemRandom {
    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Error> {
        aws_lc_rs::rand::fill(bytes).map_err(|_| Error::Rng)
    }
}

struct X25519 {
    key: Arc<DhKey>,
    public: DhPublic,
}

impl X25519 {
    fn new(key: Arc<DhKey>) -> Self {
        Self { public: key.public(), key }
    }
}

impl Dh for X25519 {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        KEY_BYTES
    }

    fn priv_len(&self) -> usize {
        KEY_BYTES
    }

    /// Only ever given the static key, which is in place already.
    fn set(&mut self, private: &[u8]) {
        debug_assert!(private == self.privkey());
    }

    fn generate(&mut self, random: &mut dyn Random) -> Result<(), Error> {
        let mut secret = Secret([0; KEY_BYTES]);
        random.try_fill_bytes(&mut secret.0)?;
        *self = Self::new(Arc::new(DhKey::new(secret)));
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.public.0
    }

    fn privkey(&self) -> &[u8] {
        &self.key.secret().0
    }

    fn dh(&self, other: &[u8], shared: &mut [u8]) -> Result<(), Error> {
        let other = DhPublic(*other.first_chunk().ok_or(Error::Dh)?);
        shared[..KEY_BYTES].copy_from_slice(&self.key.agree(&other).ok_or(Error::Dh)?.0);
        Ok(())
    }
}

struct Sha256(sha256::HashEngine);

impl Hash for Sha256 {
    fn name(&self) -> &'static str {
        "SHA256"
    }

    fn block_len(&self) -> usize {
        sha256::HashEngine::BLOCK_SIZE
    }

    fn hash_len(&self) -> usize {
        sha256::Hash::LEN
    }

    fn reset(&mut self) {
        self.0 = sha256::Hash::engine();
    }

    fn input(&mut self, bytes: &[u8]) {
        self.0.input(bytes);
    }

    fn result(&mut self, out: &mut [u8]) {
        let hash = sha256::Hash::from_engine(std::mem::take(&mut self.0));
        out[..sha256::Hash::LEN].copy_from_slice(hash.as_byte_array());
    }
}

/// A prepared key takes 600 bytes, which an idle connection would keep twice.
struct ChaChaPoly(Option<Secret>);

impl ChaChaPoly {
    fn key(&self) -> aead::LessSafeKey {
        let Secret(key) = self.0.as_ref().expect("snow sets a key before it uses a cipher");
        let key = aead::UnboundKey::new(&aead::CHACHA20_POLY1305, key);
        aead::LessSafeKey::new(key.expect("the key is 32 bytes"))
    }
}

fn nonce(counter: u64) -> aead::Nonce {
    let mut bytes = [0; aead::NONCE_LEN];
    bytes[4..].copy_from_slice(&counter.to_le_bytes());
    aead::Nonce::assume_unique_for_key(bytes)
}

impl Cipher for ChaChaPoly {
    fn name(&self) -> &'static str {
        "ChaChaPoly"
    }

    fn set(&mut self, key: &[u8; KEY_BYTES]) {
        self.0 = Some(Secret(*key));
    }

    fn encrypt(&self, counter: u64, associated: &[u8], plain: &[u8], out: &mut [u8]) -> usize {
        let (body, tail) = out.split_at_mut(plain.len());
        body.copy_from_slice(plain);
        let associated = aead::Aad::from(associated);
        let tag = self.key().seal_in_place_separate_tag(nonce(counter), associated, body);
        tail[..TAG_BYTES].copy_from_slice(tag.expect("Noise messages are short").as_ref());
        plain.len() + TAG_BYTES
    }

    fn decrypt(
        &self,
        counter: u64,
        associated: &[u8],
        sealed: &[u8],
        out: &mut [u8],
    ) -> Result<usize, Error> {
        let (body, tag) = sealed.split_last_chunk::<TAG_BYTES>().ok_or(Error::Decrypt)?;
        let out = out.get_mut(..body.len()).ok_or(Error::Decrypt)?;
        self.key()
            .open_separate_gather(nonce(counter), aead::Aad::from(associated), body, tag, out)
            .map_err(|_| Error::Decrypt)?;
        Ok(body.len())
    }
}
