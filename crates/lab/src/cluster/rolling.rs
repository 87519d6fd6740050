//! Bringing running nodes in line with a changed [`Roster`].

use std::sync::Arc;

use tallyfern_deploy::{Change, Plan, Roster, Stage};
use tallyfern_wire::{RelayId, TowerId};

use super::{Cluster, READY_TIMEOUT};
use crate::script::{Disk, Node};

impl Cluster {
    pub fn stage(&self, relay: RelayId) -> Stage {
        self.plan.stage(relay)
    }

    pub fn was_changed(&self) -> bool {
        !self.plan.changes.is_empty()
    }

    /// The relays that the cluster was not made with.
    pub fn added_relays(&self) -> impl Iterator<Item = RelayId> {
        self.plan.added_relays()
    }

    /// The towers of the groups that the cluster was not made with.
    pub fn added_towers(&self) -> impl Iterator<Item = TowerId> {
        self.plan.added_towers()
    }

    /// Whether it is no longer run.
    pub fn is_removed(&self, node: Node) -> bool {
        self.plan.is_removed(node)
    }

    /// Reads the plan again, and tells whether it has changes that the nodes have not taken in.
    pub fn reload(&mut self) -> anyhow::Result<bool> {
        let plan = Plan::read(&self.folder.plan())?;
        let known = Vec::from_iter(self.plan.addresses.iter().map(|at| at.public));
        for at in plan.addresses.iter().filter(|at| !known.contains(&at.public)) {
            at.private
                .into_iter()
                .chain([at.public])
                .try_for_each(|it| self._ports.take(it).map(drop))?;
        }
        (self.directory, self.plan) = (Arc::new(plan.directory()), plan);
        Ok(!self.unapplied().is_empty())
    }

    fn unapplied(&self) -> &[Change] {
        self.plan.changes.get(self.folder.applied_changes().unwrap_or(0)..).unwrap_or_default()
    }

    pub fn mark_applied(&self) -> anyhow::Result<()> {
        self.folder.write_applied(self.plan.changes.len())
    }

    /// As [`Self::start_all`], without the nodes that have been stopped for good.
    pub async fn resume(&self) -> anyhow::Result<()> {
        Roster::open(&self.folder.0)?.publish()?;
        self.start_chain()?;
        self.wait_for_chain().await?;
        let mut nodes = self.shape().nodes();
        nodes.retain(|&node| !node.is_chain() && !self.is_removed(node));
        nodes.iter().try_for_each(|&node| self.start(node, Disk::Kept).map(drop))?;
        for node in nodes {
            self.wait_for_service(node).await?;
        }
        Ok(())
    }

    /// Gives each added relay and tower its own money, once in the chain's life.
    pub async fn fund_added(&self) -> anyhow::Result<()> {
        let relays = self.added_relays().map(|it| (it.to_string(), Node::Replica(it, 0)));
        let towers = self.added_towers().map(|it| (it.to_string(), Node::Tower(it)));
        for (name, node) in Vec::from_iter(relays.chain(towers)) {
            self.grant(&format!("own funds of {name}"), &self.plan.first_coins(node)).await?;
        }
        Ok(())
    }

    /// The nodes that run take the directory by themselves. Towers must know a new relay before any
    /// phone moves to it.
    pub async fn roll_out(&self, tell: impl Fn(&str, Node)) -> anyhow::Result<()> {
        Roster::open(&self.folder.0)?.publish()?;
        let (network, serial) = (self.network(), self.directory.serial);
        let (replicas, others): (Vec<_>, Vec<_>) =
            self.shape().nodes().into_iter().partition(|node| matches!(node, Node::Replica(..)));
        for nodes in [others, replicas] {
            let (removed, kept): (Vec<_>, Vec<_>) =
                nodes.into_iter().partition(|&node| self.is_removed(node));
            self.kill(&removed)?.into_iter().for_each(|node| tell("Stopped", node));
            for &node in &kept {
                self.start(node, Disk::Kept)?.then(|| tell("Starting", node));
            }
            let is_kept = |name: &str| kept.iter().any(|node| node.to_string() == name);
            network.wait_for_directory(serial, READY_TIMEOUT, is_kept).await?;
            for &node in kept.iter().filter(|node| !node.is_chain()) {
                self.wait_for_service(node).await?;
            }
        }
        Ok(())
    }

    /// Until the tower answers, or the replica's relay does.
    async fn wait_for_service(&self, node: Node) -> anyhow::Result<()> {
        let answers = async || match node {
            Node::Replica(relay, _) => self.leader(relay).await.is_some(),
            _ => self.first_to_answer(&[node]).await.is_some(),
        };
        self.wait_for(&node.to_string(), answers).await
    }
}
