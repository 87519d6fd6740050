//! The names that a script has for a cluster's processes.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tallyfern_deploy::{Node, Shape};
use tallyfern_wire::{RelayId, TowerId};

use super::World;
use super::json::quote;

/// What an event can name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Target {
    Node(Node),
    /// All of the relay's replicas.
    Relay(RelayId),
    /// The replica that serves at that moment.
    Leader(RelayId),
    /// All of the chain's replicas.
    Chain,
    /// The one that mines at that moment.
    ChainLeader,
    /// Every node there.
    Site(u8),
}

impl Target {
    /// The processes that this can mean: for a leader, all the candidates.
    pub fn nodes(self, world: &World) -> Vec<Node> {
        match self {
            Self::Node(node) => vec![node],
            Self::Site(site) => {
                let nodes = Shape::from(world).nodes().into_iter();
                nodes.filter(|&node| world.site_of(node) == site).collect()
            }
            Self::Chain | Self::ChainLeader => Node::of_chain(world.chain_replicas).collect(),
            Self::Relay(relay) | Self::Leader(relay) => {
                (0..world.replicas).map(|replica| Node::Replica(relay, replica)).collect()
            }
        }
    }
}

impl From<Node> for Target {
    fn from(node: Node) -> Self {
        if node == Node::Chain(None) { Self::Chain } else { Self::Node(node) }
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(node) => node.fmt(f),
            Self::Relay(relay) => relay.fmt(f),
            Self::Leader(relay) => write!(f, "{relay}.leader"),
            Self::Site(site) => write!(f, "site-{site}"),
            Self::Chain => f.write_str("chain"),
            Self::ChainLeader => f.write_str("chain.leader"),
        }
    }
}

impl FromStr for Target {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        parse_target(&name.trim().to_ascii_lowercase()).ok_or_else(|| {
            let examples = "chain, tower-7, relay-3, relay-3.0 or relay-3.leader";
            format!("unknown node {}; names look like {examples}", quote(name))
        })
    }
}

fn parse_target(name: &str) -> Option<Target> {
    if name == "chain" {
        return Some(Target::Chain);
    }
    match name.strip_prefix("chain.") {
        Some("leader") => return Some(Target::ChainLeader),
        Some(replica) => return Some(Node::Chain(Some(replica.parse().ok()?)).into()),
        None => {}
    }
    if let Some(number) = name.strip_prefix("site-") {
        return Some(Target::Site(number.parse().ok()?));
    }
    if let Some(number) = name.strip_prefix("tower-") {
        return Some(Node::Tower(TowerId(number.parse().ok()?)).into());
    }
    let rest = name.strip_prefix("relay-")?;
    let relay = |number: &str| number.parse().ok().map(RelayId);
    Some(match rest.split_once('.') {
        None => Target::Relay(relay(rest)?),
        Some((number, "leader")) => Target::Leader(relay(number)?),
        Some((number, replica)) => Node::Replica(relay(number)?, replica.parse().ok()?).into(),
    })
}

impl TryFrom<String> for Target {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        name.parse()
    }
}

impl From<Target> for String {
    fn from(target: Target) -> Self {
        target.to_string()
    }
}
