//! The claim record as it leaves the phone: sealed so that it takes two towers to open (R15).

use bitcoin::Transaction;
use tallyfern_wire::Preimage;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::envelope::{PairKey, Record, RecordKind};
use tallyfern_wire::gate::{Binding, GatedClaim, Slot, Term};
use tallyfern_wire::stamp::RecordHash;

use super::claim_record;
use crate::tx::published::Outline;
use crate::{Channel, LiveState};

/// Whether a record may yet come for this signed commitment.
pub fn has_claim_locks(commitment: &Transaction, penalty_window: u16) -> bool {
    Outline::read_signed(commitment, penalty_window).is_some_and(|it| it.claim_count() > 0)
}

/// No lock of the state ends sooner. `None` if it has none.
pub fn claim_term(locks: &[ClaimLock]) -> Option<Term> {
    let timeout = locks.iter().map(|lock| lock.timeout).min()?;
    Some(Term { timeout, window: locks.iter().map(|lock| lock.window).min()? })
}

/// For the phone's side of `channel`, a run that begins at `before`, and the pair keys of one group.
/// `None` as for [`claim_record`].
pub fn gated_claim_record(
    (channel, live): (&Channel, &LiveState),
    preimages: &[Preimage],
    margins: Margins,
    (stamp_key, before, towers): (VerifyKey, RecordHash, &[PairKey]),
) -> Option<Record> {
    let (keys, state, locks) = (channel.keys(), live.state.number, &live.state.claims);
    let plain = claim_record(channel.terms(), live, keys.signer(), preimages)?;
    let gate = (Binding { slot: Slot { stamp_key, state }, before }, claim_term(locks)?);
    let deadline = locks.iter().map(|lock| margins.payee_deadline(lock)).min()?;
    let bytes = GatedClaim::seal(keys.uploader_secret(), plain, gate, towers);
    Some(Record { state, kind: RecordKind::Claim { deadline }, bytes })
}

/// For a group with witnesses, and what [`gated_claim_record`] has given for the same gate.
pub fn mark_claim_record(
    record: &mut Record,
    (stamp_key, before, towers): (VerifyKey, RecordHash, &[PairKey]),
) {
    let binding = Binding { slot: Slot { stamp_key, state: record.state }, before };
    GatedClaim::mark(&mut record.bytes, binding, towers);
}
