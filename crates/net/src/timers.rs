//! Timers that suit a process that may itself be stalled, and that has many links.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

const SLICES: u32 = 3;

/// Gives up on `work` after `timeout`. However long this process is stalled, that uses up only one
/// slice of the time, so what arrived meanwhile is read before the peer is blamed.
pub async fn patiently<T>(timeout: Duration, work: impl Future<Output = T>) -> Option<T> {
    let slices = async {
        let mut patience = Patience::new(timeout, Instant::now());
        while !patience.is_over(Instant::now()) {
            sleep_until(patience.due()).await;
        }
    };
    tokio::select! {
        biased;
        output = work => Some(output),
        () = slices => None,
    }
}

/// As [`patiently`], for one that keeps its own timer.
#[derive(Clone, Copy)]
pub struct Patience {
    slice: Duration,
    slices_left: u32,
    slice_ends: Instant,
}

impl Patience {
    pub fn new(timeout: Duration, now: Instant) -> Self {
        let slice = timeout / SLICES;
        Self { slice, slices_left: SLICES, slice_ends: now + slice }
    }

    /// When to ask [`Self::is_over`] again.
    pub fn due(&self) -> Instant {
        self.slice_ends
    }

    pub fn is_over(&mut self, now: Instant) -> bool {
        if self.slices_left > 0 && now >= self.slice_ends {
            (self.slices_left, self.slice_ends) = (self.slices_left - 1, now + self.slice);
        }
        self.slices_left == 0
    }
}

/// The last beat up to `at`, of those that come each `period` from `epoch` on.
pub fn beat_before(epoch: Instant, period: Duration, at: Instant) -> Instant {
    at - Duration::from_nanos_u128((at - epoch).as_nanos() % period.as_nanos().max(1))
}

/// Sleeps for a quarter of `period` or more, up to a beat that all links share, so that one
/// wake-up of the process serves them all.
pub async fn next_beat(epoch: Instant, period: Duration) {
    sleep_until(beat_before(epoch, period, Instant::now() + period + period / 4)).await;
}
