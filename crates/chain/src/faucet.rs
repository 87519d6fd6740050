//! Requests to the faucet, which makes coins from nothing.

use tallyfern_wire::crypto::{VerifyKey, digest};
use tallyfern_wire::{Amount, codec};

use crate::Refusal;

pub const MAX_FAUCET_OUTPUTS: usize = 10_000;
/// The last of the money goes only to requests of this much or less, so that no one request ends
/// the faucet.
pub const MAX_SMALL_GRANT: Amount = 100_000_000;

/// The same id with the same grants names the same coins, so a request can be sent again.
pub type FaucetId = [u8; 32];

/// What the faucet's key signs. Whoever repeats the request gets no new coins.
pub fn request_digest(id: &FaucetId, grants: &[(VerifyKey, Amount)]) -> [u8; 32] {
    digest("faucet request", &[id, &codec::encode(&grants)])
}

pub fn check_grant_count(grants: &[(VerifyKey, Amount)]) -> Result<(), Refusal> {
    Refusal::unless_within("faucet outputs", grants.len() as u64, MAX_FAUCET_OUTPUTS as u64)
}
