//! The names of a network's processes.

use std::fmt;

use tallyfern_wire::{RelayId, TowerId};

/// One process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Node {
    Chain,
    Tower(TowerId),
    Replica(RelayId, u8),
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Chain => f.write_str("chain"),
            Self::Tower(tower) => tower.fmt(f),
            Self::Replica(relay, replica) => write!(f, "{relay}.{replica}"),
        }
    }
}
