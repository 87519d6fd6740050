//! When a retiring tower stops taking its mates' claim records (R15).
//!
//! A key that it gave after its heirs had finished would be switched off with it. So it *seals* its
//! store first, and only then tells heirs that they have all. It cannot seal at once, as an honest
//! mate may have given its share for a record and still need this tower's.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::TowerId;
use tallyfern_wire::directory::Directory;

/// The mates that may still need a share.
pub(crate) struct Parting {
    /// Each with the time from which it has had no link to this tower.
    awaited: BTreeMap<TowerId, Option<u64>>,
    /// A third of the claim window. A mate that is away for longer is its group's one faulty tower.
    patience_ms: u64,
}

impl Parting {
    pub fn new(directory: &Directory, mates: impl Iterator<Item = TowerId>) -> Self {
        let patience_ms = u64::from(directory.margins.window()) * directory.block_ms / 3;
        Self { awaited: mates.map(|mate| (mate, None)).collect(), patience_ms }
    }

    /// The mate takes no more records, and has the key of each that it has.
    pub fn note_last_offer(&mut self, mate: TowerId) {
        self.awaited.remove(&mate);
    }

    /// Tells whether the tower may seal its store. A mate with a link is awaited for as long as it
    /// has one, as it may run on an older directory and still take records.
    pub fn follow(&mut self, now_ms: u64, linked: &BTreeSet<TowerId>) -> bool {
        for (mate, since_ms) in &mut self.awaited {
            *since_ms = (!linked.contains(mate)).then(|| since_ms.unwrap_or(now_ms));
        }
        self.awaited
            .values()
            .all(|since_ms| since_ms.is_some_and(|ms| ms + self.patience_ms <= now_ms))
    }
}
