//! Adding, growing, moving and retiring a deployment's groups of towers.

use anyhow::{Context, ensure};
use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::directory::{Directory, MAX_GROUP_TOWERS, WITNESSED_GROUP_TOWERS};
use tallyfern_wire::groups::GroupStatus;
use tallyfern_wire::{GroupId, TowerId};

use super::{Deployment, Shell, State};
use crate::roster::Change;
use crate::shape::{MAX_TOWERS, check_count};
use crate::spread::{Sites, Spread};
use crate::{GroupStep, Hosts, Node};

impl State {
    pub(super) fn spread(&self) -> Spread {
        let (shape, directory) = (&self.plan.shape, self.plan.directory());
        let mut groups = vec![Vec::new(); directory.group_count().into()];
        for tower in shape.tower_ids() {
            let host = self.plan.host(Node::Tower(tower)).map(str::to_owned);
            groups[usize::from(shape.group_of(tower).0)].extend(host);
        }
        Spread { hosts: self.hosting.hosts(), directory, groups }
    }

    fn doubled(&self) -> Vec<GroupId> {
        self.spread().doubled().map(|it| it.0).collect()
    }

    /// Sites that were shared `before` stop no change. A rehearsal has one machine, whatever its
    /// sites are called.
    pub(super) fn check_sites(&self, before: &[GroupId], sites: Sites) -> anyhow::Result<()> {
        let (spread, after) = (self.spread(), self.doubled());
        let count = |all: &[GroupId], group| all.iter().filter(|&&it| it == group).count();
        let worse = spread.doubled().filter(|it| count(&after, it.0) > count(before, it.0)).last();
        match worse.filter(|_| sites == Sites::Apart && !self.hosting.is_rehearsal) {
            None => Ok(()),
            Some((group, site)) => anyhow::bail!(
                "{site} would have two towers of {group}. While it is down, a relay and one other \
                 tower could rob a payee. The group needs {} sites, and there are {}: add a host in \
                 another site, which need only run towers. `--share-sites` accepts that risk, in \
                 `init`, `add-group` and `add-tower`",
                spread.groups[usize::from(group.0)].len().min(spread.hosts.site_count() + 1),
                spread.hosts.site_count(),
            ),
        }
    }
}

impl Deployment {
    /// It gets four towers, or five if its phones would depend on one site. No phone uses it until
    /// it is opened.
    pub fn add_group(
        &mut self,
        wanted: &[String],
        sites: Sites,
        key: &SignKey,
    ) -> anyhow::Result<GroupId> {
        let least = usize::from(WITNESSED_GROUP_TOWERS);
        ensure!(
            wanted.is_empty() || (least..=MAX_GROUP_TOWERS).contains(&wanted.len()),
            "name {least} or {MAX_GROUP_TOWERS} hosts, or none"
        );
        let doubled = self.state.doubled();
        let (group, mut hosts) = (GroupId(self.directory().group_count()), Vec::new());
        for place in 0..wanted.len().max(least) {
            hosts.push(self.choose_for_tower(wanted.get(place), &hosts, group)?);
        }
        let (_, towers) = self.state.plan.add_group(hosts.len() as u16)?;
        for (tower, host) in towers.into_iter().zip(hosts) {
            self.insert(Node::Tower(tower), &host)?;
        }
        if self.exposed_groups().contains(&group) {
            self.grow(group, None)?;
        }
        self.state.check_sites(&doubled, sites)?;
        self.save(Some(key)).map(|()| group)
    }

    /// Safe to repeat.
    pub async fn step_group(
        &mut self,
        group: GroupId,
        step: GroupStep,
        key: &SignKey,
    ) -> anyhow::Result<()> {
        let exposed = self.exposed_groups();
        let change = step.check(group, &self.directory(), &self.network()).await?;
        self.state.plan.changes.extend(change.map(Change::Group));
        self.check_no_more_are_exposed(&exposed)?;
        self.save(Some(key))
    }

    /// Adds a second too, if the first would make the group's phones depend on one site.
    pub fn add_towers(
        &mut self,
        group: GroupId,
        wanted: Option<&String>,
        sites: Sites,
        key: &SignKey,
    ) -> anyhow::Result<Vec<TowerId>> {
        let doubled = self.state.doubled();
        let size = self.shape().towers_of(group).count();
        ensure!(size > 0, "there is no {group}; `deploy add-group` adds one");
        self.check_staying(group)?;
        ensure!(
            size < MAX_GROUP_TOWERS,
            "{group} has {MAX_GROUP_TOWERS} towers, which is the most"
        );
        let mut towers = vec![self.grow(group, wanted)?];
        if size + 1 < MAX_GROUP_TOWERS && self.exposed_groups().contains(&group) {
            towers.push(self.grow(group, None)?);
        }
        self.state.check_sites(&doubled, sites)?;
        self.state.tower_changes += 1;
        self.save(Some(key)).map(|()| towers)
    }

    fn grow(&mut self, group: GroupId, wanted: Option<&String>) -> anyhow::Result<TowerId> {
        let tower = TowerId(self.shape().towers);
        check_count("towers", tower.0 + 1, MAX_TOWERS)?;
        let mates = Vec::from_iter(self.shape().towers_of(group).map(|it| self.host(it).into()));
        let host = self.choose_for_tower(wanted, &mates, group)?;
        self.state.plan.shape.towers += 1;
        self.state.plan.shape.tower_groups.push(group);
        self.insert(Node::Tower(tower), &host).map(|()| tower)
    }

    pub async fn move_tower(
        &mut self,
        tower: TowerId,
        wanted: &String,
        key: &SignKey,
        shell: &Shell,
    ) -> anyhow::Result<()> {
        ensure!(tower.0 < self.shape().towers, "there is no {tower}");
        let (node, group) = (Node::Tower(tower), self.shape().group_of(tower));
        self.check_staying(group)?;
        let mates = self.shape().towers_of(group).filter(|&it| it != node);
        let mates = Vec::from_iter(mates.map(|it| self.host(it).to_owned()));
        let host = self.choose_for_tower(Some(wanted), &mates, group)?;
        ensure!(host != self.host(node), "{tower} is on {host} already");
        let (exposed, doubled) = (self.exposed_groups(), self.state.doubled());
        if !self.take_move_back(node, &host, shell) {
            // It starts empty, so its mates must have everything. One that has just moved does not.
            self.check_spare(node).await.with_context(|| format!("{tower} cannot be spared"))?;
            self.check_mates_have_moved(tower).await?;
            let at = self.state.plan.addresses_mut(node);
            (at.public, at.host) = (Hosts::listen_on(&host, at.public.port()), Some(host));
        }
        self.state.settle(node)?;
        self.check_no_more_are_exposed(&exposed)?;
        self.state.check_sites(&doubled, Sites::Apart)?;
        self.state.tower_changes += 1;
        self.save(Some(key))
    }

    /// Through a tunnel, a mate whose move is yet to be applied still answers from its old host.
    async fn check_mates_have_moved(&self, tower: TowerId) -> anyhow::Result<()> {
        let (overview, planned) = (self.network().overview().await, self.directory());
        for mate in planned.group(self.shape().group_of(tower)).filter(|it| it.id != tower) {
            let report = overview.report(&mate.id.to_string());
            let serial = report.and_then(|it| it.status.as_ref()?.directory_serial());
            let running =
                serial.and_then(|it| Directory::read(&self.signed_path_of(it), None).ok());
            ensure!(
                running.is_some_and(|it| it.tower(mate.id) == Some(mate)),
                "{} has yet to move; run `deploy apply` first",
                mate.id
            );
        }
        Ok(())
    }

    fn check_staying(&self, group: GroupId) -> anyhow::Result<()> {
        let status = self.state.plan.group_status(group);
        ensure!(status < GroupStatus::Retiring, "{group} is {}", status.name());
        Ok(())
    }

    /// Whether some site has two towers of a group.
    pub fn has_doubled_site(&self) -> bool {
        !self.state.doubled().is_empty()
    }

    fn exposed_groups(&self) -> Vec<GroupId> {
        self.state.spread().exposed().collect()
    }

    /// Sites that were named late may have exposed some already, and that must stop no repair.
    fn check_no_more_are_exposed(&self, before: &[GroupId]) -> anyhow::Result<()> {
        let spread = self.state.spread();
        let group = spread.exposed().find(|it| !before.contains(it));
        match group.and_then(|it| Some((it, spread.site_needed_by(it)?))) {
            None => Ok(()),
            Some((group, site)) => anyhow::bail!(
                "some phones of {group} would have no group if {site} were lost; first give it \
                 a fifth tower with `deploy add-tower {group}`"
            ),
        }
    }

    /// By default, the one with the fewest nodes in a site that has the fewest of `mates`.
    fn choose_for_tower(
        &self,
        wanted: Option<&String>,
        mates: &[String],
        group: GroupId,
    ) -> anyhow::Result<String> {
        self.state.hosting.check_sites_are_known()?;
        let (spread, nodes) = (self.state.spread(), self.nodes());
        let Some(name) = wanted else {
            let load = |name: &str| nodes.iter().filter(|&&node| self.host(node) == name).count();
            let host = spread.hosts.choose_for_tower(mates, &spread.partners_of(group), load);
            return host.cloned().with_context(|| {
                format!("no site has room for a tower of {group}; `deploy host` adds one")
            });
        };
        let host = &self.state.hosting.machine(name)?.name;
        let place = spread.hosts.sites.get(host).map_or(host.clone(), |it| format!("site {it}"));
        ensure!(
            spread.hosts.has_room_for_tower(host, mates),
            "{place} would have two nodes of {group} or more, while another has fewer"
        );
        Ok(host.clone())
    }
}
