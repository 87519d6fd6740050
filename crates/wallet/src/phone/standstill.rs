//! Telling a server that holds a wallet up from one whose answer is on its way.

use std::time::{Duration, Instant};

use super::{Obstacle, Phone};
use crate::Event;

/// Several round trips of a slow link.
const LONG_WAIT: Duration = Duration::from_secs(3);

/// For one coverage.
pub(super) struct Standstill {
    online_since: Instant,
    /// When the wallet began to wait, or last got on.
    since: Option<Instant>,
}

impl Standstill {
    pub fn new() -> Self {
        Self { online_since: Instant::now(), since: None }
    }

    /// Call it after each turn.
    pub fn follow(&mut self, now: Instant, is_waiting: bool, events: &[Event]) {
        let is_step = |event: &Event| {
            matches!(event, Event::TowerAck { .. } | Event::Pending { .. } | Event::Received { .. })
        };
        let earlier = self.since.filter(|_| !events.iter().any(is_step));
        self.since = is_waiting.then_some(earlier.unwrap_or(now));
    }

    /// In a short coverage, most of it is long enough.
    fn is_long(&self, now: Instant) -> bool {
        let enough = LONG_WAIT.min((now - self.online_since) / 2);
        self.since.is_some_and(|since| now - since >= enough)
    }
}

impl Phone {
    /// As [`crate::Wallet::obstacle`], but no server is blamed for a payment that is under way.
    pub fn obstacle(&self) -> Option<Obstacle> {
        match self.wallet.obstacle()? {
            Obstacle::Towers
            | Obstacle::Refused(_)
            | Obstacle::Uncollected(_)
            | Obstacle::Close
                if !self.standstill.is_long(Instant::now()) =>
            {
                self.wallet.lasting_obstacle()
            }
            obstacle => Some(obstacle),
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::TowerId;

    use super::*;

    #[test]
    fn only_a_wait_in_which_nothing_moves_is_long() {
        let mut standstill = Standstill::new();
        let start = standstill.online_since;
        let at = |seconds| start + Duration::from_secs(seconds);
        standstill.follow(at(600), true, &[]);
        assert!(!standstill.is_long(at(600)), "a payment has just come to an idle till");
        for now in (601..610).map(at) {
            assert!(!standstill.is_long(now), "a busy till always waits for something");
            standstill.follow(now, true, &[Event::TowerAck { state: 0, tower: TowerId(0) }]);
        }
        standstill.follow(at(611), true, &[]);
        assert!(standstill.is_long(at(609) + LONG_WAIT));
    }
}
