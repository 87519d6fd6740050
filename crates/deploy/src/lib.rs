//! What a network is made of and where it runs: its plan, its files, and the operations on an
//! operator's own machines.

mod admin;
mod coins;
pub mod deployment;
mod folder;
mod groups;
mod hosts;
mod lineup;
mod node;
mod old_cutoffs;
mod plan;
pub mod process;
mod roster;
mod shape;
mod shares;
mod spread;

pub use folder::{CHAIN_DIR, Folder};
pub use groups::GroupStep;
pub use hosts::Hosts;
pub use node::Node;
pub use old_cutoffs::EarlyPayments;
pub use plan::Plan;
pub use roster::{Change, Roster, Stage};
pub use shape::{MAX_RELAYS, MAX_TOWERS, PLENTY_FOR_A_PEER, Shape};
pub use spread::Sites;

/// In a replica's data folder, it tells that one to go on from the only store that is left.
const GO_ON_FILE: &str = "go-on";
