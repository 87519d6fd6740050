//! The names of a network's processes.

use std::fmt;

use tallyfern_wire::rotation::Server;
use tallyfern_wire::{RelayId, TowerId};

/// One process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Node {
    /// With its index, if the chain has several replicas.
    Chain(Option<u8>),
    Tower(TowerId),
    Replica(RelayId, u8),
}

impl Node {
    /// Whose keys it has. The chain has none.
    pub fn server(self) -> Option<Server> {
        match self {
            Self::Chain(_) => None,
            Self::Tower(tower) => Some(Server::Tower(tower)),
            Self::Replica(relay, _) => Some(Server::Relay(relay)),
        }
    }
}

impl Node {
    pub fn of_chain(replicas: u8) -> impl Iterator<Item = Self> {
        (0..replicas).map(move |replica| Self::Chain((replicas > 1).then_some(replica)))
    }

    pub fn is_chain(self) -> bool {
        matches!(self, Self::Chain(_))
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Chain(None) => f.write_str("chain"),
            Self::Chain(Some(replica)) => write!(f, "chain.{replica}"),
            Self::Tower(tower) => tower.fmt(f),
            Self::Replica(relay, replica) => write!(f, "{relay}.{replica}"),
        }
    }
}
