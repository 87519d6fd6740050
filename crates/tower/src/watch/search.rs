//! Finding a remedy for a closing among the records.

use std::thread;

use bitcoin::Transaction;
use tallyfern_channel::records::{Remedy, stamp_key, state_number};
use tallyfern_wire::Tag;
use tallyfern_wire::envelope::{Record, RecordKind};
use tallyfern_wire::gate::MAX_GATE_BYTES;

use super::case::Case;
use super::rounds::MAX_CASES_AT_HAND;
use crate::archive::keys::CLAIMS;
use crate::archive::{Archive, Closing, ShelfName, Writer, opened_claim};
use crate::store::{Result, Store};

/// A few milliseconds of work in all, so that uploads hardly wait.
pub(super) const CLOSINGS_AT_ONCE: usize = 12 * CLOSINGS_PER_THREAD;
const CLOSINGS_PER_THREAD: usize = 16;
/// Only a claim of over 20 payments has more. Its remedy takes several times as much memory.
const LARGE_RECORD_BYTES: usize = 2048 + MAX_GATE_BYTES;

/// A case for each closing that has one, in order. Reads of a cold disk and signature checks are
/// most of a mass breach's work, so threads share them.
pub(super) fn find_cases<S: Store>(
    archive: &Archive<S>,
    closings: &[Closing],
    penalty_window: u16,
) -> Result<Vec<Option<Case>>> {
    let find = |closing: &Closing| {
        let Some(commitment) = &closing.commitment else { return Ok(None) };
        let mut records = records_for(archive, &closing.tag, commitment)?;
        // Penalties first: one takes the claim locks too, and shows no preimages.
        records.sort_by_key(|record| record.kind);
        let mut case = records.iter().find_map(|record| open(closing, record, penalty_window));
        if closings.len() > MAX_CASES_AT_HAND {
            case.iter_mut().for_each(Case::put_away);
        }
        Ok(case)
    };
    let find_all = |lot: &[Closing]| Vec::from_iter(lot.iter().map(find));
    let mut lots = closings.chunks(CLOSINGS_PER_THREAD);
    let own = lots.next().unwrap_or_default();
    thread::scope(|scope| {
        let helpers: Vec<_> = lots.map(|lot| scope.spawn(|| find_all(lot))).collect();
        let others = helpers.into_iter().flat_map(|it| it.join().expect("a search never panics"));
        find_all(own).into_iter().chain(others).collect()
    })
}

pub(super) fn open(closing: &Closing, record: &Record, penalty_window: u16) -> Option<Case> {
    let commitment = closing.commitment.as_ref()?;
    let remedy = |bytes: &[u8]| Remedy::new(commitment, record.kind, bytes, penalty_window);
    let remedy = match record.kind {
        RecordKind::Penalty => remedy(&record.bytes)?,
        RecordKind::Claim { .. } => remedy(&opened_claim(&record.bytes)?)?,
    };
    Some(Case::new(closing.height, remedy, record.bytes.len() > LARGE_RECORD_BYTES, penalty_window))
}

/// The phone's own (R14), all that have no stamp, and any that damaged stores have.
fn records_for<S: Store>(
    archive: &Archive<S>,
    tag: &Tag,
    commitment: &Transaction,
) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    let Some(state) = state_number(commitment) else { return Ok(records) };
    let name = stamp_key(commitment).map(|key| ShelfName { tag: *tag, writer: Writer::Stamp(key) });
    let stamped = name.map(|name| archive.shelf(&name)).transpose()?.flatten();
    let unstamped = archive.unstamped_shelves(tag)?.into_iter().map(|(_, shelf)| shelf);
    for shelf in stamped.into_iter().chain(unstamped) {
        records.extend(archive.record(&shelf, RecordKind::Penalty, state)?);
        records.extend(archive.record(&shelf, CLAIMS, state)?);
    }
    records.extend(archive.damaged.iter().flat_map(|it| it.records_for(tag, name, state)));
    Ok(records)
}
