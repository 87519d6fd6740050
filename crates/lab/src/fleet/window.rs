//! The round trips that a connection takes to get much across, for links of frames.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tallyfern_net::datagram::{AMPLIFICATION, MAX_KBIT_S, MAX_WINDOW_BYTES, WINDOW_BYTES};
use tallyfern_wire::limits::NAP_MS;

use crate::script::{Link, Phone};

const PACED_BYTE: Duration = Duration::from_nanos(8_000_000 / MAX_KBIT_S as u64);

/// One direction of one connection. It sends a flight each round trip. Once the address is proved,
/// the transport fills the link, up to its largest window and its highest pace.
#[derive(Clone, Copy)]
pub(super) struct Window {
    /// When the latest flight leaves. `None` before the first.
    leaves: Option<Instant>,
    /// What that has taken.
    used: usize,
    /// The size of flight 0, which goes to an address that is not proved yet.
    first_bytes: usize,
    /// Counts up while flights are full.
    flight: u32,
}

impl Default for Window {
    fn default() -> Self {
        Self { flight: 1, ..Self::starting_with(0) }
    }
}

impl Window {
    /// For a server, which may send only so much until the phone has proved its address.
    pub fn starting_with(first_bytes: usize) -> Self {
        Self { leaves: None, used: 0, first_bytes, flight: 0 }
    }

    pub fn add_to_first_flight(&mut self, bytes: usize) {
        self.first_bytes += bytes;
    }

    /// When the last byte of a frame that is sent `now` can leave.
    pub fn admit(&mut self, now: Instant, bytes: usize, link: &Link) -> Instant {
        let round_trip = Duration::from_millis(link.rtt_ms.into());
        if round_trip.is_zero() {
            return now;
        }
        let mut leaves = self.leaves.unwrap_or(now);
        if leaves + round_trip < now {
            (leaves, self.used, self.flight) = (now, 0, self.flight.max(1));
        }
        self.used += bytes;
        while self.used > self.flight_bytes() {
            self.used -= self.flight_bytes();
            (leaves, self.flight) = (leaves + round_trip, self.flight + 1);
        }
        self.leaves = Some(leaves);
        let paced = self.used.saturating_sub(WINDOW_BYTES);
        now.max(leaves + PACED_BYTE * paced as u32)
    }

    fn flight_bytes(&self) -> usize {
        if self.flight == 0 { self.first_bytes } else { MAX_WINDOW_BYTES }
    }
}

/// How much more a relay vouches for in the greeting of a busy payee that has only napped. The count is
/// in the leader's memory, so a new leader knows nothing of it.
#[derive(Default)]
pub(super) struct Savings(HashMap<(Phone, SocketAddr), (Instant, usize)>);

impl Savings {
    /// A payee that has sent less is shown no more letters than a first window holds.
    pub fn on_sleep(&mut self, ends: (Phone, SocketAddr), sent_bytes: usize, now: Instant) {
        if sent_bytes > 4 * WINDOW_BYTES {
            let bytes = (AMPLIFICATION * sent_bytes).min(MAX_WINDOW_BYTES);
            // The datagrams' headers take a sixth of it.
            self.0.insert(ends, (now, bytes * 5 / 6 - WINDOW_BYTES));
        }
    }

    pub fn take(&mut self, ends: (Phone, SocketAddr), now: Instant) -> usize {
        let is_nap = |(slept, _): &(Instant, usize)| now <= *slept + Duration::from_millis(NAP_MS);
        self.0.remove(&ends).filter(is_nap).map_or(0, |(_, bytes)| bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of frames that are all sent at once, in answer to a hello.
    fn waits_ms<const N: usize>(rtt_ms: u32, kbit_s: u32, sizes: [usize; N]) -> [u128; N] {
        let link = Link { rtt_ms, kbit_s: Some(kbit_s), ..Link::default() };
        let (now, mut window) = (Instant::now(), Window::starting_with(2000));
        sizes.map(|bytes| (window.admit(now, bytes, &link) - now).as_millis())
    }

    #[test]
    fn what_does_not_fit_a_flight_waits_a_round_trip_for_the_next() {
        let sizes = [2000, WINDOW_BYTES, MAX_WINDOW_BYTES - WINDOW_BYTES, 1];
        assert_eq!(waits_ms(1000, 1000, sizes), [0, 1000, 1248, 2000]);
        assert_eq!(waits_ms(0, 1000, sizes), [0; 4]);
    }

    #[test]
    fn only_the_leader_that_a_payee_has_talked_to_vouches_for_more() {
        let (mut savings, now) = (Savings::default(), Instant::now());
        let [old, new] = [1, 2].map(|port| (7, SocketAddr::from(([127, 0, 0, 1], port))));
        savings.on_sleep(old, 100_000, now);
        assert_eq!([new, old, old].map(|ends| savings.take(ends, now)), [0, 235_000, 0]);
    }

    #[test]
    fn a_round_trip_later_there_is_room_again() {
        let link = Link { rtt_ms: 1000, kbit_s: Some(100), ..Link::default() };
        let (start, mut window) = (Instant::now(), Window::starting_with(2000));
        for (seconds, bytes) in [(0, 2000), (2, WINDOW_BYTES), (4, WINDOW_BYTES)] {
            let now = start + Duration::from_secs(seconds);
            assert_eq!(window.admit(now, bytes, &link), now);
        }
    }
}
