//! The records of one uploader for one tag, and what they count for.

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::{DhPublic, sha256};
use tallyfern_wire::envelope::RecordKind;
use tallyfern_wire::{RelayId, StateNumber, Tag, codec};

use super::{Archive, DiskState, keys};
use crate::store::{Result, Store};

/// What a record and a shelf take on disk besides the records' own bytes.
const RECORD_OVERHEAD_BYTES: u64 = 14;
const SHELF_OVERHEAD_BYTES: u64 = 128;
/// A channel needs one. A breach tries them all, so a relay must not be able to make thousands.
const MAX_SHELVES_PER_TAG_AND_RELAY: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct ShelfName {
    pub tag: Tag,
    pub uploader: DhPublic,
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
}

/// Equal on two towers that hold records of the same states and kinds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub penalties: u64,
    pub claims: u64,
    digest: [u8; 8],
}

impl Summary {
    /// Grows with every record that a shelf takes, also a penalty that displaces a claim.
    pub fn weight(&self) -> u128 {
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

    pub(super) fn discount_claim(&mut self, state: StateNumber, record_bytes: usize) {
        self.summary.toggle(keys::CLAIMS, state);
        self.bytes -= RECORD_OVERHEAD_BYTES + record_bytes as u64;
        self.summary.claims -= 1;
    }

    fn records(&self) -> u64 {
        self.summary.penalties + self.summary.claims
    }
}

impl<S: Store> Archive<S> {
    pub fn shelf(&mut self, name: &ShelfName) -> Result<Option<Shelf>> {
        if let Some(&shelf) = self.shelves.get(name) {
            return Ok(Some(shelf));
        }
        Ok(self.staged.get(&keys::shelf(name))?.map(|row| codec::decode(&row)).transpose()?)
    }

    pub fn shelves_of(&self, tag: &Tag) -> impl Iterator<Item = Result<(ShelfName, Shelf)>> {
        self.staged.range(keys::shelves_of(tag)).map(read_shelf)
    }

    pub fn shelves_after(
        &self,
        name: Option<&ShelfName>,
    ) -> impl Iterator<Item = Result<(ShelfName, Shelf)>> {
        self.staged.range(keys::shelves_after(name)).map(read_shelf)
    }

    /// An empty shelf, which exists only once it is saved.
    pub fn blank_shelf(&self, relay: RelayId) -> Shelf {
        let (id, summary) = (self.totals.next_shelf_id, Summary::default());
        Shelf { id, relay, bytes: SHELF_OVERHEAD_BYTES, next_state: 0, summary }
    }

    /// Replaces `old` by `new` in the store, the cache and the totals.
    pub fn save_shelf(&mut self, name: &ShelfName, old: Option<&Shelf>, new: Option<&Shelf>) {
        let totals = &mut self.totals;
        if let Some(old) = old {
            totals.records -= old.records();
            totals.bytes -= old.bytes;
            *totals.relay_bytes.entry(old.relay).or_default() -= old.bytes;
        }
        let Some(new) = new else {
            self.shelves.remove(name);
            return self.staged.delete(keys::shelf(name));
        };
        totals.records += new.records();
        totals.bytes += new.bytes;
        *totals.relay_bytes.entry(new.relay).or_default() += new.bytes;
        totals.next_shelf_id = totals.next_shelf_id.max(new.id + 1);
        self.shelves.insert(*name, *new);
        self.staged.put(keys::shelf(name), codec::encode(new));
    }

    /// Whether the quotas and the disk allow `old` to become `new`.
    pub(super) fn has_room(&self, tag: &Tag, old: Option<&Shelf>, new: &Shelf) -> Result<bool> {
        if old.is_none() {
            let mut siblings = 0;
            for shelf in self.shelves_of(tag) {
                siblings += usize::from(shelf?.1.relay == new.relay);
            }
            if siblings >= MAX_SHELVES_PER_TAG_AND_RELAY {
                return Ok(false);
            }
        }
        let growth = new.bytes.saturating_sub(old.map_or(0, |old| old.bytes));
        let relay_bytes = self.totals.relay_bytes.get(&new.relay).copied().unwrap_or(0);
        Ok(self.disk == DiskState::Sound
            && new.bytes <= self.quotas.ticket_bytes
            && relay_bytes + growth <= self.quotas.relay_bytes
            && self.totals.bytes + growth <= self.quotas.disk_bytes)
    }
}

fn read_shelf(entry: Result<(Vec<u8>, Vec<u8>)>) -> Result<(ShelfName, Shelf)> {
    let (key, row) = entry?;
    Ok((keys::shelf_name(&key)?, codec::decode(&row)?))
}
