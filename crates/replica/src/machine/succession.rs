//! For an owner that would rather another replica led: notes between owners, and the hand-over.

use raft::{ProgressState, StateRole};

use super::election::MAX_WRITE_TICKS;
use super::fitness::SLOW_TICKS;
use super::message::Body;
use super::{Machine, raft_id};

/// A hand-over under way.
pub(super) struct Succession {
    term: u64,
    heir: u64,
    /// Raft has told it to stand. It is silent then, until it has stored its own vote.
    has_caught_up: bool,
    until_tick: u64,
}

impl Machine {
    /// Sends a short note to the owner of `peer`. It may be lost, and is if that replica is not fit
    /// to lead.
    pub fn tell(&mut self, peer: usize, note: Vec<u8>) {
        if self.others().any(|other| other == peer) {
            self.send(peer, Body::Note(note));
        }
    }

    /// With its sender. Only the latest of each is kept.
    pub fn next_note(&mut self) -> Option<(usize, Vec<u8>)> {
        self.peers.iter_mut().enumerate().find_map(|(index, it)| Some((index, it.note.take()?)))
    }

    /// Proposals wait until `heir` leads. It has 5 s to catch up, and 5 s to stand. It takes the place
    /// of an earlier heir only if it has caught up, and no election then waits for a slower disk here.
    pub fn hand_over(&mut self, term: u64, heir: usize) {
        let raft = &self.node.raft;
        let leads = raft.state == StateRole::Leader && raft.term == term;
        if leads && self.may_inherit(heir) {
            tracing::warn!(term, "this leader hands over to replica {heir}");
            let (heir, until_tick) = (raft_id(heir), self.ticks + MAX_WRITE_TICKS);
            self.node.transfer_leader(heir);
            self.succession = Some(Succession { term, heir, has_caught_up: false, until_tick });
        }
    }

    pub(super) fn may_inherit(&self, heir: usize) -> bool {
        let (raft, heir) = (&self.node.raft, raft_id(heir));
        let has_caught_up =
            |id| raft.prs().get(id).is_some_and(|it| it.matched == raft.raft_log.last_index());
        let may_displace = |earlier| {
            earlier != heir
                && has_caught_up(heir)
                && (!has_caught_up(earlier) || self.can_break_a_tie())
        };
        raft.prs().get(heir).is_some_and(|it| it.state == ProgressState::Replicate)
            && raft.lead_transferee.is_none_or(may_displace)
    }

    /// Two heirs that are told to stand vote for themselves, so the election waits for this leader's
    /// disk. That must be quick, or quicker than the first heir's has been in storing its vote.
    fn can_break_a_tie(&self) -> bool {
        let standing = self.succession.as_ref().filter(|it| it.has_caught_up);
        let heirs_ticks = standing.map_or(0, |it| self.ticks + MAX_WRITE_TICKS - it.until_tick);
        let write_ticks = self.write_started_tick.map_or(0, |started| self.ticks - started);
        self.sync_ticks.max(write_ticks) < SLOW_TICKS.max(heirs_ticks)
    }

    /// Raft gives up a hand-over after one election's time, which is too short for a slow disk. And
    /// an entry proposed after that would cost the heir its election.
    pub(super) fn tick_leader(&mut self) {
        let (raft, now) = (&mut self.node.raft, self.ticks);
        self.succession = self.succession.take().and_then(|mut it| {
            let progress = raft.prs().get(it.heir)?;
            if !it.has_caught_up && progress.matched == raft.raft_log.last_index() {
                (it.has_caught_up, it.until_tick) = (true, now + MAX_WRITE_TICKS);
            }
            let is_on = raft.term == it.term && raft.lead_transferee == Some(it.heir);
            let is_linked = progress.state == ProgressState::Replicate;
            (is_on && is_linked && now < it.until_tick).then_some(it)
        });
        let awaited = self.succession.as_ref().filter(|it| {
            it.has_caught_up || raft.prs().get(it.heir).is_some_and(|it| it.recent_active)
        });
        raft.tick();
        if let Some(Succession { heir, .. }) = awaited.filter(|_| raft.state == StateRole::Leader) {
            raft.lead_transferee = Some(*heir);
        }
    }

    pub(super) fn receive_note(&mut self, peer: usize, note: Vec<u8>) {
        if self.standing().is_ready && self.damage.is_none() {
            self.peers[peer].note = Some(note);
        }
    }
}
