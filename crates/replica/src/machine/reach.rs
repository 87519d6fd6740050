//! How far a replica is from a majority. Every commit of a leader waits that long.
//!
//! Followers exchange nothing else, and a leader's answers wait for disks, so each replica times the
//! others with pings of their own.

use super::election::TICK;
use super::message::Body;
use super::{MAX_REPLICAS, Machine};

const PING_EVERY_TICKS: u64 = 40;
/// Ticks are coarse, and a spared follower's frames wait for a heartbeat.
const NEAR_TICKS: u64 = 4;

/// To one peer.
#[derive(Default)]
pub(super) struct Reach {
    /// The last two, as one alone may have waited out a stall.
    round_trips: [u64; 2],
    answered_tick: Option<u64>,
}

impl Reach {
    pub fn on_pong(&mut self, sent_tick: u64, now: u64) {
        let latest = now.saturating_sub(sent_tick);
        let earlier = self.answered_tick.map_or(latest, |_| self.round_trips[1]);
        (self.round_trips, self.answered_tick) = ([earlier, latest], Some(now));
    }

    fn ticks(&self, now: u64) -> Option<u64> {
        self.answered_tick.filter(|at| now - at <= 3 * PING_EVERY_TICKS)?;
        self.round_trips.into_iter().min()
    }
}

impl Machine {
    pub(super) fn tick_reach(&mut self) {
        if self.ticks.is_multiple_of(PING_EVERY_TICKS) {
            self.others().for_each(|peer| self.send(peer, Body::Ping(self.ticks)));
        }
    }

    /// The round trip to the furthest follower that a commit would need. It is 0 for a short one.
    pub(super) fn majority_ms(&self) -> Option<u32> {
        let mut trips = [u64::MAX; MAX_REPLICAS];
        for peer in self.voting_others().filter(|&peer| !self.is_uncounted(peer)) {
            trips[peer] = self.peers[peer].reach.ticks(self.ticks).unwrap_or(u64::MAX);
        }
        trips.sort_unstable();
        let ticks = trips[self.voting_others().count().saturating_sub(1) / 2];
        let ms = ticks.checked_mul(TICK.as_millis() as u64)?.try_into().ok();
        if ticks <= NEAR_TICKS { Some(0) } else { ms }
    }
}
