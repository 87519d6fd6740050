//! Adding and retiring groups of towers: the changes to a plan, for a cluster and a deployment alike.

use anyhow::{anyhow, ensure};
use tallyfern_admin::{Network, Overview, Regrouping, Report};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::groups::{GroupChange, GroupStatus};
use tallyfern_wire::{GroupId, TowerId};

use crate::plan::Plan;
use crate::roster::Change;
use crate::shape::{MAX_TOWERS, check_count};

/// What an operator can ask of a group that is in the directory.
#[derive(Clone, Copy)]
pub enum GroupStep {
    Open,
    Retire,
    Remove { is_forced: bool },
}

impl GroupStep {
    /// Asks the nodes whether `group` may take this step. `None` if it has already.
    pub(crate) async fn check(
        self,
        group: GroupId,
        directory: &Directory,
        network: &Network,
    ) -> anyhow::Result<Option<GroupChange>> {
        ensure!(group.0 < directory.group_count(), "there is no {group}");
        match (self, directory.group_status(group)) {
            (Self::Open, GroupStatus::Serving) | (Self::Retire, GroupStatus::Retiring) => {
                return Ok(None);
            }
            (Self::Remove { .. }, GroupStatus::Retired { .. }) => return Ok(None),
            _ => {}
        }
        let to = network.judge(|it| self.status_after(group, directory, it)).await?;
        Ok(Some(GroupChange { group, to }))
    }

    fn status_after(
        self,
        group: GroupId,
        directory: &Directory,
        overview: &Overview,
    ) -> anyhow::Result<GroupStatus> {
        // Its phones would know none of the groups that are left.
        let is_old =
            |it: &&Report| it.replica().is_some_and(|it| it.directory_serial != directory.serial);
        if let Some(report) = overview.reports().find(is_old) {
            anyhow::bail!("{} does not have the last change yet", report.node);
        }
        let towers = Regrouping::new(directory, overview.reports().filter_map(Report::tower));
        let to = towers.and_then(|towers| match self {
            Self::Open => towers.check_opening(group).map(|()| GroupStatus::Serving),
            Self::Retire => directory
                .check_group_step(group, GroupStatus::Retiring)
                .map(|()| GroupStatus::Retiring),
            Self::Remove { is_forced } => towers.check_removal(group, is_forced),
        });
        to.map_err(|cause| anyhow!(cause))
    }
}

impl Plan {
    pub fn group_changes(&self) -> Vec<GroupChange> {
        let of_group = |change: &Change| match change {
            Change::Group(change) => Some(*change),
            _ => None,
        };
        self.changes.iter().filter_map(of_group).collect()
    }

    pub fn group_status(&self, group: GroupId) -> GroupStatus {
        GroupStatus::of(group, &self.group_changes())
    }

    pub fn running_groups(&self) -> impl Iterator<Item = GroupId> {
        self.shape.group_ids().filter(|&group| !self.group_status(group).is_retired())
    }

    pub fn is_retired(&self, tower: TowerId) -> bool {
        self.group_status(self.shape.group_of(tower)).is_retired()
    }

    /// The towers of the groups that the cluster was not made with.
    pub fn added_towers(&self) -> impl Iterator<Item = TowerId> {
        let first = self.group_changes().into_iter().find(|it| it.to == GroupStatus::Joining);
        let is_added = move |group| first.is_some_and(|first| first.group <= group);
        self.shape.tower_ids().filter(move |&tower| is_added(self.shape.group_of(tower)))
    }

    /// Gives its towers, whose addresses the caller must insert.
    pub fn add_group(&mut self, size: u16) -> anyhow::Result<(GroupId, Vec<TowerId>)> {
        let (first, shape) = (self.shape.towers, &mut self.shape);
        let towers = first.saturating_add(size);
        check_count("towers", towers, MAX_TOWERS)?;
        let group = GroupId(shape.group_ids().count() as u16);
        shape.tower_groups = shape.tower_ids().map(|tower| shape.group_of(tower)).collect();
        shape.tower_groups.resize(towers.into(), group);
        shape.towers = towers;
        self.changes.push(Change::Group(GroupChange { group, to: GroupStatus::Joining }));
        Ok((group, (first..towers).map(TowerId).collect()))
    }
}
