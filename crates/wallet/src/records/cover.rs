//! Noticing that towers have lost records which they had acknowledged.
//!
//! The phone cannot make those again. So it has its channel spliced, which ends all old states.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::{GroupId, Tag, upgrade};

/// For one channel. It is stored.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Cover {
    /// How many penalty records a quorum of each group has acknowledged.
    acknowledged: BTreeMap<GroupId, u64>,
    has_gap: bool,
    /// The directory's, at the channel's opening or last update. The relay took this file for the latest then.
    #[serde(with = "upgrade::added_since_0_9")]
    regroupings: u32,
}

impl Cover {
    pub fn has_gap(&self) -> bool {
        self.has_gap
    }

    /// How many records each group must have, with those of removed groups. After a removal by force
    /// it may not.
    pub fn expected(&self, directory: &Directory, tag: &Tag) -> BTreeMap<GroupId, u64> {
        let mut expected = BTreeMap::new();
        for (&group, records) in &self.acknowledged {
            *expected.entry(directory.keeper(group, tag)).or_default() += records;
        }
        expected
    }

    pub fn expected_at(&self, group: GroupId, directory: &Directory, tag: &Tag) -> u64 {
        self.expected(directory, tag).remove(&group).unwrap_or(0)
    }

    pub fn add(&mut self, group: GroupId, records: usize) {
        *self.acknowledged.entry(group).or_default() += records as u64;
    }

    pub fn on_update(&mut self, directory: &Directory) {
        self.regroupings = directory.regroupings();
    }

    /// If so, a later copy of this file may have gone by another order of the groups than today's.
    pub fn is_regrouped(&self, directory: &Directory) -> bool {
        self.regroupings != directory.regroupings()
    }

    pub fn note_gap(&mut self) {
        self.has_gap = true;
    }
}
