//! Where a cluster's admin interfaces are.

use tallyfern_admin::{Endpoint, Network};

use super::folder::Plan;
use super::{Cluster, Folder, Stage};
use crate::script::Node;

impl Plan {
    /// Without the relays that have been stopped for good.
    pub(super) fn network(&self, endpoint: impl Fn(Node) -> Endpoint) -> Network {
        let (shape, directory) = (&self.shape, self.directory());
        let named = |node: Node| (node.to_string(), endpoint(node));
        let relays = shape.relay_ids().filter(|&relay| self.stage(relay) != Stage::Stopped);
        let groups = (0..directory.group_count()).map(tallyfern_wire::GroupId);
        let towers = |group| directory.group(group).map(|tower| named(Node::Tower(tower.id)));
        Network {
            chain: named(Node::Chain),
            relays: relays.map(|id| (id, shape.replicas_of(id).map(named).collect())).collect(),
            groups: groups.map(|id| (id, towers(id).collect())).collect(),
        }
    }
}

impl Folder {
    /// For a cluster that runs from this folder.
    pub fn network(&self) -> anyhow::Result<Network> {
        Ok(Plan::read(&self.plan())?.network(|node| Endpoint::Local(self.data(node))))
    }
}

impl Cluster {
    pub fn network(&self) -> Network {
        self.plan.network(|node| Endpoint::Local(self.folder.data(node)))
    }
}
