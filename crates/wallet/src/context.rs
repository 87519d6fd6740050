//! What every step may read: the time, and whether the phone has coverage.

use crate::records::calendar::{Calendar, Date, ToldDate};
use crate::records::clocks::{Boot, Clocks};
use crate::records::handling::Timeliness;
use crate::records::outgoing::Outgoing;
use crate::records::stamp::Stamp;

#[derive(Default)]
pub(crate) struct Context {
    now_ms: u64,
    /// The driver's last reading, and `now_ms` at that time.
    boot: Option<(Boot, u64)>,
    /// The driver stores it. Without one, the date is the wall clock's.
    calendar: Calendar,
    /// The date of the history's last line, while the calendar's is unchecked.
    last_line_ms: u64,
    /// The relay's, until the driver has weighed it.
    told_date: Option<ToldDate>,
    online_since_ms: Option<u64>,
    is_for_pages: bool,
    lot: u8,
}

impl Context {
    pub fn with_lot(lot: u8) -> Self {
        Self { lot, ..Self::default() }
    }

    /// A byte that differs between phones, by which they spread their pauses.
    pub fn lot(&self) -> u8 {
        self.lot
    }

    pub fn now_ms(&self) -> u64 {
        self.now_ms
    }

    pub fn clocks(&self) -> Clocks {
        let boot = self.boot.map(|(boot, at_ms)| boot.later_by(self.now_ms.saturating_sub(at_ms)));
        Clocks::new(self.now_ms, boot)
    }

    pub fn set_boot(&mut self, now_ms: u64, boot: Boot) {
        self.boot = Some((boot, now_ms));
    }

    pub fn date(&self) -> Date {
        self.calendar.date(self.clocks())
    }

    /// What a new line of the history gets. It is never before the last line's.
    pub fn lines_date(&self) -> Date {
        self.date().max(Date::of_line(self.last_line_ms))
    }

    pub fn date_ms(&self) -> u64 {
        self.lines_date().unix_ms()
    }

    /// It has no height.
    pub fn stamp(&self) -> Stamp {
        Stamp::new(self.clocks(), self.calendar, None)
    }

    /// Whether the date is in doubt, and a relay's word may yet settle that. The word comes before
    /// the welcome, if at all.
    pub fn awaits_date(&self, is_welcomed: bool) -> bool {
        self.calendar.is_in_doubt(self.clocks()) && (!is_welcomed || self.told_date.is_some())
    }

    pub fn timeliness(&self, sent: &Outgoing, is_welcomed: bool) -> Timeliness {
        let now = (self.stamp(), self.calendar.earliest(self.clocks()));
        sent.handling.timeliness(sent.purchase.slip.bill(), now, self.awaits_date(is_welcomed))
    }

    pub fn set_last_line(&mut self, dated_ms: u64) {
        self.last_line_ms = dated_ms;
    }

    pub fn calendar(&self) -> Calendar {
        self.calendar
    }

    pub fn set_calendar(&mut self, calendar: Calendar) {
        self.calendar = calendar;
    }

    pub fn hear_date(&mut self, unix_seconds: u64) {
        self.told_date = ToldDate::new(unix_seconds, self.clocks());
    }

    pub fn told_date(&self) -> Option<ToldDate> {
        self.told_date
    }

    pub fn forget_told_date(&mut self) {
        self.told_date = None;
    }

    pub fn is_online(&self) -> bool {
        self.online_since_ms.is_some()
    }

    /// A phone that is offline could be online from now at the soonest.
    pub fn online_since_ms(&self) -> u64 {
        self.online_since_ms.unwrap_or(self.now_ms)
    }

    pub fn set_time(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
    }

    pub fn set_online(&mut self, is_online: bool) {
        self.online_since_ms = is_online.then_some(self.now_ms);
        // The device may have slept, so that its clocks were misread.
        self.told_date = None;
    }

    /// Whether this coverage only stores the diary's pages. It has no session, so the outbox stays.
    pub fn is_for_pages(&self) -> bool {
        self.is_for_pages
    }

    pub fn set_for_pages(&mut self, is_for_pages: bool) {
        self.is_for_pages = is_for_pages;
    }
}
