//! Sparing the third replica most rounds.
//!
//! A commit needs the leader and one follower. While that one keeps up, the other's messages wait
//! for the next heartbeat, and cost it one fsync together. A network could delay them as much.
//!
//! The one that acknowledges sooner should get every round. So every 2 s both get them all for a
//! short contest, in which each round is a race.

use raft::{ProgressState, StateRole};

use super::{Frame, Machine, raft_id};

/// For how long both followers get every round after the first one has been late.
const WARY_TICKS: u64 = 40;
const CONTEST_EVERY_TICKS: u64 = 40;
/// A contest ends when the score is this far from 0. A race that the higher index wins adds 1.
const DECISIVE_SCORE: i8 = 6;
/// One that the lower index wins takes off this much. Of two that are alike it is the better one,
/// as it is the first to stand for election, and needs the longer log to win.
const LOWER_INDEX_WINS: i8 = 3;

#[derive(Default)]
pub(super) struct Spare {
    held: Vec<Frame>,
    is_due: bool,
    wary_until_tick: u64,
    /// The end of the log at the last tick.
    last_index: u64,
    prefers_higher_index: bool,
    contest: Option<Contest>,
}

struct Contest {
    score: i8,
    /// The end of the log at the last poll.
    last_index: u64,
    /// An entry that went to both at once, and that neither has acknowledged.
    race: Option<u64>,
}

impl Machine {
    /// The one that gets every round, and the other.
    fn followers(&self) -> Option<[(usize, &raft::Progress); 2]> {
        let [lower, higher] = self.followers_by_index()?;
        Some(if self.spare.prefers_higher_index { [higher, lower] } else { [lower, higher] })
    }

    fn followers_by_index(&self) -> Option<[(usize, &raft::Progress); 2]> {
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
        if self.followers().is_none() {
            self.spare.contest = None;
        } else if self.ticks.is_multiple_of(CONTEST_EVERY_TICKS) {
            let last_index = self.spare.last_index;
            self.spare.contest.get_or_insert(Contest { score: 0, last_index, race: None });
        }
    }

    pub(super) fn start_race(&mut self) {
        let last_index = self.node.raft.raft_log.last_index();
        if let Some(contest) = self.spare.contest.as_mut().filter(|it| it.last_index < last_index) {
            contest.last_index = last_index;
            contest.race.get_or_insert(last_index);
        }
    }

    pub(super) fn judge_race(&mut self) {
        let Some(followers) = self.followers_by_index() else { return };
        let [lower, higher] = followers.map(|(_, progress)| progress.matched);
        let Some(contest) = &mut self.spare.contest else { return };
        if contest.race.take_if(|index| lower.max(higher) >= *index).is_some() {
            contest.score += if higher > lower { 1 } else { -LOWER_INDEX_WINS };
        }
        if let Some(ended) = self.spare.contest.take_if(|it| it.score.abs() >= DECISIVE_SCORE) {
            self.spare.prefers_higher_index = ended.score > 0;
        }
    }

    pub(super) fn take_due_frames(&mut self) -> Vec<Frame> {
        let spared = self.followers().map(|[_, (second, _)]| second);
        let Spare { held, is_due, wary_until_tick, contest, .. } = &mut self.spare;
        held.extend(self.frames.extract_if(.., |(peer, _)| Some(*peer) == spared));
        let bytes: usize = held.iter().map(|(_, frame)| frame.len()).sum();
        let is_due = std::mem::take(is_due)
            || spared.is_none()
            || contest.is_some()
            || self.node.raft.lead_transferee.is_some()
            || self.ticks < *wary_until_tick
            || bytes >= self.tuning.message_bytes;
        let mut frames = if is_due { std::mem::take(held) } else { Vec::new() };
        frames.append(&mut self.frames);
        frames
    }
}
