//! Sparing one follower most rounds.
//!
//! A commit needs all followers but one. While those keep up, the last one's messages wait for the
//! next heartbeat, and cost it one fsync together. A network could delay them as much.
//!
//! Those that acknowledge sooner should get every round. So every 2 s all get them all for a short
//! contest, in which each round is a race.
//!
//! The first in turn is never spared, even if it loses. With the shorter log it could not be elected,
//! and placement counts on it.

use raft::{ProgressState, StateRole};

use super::{Frame, MAX_REPLICAS, Machine, raft_id};

/// For how long all followers get every round after a needed one has been late.
const WARY_TICKS: u64 = 40;
const CONTEST_EVERY_TICKS: u64 = 40;
/// A contest ends when one follower has this many points more than any other. A lost race gives 1.
const DECISIVE_POINTS: u8 = 6;
/// It gives the highest index this many. Of those that are alike the lower are the better, as they
/// are the first to stand for election, and need the longer log to win.
const HIGHEST_INDEX_POINTS: u8 = 3;
/// Two that are alike need never differ by much.
const MOST_POINTS: u8 = 60;

#[derive(Default)]
pub(super) struct Spare {
    held: Vec<Frame>,
    is_due: bool,
    wary_until_tick: u64,
    /// The end of the log at the last tick.
    last_index: u64,
    /// Among the followers, from the highest index down: the loser of the last contest.
    place: usize,
    contest: Option<Contest>,
}

struct Contest {
    /// By place.
    points: [u8; MAX_REPLICAS - 1],
    /// The end of the log at the last poll.
    last_index: u64,
    /// An entry that went to all at once, and that has yet to commit.
    race: Option<u64>,
}

impl Machine {
    /// How much each has of the log, by place. `None` unless it leads, and all take the log as it grows.
    fn followers(&self) -> Option<impl Iterator<Item = (usize, u64)> + Clone> {
        let raft = &self.node.raft;
        let voters = self.voting_others().last().filter(|_| raft.state == StateRole::Leader)?;
        let peers = (0..=voters).rev().filter(|&peer| peer != self.index);
        let progresses = peers.filter_map(|peer| Some((peer, raft.prs().get(raft_id(peer))?)));
        let are_in_step = progresses.clone().all(|(_, it)| it.state == ProgressState::Replicate);
        are_in_step.then(|| progresses.map(|(peer, it)| (peer, it.matched)))
    }

    fn spared(&self) -> Option<usize> {
        let mut from_loser = self.followers()?.skip(self.spare.place);
        let (loser, _) = from_loser.next()?;
        from_loser.next().map(|_earlier_in_turn| loser)
    }

    pub(super) fn tick_spare(&mut self) {
        let (spared, last_index) = (self.spared(), self.spare.last_index);
        let is_late = |(peer, matched)| Some(peer) != spared && matched < last_index;
        if self.followers().is_none_or(|mut all| all.any(is_late)) {
            self.spare.wary_until_tick = self.ticks + WARY_TICKS;
        }
        self.spare.last_index = self.node.raft.raft_log.last_index();
        self.spare.is_due |= self.node.raft.heartbeat_elapsed() == 0;
        if self.followers().is_none() {
            self.spare.contest = None;
        } else if self.ticks.is_multiple_of(CONTEST_EVERY_TICKS) {
            let (points, last_index) = (Default::default(), self.spare.last_index);
            self.spare.contest.get_or_insert(Contest { points, last_index, race: None });
        }
    }

    pub(super) fn start_race(&mut self) {
        let last_index = self.node.raft.raft_log.last_index();
        if let Some(contest) = self.spare.contest.as_mut().filter(|it| it.last_index < last_index) {
            contest.last_index = last_index;
            contest.race.get_or_insert(last_index);
        }
    }

    /// The place of the last follower, once all the others have the race's entry.
    fn loser(&self) -> Option<usize> {
        let (race, followers) = (self.spare.contest.as_ref()?.race?, self.followers()?);
        let is_over = followers.clone().filter(|&(_, matched)| matched < race).count() <= 1;
        let last = followers.enumerate().min_by_key(|&(_, (_, matched))| matched);
        last.filter(|_| is_over).map(|(place, _)| place)
    }

    pub(super) fn judge_race(&mut self) {
        let Some((loser, contest)) = self.loser().zip(self.spare.contest.as_mut()) else { return };
        contest.race = None;
        contest.points[loser] += if loser == 0 { HIGHEST_INDEX_POINTS } else { 1 };
        let (points, own) = (contest.points, contest.points[loser]);
        let is_clear_of = |place: usize| place == loser || own >= points[place] + DECISIVE_POINTS;
        if own >= MOST_POINTS || (0..points.len()).all(is_clear_of) {
            (self.spare.place, self.spare.contest) = (loser, None);
        }
    }

    pub(super) fn take_due_frames(&mut self) -> Vec<Frame> {
        let spared = self.spared();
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
