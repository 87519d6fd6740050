//! The records of one writer for one tag, and what they count for.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::{DhPublic, VerifyKey, digest, sha256};
use tallyfern_wire::envelope::{Record, RecordKind};
use tallyfern_wire::gate::Slot;
use tallyfern_wire::{RelayId, StateNumber, Tag, TowerId, codec};

use super::runs::Span;
use super::{Archive, Filed, Totals, keys};
use crate::store::{Result, Store};

/// What a record, a shelf and its ticket take on disk besides the records' own bytes.
const RECORD_OVERHEAD_BYTES: u64 = 14;
const SHELF_OVERHEAD_BYTES: u64 = 128;
const TICKET_BYTES: u64 = 128;
/// The fields that version 2 added to a shelf, which an uploader's shelf never uses or stores.
const ADDED_SINCE_VERSION_1: [u8; 2] = [0; 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShelfName {
    pub tag: Tag,
    pub writer: Writer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Writer {
    /// Unstamped records that this tower took for the uploader's own.
    Uploader(DhPublic),
    /// Records under the stamps of this key.
    Stamp(VerifyKey),
    /// Unstamped copies from one shelf of a mate's.
    Mate(TowerId, [u8; 16]),
}

impl ShelfName {
    pub(crate) fn is_stamped(&self) -> bool {
        matches!(self.writer, Writer::Stamp(_))
    }

    /// `None` unless it is stamped.
    pub(crate) fn slot(&self, state: StateNumber) -> Option<Slot> {
        let Writer::Stamp(stamp_key) = self.writer else { return None };
        Some(Slot { stamp_key, state })
    }

    pub(crate) fn mate(&self) -> Option<TowerId> {
        match self.writer {
            Writer::Mate(mate, _) => Some(mate),
            Writer::Uploader(_) | Writer::Stamp(_) => None,
        }
    }

    /// Where copies go that `mate` keeps under this name.
    pub(crate) fn when_copied_from(self, mate: TowerId) -> Self {
        if self.is_stamped() {
            return self;
        }
        let hash = *digest("shelf", &[&keys::shelf(&self)]).first_chunk().expect("it is longer");
        Self { writer: Writer::Mate(mate, hash), ..self }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Shelf {
    /// Stands for the name in the keys of records, on this tower alone.
    pub id: u64,
    /// Whose ticket admitted it.
    pub relay: RelayId,
    pub bytes: u64,
    /// Above every penalty record's state, so that a new record needs no read.
    pub next_state: StateNumber,
    pub summary: Summary,
    /// Of a stamped shelf. Nearly every upload extends it, so it is stored apart only once it ends.
    pub(super) latest_span: Option<Span>,
    /// Of a mate's shelf: that mate's summary when all of it had been copied.
    pub copied: Option<Summary>,
}

/// Equal on two towers that hold records of the same states and kinds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub penalties: u64,
    pub claims: u64,
    digest: [u8; 8],
}

impl Summary {
    /// Grows with every record that a shelf takes, also a penalty that displaces a claim.
    pub(crate) fn weight(&self) -> u128 {
        2 * u128::from(self.penalties) + u128::from(self.claims)
    }

    fn toggle(&mut self, kind: RecordKind, state: StateNumber) {
        let hash = sha256(&(state << 1 | u64::from(kind == RecordKind::Penalty)).to_le_bytes());
        self.digest.iter_mut().zip(hash).for_each(|(byte, other)| *byte ^= other);
    }
}

impl Shelf {
    pub fn count_record(&mut self, kind: RecordKind, state: StateNumber, record_bytes: usize) {
        self.summary.toggle(kind, state);
        self.bytes += RECORD_OVERHEAD_BYTES + record_bytes as u64;
        if kind == RecordKind::Penalty {
            self.summary.penalties += 1;
            self.next_state = self.next_state.max(state + 1);
        } else {
            self.summary.claims += 1;
        }
    }

    pub(super) fn bytes_of(record: &Record) -> u64 {
        RECORD_OVERHEAD_BYTES + record.bytes.len() as u64
    }

    /// A claim record no longer counts once its state has a penalty record, even if it stays.
    pub(super) fn discount_claim(&mut self, state: StateNumber) {
        self.summary.toggle(keys::CLAIMS, state);
        self.summary.claims -= 1;
    }

    pub fn records(&self) -> u64 {
        self.summary.penalties + self.summary.claims
    }
}

impl<S: Store> Archive<S> {
    pub fn shelf(&self, name: &ShelfName) -> Result<Option<Shelf>> {
        if let Some(&shelf) = self.shelves.get(name) {
            return Ok(Some(shelf));
        }
        self.staged.get(&keys::shelf(name))?.map(|row| decode_shelf(name, row)).transpose()
    }

    /// How many penalty records this uploader has stored. A question does not name its stamp key.
    pub fn penalties_of(
        &self,
        (tag, uploader): (Tag, DhPublic),
        stamp_key: Option<VerifyKey>,
    ) -> Result<u64> {
        /// Only the channel's relay can make more, and it gains a needless splice by that.
        const SEARCHED_SHELVES: usize = 4;
        if let Some(key) = stamp_key {
            let shelf = self.shelf(&ShelfName { tag, writer: Writer::Stamp(key) })?;
            return Ok(shelf.map_or(0, |it| it.summary.penalties));
        }
        let mut most = 0;
        for entry in
            self.shelves_in(keys::shelves_of(keys::STAMPED_SHELF, &tag)).take(SEARCHED_SHELVES)
        {
            let (_, shelf) = entry?;
            if self.ticket(&shelf)?.uploader == uploader {
                most = most.max(shelf.summary.penalties);
            }
        }
        Ok(most)
    }

    pub fn shelves_in(
        &self,
        keys: Range<Vec<u8>>,
    ) -> impl Iterator<Item = Result<(ShelfName, Shelf)>> {
        self.staged.range(keys).map(|entry| {
            let (key, row) = entry?;
            let name = keys::shelf_name(&key)?;
            Ok((name, decode_shelf(&name, row)?))
        })
    }

    /// A mate's copies come last, so that they crowd out nothing at a tower that copies these.
    pub fn shelves_after(
        &self,
        name: Option<ShelfName>,
        start: u8,
    ) -> impl Iterator<Item = Result<(ShelfName, Shelf)>> {
        keys::shelves_after(name, start).into_iter().flat_map(|keys| self.shelves_in(keys))
    }

    /// An empty shelf, which exists only once it is saved.
    pub fn blank_shelf(&self, name: &ShelfName, relay: RelayId) -> Shelf {
        let (id, summary) = (self.totals.next_shelf_id, Summary::default());
        let bytes = SHELF_OVERHEAD_BYTES + if name.is_stamped() { TICKET_BYTES } else { 0 };
        Shelf { id, relay, bytes, next_state: 0, summary, latest_span: None, copied: None }
    }

    /// Replaces `old` by `new` in the store, the cache and the totals.
    pub fn save_shelf(&mut self, name: &ShelfName, old: Option<&Shelf>, new: Option<&Shelf>) {
        let totals = &mut self.totals;
        if let Some(old) = old {
            totals.records -= old.records();
            totals.bytes -= old.bytes;
            *totals.account_of(name, old) -= old.bytes;
        }
        let Some(new) = new else {
            self.shelves.remove(name);
            return self.staged.delete(keys::shelf(name));
        };
        totals.records += new.records();
        totals.bytes += new.bytes;
        *totals.account_of(name, new) += new.bytes;
        totals.next_shelf_id = totals.next_shelf_id.max(new.id + 1);
        self.shelves.insert(*name, *new);
        self.staged.put(keys::shelf(name), encode_shelf(name, new));
    }

    pub(super) fn save_growth(
        &mut self,
        name: &ShelfName,
        old: Option<&Shelf>,
        new: &Shelf,
        added_records: usize,
    ) -> Filed {
        self.save_shelf(name, old, Some(new));
        self.totals.records_added += added_records as u64;
        self.grown.extend((added_records > 0).then_some(*name));
        if added_records > 0 { Filed::Stored } else { Filed::Needless }
    }
}

impl Totals {
    fn account_of(&mut self, name: &ShelfName, shelf: &Shelf) -> &mut u64 {
        match name.mate() {
            Some(mate) => self.mate_bytes.entry(mate).or_default(),
            None => self.relay_bytes.entry(shelf.relay).or_default(),
        }
    }
}

fn encode_shelf(name: &ShelfName, shelf: &Shelf) -> Vec<u8> {
    let mut row = codec::encode(shelf);
    if let Writer::Uploader(_) = name.writer {
        row.truncate(row.len() - ADDED_SINCE_VERSION_1.len());
    }
    row
}

pub(super) fn decode_shelf(name: &ShelfName, mut row: Vec<u8>) -> Result<Shelf> {
    if let Writer::Uploader(_) = name.writer {
        row.extend(ADDED_SINCE_VERSION_1);
    }
    let shelf: Shelf = codec::decode(&row)?;
    keys::check_shelf_id(shelf.id)?;
    Ok(shelf)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::StoreError;

    #[test]
    fn a_stored_shelf_with_an_impossible_number_is_damage() {
        let name = ShelfName { tag: Tag([1; 16]), writer: Writer::Stamp(VerifyKey([2; 32])) };
        let read = |id| {
            let (relay, summary) = (RelayId(0), Summary::default());
            let shelf = Shelf {
                id,
                relay,
                bytes: 0,
                next_state: 0,
                summary,
                latest_span: None,
                copied: None,
            };
            decode_shelf(&name, encode_shelf(&name, &shelf))
        };
        assert_eq!(read(7).unwrap().id, 7);
        for id in [1 << 39, u64::MAX] {
            assert!(matches!(read(id), Err(StoreError::Damaged(_))));
        }
    }
}
