//! The record that takes a state's claim locks for a sleeping payee.
//!
//! The host's revocation hash. Then, for each lock: a signature, the timeout (4 bytes), the window
//! (2), the number of preimages (2) and the preimages. Then padding.

use bitcoin::TxOut;
use tallyfern_wire::channel::{ClaimLock, Side};
use tallyfern_wire::crypto::{SignKey, Signature};
use tallyfern_wire::limits::{MAX_CLAIM_HASHES, MAX_CLAIM_LOCKS};
use tallyfern_wire::{Preimage, RevocationHash};

use super::remedy::Part;
use super::{apply_cipher, field};
use crate::tx::commitment::claim_index;
use crate::tx::path::output;
use crate::tx::published::{Outline, take};
use crate::tx::scripts::{Wait, claim_wait};
use crate::tx::sweep::{Presigned, Take};
use crate::tx::{BUDGET, Commitment};
use crate::{State, Terms};

const PURPOSE: &str = "claim record 1";

pub const MAX_CLAIM_RECORD_BYTES: usize = unpadded_bytes(MAX_CLAIM_LOCKS, MAX_CLAIM_HASHES);
/// So that a record shows only a batch's rough size.
const PADDED_BYTES: [usize; 5] = [
    unpadded_bytes(1, 1),
    unpadded_bytes(1, 5),
    unpadded_bytes(2, 20),
    unpadded_bytes(MAX_CLAIM_LOCKS, 100),
    MAX_CLAIM_RECORD_BYTES,
];

const fn unpadded_bytes(locks: usize, preimages: usize) -> usize {
    32 + locks * (64 + 8) + preimages * 32
}

/// Lets a tower take the claim locks in the host's commitment for `state`. `None` unless there are
/// some and `preimages` open them all, in the order of the locks and their hashes.
pub fn claim_record(
    terms: &Terms,
    state: &State,
    guest_key: &SignKey,
    mut preimages: &[Preimage],
) -> Option<Vec<u8>> {
    let commitment = Commitment::new(terms, state, Side::Host);
    let outline = Outline::read(&commitment.tx, terms.scripts())?;
    let revocation = state.revocation_hashes.host;
    let mut record = revocation.0.to_vec();
    for (at, claim) in state.claims.iter().enumerate() {
        let own = preimages.split_off(..claim.hashes.len())?;
        let (take, payout) = success(&outline, at, &revocation, claim_wait(claim), own)?;
        record.extend(take.presign(&payout, guest_key).0);
        record.extend(claim.timeout.to_le_bytes());
        record.extend(claim.window.to_le_bytes());
        record.extend(u16::try_from(own.len()).ok()?.to_le_bytes());
        record.extend(own.iter().flat_map(|preimage| preimage.0));
    }
    record.resize(PADDED_BYTES.into_iter().find(|&padded| padded >= record.len())?, 0);
    let whole = !state.claims.is_empty() && preimages.is_empty();
    whole.then(|| apply_cipher(outline.txid, PURPOSE, record))
}

pub(super) fn open(outline: &Outline, record: &[u8]) -> Option<Vec<Part>> {
    if !PADDED_BYTES.contains(&record.len()) || outline.claim_count() == 0 {
        return None;
    }
    let record = &mut &apply_cipher(outline.txid, PURPOSE, record.to_vec())[..];
    let revocation = RevocationHash(field(record)?);
    let part = |at| {
        let signature = Signature(field(record)?);
        let until = u32::from_le_bytes(field(record)?);
        let wait = Wait { until, blocks: u16::from_le_bytes(field(record)?) };
        let count = u16::from_le_bytes(field(record)?);
        let preimages: Option<Vec<_>> = (0..count).map(|_| field(record).map(Preimage)).collect();
        let (take, payout) = success(outline, at, &revocation, wait, &preimages?)?;
        let spend = Presigned::verify(take, payout, signature, &outline.scripts.keys.guest)?;
        Some(Part { spend, wait, second_stage: None })
    };
    (0..outline.claim_count()).map(part).collect()
}

fn success(
    outline: &Outline,
    at: usize,
    revocation: &RevocationHash,
    wait: Wait,
    preimages: &[Preimage],
) -> Option<(Take, TxOut)> {
    let claim = ClaimLock {
        hashes: preimages.iter().map(Preimage::hash).collect(),
        amount: outline.value(claim_index(at)).checked_sub(BUDGET)?,
        timeout: wait.until,
        window: wait.blocks,
    };
    let path = outline.scripts.claim(Side::Host, revocation, &claim).path_of(Side::Guest);
    let secrets = preimages.iter().map(|preimage| preimage.0).collect();
    let take = take(outline.tx, outline.outpoint(claim_index(at)), path, secrets)?;
    Some((take, output(claim.amount, outline.scripts.pay_to(Side::Guest))))
}
