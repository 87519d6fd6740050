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
/// It doubles each time that it has held for this long since the jam, as a queue that outlasts it is
/// none of the callers' making. Clear time does not count, or a network that is short would lose its brake.
const TRICKLE_DOUBLES: Duration = Duration::from_secs(15);
/// What a report of a queue leaves of the rate.
const CUT: f64 = 0.85;
/// In each second that it turns callers away, the rate grows by the first and by the second's share of
/// itself. Most of a caller's packets come a second or two later, so quicker growth overshoots.
const GROWTH: (f64, f64) = (3.0, 0.02);
/// Callers with business may run this far ahead of the rate. Idle ones may not, so they get what is left.
const BURST: Duration = Duration::from_millis(300);
/// The limit ends after this long with no jam and nobody turned away. All have asked again by then.
/// A queue does not keep it, as callers who are fewer than the trickle have not made that queue.
const LIFTED_AFTER: Duration = Duration::from_secs(10);
/// It ends this long after the jam in any case. Much sooner, the backlog would jam the network again.
const LONGEST: Duration = Duration::from_secs(120);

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
    is_clear: bool,
    free_at: Instant,
    reported_at: Instant,
    jammed_at: Instant,
    /// For how long only the trickle has passed since then.
    trickled: Duration,
    turned_away_at: Instant,
}

impl Switchboard {
    /// Gives the new phones that it now takes in a second, if that is limited.
    pub fn report_network(&self, network: Network) -> Option<u32> {
        self.post().door.report(network, Instant::now())
    }

    pub fn lift_limit(&self) {
        *self.post().door.limit() = None;
    }

    /// Whether it takes almost no new phones just now. Its owner should then start little work too.
    pub fn is_holding_back(&self) -> bool {
        self.post().door.limit().as_ref().is_some_and(|it| !it.is_clear)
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
            limit.free_at =
                limit.free_at.max(now) + Duration::from_secs_f64(limit.rate_now().recip());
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
        limit.take_if(|it| now >= it.ends_at());
        limit.as_ref().map(|it| it.rate_now() as u32)
    }
}

impl Limit {
    fn least(now: Instant) -> Self {
        Self {
            rate: LEAST_RATE,
            is_clear: false,
            free_at: now,
            reported_at: now,
            jammed_at: now,
            trickled: Duration::ZERO,
            turned_away_at: now,
        }
    }

    fn ends_at(&self) -> Instant {
        let unneeded_at = self.jammed_at.max(self.turned_away_at) + LIFTED_AFTER;
        unneeded_at.min(self.jammed_at + LONGEST)
    }

    fn rate_now(&self) -> f64 {
        let doublings = self.trickled.div_duration_f64(TRICKLE_DOUBLES);
        let trickle = TRICKLE * doublings.floor().exp2();
        if self.is_clear { self.rate.max(trickle) } else { trickle }
    }

    fn adapt(&mut self, network: Network, now: Instant) {
        let passed = now - std::mem::replace(&mut self.reported_at, now);
        match network {
            Network::Jammed => (self.jammed_at, self.trickled) = (now, Duration::ZERO),
            Network::Queueing => self.trickled += passed,
            Network::Clear => {}
        }
        self.is_clear = network == Network::Clear;
        if !self.is_clear {
            self.rate = LEAST_RATE.max(self.rate * CUT);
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
            let_in(&door, now, 200, Network::Jammed);
            let_in(&door, now, 60, network);
            assert!(door.is_limited() && let_in(&door, now, 1, network)[1] >= 30, "{network:?}");
            let_in(&door, now, 60, network);
            assert!(!door.is_limited(), "{network:?}");
        }
    }

    #[test]
    fn jitter_keeps_no_limit_that_turns_nobody_away() {
        let (door, start) = (Door::default(), Instant::now());
        let report = |network, second| door.report(network, start + Duration::from_secs(second));
        assert!((0..30).all(|second| report(Network::Jammed, second).is_some()));
        let jitter = [Network::Queueing, Network::Clear].into_iter().cycle();
        assert!(jitter.zip(30..45).any(|(network, second)| report(network, second).is_none()));
    }

    #[test]
    fn a_queue_that_the_callers_make_stops_them_however_long_ago_the_jam_was() {
        let (door, now) = (Door::default(), &mut Instant::now());
        let_in(&door, now, 1, Network::Jammed);
        for _ in 0..10 {
            let_in(&door, now, 9, Network::Clear);
            assert!(let_in(&door, now, 1, Network::Queueing)[1] <= 3);
        }
    }

    /// A caller that is turned away asks again after 5 s, and newcomers ask all the time.
    #[test]
    #[should_panic(expected = "newcomers have passed it for 30 s")]
    fn a_caller_that_was_turned_away_goes_before_newcomers() {
        let (door, now) = (Door::default(), &mut Instant::now());
        let_in(&door, now, 1, Network::Jammed);
        let gets_in = (0..6).any(|_| {
            let_in(&door, now, 5, Network::Clear);
            door.lets_in(Urgency::Usual, *now)
        });
        assert!(gets_in, "newcomers have passed it for 30 s");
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
