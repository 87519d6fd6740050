//! How groups of towers join and leave a network, and the order in which a channel uses them.
//!
//! Any tower serves any channel and reads the whole chain, so a record is as good in one group as
//! in another. A new group therefore copies nothing, and a group that leaves hands everything on.

use serde::{Deserialize, Serialize};

use crate::crypto::digest;
use crate::directory::Directory;
use crate::{GroupId, Tag};

/// A group goes through these in order. One that the network began with starts as `Serving`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum GroupStatus {
    /// No phone uses it. It reads the chain.
    Joining,
    Serving,
    /// It takes no more records, while the serving groups copy from it.
    Retiring,
    /// It may be switched off.
    Retired {
        /// Unused since 0.7.0. An older directory's signature covers it.
        kept_ppm: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupChange {
    pub group: GroupId,
    pub to: GroupStatus,
}

impl GroupStatus {
    pub fn is_retired(self) -> bool {
        matches!(self, Self::Retired { .. })
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Joining => "joining",
            Self::Serving => "serving",
            Self::Retiring => "retiring",
            Self::Retired { .. } => "retired",
        }
    }

    pub fn of(group: GroupId, changes: &[GroupChange]) -> Self {
        changes.iter().rfind(|it| it.group == group).map_or(Self::Serving, |it| it.to)
    }
}

impl Directory {
    /// Retired ones too.
    pub fn group_ids(&self) -> impl Iterator<Item = GroupId> + use<> {
        (0..self.group_count()).map(GroupId)
    }

    pub fn group_status(&self, group: GroupId) -> GroupStatus {
        GroupStatus::of(group, &self.group_changes)
    }

    pub fn is_serving(&self, group: GroupId) -> bool {
        self.group_status(group) == GroupStatus::Serving
    }

    pub fn serving_groups(&self) -> impl Iterator<Item = GroupId> {
        self.group_ids().filter(|&group| self.is_serving(group))
    }

    /// How often a group has been opened, retired or removed.
    pub fn regroupings(&self) -> u32 {
        self.group_changes.iter().filter(|it| it.to != GroupStatus::Joining).count() as u32
    }

    /// Those that may have records and pages.
    pub fn keeping_groups(&self) -> impl Iterator<Item = GroupId> {
        let keeps = |&it: &GroupId| {
            matches!(self.group_status(it), GroupStatus::Serving | GroupStatus::Retiring)
        };
        self.group_ids().filter(keeps)
    }

    /// The serving groups, in the order in which a channel tries them. It says where new records go,
    /// and not where earlier ones are.
    ///
    /// An added group takes a random place and moves no other, so a relay gains few new choices by
    /// showing a phone one directory or another (R14).
    pub fn group_order(&self, tag: &Tag) -> Vec<GroupId> {
        self.order_after(&self.group_changes, tag)
    }

    /// The group that has what `group` has stored under `tag`. A group that is removed has handed
    /// that to the home of that time, and one that is opened later copies nothing.
    pub fn keeper(&self, mut group: GroupId, tag: &Tag) -> GroupId {
        for (at, change) in self.group_changes.iter().enumerate() {
            if change.group == group && change.to.is_retired() {
                group = self.order_after(&self.group_changes[..at], tag)[0];
            }
        }
        group
    }

    /// `changes` are the first of this directory's.
    fn order_after(&self, changes: &[GroupChange], tag: &Tag) -> Vec<GroupId> {
        let has_joined = |group: GroupId| {
            group.0 < self.founding_groups() || changes.iter().any(|it| it.group == group)
        };
        let is_serving =
            |group| has_joined(group) && GroupStatus::of(group, changes) == GroupStatus::Serving;
        let (first_added, draw) = (self.founding_groups(), |group: &GroupId| {
            let hash = digest("group", &[&tag.0, &group.0.to_le_bytes()]);
            u32::from_le_bytes(*hash.first_chunk().expect("a hash is longer"))
        });
        let mut order = Vec::from_iter((0..first_added).map(GroupId));
        order.rotate_left(usize::from(u16::from_le_bytes([tag.0[0], tag.0[1]]) % first_added));
        // Otherwise the next group would get all of its channels.
        if !is_serving(order[0]) {
            order[1..].sort_by_cached_key(draw);
        }
        for group in self.group_ids().skip(first_added.into()) {
            order.insert(draw(&group) as usize % (order.len() + 1), group);
        }
        order.retain(|&group| is_serving(group));
        order
    }

    /// Whether these two can be the first in some channel's order, now or once they are opened.
    pub fn may_share_channels(&self, one: GroupId, other: GroupId) -> bool {
        let founders = self.founding_groups();
        let is_in_ring = one.max(other).0 < founders
            && (0..founders).all(|group| self.is_serving(GroupId(group)));
        let follows = |a: GroupId, b: GroupId| (a.0 + 1) % founders == b.0;
        one != other && (!is_in_ring || follows(one, other) || follows(other, one))
    }

    /// Where a channel's new records go, and those of a group that retires.
    pub fn home_group(&self, tag: &Tag) -> GroupId {
        self.group_order(tag)[0]
    }

    /// Whether its groups are those of `earlier`, with changes since.
    pub fn has_groups_of(&self, earlier: &Self) -> bool {
        self.founding_groups() == earlier.founding_groups()
            && self.group_changes.starts_with(&earlier.group_changes)
            && self.towers.len() >= earlier.towers.len()
    }

    /// Says why the group cannot go from where it is to `to`.
    pub fn check_group_step(&self, group: GroupId, to: GroupStatus) -> Result<(), String> {
        if group.0 >= self.group_count() {
            return Err(format!("there is no {group}"));
        }
        check_step(group, self.group_status(group), to)?;
        let is_last = to > GroupStatus::Serving && self.serving_groups().all(|it| it == group);
        match is_last {
            true => Err(format!("no group would serve without {group}; add and open one first")),
            false => Ok(()),
        }
    }

    pub fn check_groups(&self) -> Result<(), String> {
        let mut statuses = vec![GroupStatus::Serving; self.founding_groups().into()];
        for &GroupChange { group, to } in &self.group_changes {
            let is_next = usize::from(group.0) == statuses.len();
            match statuses.get_mut(usize::from(group.0)) {
                Some(status) => check_step(group, std::mem::replace(status, to), to)?,
                None if is_next && to == GroupStatus::Joining => statuses.push(to),
                None => return Err(format!("{group} has changed before it has joined")),
            }
        }
        let is_whole = statuses.len() == usize::from(self.group_count());
        if !is_whole || self.founding_groups() == 0 || !statuses.contains(&GroupStatus::Serving) {
            return Err("every group that is added must have towers, and one must serve".into());
        }
        Ok(())
    }

    fn founding_groups(&self) -> u16 {
        let added = self.group_changes.iter().find(|it| it.to == GroupStatus::Joining);
        added.map_or_else(|| self.group_count(), |first| first.group.0)
    }
}

fn check_step(group: GroupId, from: GroupStatus, to: GroupStatus) -> Result<(), String> {
    use GroupStatus::*;
    match (from, to) {
        (Joining, Serving) | (Joining | Serving, Retiring) | (Retiring, Retired { .. }) => Ok(()),
        (Joining | Serving, Retired { .. }) => Err(format!("retire {group} first")),
        _ => Err(format!("{group} is {}, and there is no way back", from.name())),
    }
}

#[cfg(test)]
mod tests {
    use super::GroupStatus::*;
    use super::*;
    use crate::TowerId;
    use crate::crypto::{DhPublic, Secret, sha256};
    use crate::directory::TowerEntry;

    const TAGS: u32 = 6000;

    fn directory(groups: u16, changes: &[(u16, GroupStatus)]) -> Directory {
        let tower = |id| TowerEntry {
            id: TowerId(id),
            group: GroupId(id / 3),
            link_key: DhPublic([9; 32]),
            address: String::new(),
        };
        let change = |&(group, to)| GroupChange { group: GroupId(group), to };
        Directory {
            authority: Secret([1; 32]).identity_key().public(),
            serial: 0,
            chain: String::new(),
            block_ms: 2000,
            penalty_window: 1800,
            margins: Default::default(),
            currency: None,
            features: Default::default(),
            rotations: Default::default(),
            treasury: Default::default(),
            later: Default::default(),
            relays: Vec::new(),
            towers: (0..3 * groups).map(tower).collect(),
            group_changes: changes.iter().map(change).collect(),
        }
    }

    fn tags() -> impl Iterator<Item = Tag> {
        (0..TAGS).map(|n| Tag(*sha256(&n.to_le_bytes()).first_chunk().unwrap()))
    }

    #[test]
    fn with_no_change_the_order_is_that_of_earlier_releases() {
        let (directory, joining) = (directory(5, &[]), directory(6, &[(5, Joining)]));
        for tag in tags() {
            let home = u16::from_le_bytes([tag.0[0], tag.0[1]]) % 5;
            let order = Vec::from_iter((0..5).map(|step| GroupId((home + step) % 5)));
            assert_eq!(
                (directory.group_order(&tag), joining.group_order(&tag)),
                (order.clone(), order)
            );
        }
    }

    #[test]
    fn a_change_moves_only_the_channels_that_it_must_and_leaves_even_shares() {
        let changes = [(4, Joining), (4, Serving), (1, Retiring)];
        let steps = [directory(4, &[]), directory(5, &changes[..2]), directory(5, &changes)];
        for (pair, changed) in steps.windows(2).zip([GroupId(4), GroupId(1)]) {
            let mut shares = [0; 5];
            for tag in tags() {
                let homes = [pair[0].home_group(&tag), pair[1].home_group(&tag)];
                assert!(homes[0] == homes[1] || homes.contains(&changed));
                shares[usize::from(homes[1].0)] += 1;
            }
            let even = TAGS / pair[1].serving_groups().count() as u32;
            let is_even = |group: GroupId| even.abs_diff(shares[usize::from(group.0)]) < even / 10;
            assert!(pair[1].serving_groups().all(is_even), "{shares:?}");
        }
    }

    #[test]
    fn records_stay_with_the_home_that_copied_them_whatever_is_opened_later() {
        let gone = Retired { kept_ppm: 0 };
        let changes =
            [(0, Retiring), (0, gone), (3, Joining), (3, Serving), (1, Retiring), (1, gone)];
        let [first, grown, last] =
            [directory(3, &changes[..2]), directory(4, &changes[..4]), directory(4, &changes)];
        for tag in tags() {
            let heir = first.home_group(&tag);
            assert_eq!(grown.keeper(GroupId(0), &tag), heir);
            let next = if heir == GroupId(1) { last.home_group(&tag) } else { heir };
            assert_eq!(last.keeper(GroupId(0), &tag), next);
        }
    }

    #[test]
    fn only_changes_in_their_order_pass() {
        let is_valid = |groups, changes: &[_]| directory(groups, changes).check_groups().is_ok();
        let gone = Retired { kept_ppm: 0 };
        assert!(is_valid(2, &[(1, Joining), (1, Serving), (0, Retiring), (0, gone)]));
        assert!(!is_valid(2, &[(1, Joining), (0, Retiring)]), "none serves");
        assert!(!is_valid(2, &[(0, gone)]) && !is_valid(2, &[(0, Retiring), (0, Serving)]));
        assert!(!is_valid(3, &[(1, Joining)]) && !is_valid(2, &[(2, Joining)]));
        assert!(!is_valid(1, &[(0, Joining), (0, Serving)]));
    }
}
