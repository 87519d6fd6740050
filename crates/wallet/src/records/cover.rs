//! Noticing that towers have lost records which they had acknowledged.
//!
//! The phone cannot make those again. So it has its channel spliced, which ends all old states.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfern_wire::GroupId;

/// For one channel. It is stored.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Cover {
    /// How many penalty records a quorum of each group has acknowledged.
    acknowledged: BTreeMap<GroupId, u64>,
    has_gap: bool,
}

impl Cover {
    pub fn has_gap(&self) -> bool {
        self.has_gap
    }

    pub fn acknowledged_by(&self, group: GroupId) -> u64 {
        self.acknowledged.get(&group).copied().unwrap_or(0)
    }

    pub fn add(&mut self, group: GroupId, records: usize) {
        *self.acknowledged.entry(group).or_default() += records as u64;
    }

    pub fn note_gap(&mut self) {
        self.has_gap = true;
    }
}
