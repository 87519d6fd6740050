//! A group whose towers have all lost their disks refills from nothing, and looks well. But each
//! tower says from what height on it has its group's records, and a relay knows of an earlier one.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_replica::StateView;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::{GroupId, Height, TowerId};

use crate::store::{LoadError, Prefix, Table, stored};
use crate::timing::LOST_RECORDS_BLOCKS;

pub(super) struct Emptied {
    /// A height by which each group was keeping records.
    kept_by: Table<GroupId, Height>,
    /// Whether each tower's records began after that, when it last greeted this leader.
    began_late: BTreeMap<TowerId, bool>,
    /// Their towers are being greeted again, as one may have refilled since it last did.
    suspected: BTreeSet<GroupId>,
    /// With the height of each loss. Every new leader finds them again.
    groups: BTreeMap<GroupId, Height>,
}

stored!(Emptied: kept_by);

impl Emptied {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        let (began_late, suspected, groups) = Default::default();
        Ok(Self {
            kept_by: Table::load(state, Prefix::GroupsKeptBy)?,
            began_late,
            suspected,
            groups,
        })
    }

    pub fn groups(&self) -> Vec<GroupId> {
        self.groups.keys().copied().collect()
    }

    pub fn note_keeping(&mut self, group: GroupId, height: Height) {
        let is_renewed = |&lost_at: &Height| height.saturating_sub(lost_at) > LOST_RECORDS_BLOCKS;
        if self.kept_by.get(&group).is_none() || self.groups.get(&group).is_some_and(is_renewed) {
            self.groups.remove(&group);
            self.kept_by.insert(group, height);
        }
    }

    /// Gives the towers to dial anew.
    pub fn on_greeting(
        &mut self,
        directory: &Directory,
        tower: TowerId,
        records_since: Height,
    ) -> Vec<TowerId> {
        let Some(group) = directory.tower(tower).map(|it| it.group) else { return Vec::new() };
        let is_late = self.kept_by.get(&group).is_some_and(|&by| records_since > by);
        self.began_late.insert(tower, is_late);
        let members = || directory.group(group).map(|it| it.id);
        if !is_late {
            self.suspected.remove(&group);
            self.groups.remove(&group);
        } else if !self.groups.contains_key(&group)
            && members().all(|it| self.began_late.get(&it) == Some(&true))
        {
            let mates = Vec::from_iter(members().filter(|&it| it != tower));
            if !mates.is_empty() && self.suspected.insert(group) {
                mates.iter().for_each(|it| _ = self.began_late.remove(it));
                return mates;
            }
            tracing::error!(%group, "all its towers have lost their disks, and so its records");
            members().for_each(|it| _ = self.began_late.remove(&it));
            self.suspected.remove(&group);
            self.groups.insert(group, records_since);
        }
        Vec::new()
    }
}
