//! The key with which a phone stamps its records (R14).
//!
//! It is the phone's channel key, tweaked by what only the two sides know until the funding is
//! spent. So a tower cannot find it on chain before, and works it out by itself afterwards.

use bitcoin::{OutPoint, Transaction};
use tallyfern_wire::channel::Sides;
use tallyfern_wire::crypto::{SignKey, VerifyKey};

use crate::Terms;
use crate::tx::channel_digest;
use crate::tx::published::funding_keys;

pub fn stamp_signer(terms: &Terms, guest_key: &SignKey) -> SignKey {
    guest_key.tweaked(tweak(&terms.keys, terms.funding))
}

pub fn stamp_key(commitment: &Transaction) -> Option<VerifyKey> {
    let input = commitment.input.first()?;
    let keys = funding_keys(input)?;
    keys.guest.tweaked(tweak(&keys, input.previous_output))
}

fn tweak(keys: &Sides<VerifyKey>, funding: OutPoint) -> [u8; 32] {
    channel_digest("stamp key", keys, funding)
}
