//! What a replica tells its operator.

use raft::{ProgressState, StateRole};

use super::election::MAX_WRITE_TICKS;
use super::message::Health;
use super::succession::in_ms;
use super::{Machine, Move, raft_id};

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
    /// The replica that leads, which may be this one.
    pub leader: Option<usize>,
    /// That one's [`Vitals::has_time`](crate::Vitals::has_time).
    pub leader_has_time: bool,
    /// The round trip to the furthest other replica, with no queue, to within a tick.
    pub way_ms: u32,
    /// On a leader: what a write has lately taken on the slowest disk of the group.
    pub disks_ms: u32,
    /// On a leader that is handing over.
    pub heir: Option<usize>,
    /// How it came to lead, if not by an ordinary election.
    pub inherited: Option<Move>,
    /// The replica that this one's log marks as away. The other two then need each other.
    pub away: Option<usize>,
    /// See [`Machine::paired_term`]. A [`Replica`](crate::Replica) never lets it lag.
    pub paired_term: Option<u64>,
    /// Its config names four replicas, and it does not know yet that the fourth counts.
    pub is_growing: bool,
    /// By the clocks of two other replicas that it has a link to: the days since 1970, in UTC.
    pub mates_days: [Option<u32>; 2],
}

impl Machine {
    pub(crate) fn hear_day(&mut self, peer: usize, day: Option<u32>) {
        self.peers[peer].day = day;
    }

    pub fn standing(&self) -> Standing {
        let raft = &self.node.raft;
        let is_stuck = self.write_ticks() > MAX_WRITE_TICKS;
        let is_in_step = |&peer: &usize| {
            raft.prs().get(raft_id(peer)).is_some_and(|it| it.state == ProgressState::Replicate)
        };
        let leads = raft.state == StateRole::Leader;
        Standing {
            term: raft.term,
            first_term: self.first_term,
            is_recovering: self.is_recovering(),
            is_damaged: self.damage.is_some(),
            is_refilling: self.is_recovering() && self.health() == Health::Refilling,
            is_growing: self.peers.len() == super::MAX_REPLICAS && !self.is_four(),
            is_ready: !self.is_recovering()
                && raft.leader_id != raft::INVALID_ID
                && !is_stuck
                && !self.is_owner_hung(),
            ended_term: self.ended_term,
            in_step: if leads { 1 + self.others().filter(is_in_step).count() } else { 0 },
            leader: self.leader(),
            leader_has_time: self.leaders_fitness().is_some_and(|it| it.vitals.has_time),
            way_ms: in_ms(
                self.peers.iter().map(|it| it.distance.least_round_trip()).fold(0, u64::max),
            ),
            disks_ms: (self.others().filter_map(|it| self.fitness_of(it)))
                .fold(self.fitness.disk_ms, |ms, it| ms.max(it.disk_ms)),
            heir: raft.lead_transferee.map(|id| id as usize - 1),
            inherited: self.inherited().filter(|_| leads),
            mates_days: [0, 1].map(|mate| self.peers.iter().filter_map(|it| it.day).nth(mate)),
            paired_term: self.paired_term(),
            away: self.node.store().marks().uncounted(),
        }
    }
}
