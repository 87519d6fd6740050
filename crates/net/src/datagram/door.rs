//! While the network is short of packets, a port takes new callers only as fast as it stays clear.
//!
//! A caller that is let in costs about fifty packets, and one that is not costs a `Receipt`. The
//! servers' own TCP links fail long before phones' datagrams do, and then nobody is served.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

use super::Urgency;
use crate::Switchboard;

/// Callers a second, while the network is clear.
const LEAST_RATE: f64 = 20.0;
/// And while it is not. Those who are in must finish first, or they turn to their towers as well.
const TRICKLE: f64 = 2.0;
/// What a report of a queue leaves of the rate.
const CUT: f64 = 0.85;
/// In each second that it turns callers away, the rate grows by the first and by the second's share of
/// itself. Most of a caller's packets come a second or two later, so quicker growth overshoots.
const GROWTH: (f64, f64) = (3.0, 0.02);
/// Callers with business may run this far ahead of the rate. Idle ones may not, so they get what is left.
const BURST: Duration = Duration::from_millis(300);
/// The limit ends after this long with no queue and nobody turned away. All have asked again by then.
const LIFTED_AFTER: Duration = Duration::from_secs(10);
/// It ends this long after the jam in any case, so that whoever wakes 10 s after that is paid in time.
const LONGEST: Duration = Duration::from_secs(20);
/// A jam this soon after a limit shows that the network is still short. The next limit may then last
/// `LONGER_BY` times as long, up to `LONGEST_REPEATED`.
const RELAPSE: Duration = Duration::from_secs(60);
const LONGER_BY: u32 = 4;
const LONGEST_REPEATED: Duration = Duration::from_secs(320);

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
pub struct Door {
    limit: Mutex<Option<Limit>>,
    /// It ended at its last report.
    last_limit: Mutex<Option<Limit>>,
}

struct Limit {
    rate: f64,
    is_clear: bool,
    free_at: Instant,
    reported_at: Instant,
    jammed_at: Instant,
    /// For how long it may outlast the jam.
    longest: Duration,
    queued_at: Instant,
    turned_away_at: Instant,
}

impl Switchboard {
    /// Gives the new phones that it now takes in a second, if that is limited.
    pub fn report_network(&self, network: Network) -> Option<u32> {
        self.post().door.report(network, Instant::now())
    }

    /// Whether it takes almost no new phones just now. Its owner should then start little work too.
    pub fn is_holding_back(&self) -> bool {
        self.post().door.limit().as_ref().is_some_and(|it| !it.is_clear)
    }
}

impl Door {
    fn limit(&self) -> MutexGuard<'_, Option<Limit>> {
        self.limit.lock().expect("no holder panics")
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
            limit.free_at =
                limit.free_at.max(now) + Duration::from_secs_f64(limit.rate_now().recip());
        } else {
            limit.turned_away_at = now;
        }
        has_turn
    }

    fn report(&self, network: Network, now: Instant) -> Option<u32> {
        let mut limit = self.limit();
        let mut last = self.last_limit.lock().expect("no holder panics");
        if network == Network::Jammed {
            let recent = last.take().filter(|it| now < it.reported_at + RELAPSE);
            let longest = recent.map_or(LONGEST, |it| LONGEST_REPEATED.min(it.longest * LONGER_BY));
            limit.get_or_insert(Limit::least(now, longest)).jammed_at = now;
        }
        limit.as_mut()?.adapt(network, now);
        *last = limit.take_if(|it| now >= it.ends_at());
        limit.as_ref().map(|it| it.rate_now() as u32)
    }
}

impl Limit {
    fn least(now: Instant, longest: Duration) -> Self {
        Self {
            rate: LEAST_RATE,
            is_clear: false,
            free_at: now,
            reported_at: now,
            jammed_at: now,
            longest,
            queued_at: now,
            turned_away_at: now,
        }
    }

    fn ends_at(&self) -> Instant {
        let unneeded_at = self.queued_at.max(self.turned_away_at) + LIFTED_AFTER;
        unneeded_at.min(self.jammed_at + self.longest)
    }

    fn rate_now(&self) -> f64 {
        if self.is_clear { self.rate } else { TRICKLE }
    }

    fn adapt(&mut self, network: Network, now: Instant) {
        let passed = now - std::mem::replace(&mut self.reported_at, now);
        self.is_clear = network == Network::Clear;
        if !self.is_clear {
            (self.rate, self.queued_at) = (LEAST_RATE.max(self.rate * CUT), now);
        } else if now - self.turned_away_at <= passed {
            self.rate += (GROWTH.0 + GROWTH.1 * self.rate) * passed.as_secs_f64();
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
        assert_eq!(let_in(&door, now, 5, Network::Queueing), [0, 10, 5000]);
    }

    #[test]
    fn neither_a_queue_nor_a_crowd_keeps_the_limit_once_the_jam_is_over() {
        for network in [Network::Queueing, Network::Clear] {
            let (door, now) = (Door::default(), &mut Instant::now());
            let_in(&door, now, 15, Network::Jammed);
            let_in(&door, now, 21, network);
            assert!(!door.is_limited(), "{network:?}");
        }
    }

    #[test]
    fn a_jam_that_returns_at_once_has_a_longer_limit_which_ends_too() {
        let (door, now) = (Door::default(), &mut Instant::now());
        for (calm, lasts) in [(0, 20), (5, 80), (5, 320), (5, 320), (61, 20)] {
            let_in(&door, now, calm, Network::Queueing);
            let_in(&door, now, 1, Network::Jammed);
            let_in(&door, now, lasts - 1, Network::Queueing);
            assert!(door.is_limited(), "{lasts}");
            let_in(&door, now, 2, Network::Queueing);
            assert!(!door.is_limited(), "{lasts}");
        }
    }

    #[test]
    fn the_limit_grows_slowly_at_first_falls_at_a_queue_and_ends_once_it_is_not_needed() {
        let (door, now) = (Door::default(), &mut Instant::now());
        let_in(&door, now, 1, Network::Jammed);
        let next_second = |now: &mut Instant| let_in(&door, now, 1, Network::Clear)[1];
        let first = next_second(now);
        let_in(&door, now, 9, Network::Clear);
        let grown = next_second(now);
        let_in(&door, now, 1, Network::Queueing);
        let cut = next_second(now);
        assert!(first < 25 && first < cut && cut < grown * 3 / 4 && grown < 100);
        let_in(&door, now, 200, Network::Clear);
        assert!(!door.is_limited());
    }
}
