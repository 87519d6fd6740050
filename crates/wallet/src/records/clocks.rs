//! How much time has passed, on a device whose wall clock can be set, stand still or be reset.

use serde::{Deserialize, Serialize};

/// A wall clock that is merely corrected moves by less.
pub(crate) const CLOCK_SLACK_MS: u64 = 5 * 60_000;
/// Two clocks of one boot drift apart by less between syncs, and a reboot parts them by more.
const STEADY_MS: u64 = 10_000;
/// A reading that was worked out from an earlier one can be a little ahead of the next true one.
const ROUNDING_MS: u64 = 1000;

/// A reading of the device's boot clock, which nobody can set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boot {
    id: Option<u64>,
    uptime_ms: u64,
}

impl Boot {
    /// `id` differs with each start of the device, if its system has one. `uptime_ms` counts sleep too.
    pub fn new(id: Option<u64>, uptime_ms: u64) -> Self {
        Self { id, uptime_ms }
    }

    /// `None` if the device has certainly started again.
    fn since(self, earlier: Self) -> Option<u64> {
        let is_same =
            self.id == earlier.id && earlier.uptime_ms <= self.later_by(ROUNDING_MS).uptime_ms;
        is_same.then(|| self.uptime_ms.saturating_sub(earlier.uptime_ms))
    }

    pub(crate) fn later_by(self, ms: u64) -> Self {
        Self { uptime_ms: self.uptime_ms.saturating_add(ms), ..self }
    }
}

/// Both clocks, read together. Releases up to 0.8.0 read no boot clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Clocks {
    unix_ms: u64,
    boot: Option<Boot>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Elapsed {
    /// By the boot clock.
    Measured(u64),
    /// It may be more, as nothing but the wall clock counts while a device is off.
    Presumed(u64),
}

impl Elapsed {
    pub fn ms(self) -> u64 {
        let (Self::Measured(ms) | Self::Presumed(ms)) = self;
        ms
    }

    pub fn is_measured(self) -> bool {
        matches!(self, Self::Measured(_))
    }
}

impl Clocks {
    pub fn new(unix_ms: u64, boot: Option<Boot>) -> Self {
        Self { unix_ms, boot }
    }

    pub fn unix_ms(self) -> u64 {
        self.unix_ms
    }

    pub fn boot(self) -> Option<Boot> {
        self.boot
    }

    /// With the wall clock's reading replaced.
    pub fn dated(self, unix_ms: u64) -> Self {
        Self { unix_ms, ..self }
    }

    /// `None` unless both readings are certainly of one boot.
    pub fn within_boot_since(self, then: Self) -> Option<u64> {
        let (boot, earlier) = self.boot.zip(then.boot)?;
        let is_certain = boot.id.is_some() || self.since(then).is_some_and(Elapsed::is_measured);
        boot.since(earlier).filter(|_| is_certain)
    }

    /// The time for which the boot clock vouches.
    pub fn uptime_since(self, then: Self) -> u64 {
        let Some((boot, earlier)) = self.boot.zip(then.boot) else { return 0 };
        boot.since(earlier).unwrap_or(boot.uptime_ms)
    }

    /// `None` if the wall clock has gone back, and no boot clock was read.
    pub fn since(self, then: Self) -> Option<Elapsed> {
        let by_wall = self.unix_ms.saturating_sub(then.unix_ms);
        let Some((boot, earlier)) = self.boot.zip(then.boot) else {
            let has_gone_back = then.unix_ms.saturating_sub(self.unix_ms) > CLOCK_SLACK_MS;
            return (!has_gone_back).then_some(Elapsed::Presumed(by_wall));
        };
        let Some(by_boot) = boot.since(earlier) else {
            return Some(Elapsed::Presumed(by_wall.max(boot.uptime_ms)));
        };
        let expected_ms = then.unix_ms.saturating_add(by_boot);
        Some(match boot.id {
            // The clock was set forward, or this is a virtual machine that was paused.
            Some(_) if self.unix_ms.saturating_sub(expected_ms) > CLOCK_SLACK_MS => {
                Elapsed::Presumed(by_boot)
            }
            None if self.unix_ms.abs_diff(expected_ms) > STEADY_MS => {
                Elapsed::Presumed(by_wall.max(by_boot))
            }
            _ => Elapsed::Measured(by_boot),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::Elapsed::{Measured, Presumed};
    use super::*;

    const HOUR_MS: u64 = 3_600_000;

    /// From hour 100 of the wall clock, and hour 2 of a boot with the id `first`.
    fn elapsed(first: Option<u64>, id: Option<u64>, wall: u64, uptime: u64) -> Option<Elapsed> {
        let at =
            |id, wall, uptime| Clocks::new(wall * HOUR_MS, Some(Boot::new(id, uptime * HOUR_MS)));
        at(id, wall, uptime).since(at(first, 100, 2))
    }

    #[test]
    fn one_boot_counts_by_its_own_clock() {
        for wall in [0, 100, 103] {
            assert_eq!(elapsed(Some(1), Some(1), wall, 5), Some(Measured(3 * HOUR_MS)));
        }
        assert_eq!(elapsed(Some(1), Some(1), 900, 5), Some(Presumed(3 * HOUR_MS)));
    }

    #[test]
    fn a_reading_that_is_a_millisecond_behind_the_last_is_no_reboot() {
        let at = |uptime_ms| Clocks::new(100 * HOUR_MS, Some(Boot::new(Some(1), uptime_ms)));
        assert_eq!(at(50 * HOUR_MS - 1).since(at(50 * HOUR_MS)), Some(Measured(0)));
        assert_eq!(at(50 * HOUR_MS - 1).uptime_since(at(50 * HOUR_MS)), 0);
    }

    #[test]
    fn a_later_boot_counts_no_less_than_its_uptime() {
        assert_eq!(elapsed(Some(1), Some(2), 0, 5), Some(Presumed(5 * HOUR_MS)));
        assert_eq!(elapsed(Some(1), Some(2), 109, 5), Some(Presumed(9 * HOUR_MS)));
        assert_eq!(elapsed(None, None, 0, 1), Some(Presumed(HOUR_MS)));
    }

    #[test]
    fn a_boot_with_no_id_is_the_same_while_both_clocks_keep_pace() {
        assert_eq!(elapsed(None, None, 103, 5), Some(Measured(3 * HOUR_MS)));
        assert_eq!(elapsed(None, None, 109, 5), Some(Presumed(9 * HOUR_MS)));
        assert_eq!(elapsed(None, None, 0, 5), Some(Presumed(3 * HOUR_MS)));
    }

    #[test]
    fn a_reading_with_no_boot_has_only_the_wall_clock() {
        let now = |hours| Clocks::new(hours * HOUR_MS, Some(Boot::new(Some(1), 50 * HOUR_MS)));
        let then = Clocks::new(100 * HOUR_MS, None);
        assert_eq!([101, 99].map(|it| now(it).since(then)), [Some(Presumed(HOUR_MS)), None]);
    }
}
