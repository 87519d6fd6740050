//! How far a replica is from a majority. Every commit of a leader waits that long.
//!
//! Followers exchange nothing else, and a leader's answers wait for disks, so each replica times the
//! others with pings of their own.

use serde::{Deserialize, Serialize};

use super::message::Body;
use super::succession::in_ms;
use super::{MAX_REPLICAS, Machine, Peer};

const PING_EVERY_TICKS: u64 = 30;
/// Ticks are coarse, and a busy machine answers late.
const NEAR_TICKS: u64 = 4;

/// The round trip to the furthest follower that a commit would need. Jitter and stalls make some trips
/// long and others short, and only a distance makes all long.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Remoteness {
    #[default]
    Unsteady,
    Near,
    FarByMs(u32),
}

impl Remoteness {
    /// It counts only against a rival that is steadily near.
    pub fn ms_beyond(self, rival: Self) -> u32 {
        if let (Self::FarByMs(ms), Self::Near) = (self, rival) { ms } else { 0 }
    }
}

/// To one peer.
#[derive(Default)]
pub(super) struct Reach {
    /// The latest first.
    round_trips: [u64; 4],
    answered_tick: Option<u64>,
}

impl Reach {
    pub fn on_pong(&mut self, sent_tick: u64, now: u64) {
        self.round_trips.rotate_right(1);
        (self.round_trips[0], self.answered_tick) = (now.saturating_sub(sent_tick), Some(now));
    }

    fn recent_trips(&self, now: u64) -> impl Iterator<Item = u64> {
        let is_recent = self.answered_tick.is_some_and(|at| now - at <= 3 * PING_EVERY_TICKS);
        self.round_trips.into_iter().filter(move |_| is_recent)
    }
}

impl Machine {
    pub(super) fn tick_reach(&mut self) {
        if self.ticks.is_multiple_of(PING_EVERY_TICKS) {
            self.others().for_each(|peer| self.send_probe(peer, Body::Ping(self.ticks)));
        }
    }

    /// It is not held back for a spared follower, and takes no pulse's place.
    pub(super) fn send_probe(&mut self, peer: usize, body: Body) {
        self.probes.push(self.frame(peer, body));
    }

    /// Whether every recent ping has had its answer, and none has queued. If not, what else is lost
    /// may be the network's fault, and the lead would only take that along.
    pub(super) fn has_prompt_link(&self, peer: usize) -> bool {
        let Peer { reach, distance, .. } = &self.peers[peer];
        let longest = distance.least_round_trip() + NEAR_TICKS;
        reach.answered_tick.is_some_and(|at| self.ticks - at <= PING_EVERY_TICKS + NEAR_TICKS)
            && reach.round_trips.iter().all(|&it| it <= longest)
    }

    pub(super) fn remoteness(&self) -> Remoteness {
        if let Some(ms) = self.own_vitals().hosts_ms {
            return if ms <= in_ms(NEAR_TICKS) {
                Remoteness::Near
            } else {
                Remoteness::FarByMs(ms)
            };
        }
        let to_majority = |pick: fn(u64, u64) -> u64| {
            let mut trips = [u64::MAX; MAX_REPLICAS];
            for peer in self.voting_others().filter(|&peer| !self.is_uncounted(peer)) {
                let recent = self.peers[peer].reach.recent_trips(self.ticks);
                trips[peer] = recent.reduce(pick).unwrap_or(u64::MAX);
            }
            trips.sort_unstable();
            trips[self.voting_others().count().saturating_sub(1) / 2]
        };
        match (to_majority(u64::min), to_majority(u64::max)) {
            (_, ..=NEAR_TICKS) => Remoteness::Near,
            (..=NEAR_TICKS | u64::MAX, _) => Remoteness::Unsteady,
            (at_best, _) => Remoteness::FarByMs(in_ms(at_best)),
        }
    }
}
