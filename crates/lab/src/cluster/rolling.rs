//! Bringing running nodes in line with a changed [`Roster`], one node at a time.

use std::sync::Arc;

use tallyfern_wire::RelayId;

use super::plan::Plan;
use super::roster::Change;
use super::{Cluster, READY_TIMEOUT, Roster, Stage};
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

    /// Reads the plan again, and tells whether it has changes that the nodes have not taken in.
    pub fn reload(&mut self) -> anyhow::Result<bool> {
        let plan = Plan::read(&self.folder.plan())?;
        for at in plan.addresses.iter().skip(self.plan.addresses.len()) {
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

    /// As [`Self::start_all`], without the relays that have been stopped for good.
    pub async fn resume(&self) -> anyhow::Result<()> {
        Roster::open(&self.folder.0)?.publish()?;
        self.start(Node::Chain, Disk::Kept)?;
        self.wait_for_chain().await?;
        let shape = self.shape();
        let replicas = self.plan.running_relays().flat_map(|relay| shape.replicas_of(relay));
        let nodes: Vec<_> = shape.tower_ids().map(Node::Tower).chain(replicas).collect();
        nodes.iter().try_for_each(|&node| self.start(node, Disk::Kept).map(drop))?;
        for node in nodes {
            self.wait_for_service(node).await?;
        }
        Ok(())
    }

    /// Gives an added relay its own money, once in the chain's life.
    pub async fn fund_added(&self, relay: RelayId) -> anyhow::Result<()> {
        let grants = self.plan.first_coins(Node::Replica(relay, 0));
        self.grant(&format!("own funds of {relay}"), &grants).await.map(drop)
    }

    /// Towers go first, so that they know a new relay before any phone moves to it.
    pub async fn roll_out(&self, tell: impl Fn(&str, Node)) -> anyhow::Result<()> {
        Roster::open(&self.folder.0)?.publish()?;
        let (shape, changes) = (self.shape(), self.unapplied());
        let has_new_directory = changes.iter().any(|change| change.to != Stage::Stopped);
        if has_new_directory {
            self.restart(&Vec::from_iter(shape.tower_ids().map(Node::Tower)), &tell).await?;
        }
        let mut to_restart = Vec::new();
        for relay in shape.relay_ids() {
            let replicas: Vec<_> = shape.replicas_of(relay).collect();
            if self.stage(relay) == Stage::Stopped {
                self.kill(&replicas)?.into_iter().for_each(|node| tell("Stopped", node));
            } else if replicas.iter().all(|&node| !self.is_serving(node)) {
                for &node in &replicas {
                    tell("Starting", node);
                    self.start(node, Disk::Kept)?;
                }
                self.wait_for_service(replicas[0]).await?;
            } else if has_new_directory {
                to_restart.extend(replicas);
            }
        }
        self.restart(&to_restart, tell).await
    }

    async fn restart(&self, nodes: &[Node], tell: impl Fn(&str, Node)) -> anyhow::Result<()> {
        let restart = |node| {
            tell("Restarting", node);
            self.kill(&[node])?;
            self.start(node, Disk::Kept).map(drop)
        };
        self.network().restart(nodes, READY_TIMEOUT, restart).await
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
