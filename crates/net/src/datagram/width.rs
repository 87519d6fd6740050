//! How much may go by datagram at once.
//!
//! This is no congestion control: there are two fixed windows. The wide one spares a busy payee TCP's
//! slow start. It needs a sign that the link is wide, and the first sign of congestion shuts it.

use std::time::Duration;

use super::{WIDE_WINDOW_BYTES, WINDOW_BYTES};

/// A packet of this size that follows another within its time at 1 Mbit/s shows a wide link.
const TELLING_BYTES: usize = 600;
const WIDE_BYTE: Duration = Duration::from_micros(8);
/// 4 Mbit/s, after a burst of one narrow window.
const PACED_BYTE: Duration = Duration::from_micros(2);
const BURST: Duration = PACED_BYTE.saturating_mul(WINDOW_BYTES as u32 * 5 / 4);
/// A round trip this much above the shortest shows a queue.
const QUEUE: Duration = Duration::from_millis(250);
/// So do this many packets that must be sent again within a second.
const HEAVY_LOSS: u32 = 12;
const SHUT_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Width {
    has_seen_wide: bool,
    shut_until: Option<Duration>,
    last_arrival: Option<Duration>,
    shortest_round_trip: Option<Duration>,
    /// Since when, and how many.
    retries: (Duration, u32),
    /// When all that was sent would have left at the pace.
    paid_until: Duration,
}

impl Width {
    pub fn has_seen_wide(&self) -> bool {
        self.has_seen_wide
    }

    pub fn is_congested(&self) -> bool {
        self.shut_until.is_some()
    }

    pub fn is_wide(&self) -> bool {
        self.has_seen_wide && !self.is_congested()
    }

    pub fn window_bytes(&self) -> usize {
        if self.is_wide() { WIDE_WINDOW_BYTES } else { WINDOW_BYTES }
    }

    pub fn advance_to(&mut self, now: Duration) {
        self.shut_until.take_if(|until| *until <= now);
    }

    pub fn shut(&mut self, now: Duration) {
        self.shut_until = Some(now + SHUT_FOR);
    }

    pub fn note_arrival(&mut self, at: Duration, bytes: usize, peer_has_seen_wide: bool) {
        let gap = self.last_arrival.replace(at).map(|last| at.saturating_sub(last));
        let is_close = gap.is_some_and(|gap| gap <= WIDE_BYTE * bytes as u32);
        self.has_seen_wide |= peer_has_seen_wide || (is_close && bytes >= TELLING_BYTES);
    }

    pub fn note_round_trip(&mut self, now: Duration, sample: Duration) {
        let shortest = self.shortest_round_trip.map_or(sample, |it| it.min(sample));
        self.shortest_round_trip = Some(shortest);
        if sample > shortest + QUEUE {
            self.shut(now);
        }
    }

    pub fn note_retry(&mut self, now: Duration) {
        let (since, count) = self.retries;
        self.retries =
            if now < since + Duration::from_secs(1) { (since, count + 1) } else { (now, 1) };
        if self.retries.1 >= HEAVY_LOSS {
            self.shut(now);
        }
    }

    pub fn note_sent(&mut self, now: Duration, bytes: usize) {
        self.paid_until = self.paid_until.max(now) + PACED_BYTE * bytes as u32;
    }

    /// When the next packet with data may leave.
    pub fn free_at(&self) -> Duration {
        self.paid_until.saturating_sub(BURST)
    }
}
