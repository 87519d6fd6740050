//! Reading records back from shelves of any kind.

use serde::{Deserialize, Serialize};
use tallyfern_wire::envelope::{Record, RecordKind};
use tallyfern_wire::{Height, StateNumber};

use super::keys::{self, CLAIMS};
use super::{Archive, Shelf};
use crate::store::{Result, Store};

/// Makes a page of tiny records end as soon as one of ordinary records would.
const PAGE_ENTRY_BYTES: usize = 64;

/// What became of some records, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Filed {
    /// They were there already, or can never be of use.
    Needless,
    Stored,
    Full,
    /// Another record has the place (R14), or no phone would write them.
    Refused,
}

/// Some of a shelf's records, or runs of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// The state from which to read on, unless the shelf has no more.
    pub resume: Option<StateNumber>,
}

impl<T> Default for Page<T> {
    fn default() -> Self {
        Self { items: Vec::new(), resume: None }
    }
}

impl<T> Page<T> {
    /// Reads items, each given with its first state, until the budget is used up, and at least one.
    pub(super) fn fill(
        &mut self,
        items: impl Iterator<Item = Result<(StateNumber, impl FnOnce() -> Result<T>)>>,
        budget_bytes: &mut usize,
        bytes_of: fn(&T) -> usize,
    ) -> Result<()> {
        let mut first = None;
        for item in items {
            let (state, read) = item?;
            // Resuming at the first state would get nowhere.
            if *budget_bytes == 0 && first.is_some() {
                let state = state.max(first.map_or(0, |first| first + 1));
                self.resume = Some(self.resume.map_or(state, |resume| resume.min(state)));
                break;
            }
            first = first.or(Some(state));
            let item = read()?;
            *budget_bytes = budget_bytes.saturating_sub(bytes_of(&item));
            self.items.push(item);
        }
        Ok(())
    }
}

impl<S: Store> Archive<S> {
    pub fn record(
        &self,
        shelf: &Shelf,
        kind: RecordKind,
        state: StateNumber,
    ) -> Result<Option<Record>> {
        if kind == RecordKind::Penalty && state >= shelf.next_state {
            return Ok(None);
        }
        let value = self.staged.get(&keys::record(shelf.id, kind, state))?;
        value.map(|value| decode_record(kind, state, value)).transpose()
    }

    /// Records from state `from` on, until `budget_bytes` is used up, and at least one if any.
    pub fn records(
        &self,
        shelf: &Shelf,
        from: StateNumber,
        budget_bytes: &mut usize,
    ) -> Result<Page<Record>> {
        let mut page = Page::default();
        for kind in [RecordKind::Penalty, CLAIMS] {
            let entries = self.staged.range(keys::records_from(shelf.id, kind, from));
            let records = entries.map(|entry| {
                let (key, value) = entry?;
                let state = keys::record_state(&key)?;
                Ok((state, move || decode_record(kind, state, value)))
            });
            page.fill(records, budget_bytes, record_bytes)?;
        }
        Ok(page)
    }
}

/// As a page counts it.
pub(super) fn record_bytes(record: &Record) -> usize {
    PAGE_ENTRY_BYTES + record.bytes.len()
}

pub(super) fn encode_record(record: &Record) -> Vec<u8> {
    match record.kind {
        RecordKind::Penalty => record.bytes.clone(),
        RecordKind::Claim { deadline } => [&deadline.to_le_bytes()[..], &record.bytes].concat(),
    }
}

pub(super) fn decode_record(
    kind: RecordKind,
    state: StateNumber,
    mut bytes: Vec<u8>,
) -> Result<Record> {
    if kind == RecordKind::Penalty {
        return Ok(Record { state, kind, bytes });
    }
    let kind = RecordKind::Claim { deadline: Height::from_le_bytes(keys::field(&bytes, 0)?) };
    Ok(Record { state, kind, bytes: bytes.split_off(size_of::<Height>()) })
}
