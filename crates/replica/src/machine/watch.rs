//! How long a follower bears its leader's silence.
//!
//! Waiting costs every phone of a failed machine that long, and a false election costs them all a
//! new connection. A machine that is short of time is late before it is very late, so a leader that
//! has been punctual is given up soon, and one that has not gets the full time.

use super::election::ELECTION_TICKS;

/// A leader is heard at each tick. Twice this outlasts the time for which an fsync can stop its ticks.
const PUNCTUAL_TICKS: usize = 3;
const REMEMBERED_TICKS: usize = 1200;
/// A leader that is heard again after longer than this had failed, and was not just late.
const LATE_TICKS: usize = 2 * ELECTION_TICKS;

#[derive(Default)]
pub(super) struct Watch {
    /// The last that was followed, and its term.
    leader: Option<(usize, u64)>,
    silent_ticks: usize,
    /// Since that leader was given up.
    leaderless_ticks: Option<usize>,
    /// Since that leader was last heard, a replica that cannot win has stood.
    is_needed: bool,
    /// One that has been given up, and its silence so far. It may yet turn out to be alive.
    suspect: Option<(usize, usize)>,
    /// For each length of silence, the ticks for which it is still remembered.
    lateness: [usize; ELECTION_TICKS / 2 + 1],
}

impl Watch {
    pub fn tick(&mut self) {
        self.silent_ticks += 1;
        self.lateness.iter_mut().for_each(|left| *left = left.saturating_sub(1));
        self.suspect = self.suspect.map(|(peer, ticks)| (peer, ticks + 1));
        self.suspect.take_if(|(_, ticks)| *ticks > LATE_TICKS);
        self.leaderless_ticks = self.leaderless_ticks.map(|ticks| ticks + 1);
        if self.leaderless_ticks.is_none() && self.silent_ticks >= self.patience_ticks() {
            self.suspect = self.leader.map(|(peer, _)| (peer, self.silent_ticks));
            self.leaderless_ticks = Some(0);
        }
    }

    /// `leads_in` is the term, if this replica follows `peer`.
    pub fn hear(&mut self, peer: usize, leads_in: Option<u64>) {
        if let Some((_, ticks)) = self.suspect.take_if(|(suspect, _)| *suspect == peer) {
            self.remember(ticks);
        }
        let Some(term) = leads_in else { return };
        if self.leader.replace((peer, term)) == Some((peer, term)) {
            self.remember(self.silent_ticks);
        }
        (self.silent_ticks, self.leaderless_ticks, self.is_needed) = (0, None, false);
    }

    pub fn on_needed(&mut self) {
        self.is_needed = true;
    }

    pub fn is_needed(&self) -> bool {
        self.is_needed
    }

    /// In a jam. After a replica's start, as the leader then has a backlog to read and send. And while
    /// this one leads: if it is deposed and lives to tell, the election may have been false.
    pub fn expect_lateness(&mut self) {
        self.remember(ELECTION_TICKS);
    }

    /// A process that has ended was not late.
    pub fn on_link_closed(&mut self, peer: usize) {
        self.suspect.take_if(|(suspect, _)| *suspect == peer);
        if self.leader.is_some_and(|(leader, _)| leader == peer) {
            self.leaderless_ticks.get_or_insert(0);
        }
    }

    /// It has yet to give the leader of `term` up.
    pub fn follows(&self, term: u64) -> bool {
        self.leaderless_ticks.is_none() && self.leader.is_some_and(|(_, its_term)| its_term == term)
    }

    /// The leader of `term` if it has just been given up, and how many ticks ago.
    pub fn lost_leader(&self, term: u64) -> Option<(usize, usize)> {
        let (leader, _) = self.leader.filter(|(_, its_term)| *its_term == term)?;
        Some((leader, self.leaderless_ticks.filter(|&ticks| ticks < ELECTION_TICKS)?))
    }

    fn remember(&mut self, silent_ticks: usize) {
        self.lateness[silent_ticks.min(ELECTION_TICKS / 2)] = REMEMBERED_TICKS;
    }

    /// Twice the longest recent silence.
    fn patience_ticks(&self) -> usize {
        let longest = self.lateness.iter().rposition(|&left| left > 0).unwrap_or(0);
        2 * longest.max(PUNCTUAL_TICKS)
    }
}
