//! The round trips that a connection takes to get much across, for links of frames.

use std::time::{Duration, Instant};

use tallyfern_net::datagram::WINDOW_BYTES;

/// One direction of one connection. It sends a flight each round trip: one of datagrams, and then
/// TCP's, which start as large and double.
#[derive(Clone, Copy)]
pub(super) struct Window {
    /// When the latest flight leaves. `None` before the first.
    leaves: Option<Instant>,
    /// What that can still take.
    room: usize,
    /// Those that were full, and had more waiting.
    full_flights: u32,
}

impl Default for Window {
    fn default() -> Self {
        Self { leaves: None, room: WINDOW_BYTES, full_flights: 1 }
    }
}

impl Window {
    /// For a server, which may send only so much until the phone has proved its address.
    pub fn starting_with(bytes: usize) -> Self {
        Self { leaves: None, room: bytes, full_flights: 0 }
    }

    /// When the last byte of a frame that is sent `now` can leave.
    pub fn admit(&mut self, now: Instant, mut bytes: usize, round_trip: Duration) -> Instant {
        let mut leaves = self.leaves.unwrap_or(now);
        if leaves + round_trip < now {
            self.full_flights = self.full_flights.max(1);
            (leaves, self.room) = (now, self.flight_bytes());
        }
        while bytes > self.room {
            bytes -= self.room;
            self.full_flights += 1;
            (leaves, self.room) = (leaves + round_trip, self.flight_bytes());
        }
        (self.leaves, self.room) = (Some(leaves), self.room - bytes);
        leaves.max(now)
    }

    fn flight_bytes(&self) -> usize {
        WINDOW_BYTES.saturating_mul(2usize.saturating_pow(self.full_flights.saturating_sub(2)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_secs(1);

    #[test]
    fn what_does_not_fit_a_flight_waits_a_round_trip_for_the_next() {
        let (now, mut window) = (Instant::now(), Window::starting_with(2000));
        let sizes = [2000, 1, WINDOW_BYTES - 1, WINDOW_BYTES, 2 * WINDOW_BYTES, 5 * WINDOW_BYTES];
        let waits = sizes.map(|bytes| (window.admit(now, bytes, ROUND_TRIP) - now).as_secs());
        assert_eq!(waits, [0, 1, 1, 2, 3, 5]);
    }

    #[test]
    fn a_round_trip_later_there_is_room_again() {
        let (now, mut window) = (Instant::now(), Window::starting_with(2000));
        for now in [now, now + 2 * ROUND_TRIP, now + 4 * ROUND_TRIP] {
            let bytes = if window.leaves.is_none() { 2000 } else { WINDOW_BYTES };
            assert_eq!(window.admit(now, bytes, ROUND_TRIP), now);
        }
    }
}
