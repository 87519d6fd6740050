//! When to stand for election, and when to stand down.

use std::time::Duration;

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};

use super::distance::MAX_STRETCH;
use super::message::Body;
use super::{Frame, Machine, raft_id};

/// How often `Machine::tick` is called.
pub const TICK: Duration = Duration::from_millis(50);
pub(super) const HEARTBEAT_TICKS: usize = 3;
/// The longest that a follower stays loyal to a silent leader, and a leader waits to hear a majority.
pub(super) const ELECTION_TICKS: usize = 12;
/// Replicas stand in turn rather than at random, so that a simulation repeats. Their ticks are not
/// in step, so turns one tick apart could coincide.
const TURN_TICKS: usize = 2;
pub(super) const MAX_WRITE_TICKS: u64 = 100;
pub(super) const MAX_PATIENCE: u64 = 8;
/// Once the chain has been late for this long and a crowd is waiting, its return can silence a link
/// for seconds, and end it.
const LASTING_JAM_TICKS: u64 = 120;
/// The election's clock then counts one tick in so many, which outlasts a link's silence and a
/// handshake or two.
const JAMMED_STRETCH: u64 = 16;
/// With no leader to lose, it allows only for a queue and a lost packet.
const LEADERLESS_STRETCH: u64 = 3;

pub(super) fn timeout_ticks(index: usize) -> usize {
    ELECTION_TICKS + 1 + TURN_TICKS * index
}

impl Machine {
    pub(super) fn tick_raft(&mut self) {
        let is_syncing = self.last_sync().is_some();
        let write_ticks = self.write_ticks();
        let (may_stand, defers) = (self.may_stand(), self.defers_to_sound_replicas());
        let stretch = self.own_stretch().max(self.followers_stretch());
        let counts = self.ticks.is_multiple_of(stretch);
        if self.is_in_lasting_jam() {
            self.watch.expect_lateness();
        }
        if !is_syncing && counts {
            self.watch.tick();
        }
        let (is_its_turn, waits) = (self.leave_lost_leader(), self.waits_for_partner());
        let raft = &mut self.node.raft;
        if raft.leader_id != raft::INVALID_ID {
            self.patience = 1;
        }
        match raft.state {
            StateRole::Leader if write_ticks > MAX_WRITE_TICKS && self.peers.len() > 1 => {
                self.resign("its disk does not respond");
            }
            StateRole::Leader => {
                self.watch.expect_lateness();
                // A slow write may have kept it from ticking.
                if write_ticks > 0 {
                    raft.ping();
                }
                // Its heartbeats keep their pace.
                raft.election_elapsed =
                    raft.election_elapsed.saturating_sub(usize::from(!counts || waits));
                self.tick_leader();
            }
            // Time spent on its own disk is not the silence of others.
            _ if is_syncing || !counts => {}
            _ if !may_stand => raft.election_elapsed += 1,
            StateRole::Follower if defers => raft.election_elapsed += 1,
            // Each vote takes an fsync, so slow disks need a longer wait than the usual one.
            StateRole::Candidate if !self.ticks.is_multiple_of(self.patience * stretch) => {}
            StateRole::Candidate => {
                if raft.tick() {
                    self.patience = (2 * self.patience).min(MAX_PATIENCE);
                }
            }
            StateRole::Follower | StateRole::PreCandidate => {
                if is_its_turn {
                    raft.election_elapsed = timeout_ticks(self.index);
                }
                raft.tick();
            }
        }
    }

    fn is_in_lasting_jam(&self) -> bool {
        self.crowded_jam_ticks() >= LASTING_JAM_TICKS
    }

    pub(super) fn own_stretch(&self) -> u64 {
        let least = match (self.is_in_lasting_jam(), self.leader()) {
            (false, _) => 1,
            (true, None) => LEADERLESS_STRETCH,
            (true, Some(_)) => JAMMED_STRETCH,
        };
        self.peers.iter().map(|it| it.distance.stretch(self.ticks)).fold(least, u64::max)
    }

    /// A leader hears fewer messages than it sends, so its followers learn of congestion first. It need
    /// not stand down while they would wait for it.
    fn followers_stretch(&self) -> u64 {
        let leads = self.node.raft.state == StateRole::Leader;
        let told = self.peers.iter().filter(|_| leads).filter_map(|it| it.fitness);
        told.map(|(it, _)| it.stretch.min(MAX_STRETCH)).fold(1, u64::max)
    }

    /// So a follower can miss its leader after a few ticks. Heartbeats that often would cost an answer
    /// each, and the spare follower an fsync.
    pub(super) fn add_pulses(&mut self, frames: &mut Vec<Frame>) {
        let raft = &self.node.raft;
        if std::mem::take(&mut self.pulse_due) && raft.state == StateRole::Leader {
            for peer in self.others() {
                if frames.iter().all(|(to, _)| *to != peer) {
                    frames.push(self.frame(peer, Body::Pulse(raft.term)));
                }
            }
        }
    }

    /// Tells whether to stand now. It does so at each tick, as the other may be loyal a little longer.
    fn leave_lost_leader(&mut self) -> bool {
        let Some((leader, ticks)) = self.watch.lost_leader(self.node.raft.term) else {
            return false;
        };
        self.node.raft.leader_id = raft::INVALID_ID;
        self.watch.is_needed()
            || ticks >= TURN_TICKS * (0..self.index).filter(|&index| index != leader).count()
    }

    /// If the other of two survivors stands with a shorter log, this one need not wait for its turn.
    pub(super) fn note_shorter_log(&mut self, message: &Message) {
        if message.msg_type == MessageType::MsgRequestPreVote
            && self.peers.len() == 3
            && !self.node.raft.raft_log.is_up_to_date(message.index, message.log_term)
        {
            self.watch.on_needed();
        }
    }

    /// Far apart, two replicas can both ask for pre-votes before either hears the other, and would
    /// then split the vote. The higher index stands back.
    pub(super) fn defer_to_rival(&mut self, peer: usize, message: &Message) {
        let is_far = self.peers[peer].distance.stretch(self.ticks) > 1 || self.is_in_lasting_jam();
        let raft = &mut self.node.raft;
        if message.msg_type == MessageType::MsgRequestPreVote
            && raft.state == StateRole::PreCandidate
            && peer < self.index
            && is_far
            && message.term > raft.term
            && raft.raft_log.is_up_to_date(message.index, message.log_term)
        {
            raft.become_follower(raft.term, raft::INVALID_ID);
        }
    }

    /// A later one in turn that has given the leader up sooner is still asking when this one stands. If
    /// each granted the other's pre-vote, they would split the vote, which costs a whole timeout.
    pub(super) fn goes_before(&self, peer: usize, message: &Message) -> bool {
        let (raft, log) = (&self.node.raft, &self.node.raft.raft_log);
        let is_about_to_stand = match raft.state {
            StateRole::PreCandidate => self.watch.lost_leader(raft.term).is_some(),
            StateRole::Follower => self.watch.follows(raft.term) && self.write_ticks() == 0,
            StateRole::Candidate | StateRole::Leader => false,
        };
        message.msg_type == MessageType::MsgRequestPreVote
            && is_about_to_stand
            && self.index < peer
            && message.term == raft.term + 1
            && (message.log_term, message.index) == (log.last_term(), log.last_index())
    }

    /// The term for which it asks for votes.
    pub(crate) fn candidacy(&self) -> Option<u64> {
        (self.node.raft.state == StateRole::Candidate).then_some(self.node.raft.term)
    }

    /// There is a link to `peer`. A frame tells the same, but two followers exchange none.
    pub fn link_opened(&mut self, peer: usize) {
        self.peers[peer].presence.on_link_open();
    }

    /// `peer` has closed its link, as a process does when it ends. This only saves time: silence
    /// has the same effect.
    pub fn link_closed(&mut self, peer: usize) {
        self.peers[peer].presence.on_link_closed();
        self.link_failed(peer);
    }

    /// The link to `peer` has ended for any other cause.
    pub fn link_failed(&mut self, peer: usize) {
        self.abort_transfer(peer);
        self.peers[peer].distance.on_link_failed();
        self.peers[peer].unlinked_tick = self.ticks;
        (self.peers[peer].fitness, self.peers[peer].knocks) = Default::default();
        self.hear_of_health(peer, None);
        self.node.report_unreachable(raft_id(peer));
        if self.is_in_lasting_jam() {
            return;
        }
        self.watch.on_link_closed(peer);
        if self.node.raft.leader_id == raft_id(peer) {
            self.hasten_election();
        }
    }

    /// Harmless if there is a leader after all: those who hear it ignore the pre-vote.
    pub(super) fn hasten_election(&mut self) {
        self.node.raft.leader_id = raft::INVALID_ID;
        self.node.raft.election_elapsed = ELECTION_TICKS;
    }
}
