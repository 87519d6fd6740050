//! What one pass over a large table finds, besides the table's own indexes.

use std::collections::BTreeSet;

use tallyfern_wire::{Height, RelayId};

use crate::effects::Due;

/// Nearly all records only wait, and those stay on the disk.
pub(crate) struct Survey<K> {
    /// The others, whose work a new leader takes up one by one.
    pub active: Vec<K>,
    /// When each record passes its cutoff.
    pub due: BTreeSet<(Height, Due)>,
    /// The highest that a record names.
    pub last_relay: Option<RelayId>,
}

impl<K> Survey<K> {
    pub fn new() -> Self {
        Self { active: Vec::new(), due: BTreeSet::new(), last_relay: None }
    }

    /// Tells whether the record stays in memory.
    pub fn note(&mut self, key: K, relay: Option<RelayId>, is_resting: bool) -> bool {
        self.last_relay = self.last_relay.max(relay);
        self.active.extend((!is_resting).then_some(key));
        !is_resting
    }
}

/// The set's own sort would need as much memory again.
pub(crate) fn sorted<T: Ord>(mut items: Vec<T>) -> BTreeSet<T> {
    items.sort_unstable();
    items.into_iter().collect()
}
