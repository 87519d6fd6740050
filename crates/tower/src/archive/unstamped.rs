//! Records with no stamp: those from before 0.3.0, and what a damaged disk has left of a run.
//!
//! Nothing shows which of two is the phone's until a breach, so each source has a shelf of its
//! own, and a breach tries them all.

use tallyfern_wire::envelope::Record;
use tallyfern_wire::{RelayId, Tag};

use super::keys::{self, STATE_LIMIT};
use super::records::{Filed, encode_record};
use super::{Archive, Room, Shelf, ShelfName, Summary, Writer};
use crate::store::{Result, Store};

/// A channel needs one. A breach tries them all, so a mate must not be able to make thousands.
const MAX_SHELVES_PER_TAG_AND_MATE: usize = 16;

impl<S: Store> Archive<S> {
    pub fn unstamped_shelves(&self, tag: &Tag) -> Result<Vec<(ShelfName, Shelf)>> {
        [keys::OWN_SHELF, keys::MATE_SHELF]
            .into_iter()
            .flat_map(|section| self.shelves_in(keys::shelves_of(section, tag)))
            .collect()
    }

    /// Files all that are on no unstamped shelf yet, or none. With `completes`, the shelf then has
    /// all of the mate's shelf with that summary.
    pub fn file_unstamped(
        &mut self,
        name: &ShelfName,
        relay: RelayId,
        records: &[Record],
        completes: Option<Summary>,
    ) -> Result<Filed> {
        if self.is_buried(&name.tag)? {
            return Ok(Filed::Needless);
        }
        let (old, shelves) = (self.shelf(name)?, self.unstamped_shelves(&name.tag)?);
        let is_sibling = |other: &ShelfName| name.mate().is_some() && other.mate() == name.mate();
        let siblings = shelves.iter().filter(|(other, _)| is_sibling(other) && other != name);
        if siblings.count() >= MAX_SHELVES_PER_TAG_AND_MATE {
            return Ok(Filed::Refused);
        }
        let mut new = old.unwrap_or_else(|| self.blank_shelf(name, relay));
        let mut rows = std::collections::BTreeMap::new();
        for record in records.iter().filter(|record| record.state < STATE_LIMIT) {
            let key = keys::record(new.id, record.kind, record.state);
            let mut is_needless = rows.contains_key(&key);
            for (other, shelf) in &shelves {
                let held = self.record(shelf, record.kind, record.state)?;
                is_needless |= held.is_some_and(|held| other == name || held == *record);
            }
            if !is_needless {
                new.count_record(record.kind, record.state, record.bytes.len());
                rows.insert(key, encode_record(record));
            }
        }
        let completes = completes.filter(|_| matches!(name.writer, Writer::Mate(..)));
        if rows.is_empty() && completes.is_none() {
            return Ok(Filed::Needless);
        }
        new.copied = completes.or(new.copied);
        if !self.take_shelf_room(name, (old.as_ref(), &new), Room::Copy)? {
            return Ok(Filed::Full);
        }
        let added = rows.len();
        rows.into_iter().for_each(|(key, row)| self.staged.put(key, row));
        Ok(self.save_growth(name, old.as_ref(), &new, added))
    }
}
