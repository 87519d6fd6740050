//! The wallet's date: the relay's last word that was believed, and the time since.
//!
//! Neither the relay nor the phone's clock is trusted. Where they differ, the chain decides, counted
//! from the last time that they agreed. It may have stood still since, but it never runs fast.

use serde::{Deserialize, Serialize};
use tallyfern_wire::Height;
use tallyfern_wire::sale::Moment;

use crate::records::clocks::{CLOCK_SLACK_MS, Clocks, Elapsed};

/// The start of 2025. A clock that shows less has been reset, as by a flat battery.
pub(crate) const EARLIEST_TRUE_MS: u64 = 1_735_689_600_000;
/// The start of 2200.
const LATEST_TRUE_MS: u64 = 7_258_118_400_000;
/// By so much the blocks between two heights may overstate the time.
const CHAIN_SLACK_MS: u64 = 3_600_000;
/// A newer word is worth a write if the stored one is this far out, or the agreement this old.
pub(crate) const DRIFT_MS: u64 = 60_000;
const AGREEMENT_KEPT_MS: u64 = 86_400_000;

/// A time that is fit to store, to show or to give to another device. Only the wallet's calendar
/// makes one, so a reading of the wall clock cannot stand in for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Date(u64);

impl Date {
    /// For a row of the history, which the calendar has dated.
    pub(crate) fn of_line(created_ms: u64) -> Self {
        Self(created_ms)
    }

    pub fn unix_ms(self) -> u64 {
        self.0
    }

    #[allow(clippy::disallowed_methods, reason = "it is the calendar's")]
    pub fn moment(self) -> Moment {
        Moment::of_ms(self.0)
    }

    #[must_use]
    pub fn later_by(self, ms: u64) -> Self {
        Self(self.0.saturating_add(ms))
    }

    #[must_use]
    pub fn earlier_by(self, ms: u64) -> Self {
        Self(self.0.saturating_sub(ms))
    }

    /// Zero if `earlier` is not.
    pub fn ms_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ToldDate {
    unix_ms: u64,
    heard: Clocks,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Agreement {
    unix_ms: u64,
    height: Height,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Calendar {
    told: Option<ToldDate>,
    agreed: Option<Agreement>,
}

impl ToldDate {
    /// `None` for a date that no true clock shows.
    pub fn new(unix_seconds: u64, heard: Clocks) -> Option<Self> {
        let unix_ms = unix_seconds.saturating_mul(1000);
        (EARLIEST_TRUE_MS..LATEST_TRUE_MS).contains(&unix_ms).then_some(Self { unix_ms, heard })
    }

    fn walls_error_ms(self) -> i64 {
        self.heard.unix_ms().wrapping_sub(self.unix_ms).cast_signed()
    }

    fn earliest_ms(self, now: Clocks) -> u64 {
        self.unix_ms.saturating_add(now.uptime_since(self.heard))
    }

    /// In doubt it is the later time: the next word corrects a date that is ahead, and nothing
    /// corrects one that has fallen into a past day.
    fn date_ms(self, now: Clocks) -> u64 {
        let (wall_ms, walls_start_ms) = (now.unix_ms(), self.heard.unix_ms());
        let by_boot = self.earliest_ms(now);
        let by_wall = match walls_start_ms < EARLIEST_TRUE_MS && wall_ms >= EARLIEST_TRUE_MS {
            true => wall_ms,
            false => self.unix_ms.saturating_add(wall_ms.saturating_sub(walls_start_ms)),
        };
        let latest = by_boot.max(by_wall);
        let is_wall_right =
            [by_boot, latest].iter().any(|it| it.abs_diff(wall_ms) <= CLOCK_SLACK_MS);
        if is_wall_right { wall_ms } else { latest }
    }
}

impl Calendar {
    pub fn date(self, now: Clocks) -> Date {
        Date(self.date_ms(now))
    }

    /// The true date is no earlier, once one has been told.
    pub fn earliest(self, now: Clocks) -> Date {
        Date(self.earliest_ms(now).unwrap_or(now.unix_ms()))
    }

    /// For what cannot wait for the next word. Within one boot, a clock that has jumped has more
    /// often been set than been paused.
    pub fn likely(self, now: Clocks) -> Date {
        match self.told.is_some_and(|it| now.within_boot_since(it.heard).is_some()) {
            true => self.earliest(now),
            false => self.date(now),
        }
    }

    /// The date of any reading, if the boot clock has measured all the time between it and the word.
    pub fn measured_date_of(self, then: Clocks) -> Option<Date> {
        let ToldDate { unix_ms, heard } = self.told?;
        match (then.since(heard), heard.since(then)) {
            (Some(Elapsed::Measured(ms)), _) => Some(Date(unix_ms).later_by(ms)),
            (_, Some(Elapsed::Measured(ms))) => Some(Date(unix_ms).earlier_by(ms)),
            _ => None,
        }
    }

    /// Whether the device has restarted, or had its clock set forward, since a date was told.
    pub fn is_in_doubt(self, now: Clocks) -> bool {
        self.told.is_some() && self.measured_date_ms(now).is_none()
    }

    pub fn date_ms(self, now: Clocks) -> u64 {
        self.told.map_or(now.unix_ms(), |it| it.date_ms(now))
    }

    /// The date, if the boot clock has measured all the time since it was told.
    pub fn measured_date_ms(self, now: Clocks) -> Option<u64> {
        let told = self.told.filter(|it| now.since(it.heard).is_some_and(Elapsed::is_measured))?;
        Some(told.date_ms(now))
    }

    /// The date for which the boot clock vouches. The true one is no earlier.
    pub fn earliest_ms(self, now: Clocks) -> Option<u64> {
        self.told.map(|it| it.earliest_ms(now))
    }

    /// Whether the date rests on more than a relay's word.
    pub fn is_borne_out(self, now: Clocks) -> bool {
        self.agreed.is_some() || self.date_ms(now) == now.unix_ms()
    }

    pub fn disbelieve(&mut self) {
        self.told = None;
    }

    /// `height` is the present one, from the towers or the chain. Until that is known, a word may
    /// have no effect, and should be given again.
    pub fn hear(&mut self, told: ToldDate, now: Clocks, height: Option<Height>, block_ms: u64) {
        let (date_ms, wall_ms) = (told.date_ms(now), now.unix_ms());
        if let Some(agreed) = self.agreed {
            let Some(height) = height else { return };
            let passed_ms =
                u64::from(height.saturating_sub(agreed.height)).saturating_mul(block_ms);
            let by_chain = agreed.unix_ms.saturating_add(passed_ms);
            let is_walls_nearer = wall_ms.abs_diff(by_chain) < date_ms.abs_diff(by_chain);
            if date_ms + CHAIN_SLACK_MS < by_chain || is_walls_nearer {
                return;
            }
        }
        let is_due = self.agreed.is_none_or(|it| date_ms > it.unix_ms + AGREEMENT_KEPT_MS);
        if let Some(height) = height.filter(|_| date_ms == wall_ms && is_due) {
            *self = Self { told: Some(told), agreed: Some(Agreement { unix_ms: date_ms, height }) };
        } else if self.measured_date_ms(now).is_none_or(|it| it.abs_diff(date_ms) > DRIFT_MS)
            // After a reboot, the date counts on from how the wall clock stood at the word.
            || self.told.is_some_and(|it| it.walls_error_ms().abs_diff(told.walls_error_ms()) > DRIFT_MS)
        {
            self.told = Some(told);
        }
    }
}
