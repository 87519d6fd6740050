//! Adding, moving and recovering the replicas of relays and of the chain.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use tallyfern_admin::Overview;
use tallyfern_wire::crypto::SignKey;

use super::{Deployment, Operation, Shell};
use crate::{Folder, GO_ON_FILE, Hosts, Node};

pub(super) fn family_name(replica: Node) -> String {
    replica.server().map_or(Node::Chain(None).to_string(), |it| it.to_string())
}

impl Deployment {
    /// Gives the chain and every relay a fourth replica, each in a site that has none of its others.
    pub fn add_replicas(&mut self, key: &SignKey) -> anyhow::Result<()> {
        let shape = self.shape().clone();
        ensure!(shape.replicas != 4, "every relay has four replicas already");
        ensure!(shape.replicas == 3, "a relay with one replica cannot get more");
        ensure!(shape.chain_replicas == 3, "run `deploy replicate-chain` first");
        self.state.hosting.check_sites_are_known()?;
        let (hosts, mut loads) = (self.state.hosting.hosts(), BTreeMap::<String, usize>::new());
        self.nodes()
            .into_iter()
            .for_each(|it| *loads.entry(self.host(it).into()).or_default() += 1);
        let fourths = shape.relay_ids().map(|relay| Node::Replica(relay, 3));
        let mut placed = Vec::new();
        for node in [Node::Chain(Some(3))].into_iter().chain(fourths) {
            let mates = self.hosts_of(shape.family_of(node));
            let host = hosts.choose(&mates, |it| loads.get(it).copied()).with_context(|| {
                let family = family_name(node);
                format!(
                    "every site has a replica of {family}; `deploy host NAME --site SITE` adds one"
                )
            })?;
            *loads.entry(host.clone()).or_default() += 1;
            placed.push((node, host));
        }
        (self.state.plan.shape.chain_replicas, self.state.plan.shape.replicas) = (4, 4);
        placed.into_iter().try_for_each(|(node, host)| self.insert(node, host))?;
        self.state.tower_changes += 1;
        self.save(Some(key))
    }

    /// It starts empty there, under a new seat, so its mates no longer link to its old machine.
    pub async fn move_replica(
        &mut self,
        name: &str,
        host: &str,
        key: &SignKey,
        shell: &Shell,
    ) -> anyhow::Result<Node> {
        let node = match self.select(&[name.into()])?[..] {
            [node @ (Node::Chain(Some(_)) | Node::Replica(..))] => node,
            _ => anyhow::bail!("name one replica, such as relay-0.1 or chain.2"),
        };
        let mates =
            Vec::from_iter(self.shape().family_of(node).into_iter().filter(|&it| it != node));
        ensure!(!mates.is_empty(), "{node} has no other replica to copy from");
        let host =
            self.choose_host(Some(&host.into()), &self.hosts_of(mates), &[], family_name(node))?;
        if host == self.host(node) {
            return self.save(Some(key)).map(|()| node);
        }
        if !self.take_move_back(node, &host, shell) {
            (self.check_spare(node).await)
                .with_context(|| format!("{node} would start empty, and cannot be spared"))?;
            let public = Hosts::listen_on(&host, self.state.next_port(&host)?);
            let at = self.state.plan.addresses_mut(node);
            (at.host, at.public, at.admin) = (Some(host.clone()), public, None);
            let private = Hosts::listen_on(&host, self.state.next_port(&host)?);
            self.state.plan.addresses_mut(node).private = Some(private);
            *self.state.plan.seats.entry(node.to_string()).or_default() += 1;
        }
        self.state.settle(node)?;
        self.state.tower_changes += 1;
        self.save(Some(key)).map(|()| node)
    }

    fn hosts_of(&self, nodes: Vec<Node>) -> Vec<String> {
        nodes.into_iter().map(|node| self.host(node).into()).collect()
    }
}

impl Operation<'_> {
    pub(super) async fn wait_until_all_count(&self) -> anyhow::Result<()> {
        let growing = |overview: &Overview| {
            overview
                .growing()
                .map(|it| format!("{it} has yet to count its fourth replica"))
                .collect()
        };
        self.deployment.network().wait_until(self.patience, growing).await.map(drop)
    }

    /// Starts the replicas of a relay or of the chain, and goes on from the only store that is left.
    /// False if they serve without that.
    pub async fn recover(&self, name: &str) -> anyhow::Result<bool> {
        let (deployment, nodes) = (self.deployment, self.deployment.select(&[name.into()])?);
        let is_family = nodes == deployment.shape().family_of(nodes[0]);
        ensure!(is_family && !matches!(nodes[0], Node::Tower(_)), "name a relay, or `chain`");
        self.check_no_old_release_runs().await?;
        self.check_not_outdated(nodes.iter().map(|&node| deployment.host(node))).await?;
        self.check_chains_disk(&nodes).await?;
        let (network, overview) = (deployment.network(), deployment.network().overview().await);
        for &node in &nodes {
            if overview.report(&node.to_string()).is_none_or(|it| it.status.is_none()) {
                self.control("Starting", "start", node)?;
            }
        }
        let go_on = |loss, name: &str| {
            (self.tell)(loss);
            let node = *nodes.iter().find(|it| it.to_string() == name).expect("it is one of them");
            let host = deployment.host(node);
            if deployment.state.hosting.is_rehearsal {
                let file = deployment.host_folder(host).data(node).join(GO_ON_FILE);
                return Ok(std::fs::write(file, "")?);
            }
            self.shell
                .make_file(host, &Folder(deployment.root().into()).data(node).join(GO_ON_FILE))
        };
        network.recover(&family_name(nodes[0]), self.patience, go_on).await
    }
}
