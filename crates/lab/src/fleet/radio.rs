//! How long bytes take on one phone's link.

use std::time::{Duration, Instant};

use super::window::Window;
use crate::script::{Link, Links};

/// A frame's length and its Noise record.
const FRAME_OVERHEAD_BYTES: usize = 22;

/// The link that a phone has while it is awake.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Coverage {
    pub link: Link,
    pub made_of: Links,
    /// It ends after this many frames, sent or received. A hello counts as one.
    pub cut_after: Option<u32>,
}

impl Coverage {
    /// What the lab must add to whole frames.
    fn for_frames(&self) -> Link {
        if self.made_of == Links::Frames { self.link } else { Link::default() }
    }

    /// That of whole frames.
    pub(super) fn round_trip(&self) -> Duration {
        Duration::from_millis(self.for_frames().rtt_ms.into())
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
    pub fn carry_frame(&mut self, coverage: &Coverage, now: Instant, bytes: usize) -> Instant {
        self.carry(&coverage.for_frames(), now, bytes + FRAME_OVERHEAD_BYTES)
    }

    /// As [`Self::carry_frame`], but no sooner than its connection's `window` lets it go.
    pub fn carry_within(
        &mut self,
        window: &mut Window,
        coverage: &Coverage,
        now: Instant,
        bytes: usize,
    ) -> Instant {
        let soonest = window.admit(now, bytes, &coverage.for_frames()) + coverage.round_trip() / 2;
        self.last_arrival = self.last_arrival.max(soonest);
        self.carry_frame(coverage, now, bytes)
    }

    pub fn carry(&mut self, link: &Link, now: Instant, bytes: usize) -> Instant {
        self.busy_until = self.busy_until.max(now) + sending_time(link, bytes);
        let arrival = self.busy_until + Duration::from_millis(link.rtt_ms.into()) / 2;
        self.last_arrival = self.last_arrival.max(arrival);
        self.last_arrival
    }

    pub fn has_more_waiting(&self, link: &Link, now: Instant, bytes: usize) -> bool {
        link.kbit_s.is_some() && self.busy_until > now + sending_time(link, bytes)
    }
}

fn sending_time(link: &Link, bytes: usize) -> Duration {
    let micros = |kbit_s: u32| bytes as u64 * 8000 / u64::from(kbit_s.max(1));
    Duration::from_micros(link.kbit_s.map_or(0, micros))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_queue_on_a_slow_link_and_never_overtake() {
        let link = Link { rtt_ms: 100, kbit_s: Some(8), ..Link::default() };
        let slow = Coverage { link, ..Coverage::default() };
        let (now, ms) = (Instant::now(), Duration::from_millis);
        let mut lane = Lane::new(now);
        assert_eq!(lane.carry_frame(&slow, now, 178), now + ms(250));
        assert_eq!(lane.carry_frame(&slow, now, 78), now + ms(350));
        assert_eq!(lane.carry_frame(&Coverage::default(), now, 0), now + ms(350));
    }

    #[test]
    fn only_links_of_frames_delay_frames() {
        let (link, now) =
            (Link { rtt_ms: 100, kbit_s: Some(8), ..Link::default() }, Instant::now());
        for made_of in [Links::Packets, Links::Real] {
            let coverage = Coverage { link, made_of, cut_after: None };
            assert_eq!(Lane::new(now).carry_frame(&coverage, now, 178), now);
        }
    }
}
