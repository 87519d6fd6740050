//! Adding and retiring relays and groups of towers: the changes to a cluster's files.

use std::fs::{self, File};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tallyfern_admin::Network;
use tallyfern_net::Reservations;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::directory::{Directory, LaterFields, RelayStatus, WITNESSED_GROUP_TOWERS};
use tallyfern_wire::features::{FeatureRules, Features};
use tallyfern_wire::groups::{GroupChange, GroupStatus};
use tallyfern_wire::policy::Policy;
use tallyfern_wire::{GroupId, RelayId};

use crate::Node;
use crate::deployment::Deployment;
use crate::plan::{Addresses, Plan};
use crate::shape::{MAX_RELAYS, check_count};
use crate::{Folder, GroupStep, Hosts};

/// A relay goes through these in order. It can be abandoned at any time, and need never be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Stage {
    Serving,
    Draining,
    Retired,
    Abandoned,
    /// No longer run. The directory does not show that.
    Stopped,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "a change to a relay or to a group, features to turn on, or a policy"
)]
pub enum Change {
    Relay(RelayChange),
    Group(GroupChange),
    Features { turn_on: Features },
    Policy { policy: LaterFields },
}

impl Change {
    /// Whether it makes a new directory.
    pub fn is_listed(&self) -> bool {
        !matches!(self, Self::Relay(RelayChange { to: Stage::Stopped, .. }))
    }
}

/// A change to `Serving` adds the relay.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayChange {
    pub relay: RelayId,
    pub to: Stage,
}

impl Stage {
    pub fn listed_as(self) -> RelayStatus {
        match self {
            Self::Serving => RelayStatus::Serving,
            Self::Draining => RelayStatus::Draining,
            Self::Retired | Self::Stopped => RelayStatus::Retired,
            Self::Abandoned => RelayStatus::Abandoned,
        }
    }
}

impl Plan {
    pub(crate) fn relay_changes(&self) -> impl DoubleEndedIterator<Item = &RelayChange> {
        self.changes.iter().filter_map(|change| match change {
            Change::Relay(change) => Some(change),
            _ => None,
        })
    }

    pub(crate) fn feature_rules(&self) -> FeatureRules {
        let on = self.changes.iter().fold(self.shape.features, |on, change| match *change {
            Change::Features { turn_on } => on.with(turn_on),
            _ => on,
        });
        FeatureRules { on, required: Vec::new() }
    }

    pub(crate) fn listed_policy(&self) -> LaterFields {
        let latest = self.changes.iter().rev().find_map(|change| match change {
            Change::Policy { policy } => Some(policy.clone()),
            _ => None,
        });
        latest.unwrap_or_default()
    }

    pub fn push_step(&mut self, relay: RelayId, to: Stage) {
        self.changes.push(Change::Relay(RelayChange { relay, to }));
    }

    /// The relays that the cluster was not made with.
    pub fn added_relays(&self) -> impl Iterator<Item = RelayId> {
        self.relay_changes().filter(|it| it.to == Stage::Serving).map(|it| it.relay)
    }

    pub fn is_removed(&self, node: Node) -> bool {
        match node {
            Node::Chain(replica) => replica.is_none() && self.shape.chain_replicas > 1,
            Node::Tower(tower) => self.is_retired(tower),
            Node::Replica(relay, _) => self.stage(relay) == Stage::Stopped,
        }
    }

    pub fn running_relays(&self) -> impl Iterator<Item = RelayId> {
        self.shape.relay_ids().filter(|&relay| self.stage(relay) != Stage::Stopped)
    }

    pub fn check_step(&self, relay: RelayId, stage: Stage) -> anyhow::Result<bool> {
        ensure!(relay.0 < self.shape.relays, "the cluster has no {relay}");
        let now = self.stage(relay);
        if now == Stage::Abandoned || stage == Stage::Abandoned {
            return Ok(now < stage);
        }
        ensure!(now != Stage::Serving || stage == Stage::Draining, "drain {relay} first");
        ensure!(now != Stage::Draining || stage != Stage::Stopped, "retire {relay} first");
        let has_other =
            self.shape.relay_ids().any(|it| it != relay && self.stage(it) == Stage::Serving);
        ensure!(has_other, "the phones of {relay} would have nowhere to go; add a relay first");
        Ok(now < stage)
    }

    pub fn listed_as(&self, relay: RelayId) -> RelayStatus {
        let last = self.relay_changes().rfind(|it| it.relay == relay && it.to != Stage::Stopped);
        last.map_or(Stage::Serving, |change| change.to).listed_as()
    }

    pub fn stage(&self, relay: RelayId) -> Stage {
        let last = self.relay_changes().rfind(|change| change.relay == relay);
        last.map_or(Stage::Serving, |change| change.to)
    }
}

/// A cluster's relays and groups, whether or not it runs. One process at a time has it.
pub struct Roster {
    folder: Folder,
    plan: Plan,
    _lock: File,
}

impl Roster {
    pub fn open(dir: &Path) -> anyhow::Result<Self> {
        let folder = Folder(dir.into());
        ensure!(
            !Deployment::exists(dir),
            "{} is a deployment, which `tallyfern deploy` changes",
            dir.display()
        );
        ensure!(folder.plan().exists(), "there is no cluster in {}", dir.display());
        let lock = File::create(dir.join("roster.lock")).and_then(|it| it.lock().map(|()| it));
        let _lock = lock.with_context(|| format!("cannot lock {}", dir.display()))?;
        Ok(Self { plan: Plan::read(&folder.plan())?, folder, _lock })
    }

    pub fn relays(&self) -> impl Iterator<Item = (RelayId, Stage)> {
        self.plan.shape.relay_ids().map(|relay| (relay, self.plan.stage(relay)))
    }

    pub fn stage(&self, relay: RelayId) -> Stage {
        self.plan.stage(relay)
    }

    /// The relay's own money is what is paid to this key.
    pub fn coin_key(&self, relay: RelayId) -> VerifyKey {
        self.plan.shape.relay_seed(relay).coin_key().public()
    }

    pub fn directory(&self) -> Directory {
        self.plan.directory()
    }

    pub fn set_policy(&mut self, policy: &Policy) -> anyhow::Result<()> {
        self.plan.changes.push(Change::Policy { policy: policy.into() });
        self.record(&[])
    }

    /// How many changes there have been.
    pub fn changes(&self) -> usize {
        self.plan.changes.len()
    }

    pub fn network(&self) -> Network {
        self.plan.network_in(&self.folder)
    }

    /// In a cluster on several machines, `places` has each replica's host and its first of two ports.
    pub fn add(&mut self, places: &[(String, u16)]) -> anyhow::Result<RelayId> {
        let (relay, replicas) = (RelayId(self.plan.shape.relays), self.plan.shape.replicas);
        let relays = relay.0.saturating_add(1);
        check_count("relays", relays, MAX_RELAYS)?;
        let mut ports = Reservations::default();
        if self.plan.is_on_one_machine() {
            ensure!(places.is_empty(), "this cluster is on one machine, so leave --at out");
            let host = Hosts::loopback_of(
                &self.plan.public(self.plan.shape.first_node()).ip().to_string(),
            );
            for _ in 0..replicas {
                let mut any =
                    || anyhow::Ok((host, self.plan.free_port_on(host, &mut ports)?).into());
                let (public, private) = (any()?, Some(any()?));
                self.plan.addresses.push(Addresses {
                    host: None,
                    public,
                    private,
                    control: None,
                    admin: None,
                });
            }
        } else {
            let is_placed = places.len() == usize::from(replicas);
            ensure!(is_placed, "give --at HOST:PORT for each of the relay's {replicas} replicas");
            for (host, port) in places {
                let raft_port = port.checked_add(1).context("the ports run past 65535")?;
                let (public, private) =
                    (Hosts::listen_on(host, *port), Some(Hosts::listen_on(host, raft_port)));
                self.plan.addresses.push(Addresses {
                    host: Some(host.clone()),
                    public,
                    private,
                    control: None,
                    admin: None,
                });
            }
        }
        self.plan.shape.relays = relays;
        self.plan.push_step(relay, Stage::Serving);
        self.record(&Vec::from_iter(self.plan.shape.replicas_of(relay))).map(|()| relay)
    }

    pub fn groups(&self) -> impl Iterator<Item = (GroupId, GroupStatus)> {
        self.plan.shape.group_ids().map(|group| (group, self.group_status(group)))
    }

    pub fn group_status(&self, group: GroupId) -> GroupStatus {
        self.plan.group_status(group)
    }

    /// In a cluster on several machines, `places` has each tower's host and port.
    pub fn add_group(&mut self, places: &[(String, u16)]) -> anyhow::Result<GroupId> {
        match self.plan.host(self.plan.shape.first_node()) {
            None => ensure!(places.is_empty(), "this cluster is on one machine, so leave --at out"),
            Some(_) => ensure!(
                places.len() == usize::from(WITNESSED_GROUP_TOWERS),
                "give --at HOST:PORT for each of the group's {WITNESSED_GROUP_TOWERS} towers"
            ),
        }
        let own_host =
            Hosts::loopback_of(&self.plan.public(self.plan.shape.first_node()).ip().to_string());
        let ((group, towers), mut ports) =
            (self.plan.add_group(WITNESSED_GROUP_TOWERS)?, Reservations::default());
        let nodes = Vec::from_iter(towers.into_iter().map(Node::Tower));
        for (place, &node) in nodes.iter().enumerate() {
            let (host, public) = match places.get(place) {
                Some((host, port)) => (Some(host.clone()), Hosts::listen_on(host, *port)),
                None => (None, (own_host, self.plan.free_port_on(own_host, &mut ports)?).into()),
            };
            let at = Addresses { host, public, private: None, control: None, admin: None };
            self.plan.addresses.insert(self.plan.place_of(node), at);
        }
        self.record(&nodes).map(|()| group)
    }

    /// Says why `group` cannot take the step now. `None` if it has already.
    pub async fn check_group_step(
        &self,
        group: GroupId,
        step: GroupStep,
    ) -> anyhow::Result<Option<GroupChange>> {
        step.check(group, &self.plan.directory(), &self.network()).await
    }

    /// Safe to repeat.
    pub async fn step_group(&mut self, group: GroupId, step: GroupStep) -> anyhow::Result<()> {
        let Some(change) = self.check_group_step(group, step).await? else { return self.publish() };
        self.plan.changes.push(Change::Group(change));
        self.record(&[])
    }

    /// Says why `relay` cannot go on to `stage`. False if it is there already.
    pub fn check_step(&self, relay: RelayId, stage: Stage) -> anyhow::Result<bool> {
        self.plan.check_step(relay, stage)
    }

    /// Goes on from the only store that `relay` has left. `tell` hears what that may lack.
    pub async fn recover(
        &self,
        relay: RelayId,
        patience: Duration,
        tell: impl Fn(String),
    ) -> anyhow::Result<bool> {
        ensure!(relay.0 < self.plan.shape.relays, "the cluster has no {relay}");
        let go_on = |loss, name: &str| {
            tell(loss);
            let node = self.plan.shape.replicas_of(relay).find(|it| it.to_string() == name);
            let data = self.folder.data(node.expect("it is one of them"));
            Ok(File::create(data.join(crate::GO_ON_FILE)).map(drop)?)
        };
        self.network().recover(&relay.to_string(), patience, go_on).await
    }

    /// Finishes a change that was cut short between its two files.
    pub fn publish(&self) -> anyhow::Result<()> {
        self.folder.publish(&self.plan)
    }

    /// Safe to repeat.
    pub fn step(&mut self, relay: RelayId, stage: Stage) -> anyhow::Result<()> {
        if !self.check_step(relay, stage)? {
            return self.publish();
        }
        self.plan.push_step(relay, stage);
        self.record(&[])
    }

    /// Stores the plan's last change, which has added these nodes.
    fn record(&self, added: &[Node]) -> anyhow::Result<()> {
        ensure!(
            !self.plan.is_on_one_machine() || self.folder.applied_changes().is_some(),
            "the cluster has not been ready yet; run `tallyfern up`, and wait for it"
        );
        self.folder.write_configs_of(&self.plan, added)?;
        self.folder.replace_plan(&self.plan)?;
        self.publish()
    }
}

impl Folder {
    /// How many of the plan's changes the nodes have taken in. `None` until they first serve.
    pub fn applied_changes(&self) -> Option<usize> {
        fs::read_to_string(self.applied()).ok()?.trim().parse().ok()
    }
}
