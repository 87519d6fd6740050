//! The record that punishes one revoked commitment.
//!
//! The secret and a signature for the vault. Then, for each claim lock: its second stage's lock
//! time (4 bytes), delay (2) and fee (2), and signatures for that stage's output and for the lock.

use bitcoin::{Transaction, TxOut};
use tallyfern_wire::channel::Side;
use tallyfern_wire::crypto::{SignKey, Signature};
use tallyfern_wire::{Amount, RevocationSecret};

use super::remedy::{Part, Work};
use super::{apply_cipher, cipher_key, field};
use crate::tx::commitment::{claim_index, second_stage};
use crate::tx::path::output;
use crate::tx::published::Outline;
use crate::tx::scripts::Wait;
use crate::tx::sweep::{Presigned, Take};
use crate::tx::{BUDGET, Commitment};
use crate::{State, Terms};

const PURPOSE: &str = "penalty record 1";

pub const fn penalty_record_bytes(claim_locks: usize) -> usize {
    32 + 64 + claim_locks * (8 + 2 * 64)
}

/// Lets a tower punish the other side's commitment for `state`.
///
/// # Panics
/// If `secret` does not match that commitment's revocation hash, which is checked on receipt.
pub fn penalty_record(
    terms: &Terms,
    state: &State,
    victim_key: &SignKey,
    victim: Side,
    secret: &RevocationSecret,
) -> Vec<u8> {
    let commitment = Commitment::new(terms, state, victim.other());
    let outline = Outline::read(&commitment.tx, terms.scripts()).expect("just built");
    let sign = |(take, payout): Penalty| take.presign(&payout, victim_key).0;

    let vault = vault_penalty(&outline, secret).expect("the secret was checked");
    let mut record = [&secret.0[..], &sign(vault)].concat();
    for (at, stage) in commitment.second_stages.iter().enumerate() {
        let fee = stage.value - stage.tx.output[0].value.to_sat();
        record.extend(stage.tx.lock_time.to_consensus_u32().to_le_bytes());
        record.extend((stage.tx.input[0].sequence.0 as u16).to_le_bytes());
        record.extend(u16::try_from(fee).expect("at most one budget").to_le_bytes());
        let penalties = claim_penalties(&outline, at, &stage.tx, secret).expect("just built");
        record.extend(penalties.map(sign).as_flattened());
    }
    apply_cipher(cipher_key(outline.txid, PURPOSE), &record)
}

/// The commitment decides the length, so a shortened copy of a record is junk too.
pub(super) fn open(outline: &Outline, record: &[u8]) -> Option<Work> {
    if record.len() != penalty_record_bytes(outline.claim_count()) {
        return None;
    }
    let record = &mut &apply_cipher(cipher_key(outline.txid, PURPOSE), record)[..];
    let (scripts, secret) = (&outline.scripts, RevocationSecret(field(record)?));
    let part = |(take, payout): Penalty, record: &mut &[u8], second_stage| {
        let (signature, key) =
            (Signature(field(record)?), &scripts.keys[outline.publisher.other()]);
        let spend = Presigned::verify(take, payout, signature, key)?;
        Some(Part { spend, wait: scripts.penalty_wait(), second_stage })
    };

    let mut parts = vec![part(vault_penalty(outline, &secret)?, record, None)?];
    for at in 0..outline.claim_count() {
        let until = u32::from_le_bytes(field(record)?);
        let wait = Wait { until, blocks: u16::from_le_bytes(field(record)?) };
        let fee = u16::from_le_bytes(field(record)?);
        let value = outline.value(claim_index(at)).checked_sub(fee.into())?;
        let revocable = scripts.revocable(outline.publisher, &secret.hash()).output(value);
        let stage = second_stage(outline.outpoint(claim_index(at)), wait, revocable);
        let [staged, claim] = claim_penalties(outline, at, &stage, &secret)?;
        let staged = Box::new(part(staged, record, None)?);
        parts.push(part(claim, record, Some(staged))?);
    }
    Some(Work { parts, wholes: Vec::new() })
}

/// A revocable output, and what its signature secures for the victim.
type Penalty = (Take, TxOut);

fn penalty(outline: &Outline, take: Take, budget: Amount) -> Penalty {
    let payout = output(take.value.saturating_sub(budget), outline.pay_to_other());
    (take, payout)
}

fn vault_penalty(outline: &Outline, secret: &RevocationSecret) -> Option<Penalty> {
    Some(penalty(outline, outline.vault_penalty(secret)?, BUDGET))
}

/// For the second stage's output, and for the lock itself.
fn claim_penalties(
    outline: &Outline,
    at: usize,
    second_stage: &Transaction,
    secret: &RevocationSecret,
) -> Option<[Penalty; 2]> {
    let claim = outline.claim_penalty(at, secret)?;
    let staged = outline.second_stage_penalty(second_stage, secret)?;
    // The second stage's own fee came out of the same budget.
    let budget_left = BUDGET.saturating_sub(claim.value - staged.value);
    Some([penalty(outline, staged, budget_left), penalty(outline, claim, BUDGET)])
}
