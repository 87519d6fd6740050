//! Whole days in a user's time zone.

use jiff::Timestamp;
use jiff::civil::Date;
use jiff::fmt::temporal::DateTimeParser;
use jiff::tz::TimeZone;
use tallyfern_wire::text::numeral;

#[derive(Clone, Debug)]
pub struct Period {
    first: Date,
    last: Date,
    zone: TimeZone,
    today_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PeriodError {
    #[error("a date looks like 2027-01-31: the year, the month and the day")]
    Date,
    #[error("the first day is after the last")]
    Backwards,
    #[error("this device knows no such time zone; give one like Africa/Nairobi, or like +03:00")]
    Zone,
    #[error("the variable TZ names no time zone that this device knows, such as Africa/Nairobi")]
    DevicesZone,
}

impl Period {
    /// The defaults are the last day, today and the device's zone. Today is given by
    /// [`crate::phone::Store::date_ms`].
    pub fn as_of(
        today_ms: u64,
        first: Option<&str>,
        last: Option<&str>,
        zone: Option<&str>,
    ) -> Result<Self, PeriodError> {
        let zone = zone.map_or_else(devices_zone, |it| read_zone(it).ok_or(PeriodError::Zone))?;
        let date = |text: Option<&str>, default| {
            let read =
                |it| Date::strptime("%Y-%m-%d", numeral(it)).ok().filter(|it| it.year() >= 1970);
            text.map_or(Some(default), read).ok_or(PeriodError::Date)
        };
        let last = date(last, zone.to_datetime(moment(today_ms)).date())?;
        let first = date(first, last)?;
        (first <= last)
            .then_some(Self { first, last, zone, today_ms })
            .ok_or(PeriodError::Backwards)
    }

    pub(super) fn days(&self) -> [Date; 2] {
        [self.first, self.last]
    }

    /// Whether it had ended before today, and before the wall clock alone began to date lines.
    pub(super) fn is_surely_over(&self, unchecked_since_ms: Option<u64>) -> bool {
        self.last < self.day_of(unchecked_since_ms.unwrap_or(u64::MAX).min(self.today_ms))
    }

    pub(super) fn start_ms(&self) -> u64 {
        self.start_of(self.first)
    }

    pub(super) fn end_ms(&self) -> u64 {
        self.last.tomorrow().map_or(u64::MAX, |it| self.start_of(it))
    }

    fn start_of(&self, day: Date) -> u64 {
        let start = day.to_zoned_datetime(self.zone.clone());
        start.map_or(u64::MAX, |it| it.timestamp().as_millisecond().max(0).cast_unsigned())
    }

    pub(super) fn day_of(&self, unix_ms: u64) -> Date {
        self.zone.to_datetime(moment(unix_ms)).date()
    }

    /// As in RFC 3339, with the zone's offset.
    pub(super) fn time_of(&self, unix_ms: u64) -> String {
        moment(unix_ms).to_zoned_datetime(self.zone.clone()).strftime("%FT%T%:z").to_string()
    }

    pub(super) fn zone_name(&self) -> String {
        let offset = || {
            moment(self.today_ms).to_zoned_datetime(self.zone.clone()).strftime("%:z").to_string()
        };
        self.zone.iana_name().map_or_else(offset, str::to_owned)
    }
}

/// A device that names none is on UTC.
fn devices_zone() -> Result<TimeZone, PeriodError> {
    match std::env::var_os("TZ") {
        Some(_) => TimeZone::try_system().or(Err(PeriodError::DevicesZone)),
        None => Ok(TimeZone::system()),
    }
}

fn moment(unix_ms: u64) -> Timestamp {
    Timestamp::from_millisecond(unix_ms.cast_signed()).unwrap_or(Timestamp::MAX)
}

/// POSIX's forms are left out, as `UTC+3` is three hours behind there.
fn read_zone(text: &str) -> Option<TimeZone> {
    match text.trim() {
        offset if offset.starts_with(['+', '-']) => {
            DateTimeParser::new().parse_time_zone(offset).ok()
        }
        name => TimeZone::get(name).ok(),
    }
}
