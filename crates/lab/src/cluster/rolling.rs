//! Bringing running nodes in line with a changed [`Roster`], one node at a time.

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

    /// Towers go first, so that they know a new relay before any phone moves to it.
    pub async fn roll_out(&self, tell: impl Fn(&str, Node)) -> anyhow::Result<()> {
        Roster::open(&self.folder.0)?.publish()?;
        let (shape, changes) = (self.shape(), self.unapplied());
        let has_new_directory = changes.iter().any(Change::is_listed);
        let mut towers = Vec::new();
        for node in shape.tower_ids().map(Node::Tower) {
            if self.is_removed(node) {
                self.kill(&[node])?.into_iter().for_each(|node| tell("Stopped", node));
            } else if self.start(node, Disk::Kept)? {
                tell("Starting", node);
            } else if has_new_directory {
                towers.push(node);
            }
        }
        self.restart(&towers, &tell).await?;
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
