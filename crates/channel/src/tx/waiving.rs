//! Giving refunded holds, trunk locks and unopened claim locks back on chain, with no wait (R25).

use bitcoin::{OutPoint, Transaction, Txid};
use tallyfern_wire::PaymentHash;
use tallyfern_wire::channel::{HoldWaivers, Lock, Side};
use tallyfern_wire::crypto::{SignKey, Signature};

use super::Commitment;
use super::commitment::{FIRST_HOLD, FIRST_LOCK};
use super::path::Path;
use super::published::{Outline, take};
use crate::{State, Terms};

/// Gives up the waivable claim locks in the host's commitment of `state`, each by its first hash.
///
/// The guest must never show their preimages, as the host could then keep the payments.
pub fn waive_claims(
    terms: &Terms,
    state: &State,
    guest: &SignKey,
) -> Vec<(PaymentHash, Signature)> {
    let stages = Commitment::new(terms, state, Side::Host).second_stages;
    let locks = state.claims.iter().zip(stages).filter(|(lock, _)| lock.is_waivable);
    locks.map(|(lock, stage)| (lock.hashes[0], guest.sign(stage.at_once().digest()))).collect()
}

/// Gives up `lock` in a trunk's published `commitment`, whose state its receiver need not know.
/// `None` if the commitment lacks it.
pub fn waive_trunk_lock(
    terms: &Terms,
    receiver: &SignKey,
    commitment: &Transaction,
    lock: &Lock,
) -> Option<Signature> {
    let path = Path::p2wsh(terms.scripts().lock(terms.kind, lock));
    let mut outputs = commitment.output.iter().zip(0..).skip(FIRST_LOCK as usize);
    let (_, vout) = outputs.find(|(it, _)| it.script_pubkey == path.script_pubkey)?;
    let output =
        take(commitment, OutPoint::new(commitment.compute_txid(), vout), path, Vec::new())?;
    Some(output.sign_waiver(&terms.keys[lock.offered_by], receiver))
}

/// Gives up the holds of a published `commitment` that `is_refunded`. `split` is the spend of its vault,
/// if there is one yet. `None` if there are none, or if the commitment is not of `state`.
///
/// The state must not be revoked, as an early split ends the window for its penalty.
pub fn waive_holds(
    (terms, state): (&Terms, &State),
    host: &SignKey,
    commitment: &Transaction,
    split: Option<Txid>,
    is_refunded: impl Fn(&PaymentHash) -> bool,
) -> Option<HoldWaivers> {
    let outline = Outline::read(commitment, terms.scripts())
        .filter(|it| it.number == state.number && terms.kind.waives_holds())?;
    let built = Commitment::new(terms, state, outline.publisher);
    let late = built.split.as_ref().filter(|_| built.txid() == outline.txid)?;
    let early = late.at_once();
    let is_it = |it: &&Transaction| split.is_none_or(|txid| txid == it.compute_txid());
    let tx = [&early.tx, &late.tx].into_iter().find(is_it)?;
    let txid = tx.compute_txid();
    let holds = state.locks.iter().zip(FIRST_HOLD..).filter(|(it, _)| is_refunded(&it.hash));
    let holds = holds.filter_map(|(hold, vout)| {
        let path = Path::p2wsh(terms.scripts().lock(terms.kind, hold));
        let output = take(tx, OutPoint::new(txid, vout), path, Vec::new())?;
        Some((hold.hash, output.sign_hold_waiver(host)))
    });
    let holds = Some(Vec::from_iter(holds)).filter(|holds| !holds.is_empty())?;
    Some(HoldWaivers { split: split.is_none().then(|| host.sign(early.digest())), holds })
}
