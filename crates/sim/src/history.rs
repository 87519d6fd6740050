//! What the checkers get to see of a run.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use bitcoin::Transaction;
use tallyfern_wallet::Event;
use tallyfern_wire::{Amount, Height};

use crate::Party;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Noted<T> {
    pub at_ms: u64,
    pub height: Height,
    pub party: Party,
    pub what: T,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finding {
    pub check: &'static str,
    pub detail: String,
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{}] {}", self.check, self.detail)
    }
}

/// What a user asked its wallet to pay.
#[derive(Clone, Copy, Debug)]
pub struct Order {
    pub from: usize,
    pub to: usize,
    pub amount: Amount,
}

#[derive(Default)]
pub struct History {
    /// By id.
    pub orders: BTreeMap<u64, Order>,
    pub events: Vec<Noted<Event>>,
    /// What relays, replicas and towers have logged.
    pub logs: Vec<Noted<String>>,
    /// Each party's first broadcast of each commitment.
    pub commitments: Vec<Noted<Transaction>>,
    /// No promise is made to these, and nothing that they do is a finding.
    pub cheats: BTreeSet<Party>,
    /// Those made while the world ran.
    pub findings: Vec<Finding>,
}
