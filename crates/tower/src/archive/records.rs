//! Putting records on shelves, and reading them back.

use serde::{Deserialize, Serialize};
use tallyfern_wire::envelope::{Record, RecordKind};
use tallyfern_wire::{Height, RelayId, StateNumber};

use super::keys::{self, CLAIMS, STATE_LIMIT};
use super::{Archive, Shelf, ShelfName};
use crate::store::{Result, Store};

/// Makes a page of tiny records end as soon as one of ordinary records would.
const PAGE_ENTRY_BYTES: usize = 64;
/// A claim record comes with all the penalty records owed, so a phone leaves one or two.
const MAX_UNREVOKED_CLAIMS: usize = 16;

/// What became of a record, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Filed {
    /// It was there already, or can never be of use.
    Needless,
    Stored,
    Full,
    /// Another record has its place (R14), or no commitment can have its state.
    Refused,
}

/// Some of a shelf's records.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Page {
    pub records: Vec<Record>,
    /// The state from which to read on, unless the shelf has no more.
    pub resume: Option<StateNumber>,
}

impl<S: Store> Archive<S> {
    /// Files each record that it can, and returns the worst outcome. The caller vouches that the
    /// records are the uploader's own, and that `relay` admitted it.
    pub fn file(&mut self, name: &ShelfName, relay: RelayId, records: &[Record]) -> Result<Filed> {
        if self.spent(&name.tag)?.is_some_and(|spent| spent.buried) {
            return Ok(Filed::Needless);
        }
        let (mut worst, mut grew) = (Filed::Needless, false);
        for record in records {
            let filed = self.file_one(name, relay, record)?;
            grew |= filed == Filed::Stored;
            worst = worst.max(filed);
        }
        self.grown.extend(grew.then_some(*name));
        Ok(worst)
    }

    fn file_one(&mut self, name: &ShelfName, relay: RelayId, record: &Record) -> Result<Filed> {
        let (state, kind) = (record.state, record.kind);
        if state >= STATE_LIMIT {
            return Ok(Filed::Refused);
        }
        let old = self.shelf(name)?;
        let mut new = old.unwrap_or_else(|| self.blank_shelf(relay));
        let penalty = self.record(&new, RecordKind::Penalty, state)?;
        let claim = self.record(&new, CLAIMS, state)?;
        let (rival, displaced) = match kind {
            RecordKind::Penalty => (penalty, claim),
            // A revoked state's penalty takes its claim locks too.
            RecordKind::Claim { .. } if penalty.is_some() => return Ok(Filed::Needless),
            RecordKind::Claim { .. } => (claim, None),
        };
        if let Some(rival) = rival {
            return Ok(if rival == *record { Filed::Needless } else { Filed::Refused });
        }
        new.count_record(kind, state, record.bytes.len());
        if let Some(claim) = &displaced {
            new.discount_claim(state, claim.bytes.len());
        }
        if !self.has_room(&name.tag, old.as_ref(), &new)? {
            return Ok(Filed::Full);
        }
        if displaced.is_some() {
            self.staged.delete(keys::record(new.id, CLAIMS, state));
        }
        self.staged.put(keys::record(new.id, kind, state), encode_record(record));
        self.save_shelf(name, old.as_ref(), Some(&new));
        self.totals.records_added += 1;
        Ok(Filed::Stored)
    }

    pub fn record(
        &self,
        shelf: &Shelf,
        kind: RecordKind,
        state: StateNumber,
    ) -> Result<Option<Record>> {
        if !may_hold(shelf, kind, state) {
            return Ok(None);
        }
        let value = self.staged.get(&keys::record(shelf.id, kind, state))?;
        value.map(|value| decode_record(kind, state, value)).transpose()
    }

    /// The lowest state that can still be current, or `None` if that would take too long to find.
    pub fn latest_state(&mut self, name: &ShelfName) -> Result<Option<StateNumber>> {
        let Some(shelf) = self.shelf(name)? else { return Ok(Some(0)) };
        let mut claims = self.staged.range(keys::records_from(shelf.id, CLAIMS, shelf.next_state));
        let mut latest = shelf.next_state;
        for entry in claims.by_ref().take(MAX_UNREVOKED_CLAIMS) {
            latest = keys::record_state(&entry?.0)?;
        }
        Ok(claims.next().is_none().then_some(latest))
    }

    /// Records from state `from` on, until `budget_bytes` is used up, and at least one if any.
    pub fn page(&self, shelf: &Shelf, from: StateNumber, budget_bytes: &mut usize) -> Result<Page> {
        let mut page = Page::default();
        for kind in [RecordKind::Penalty, CLAIMS] {
            if !may_hold(shelf, kind, from) {
                continue;
            }
            let entries = self.staged.range(keys::records_from(shelf.id, kind, from));
            for (index, entry) in entries.enumerate() {
                let (key, value) = entry?;
                let state = keys::record_state(&key)?;
                if *budget_bytes == 0 && index > 0 {
                    page.resume = Some(page.resume.map_or(state, |resume| resume.min(state)));
                    break;
                }
                *budget_bytes = budget_bytes.saturating_sub(PAGE_ENTRY_BYTES + value.len());
                page.records.push(decode_record(kind, state, value)?);
            }
        }
        Ok(page)
    }
}

fn may_hold(shelf: &Shelf, kind: RecordKind, from: StateNumber) -> bool {
    match kind {
        RecordKind::Penalty => from < shelf.next_state,
        RecordKind::Claim { .. } => shelf.summary.claims > 0,
    }
}

fn encode_record(record: &Record) -> Vec<u8> {
    match record.kind {
        RecordKind::Penalty => record.bytes.clone(),
        RecordKind::Claim { deadline } => [&deadline.to_le_bytes()[..], &record.bytes].concat(),
    }
}

fn decode_record(kind: RecordKind, state: StateNumber, mut bytes: Vec<u8>) -> Result<Record> {
    if kind == RecordKind::Penalty {
        return Ok(Record { state, kind, bytes });
    }
    let kind = RecordKind::Claim { deadline: Height::from_le_bytes(keys::field(&bytes, 0)?) };
    Ok(Record { state, kind, bytes: bytes.split_off(size_of::<Height>()) })
}
