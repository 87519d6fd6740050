//! The time that the wallet is told.

use std::sync::LazyLock;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

use crate::records::clocks::{Boot, Clocks};

/// It runs on while the device sleeps. On Apple's systems the monotonic clock does.
#[cfg(any(target_os = "linux", target_os = "android"))]
const BOOT_CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(any(target_os = "linux", target_os = "android")))]
const BOOT_CLOCK: ClockId = ClockId::Monotonic;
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

pub(super) fn read() -> Clocks {
    Clocks::new(wall_ms(), Some(boot()))
}

pub(super) fn boot() -> Boot {
    static ID: LazyLock<Option<u64>> = LazyLock::new(|| {
        let uuid = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        u64::from_str_radix(uuid.replace('-', "").get(..16)?, 16).ok()
    });
    let uptime = Duration::try_from(clock_gettime(BOOT_CLOCK)).unwrap_or_default();
    Boot::new(*ID, uptime.as_millis() as u64)
}

#[allow(clippy::disallowed_methods, reason = "timers and the calendar count from this reading")]
fn wall_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
