//! The groups that the phone has itself dialled in vain, so that its next wakes pass them over.
//!
//! No relay's word gets a group onto this list, or a relay could pick the phone's towers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfern_wire::GroupId;

use crate::invariants::{Broken, holds};
use crate::parts::stored::Stored;
use crate::timing::{SILENCE_LAPSE_MS, SILENCE_RECHECK_MS};

const MAX_GROUPS: usize = 16;

/// When each was last found silent.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Silences(BTreeMap<GroupId, u64>);

impl Silences {
    pub fn contains(&self, group: GroupId, now_ms: u64) -> bool {
        self.is_younger(group, SILENCE_LAPSE_MS, now_ms)
    }

    pub fn is_recent(&self, group: GroupId, now_ms: u64) -> bool {
        self.is_younger(group, SILENCE_RECHECK_MS, now_ms)
    }

    pub fn add(&mut self, group: GroupId, now_ms: u64) {
        self.0.insert(group, now_ms);
        let oldest = self.0.iter().min_by_key(|(_, at_ms)| **at_ms).map(|(&group, _)| group);
        if let Some(oldest) = oldest.filter(|_| self.0.len() > MAX_GROUPS) {
            self.0.remove(&oldest);
        }
    }

    pub fn remove(&mut self, group: GroupId) {
        self.0.remove(&group);
    }

    pub fn check(&self) -> Result<(), Broken> {
        holds(self.0.len() <= MAX_GROUPS, "a phone remembers few silent groups")
    }

    /// A clock that is set back prolongs nothing.
    fn is_younger(&self, group: GroupId, limit_ms: u64, now_ms: u64) -> bool {
        self.0
            .get(&group)
            .is_some_and(|&at_ms| (at_ms..at_ms.saturating_add(limit_ms)).contains(&now_ms))
    }
}

pub(crate) type StoredSilences = Stored<Silences>;
