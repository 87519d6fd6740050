//! For an owner that would rather another replica led: notes between owners, and the hand-over.

use raft::{ProgressState, StateRole};

use super::message::Body;
use super::{Machine, raft_id};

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

    /// Proposals wait until `heir` leads, or for one election's time if it does not.
    pub fn hand_over(&mut self, term: u64, heir: usize) {
        let raft = &self.node.raft;
        let leads = raft.state == StateRole::Leader && raft.term == term;
        let progress = raft.prs().get(raft_id(heir)).map(|it| it.state);
        if leads && raft.lead_transferee.is_none() && progress == Some(ProgressState::Replicate) {
            self.node.transfer_leader(raft_id(heir));
        }
    }

    pub(super) fn receive_note(&mut self, peer: usize, note: Vec<u8>) {
        if self.standing().is_ready && self.damage.is_none() {
            self.peers[peer].note = Some(note);
        }
    }
}
