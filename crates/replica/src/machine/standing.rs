//! What a replica tells its operator.

use raft::{ProgressState, StateRole};

use super::election::MAX_WRITE_TICKS;
use super::message::Health;
use super::{Machine, raft_id};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    pub term: u64,
    /// The first term in which this process has seen a leader at work, since any replica last
    /// started. What was committed before, it may know only from disks.
    pub first_term: Option<u64>,
    /// See [`Machine::is_recovering`].
    pub is_recovering: bool,
    /// It has found damage in its store, and waits until the group can spare it.
    pub is_damaged: bool,
    /// It has given up a damaged store, and is recovering.
    pub is_refilling: bool,
    /// It has recovered, knows a leader, and its disk and its owner respond.
    pub is_ready: bool,
    /// The last term that it has led to its end, whether or not its owner has heard that.
    pub ended_term: u64,
    /// On a leader: the replicas that take its log as it grows, itself included.
    pub in_step: usize,
    /// It leads, and its disk alone is slow. See [`Machine::name_heirs`].
    pub seeks_heir: bool,
    /// The replica that this one's log marks as away. The other two then need each other.
    pub away: Option<usize>,
}

impl Machine {
    pub fn standing(&self) -> Standing {
        let raft = &self.node.raft;
        let is_stuck = self.write_started_tick.is_some_and(|at| self.ticks - at > MAX_WRITE_TICKS);
        let is_in_step = |&peer: &usize| {
            raft.prs().get(raft_id(peer)).is_some_and(|it| it.state == ProgressState::Replicate)
        };
        let leads = raft.state == StateRole::Leader;
        Standing {
            term: raft.term,
            first_term: self.first_term,
            is_recovering: self.is_recovering(),
            is_damaged: self.damage.is_some(),
            is_refilling: self.health() == Health::Refilling,
            is_ready: !self.is_recovering()
                && raft.leader_id != raft::INVALID_ID
                && !is_stuck
                && !self.is_owner_hung(),
            ended_term: self.ended_term,
            in_step: if leads { 1 + self.others().filter(is_in_step).count() } else { 0 },
            seeks_heir: self.seeks_heir(),
            away: self.node.store().marks().uncounted(),
        }
    }
}
