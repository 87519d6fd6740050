//! How fast an accepted connection is read, so that one peer cannot fill the owner's queue.

use std::time::Duration;

use tokio::time::Instant;

/// What a frame counts for besides its bytes, as each one wakes the owner.
pub const FRAME_COST_BYTES: usize = 2048;
/// A connection that has been quiet may use this much time's worth at once.
const BURST: Duration = Duration::from_millis(125);

pub struct Pace {
    bytes_per_s: usize,
    /// When all that was read so far would have ended at that rate.
    paid_until: Instant,
}

impl Pace {
    pub fn new(bytes_per_s: usize) -> Self {
        Self { bytes_per_s, paid_until: Instant::now() }
    }

    pub fn spend(&mut self, bytes: usize, now: Instant) {
        let cost = Duration::from_secs_f64(bytes as f64 / self.bytes_per_s.max(1) as f64);
        self.paid_until = self.paid_until.max(now) + cost;
    }

    /// When more may be read, if that is not now.
    pub fn rests_until(&self, now: Instant) -> Option<Instant> {
        (self.paid_until > now + BURST).then(|| self.paid_until - BURST)
    }
}
