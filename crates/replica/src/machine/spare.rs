//! Sparing the third replica most rounds.
//!
//! A commit needs the leader and one follower. While that one keeps up, the other's messages wait
//! for the next heartbeat, and cost it one fsync together. A network could delay them as much.

use raft::{ProgressState, StateRole};

use super::{Frame, Machine, raft_id};

/// For how long both followers get every round after the first one has been late.
const WARY_TICKS: u64 = 40;

#[derive(Default)]
pub(super) struct Spare {
    held: Vec<Frame>,
    is_due: bool,
    wary_until_tick: u64,
    /// The end of the log at the last tick.
    last_index: u64,
}

impl Machine {
    /// The one that gets every round, which is also the first to stand for election, and the other.
    fn followers(&self) -> Option<[(usize, &raft::Progress); 2]> {
        let raft = &self.node.raft;
        let mut followers = self.others().filter_map(|peer| {
            let progress = raft.prs().get(raft_id(peer))?;
            (raft.state == StateRole::Leader && progress.state == ProgressState::Replicate)
                .then_some((peer, progress))
        });
        Some([followers.next()?, followers.next()?])
    }

    pub(super) fn tick_spare(&mut self) {
        if self.followers().is_none_or(|[(_, first), _]| first.matched < self.spare.last_index) {
            self.spare.wary_until_tick = self.ticks + WARY_TICKS;
        }
        self.spare.last_index = self.node.raft.raft_log.last_index();
        self.spare.is_due |= self.node.raft.heartbeat_elapsed() == 0;
    }

    pub(super) fn take_due_frames(&mut self) -> Vec<Frame> {
        let spared = self.followers().map(|[_, (second, _)]| second);
        let Spare { held, is_due, wary_until_tick, .. } = &mut self.spare;
        held.extend(self.frames.extract_if(.., |(peer, _)| Some(*peer) == spared));
        let bytes: usize = held.iter().map(|(_, frame)| frame.len()).sum();
        let is_due = std::mem::take(is_due)
            || spared.is_none()
            || self.ticks < *wary_until_tick
            || bytes >= self.tuning.message_bytes;
        let mut frames = if is_due { std::mem::take(held) } else { Vec::new() };
        frames.append(&mut self.frames);
        frames
    }
}
