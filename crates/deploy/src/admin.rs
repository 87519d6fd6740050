//! Where a cluster's admin interfaces are.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tallyfern_admin::{Access, Endpoint, Network, Places};
use tallyfern_wire::config::read_toml;
use tallyfern_wire::{GroupId, RelayId};

use crate::Folder;
use crate::Node;
use crate::deployment::Deployment;
use crate::plan::Plan;

/// Version 1 has no `places`, and one replica of the chain.
const LIST_VERSION: u8 = 2;

/// A deployment's nodes, for those who may look at them. It has no key to any money.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NodeList {
    version: u8,
    /// Its first replica, or its only one.
    chain: Access,
    #[serde(default)]
    chains_other_replicas: Vec<Access>,
    relays: Vec<Family<RelayId>>,
    groups: Vec<Family<GroupId>>,
    #[serde(default)]
    places: Places,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Family<Id> {
    id: Id,
    nodes: Vec<Listed>,
}

#[derive(Serialize, Deserialize)]
struct Listed {
    name: String,
    #[serde(flatten)]
    access: Access,
}

impl NodeList {
    pub fn new(plan: &Plan, access: impl Fn(Node) -> Access, places: Places) -> Self {
        let listed = |node: Node| Listed { name: node.to_string(), access: access(node) };
        let relays = plan
            .running_relays()
            .map(|id| Family { id, nodes: plan.shape.replicas_of(id).map(listed).collect() });
        let groups = plan
            .running_groups()
            .map(|id| Family { id, nodes: plan.shape.towers_of(id).map(listed).collect() });
        Self {
            version: LIST_VERSION,
            chain: access(plan.shape.first_node()),
            chains_other_replicas: plan.shape.chain_nodes().skip(1).map(&access).collect(),
            relays: relays.collect(),
            groups: groups.collect(),
            places,
        }
    }

    pub fn into_network(self) -> Network {
        fn named<Id>(Family { id, nodes }: Family<Id>) -> (Id, Vec<(String, Endpoint)>) {
            (id, nodes.into_iter().map(|it| (it.name, Endpoint::At(it.access))).collect())
        }
        let chain = [vec![self.chain], self.chains_other_replicas].concat();
        let names = Node::of_chain(chain.len().min(4) as u8).map(|node| node.to_string());
        Network {
            chain: names.zip(chain.into_iter().map(Endpoint::At)).collect(),
            former_chain: None,
            relays: self.relays.into_iter().map(named).collect(),
            groups: self.groups.into_iter().map(named).collect(),
            places: self.places,
        }
    }
}

impl Plan {
    fn add_former_chain(&self, network: &mut Network) {
        let node = Node::Chain(None);
        let tallyfern_admin::Config { listen, token } = self.admin(node);
        if let (2.., Some(token)) = (network.chain.len(), token) {
            let access = Access { address: listen.to_string(), token };
            network.former_chain = Some((node.to_string(), Endpoint::At(access)));
        }
    }

    /// For a node that runs from `folder`, on this machine unless it has an admin port of its own.
    pub fn endpoint(&self, folder: &Folder, node: Node) -> Endpoint {
        let tallyfern_admin::Config { listen, token } = self.admin(node);
        let at = |token| Endpoint::At(Access { address: self.reach(node, listen), token });
        token.map_or_else(|| Endpoint::Local(folder.data(node)), at)
    }

    /// For nodes that run from `folder`.
    pub fn network_in(&self, folder: &Folder) -> Network {
        let (shape, named) =
            (&self.shape, |node: Node| (node.to_string(), Endpoint::Local(folder.data(node))));
        Network {
            chain: shape.chain_nodes().map(named).collect(),
            former_chain: None,
            relays: self
                .running_relays()
                .map(|id| (id, shape.replicas_of(id).map(named).collect()))
                .collect(),
            groups: self
                .running_groups()
                .map(|id| (id, shape.towers_of(id).map(named).collect()))
                .collect(),
            places: Places::default(),
        }
    }
}

impl Folder {
    pub(crate) fn node_list(&self) -> PathBuf {
        self.0.join("nodes.toml")
    }

    fn read_node_list(&self) -> anyhow::Result<Option<NodeList>> {
        let path = self.node_list();
        if !path.exists() {
            return Ok(None);
        }
        let list: NodeList = read_toml(&path)?;
        ensure!(
            (1..=LIST_VERSION).contains(&list.version),
            "{}: version {} is not supported",
            path.display(),
            list.version
        );
        Ok(Some(list))
    }

    /// Of a deployment, or of a cluster that runs from this folder.
    pub fn network(&self) -> anyhow::Result<Network> {
        if let Some(list) = self.read_node_list()? {
            let mut network = list.into_network();
            // Those who only look at the nodes have no plan.
            if let Some(plan) = Deployment::read_plan(&self.0) {
                plan.add_former_chain(&mut network);
            }
            return Ok(network);
        }
        let plan = self.plan().exists().then(|| Plan::read(&self.plan())).with_context(|| {
            format!(
                "{} has no cluster and no nodes.toml; name another folder with --data",
                self.0.display()
            )
        })?;
        Ok(plan?.network_in(self))
    }
}
