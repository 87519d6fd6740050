//! What a phone leaves with its towers, and what a tower does with it.
//!
//! A record has no MAC: a tower that can decrypt it checks its signatures against the commitment.

mod claim;
mod gating;
pub(crate) mod ladder;
mod penalty;
mod remedy;
mod stamping;

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher};
use tallyfern_wire::crypto::digest;

pub use crate::tx::published::{funding_tag, spent_tags, state_number};
pub use claim::{MAX_CLAIM_RECORD_BYTES, claim_record, claim_record_2, is_earlier_claim_record};
pub use gating::{claim_term, gated_claim_record, has_claim_locks, mark_claim_record};
pub use penalty::{penalty_record, penalty_record_1, penalty_record_bytes};
pub use remedy::{Plan, Remedy, Task};
pub use stamping::{stamp_key, stamp_signer};

/// `purpose` names the kind and the format's version: any other opens as junk.
fn cipher_key(commitment: Txid, purpose: &str) -> [u8; 32] {
    digest(purpose, &[commitment.as_byte_array()])
}

/// Encrypts or decrypts. One key only ever meets one text, since signatures are deterministic.
fn apply_cipher(key: [u8; 32], bytes: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    ChaCha20::new(&key.into(), &[0; 12].into()).apply_keystream(&mut bytes);
    bytes
}

/// Takes a field off the front of a record.
fn field<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    let (field, rest) = bytes.split_first_chunk()?;
    *bytes = rest;
    Some(*field)
}
