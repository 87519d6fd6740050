//! The time that the wallet is told.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tokio::time::Instant;

/// Under a block, so that no height ages unseen.
const MAX_SLIP_MS: u64 = 1000;

/// Unix time that does not jump within one stretch of coverage.
pub(super) struct Clock {
    started: Instant,
    started_unix_ms: u64,
}

impl Clock {
    pub fn now() -> Self {
        Self { started: Instant::now(), started_unix_ms: wall_ms() }
    }

    /// As it reads after the device was suspended for `sleep`.
    #[cfg(test)]
    pub fn behind_by(sleep: Duration) -> Self {
        Self { started: Instant::now(), started_unix_ms: wall_ms() - sleep.as_millis() as u64 }
    }

    pub fn unix_ms(&self) -> u64 {
        self.started_unix_ms + self.started.elapsed().as_millis() as u64
    }

    pub fn instant(&self, unix_ms: u64) -> Option<Instant> {
        self.started
            .checked_add(Duration::from_millis(unix_ms.saturating_sub(self.started_unix_ms)))
    }

    /// `Instant` stops while a device is suspended, and the wall clock does not. One that is set
    /// back counts too, as it would hide the next sleep.
    pub fn has_slipped(&self) -> bool {
        wall_ms().abs_diff(self.unix_ms()) > MAX_SLIP_MS
    }
}

fn wall_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
