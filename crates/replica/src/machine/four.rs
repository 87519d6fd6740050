//! Four replicas: any two majorities share two, so one of those may have forgotten.
//!
//! A restarted replica therefore needs only two of the other three, and no pair. But a vote can
//! outlive its disk, so that disk's fault is over only once all three have answered: see [`Canvass`].
//!
//! Every group begins as three, with the fourth as a learner. A log with the mark *four* counts three
//! of four, which include two of the first three. The fourth stands only once the mark has committed,
//! as a replica that asks only the first three could not learn of a vote for it. `tests/model` checks
//! the rules.

use raft::ProgressState;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2, Entry, Message, MessageType};

use super::message::Status;
use super::{ELECTION_TICKS, MAX_REPLICAS, Machine, raft_id};
use crate::batch::Mark;

pub(super) const FOURTH: usize = 3;

/// Whom a restarted replica of four has heard.
#[derive(Default)]
pub(super) struct Canvass {
    round: u32,
    /// In this round.
    heard: [bool; MAX_REPLICAS],
    /// The run of each that was last known to have lost its store.
    lost_runs: [Option<u64>; MAX_REPLICAS],
    is_told_of_four: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Answer {
    Awaited,
    /// Its sender has answered in this round already.
    Further,
    /// The same, and this one is to an earlier round.
    Overtaken,
}

impl Canvass {
    /// Answers from before a store was known to be lost do not cover what that store knew.
    pub fn hear(&mut self, peer: usize, run: u64, status: &Status) -> Answer {
        if status.health.has_lost_store() && self.lost_runs[peer].replace(run) != Some(run) {
            (self.round, self.heard) = (self.round + 1, Default::default());
        }
        let answer = match (self.heard[peer], status.round == self.round) {
            (false, _) => Answer::Awaited,
            (true, true) => Answer::Further,
            (true, false) => return Answer::Overtaken,
        };
        // Whoever tells of the mark must also put it into the goal.
        self.is_told_of_four |= status.is_four && !status.health.has_lost_store();
        self.heard[peer] |= status.round == self.round;
        answer
    }

    pub fn round(&self) -> u32 {
        self.round
    }

    pub fn awaits(&self, peer: usize) -> bool {
        !self.heard[peer]
    }

    pub fn has_heard_all(&self) -> bool {
        self.heard.iter().filter(|&&it| it).count() == MAX_REPLICAS - 1
    }

    pub fn is_told_of_four(&self) -> bool {
        self.is_told_of_four
    }
}

impl Machine {
    /// Whether it knows that the mark *four* has committed.
    pub(super) fn is_four(&self) -> bool {
        self.node.store().marks().applied().is_four
    }

    /// The others, without a fourth that does not count yet.
    pub(super) fn voting_others(&self) -> impl Iterator<Item = usize> + use<> {
        let counts_four = self.node.store().marks().counts_four();
        self.others().filter(move |&peer| peer != FOURTH || counts_four)
    }

    pub(super) fn may_stand(&self) -> bool {
        self.recovery.as_ref().is_none_or(|it| it.lets_it_stand())
            && (self.index != FOURTH || self.is_four())
    }

    pub(super) fn is_settled_among_four(&self) -> bool {
        self.peers.len() == MAX_REPLICAS && self.has_settled()
    }

    /// On a leader: all four know of each other, and none would hold a commit up.
    pub(super) fn can_count_fourth(&self) -> bool {
        let raft = &self.node.raft;
        let is_in_step = |peer| {
            let progress = raft.prs().get(raft_id(peer));
            progress.is_some_and(|it| {
                // After a lost link, Raft probes even one that has all, until the next entry.
                it.matched == raft.raft_log.last_index()
                    || it.state == ProgressState::Replicate
                        && it.matched >= self.recently_committed()
            }) && self.fitness_of(peer).is_some_and(|it| it.is_settled_among_four)
        };
        self.is_settled_among_four() && self.others().all(is_in_step)
    }

    /// Only one that counts can pass its log on, and no leader is left to count it. So it commits the
    /// mark by itself, as etcd's `--force-new-cluster` does. The operator has taken the risk.
    pub(super) fn go_on_from_fourth(&mut self, peer: usize, highest_term: u64) {
        let raft = &self.node.raft;
        let is_led = raft.leader_id != raft::INVALID_ID && raft.election_elapsed < ELECTION_TICKS;
        if self.index != FOURTH || self.is_four() || is_led || !self.takes_part() {
            return;
        }
        tracing::warn!("going on from this replica's store, though it did not count yet");
        let (term, index) = (highest_term.max(raft.term) + 1, raft.raft_log.last_index());
        let data = Mark::Four.encode().into();
        let mark = Entry { term, index: index + 1, data, ..Default::default() };
        self.step(Message {
            msg_type: MessageType::MsgAppend,
            from: raft_id(peer),
            to: raft.id,
            term,
            log_term: raft.raft_log.last_term(),
            index,
            commit: mark.index,
            entries: vec![mark].into(),
            ..Default::default()
        });
    }

    /// Makes each replica that the log does not count a learner in Raft, and every other a voter.
    pub(super) fn count_voters(&mut self) {
        use ConfChangeType::{AddLearnerNode, AddNode};
        let counts_four = self.node.store().marks().counts_four();
        // Voters first, so that there are always two.
        for (change_type, is_learner) in [(AddNode, false), (AddLearnerNode, true)] {
            for index in 0..self.peers.len() {
                let node_id = raft_id(index);
                let was_learner = self.node.raft.prs().conf().learners().contains(&node_id);
                let is_left_out = self.is_uncounted(index) || index == FOURTH && !counts_four;
                if is_left_out == is_learner && was_learner != is_learner {
                    let change = ConfChangeSingle { change_type, node_id, ..Default::default() };
                    let change =
                        ConfChangeV2 { changes: vec![change].into(), ..Default::default() };
                    self.node.apply_conf_change(&change).expect("two voters stay");
                }
            }
        }
    }
}
