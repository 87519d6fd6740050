//! How a wallet's file is encrypted.
//!
//! The caller's [`Key`] seals the words, and a key that derives from the words seals all else. So
//! a change of key rewrites one value, and the words open a file whose key is lost.

use std::fmt;

use argon2::{Algorithm, Argon2, Params, Version};
use serde::{Deserialize, Serialize};
use tallyfern_wire::codec;
use tallyfern_wire::crypto::{Nonce, Secret, sha256};
use unicode_normalization::UnicodeNormalization;

use crate::phone::{Problem, Words};

const SEALED_WORDS_VERSION: u8 = 1;
const CHECKSUM_BYTES: usize = 8;
/// RFC 9106's choice for little memory: 64 MiB, 3 passes and 4 lanes.
const ARGON2_COSTS: (u32, u32, u32) = (64 * 1024, 3, 4);

/// What opens a wallet's file.
#[derive(Clone)]
pub enum Key {
    /// Random bytes, as from a phone's keystore.
    Raw(Secret),
    Passphrase(String),
}

/// Which kind of [`Key`] a file needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyKind {
    Raw,
    Passphrase,
}

impl fmt::Display for KeyKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Raw => "key",
            Self::Passphrase => "passphrase",
        })
    }
}

impl Key {
    fn kind(&self) -> KeyKind {
        match self {
            Self::Raw(_) => KeyKind::Raw,
            Self::Passphrase(_) => KeyKind::Passphrase,
        }
    }

    fn cipher(&self, salt: &[u8; 32]) -> Cipher {
        Cipher(match self {
            Self::Raw(secret) => secret.derive("wallet words", &[salt]),
            Self::Passphrase(text) => stretch(text, salt),
        })
    }
}

/// Keyboards differ in how they compose accents, so the text is normalized first.
fn stretch(passphrase: &str, salt: &[u8; 32]) -> Secret {
    let (memory_kib, passes, lanes) = ARGON2_COSTS;
    let costs = Params::new(memory_kib, passes, lanes, None).expect("the costs are valid");
    let (text, mut key) = (passphrase.nfkd().collect::<String>(), [0; 32]);
    Argon2::new(Algorithm::Argon2id, Version::V0x13, costs)
        .hash_password_into(text.as_bytes(), salt, &mut key)
        .expect("the lengths are valid");
    Secret(key)
}

#[derive(Serialize, Deserialize)]
pub(super) struct SealedWords {
    pub kind: KeyKind,
    salt: [u8; 32],
    sealed: Vec<u8>,
}

impl SealedWords {
    /// The checksum tells damage from a wrong key.
    pub fn encode(words: &Words, key: &Key) -> Vec<u8> {
        let salt = Secret::random().0;
        let sealed = key.cipher(&salt).seal(Place::Part("words"), words.reveal().as_bytes());
        let body = Self { kind: key.kind(), salt, sealed };
        let body = codec::encode_versioned(SEALED_WORDS_VERSION, &body);
        [&body, &sha256(&body)[..CHECKSUM_BYTES]].concat()
    }

    pub fn decode(stored: &[u8]) -> Result<Self, Problem> {
        Ok(codec::decode_versioned(SEALED_WORDS_VERSION, without_checksum(stored)?)?)
    }

    pub fn open(&self, key: &Key) -> Result<Words, Problem> {
        let text = key.cipher(&self.salt).open(Place::Part("words"), &self.sealed);
        parse_words(&text.or(Err(Problem::WrongKey(self.kind)))?)
    }
}

pub(super) fn parse_words(text: &[u8]) -> Result<Words, Problem> {
    let words = String::from_utf8_lossy(text).parse();
    words.or(Err(Problem::Damaged("its words cannot be read".into())))
}

pub(super) fn without_checksum(stored: &[u8]) -> Result<&[u8], Problem> {
    let (body, checksum) = stored.split_at(stored.len().saturating_sub(CHECKSUM_BYTES));
    if checksum == &sha256(body)[..CHECKSUM_BYTES] { Ok(body) } else { Err(mismatch()) }
}

fn mismatch() -> Problem {
    Problem::Damaged("a checksum does not match".into())
}

/// A value opens only where it was written.
#[derive(Clone, Copy, Serialize)]
pub(super) enum Place<'a> {
    Part(&'a str),
    Payment(u64),
    Event,
    /// For a value that was damaged before it was sealed, and so must never open.
    Nowhere,
    Transfer(u64),
    Bill([u8; 12]),
    Revision(u64),
}

pub(super) struct Cipher(Secret);

impl Cipher {
    pub fn of(seed: &Secret) -> Self {
        Self(seed.derive("wallet file", &[]))
    }

    /// A counted nonce would repeat once the file is copied or rolled back.
    pub fn seal(&self, place: Place, body: &[u8]) -> Vec<u8> {
        let nonce: Nonce = *Secret::random().0.first_chunk().expect("a secret is longer");
        [&nonce, &self.0.seal(nonce, &codec::encode(&place), body.to_vec())[..]].concat()
    }

    pub fn open(&self, place: Place, stored: &[u8]) -> Result<Vec<u8>, Problem> {
        let (nonce, sealed) = stored.split_first_chunk().ok_or_else(mismatch)?;
        self.0.open(*nonce, &codec::encode(&place), sealed).ok_or_else(mismatch)
    }
}
