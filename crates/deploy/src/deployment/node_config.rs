//! The config of a node of any role, as that node would read it.

use anyhow::Result;
use tallyfern_wire::directory::Directory;

use crate::Node;

pub(super) enum NodeConfig {
    Chain(tallyfern_simchain::Config),
    Tower(tallyfern_tower::Config),
    Replica(tallyfern_relay::Config),
}

impl NodeConfig {
    pub fn parse(role: &str, table: toml::Table) -> Result<Self> {
        Ok(match role {
            "chain" => Self::Chain(table.try_into()?),
            "tower" => Self::Tower(table.try_into()?),
            _ => Self::Replica(table.try_into()?),
        })
    }

    /// The node's own checks, which it makes at every start.
    pub fn check(&self, directory: &Directory) -> Result<()> {
        match self {
            Self::Chain(config) => Ok(config.check()?),
            Self::Tower(config) => config.check(directory),
            Self::Replica(config) => config.check(),
        }
    }

    pub fn node(&self) -> Node {
        match self {
            Self::Chain(config) => Node::Chain(config.replicas.as_ref().map(|it| it.index as u8)),
            Self::Tower(config) => Node::Tower(config.id),
            Self::Replica(config) => Node::Replica(config.id, config.replica as u8),
        }
    }

    /// All that it listens on.
    pub fn addresses(&self) -> Vec<String> {
        let (public, raft, admin) = match self {
            Self::Chain(it) => (
                &it.listen,
                it.replicas.as_ref().and_then(|it| it.raft_addresses.get(it.index)),
                it.admin,
            ),
            Self::Tower(it) => (&it.listen, None, it.admin),
            Self::Replica(it) => (&it.listen, it.raft_addresses.get(it.replica), it.admin),
        };
        [public].into_iter().chain(raft).cloned().chain([admin.listen.to_string()]).collect()
    }
}
