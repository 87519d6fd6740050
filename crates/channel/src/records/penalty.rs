//! The record that punishes one revoked commitment.
//!
//! The secret and the signatures for the vault. Then, for each claim lock: its second stage's lock
//! time (4 bytes), delay (2) and fee (2), and the signatures for that stage's output and for the lock.
//!
//! Each output has three signatures, for the rungs of a [`Ladder`]: the first, the top, and a claim
//! lock's middle rung or another output's late one. Channels from before 0.7.0 get version 2, which
//! lacks the third. In version 1 an output has one, which fixes only the payout.

use std::ops::RangeInclusive;

use bitcoin::{ScriptBuf, Transaction, TxOut};
use tallyfern_wire::chain::USUAL_FEE_RATE;
use tallyfern_wire::channel::Side;
use tallyfern_wire::crypto::{SignKey, Signature};
use tallyfern_wire::{Amount, RevocationSecret};

use super::ladder::Ladder;
use super::remedy::{Part, Work};
use super::{apply_cipher, cipher_key, field};
use crate::tx::commitment::{claim_index, second_stage};
use crate::tx::late::{has_late_rungs, late_fee, late_wait};
use crate::tx::path::output;
use crate::tx::published::Outline;
use crate::tx::scripts::{Wait, anchor};
use crate::tx::sweep::{Presigned, Take};
use crate::tx::{BUDGET, Commitment};
use crate::{State, Terms};

const PURPOSE: &str = "penalty record 3";
const PURPOSE_2: &str = "penalty record 2";
const PURPOSE_1: &str = "penalty record 1";

/// Twice the usual rate.
const FIRST_FEE: Amount = 320 * USUAL_FEE_RATE;
/// The usual rate. A cheater can only move a claim lock to a second stage, with a window of its
/// own, so the lock can wait behind all the vaults.
const FIRST_LOCK_FEE: Amount = 160 * USUAL_FEE_RATE;
/// Over 51 times the usual rate, and under what a claim can bid. A mass of penalties then keeps no claim out.
const TOP_FEE: Amount = 8_700 * USUAL_FEE_RATE;
/// What that comes to, by the size of the output's script.
pub(super) const TOP_RATES: RangeInclusive<Amount> = 52..=54;
/// Over 32 times the usual rate.
const MIDDLE_LOCK_FEE: Amount = 5_200 * USUAL_FEE_RATE;
/// An upper bound on the size of a rung with no anchor.
const RUNG_VBYTES: u64 = 160;

pub const fn penalty_record_bytes(claim_locks: usize) -> usize {
    record_bytes(claim_locks, 3)
}

const fn record_bytes(claim_locks: usize, signatures_each: usize) -> usize {
    32 + claim_locks * 8 + (1 + 2 * claim_locks) * signatures_each * 64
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
    let sign = |(take, outputs): Rung| take.sign_whole(outputs, victim_key);
    if !has_late_rungs(terms.kind) {
        return write(terms, state, victim, secret, PURPOSE_2, |it| {
            [it.first(), it.top()].map(sign)
        });
    }
    write(terms, state, victim, secret, PURPOSE, |it| [it.first(), it.top(), it.third()].map(sign))
}

/// As releases before 0.6.0 wrote it, for tests of the towers that still hold such records.
#[doc(hidden)]
pub fn penalty_record_1(
    terms: &Terms,
    state: &State,
    victim_key: &SignKey,
    victim: Side,
    secret: &RevocationSecret,
) -> Vec<u8> {
    write(terms, state, victim, secret, PURPOSE_1, |penalty| {
        [penalty.take.presign(&penalty.payout(penalty.budget), victim_key)]
    })
}

fn write<const N: usize>(
    terms: &Terms,
    state: &State,
    victim: Side,
    secret: &RevocationSecret,
    purpose: &str,
    sign: impl Fn(Penalty) -> [Signature; N],
) -> Vec<u8> {
    let commitment = Commitment::new(terms, state, victim.other());
    let outline = Outline::read(&commitment.tx, terms.scripts()).expect("just built");
    let sign = |penalty| sign(penalty).into_iter().flat_map(|signature| signature.0);

    let mut record = secret.0.to_vec();
    record.extend(sign(vault_penalty(&outline, secret).expect("the secret was checked")));
    for (at, stage) in commitment.second_stages.iter().enumerate() {
        let fee = stage.value - stage.tx.output[0].value.to_sat();
        record.extend(stage.tx.lock_time.to_consensus_u32().to_le_bytes());
        record.extend((stage.tx.input[0].sequence.0 as u16).to_le_bytes());
        record.extend(u16::try_from(fee).expect("at most one budget").to_le_bytes());
        let penalties = claim_penalties(&outline, at, &stage.tx, secret).expect("just built");
        record.extend(penalties.into_iter().flat_map(sign));
    }
    apply_cipher(cipher_key(outline.txid, purpose), &record)
}

/// The commitment and the version decide the length, so a shortened copy of a record is junk too.
pub(super) fn open(outline: &Outline, record: &[u8]) -> Option<Work> {
    let (key, locks) = (&outline.scripts.keys[outline.publisher.other()], outline.claim_count());
    let mut work = Work::default();
    let signed = |(take, outputs): Rung, record: &mut &[u8]| {
        take.whole(outputs, &Signature(field(record)?), key)
    };
    if record.len() == penalty_record_bytes(locks) {
        work.wholes = read(outline, record, PURPOSE, |it, record| {
            let (first, top) = (signed(it.first(), record)?, signed(it.top(), record)?);
            let third = signed(it.third(), record)?;
            Some(match it.cheats_wait {
                Some(_) => Ladder::new(it.take.value, vec![first, top]).with_late(third),
                None => Ladder::new(it.take.value, vec![first, third, top]),
            })
        })?;
    } else if record.len() == record_bytes(locks, 2) {
        work.wholes = read(outline, record, PURPOSE_2, |it, record| {
            let rungs = vec![signed(it.first(), record)?, signed(it.top(), record)?];
            Some(Ladder::new(it.take.value, rungs))
        })?;
    } else if record.len() == record_bytes(locks, 1) {
        work.parts = read(outline, record, PURPOSE_1, |penalty, record| {
            let payout = penalty.payout(penalty.budget);
            Presigned::verify(penalty.take, payout, Signature(field(record)?), key)
        })?;
    } else {
        return None;
    }
    Some(work)
}

fn read<S>(
    outline: &Outline,
    record: &[u8],
    purpose: &str,
    verify: impl Fn(Penalty, &mut &[u8]) -> Option<S>,
) -> Option<Vec<Part<S>>> {
    let record = &mut &apply_cipher(cipher_key(outline.txid, purpose), record)[..];
    let (scripts, secret) = (&outline.scripts, RevocationSecret(field(record)?));
    let part = |penalty, record: &mut &[u8], second_stage| {
        Some(Part { spend: verify(penalty, record)?, wait: scripts.penalty_wait(), second_stage })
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
    Some(parts)
}

/// An input and its outputs.
type Rung = (Take, Vec<TxOut>);

/// A revocable output, and what its signatures secure for the victim.
struct Penalty {
    take: Take,
    victim: ScriptBuf,
    /// Until the cheater can take it. A claim lock it can only move.
    cheats_wait: Option<Wait>,
    /// What version 1 leaves for fees.
    budget: Amount,
}

impl Penalty {
    fn new(outline: &Outline, take: Take) -> Self {
        let cheats_wait = Some(outline.scripts.penalty_wait());
        Self { take, victim: outline.pay_to_other(), cheats_wait, budget: BUDGET }
    }

    fn payout(&self, fee: Amount) -> TxOut {
        output(self.take.value.saturating_sub(fee), self.victim.clone())
    }

    fn first(&self) -> Rung {
        let fee = if self.cheats_wait.is_some() { FIRST_FEE } else { FIRST_LOCK_FEE };
        (self.take.clone(), vec![self.payout(fee)])
    }

    fn top(&self) -> Rung {
        (self.take.clone(), vec![self.payout(TOP_FEE), anchor()])
    }

    /// The late rung, or a claim lock's middle one.
    fn third(&self) -> Rung {
        let (wait, fee) = match self.cheats_wait {
            Some(wait) => (late_wait(wait), late_fee(self.take.value, RUNG_VBYTES)),
            None => (Wait::default(), MIDDLE_LOCK_FEE),
        };
        (Take { wait, ..self.take.clone() }, vec![self.payout(fee)])
    }
}

fn vault_penalty(outline: &Outline, secret: &RevocationSecret) -> Option<Penalty> {
    Some(Penalty::new(outline, outline.vault_penalty(secret)?))
}

/// For the second stage's output, and for the lock itself.
fn claim_penalties(
    outline: &Outline,
    at: usize,
    second_stage: &Transaction,
    secret: &RevocationSecret,
) -> Option<[Penalty; 2]> {
    let claim = outline.claim_penalty(at, secret)?;
    let staged = outline.second_stage_penalty(second_stage, second_stage.compute_txid(), secret)?;
    // The second stage's own fee came out of the same budget.
    let budget = BUDGET.saturating_sub(claim.value - staged.value);
    Some([
        Penalty { budget, ..Penalty::new(outline, staged) },
        Penalty { cheats_wait: None, ..Penalty::new(outline, claim) },
    ])
}
