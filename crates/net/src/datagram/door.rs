//! While the network is short of packets, a port takes new callers only as fast as it stays clear.
//!
//! A caller that is let in costs about fifty packets, and one that is not costs a `Receipt`. The
//! servers' own TCP links fail long before phones' datagrams do, and then nobody is served.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

use super::Urgency;
use crate::Switchboard;

/// Callers a second.
const LEAST_RATE: f64 = 20.0;
/// What a report of a queue leaves of the rate.
const CUT: f64 = 0.85;
/// The rate grows by this share a second, and by as much more for each `QUICKENING` with no queue.
const GROWTH: f64 = 0.1;
const QUICKENING: Duration = Duration::from_secs(2);
/// Callers with business may run this far ahead of the rate. Idle ones may not, so they get what is left.
const BURST: Duration = Duration::from_millis(300);
/// The limit ends after this long with no queue and nobody turned away. All have asked again by then.
const LIFTED_AFTER: Duration = Duration::from_secs(10);

/// What a server sees of the network. It reports that several times a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Network {
    Clear,
    /// Packets wait. That alone sets no limit.
    Queueing,
    /// They have been very late for longer than a failover takes.
    Jammed,
}

#[derive(Default)]
pub struct Door(Mutex<Option<Limit>>);

struct Limit {
    rate: f64,
    free_at: Instant,
    reported_at: Instant,
    queued_at: Instant,
    turned_away_at: Instant,
}

impl Switchboard {
    /// Gives the new phones that it now takes in a second, if that is limited.
    pub fn report_network(&self, network: Network) -> Option<u32> {
        self.post().door.report(network, Instant::now())
    }
}

impl Door {
    fn limit(&self) -> MutexGuard<'_, Option<Limit>> {
        self.0.lock().expect("no holder panics")
    }

    pub fn is_limited(&self) -> bool {
        self.limit().is_some()
    }

    pub fn lets_in(&self, urgency: Urgency, now: Instant) -> bool {
        let Some(limit) = &mut *self.limit() else { return true };
        let has_turn = match urgency {
            Urgency::Idle => limit.free_at <= now,
            Urgency::Usual => limit.free_at <= now + BURST,
            // Anyone can say so, and must not use up the others' turns.
            Urgency::Deadline => return true,
        };
        if has_turn {
            limit.free_at = limit.free_at.max(now) + Duration::from_secs_f64(limit.rate.recip());
        } else {
            limit.turned_away_at = now;
        }
        has_turn
    }

    fn report(&self, network: Network, now: Instant) -> Option<u32> {
        let mut limit = self.limit();
        if network == Network::Jammed {
            limit.get_or_insert(Limit::least(now));
        }
        limit.as_mut()?.adapt(network, now);
        limit.take_if(|it| now >= it.queued_at.max(it.turned_away_at) + LIFTED_AFTER);
        limit.as_ref().map(|it| it.rate as u32)
    }
}

impl Limit {
    fn least(now: Instant) -> Self {
        Self {
            rate: LEAST_RATE,
            free_at: now,
            reported_at: now,
            queued_at: now,
            turned_away_at: now,
        }
    }

    fn adapt(&mut self, network: Network, now: Instant) {
        let passed = now - std::mem::replace(&mut self.reported_at, now);
        if network != Network::Clear {
            (self.rate, self.queued_at) = (LEAST_RATE.max(self.rate * CUT), now);
        } else if now - self.turned_away_at <= passed {
            let pace = 1.0 + (now - self.queued_at).div_duration_f64(QUICKENING);
            self.rate *= 1.0 + GROWTH * pace * passed.as_secs_f64();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of each kind get in, if one calls each millisecond.
    fn let_in(door: &Door, now: &mut Instant, seconds: u32, network: Network) -> [u32; 3] {
        let mut counts = [0; 3];
        for ms in 0..seconds * 1000 {
            *now += Duration::from_millis(1);
            (ms % 250 == 0).then(|| door.report(network, *now));
            let kinds = [Urgency::Idle, Urgency::Usual, Urgency::Deadline];
            for (count, urgency) in counts.iter_mut().zip(kinds) {
                *count += u32::from(door.lets_in(urgency, *now));
            }
        }
        counts
    }

    #[test]
    fn only_a_jam_sets_a_limit_and_then_the_idle_come_last_and_no_deadline_waits() {
        let (door, now) = (Door::default(), &mut Instant::now());
        assert_eq!(let_in(&door, now, 5, Network::Queueing), [5000; 3]);
        let_in(&door, now, 1, Network::Jammed);
        assert_eq!(let_in(&door, now, 5, Network::Queueing), [0, 100, 5000]);
    }

    #[test]
    fn the_limit_grows_slowly_at_first_falls_at_a_queue_and_ends_once_it_is_not_needed() {
        let (door, now) = (Door::default(), &mut Instant::now());
        let_in(&door, now, 1, Network::Jammed);
        assert!((20..25).contains(&let_in(&door, now, 1, Network::Clear)[1]));
        let_in(&door, now, 9, Network::Clear);
        let_in(&door, now, 6, Network::Queueing);
        assert_eq!(let_in(&door, now, 1, Network::Queueing)[1], 20);
        let_in(&door, now, 15, Network::Clear);
        assert_eq!(let_in(&door, now, 10, Network::Clear), [10_000; 3]);
        assert!(!door.is_limited());
    }
}
