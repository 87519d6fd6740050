//! How long bytes take on one phone's link.

use std::time::{Duration, Instant};

/// A frame's length and its Noise record.
const FRAME_OVERHEAD_BYTES: usize = 22;

/// The link that a phone has while it is awake.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    pub rtt_ms: u32,
    /// In each direction.
    pub kbit_s: Option<u32>,
    /// It ends after this many frames, sent or received. A hello counts as one.
    pub cut_after: Option<u32>,
}

impl Coverage {
    pub(super) fn round_trip(&self) -> Duration {
        Duration::from_millis(self.rtt_ms.into())
    }
}

/// One direction, which all of a phone's connections share. Nothing overtakes on it.
#[derive(Clone, Copy)]
pub(super) struct Lane {
    busy_until: Instant,
    last_arrival: Instant,
}

impl Lane {
    pub fn new(now: Instant) -> Self {
        Self { busy_until: now, last_arrival: now }
    }

    /// When a frame that is sent `now` arrives.
    pub fn carry(&mut self, coverage: &Coverage, now: Instant, bytes: usize) -> Instant {
        let bits = 8 * (bytes + FRAME_OVERHEAD_BYTES) as u64;
        let sending_us = coverage.kbit_s.map_or(0, |kbit_s| bits * 1000 / u64::from(kbit_s.max(1)));
        self.busy_until = self.busy_until.max(now) + Duration::from_micros(sending_us);
        self.last_arrival = self.last_arrival.max(self.busy_until + coverage.round_trip() / 2);
        self.last_arrival
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_queue_on_a_slow_link_and_never_overtake() {
        let slow = Coverage { rtt_ms: 100, kbit_s: Some(8), cut_after: None };
        let (now, ms) = (Instant::now(), Duration::from_millis);
        let mut lane = Lane::new(now);
        assert_eq!(lane.carry(&slow, now, 178), now + ms(250));
        assert_eq!(lane.carry(&slow, now, 78), now + ms(350));
        assert_eq!(lane.carry(&Coverage::default(), now, 0), now + ms(350));
    }
}
