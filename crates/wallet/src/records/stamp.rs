//! The start of a wait, with all that can later tell how long it has lasted.

use serde::{Deserialize, Serialize};
use tallyfern_wire::Height;

use crate::records::calendar::{Calendar, Date};
use crate::records::clocks::{Clocks, Elapsed};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    clocks: Clocks,
    date: Date,
    /// The boot clock has measured all the time since the date was told.
    is_checked: bool,
    /// The chain was no further. `None` if the wallet had lost count since it heard a height.
    height: Option<Height>,
}

impl Stamp {
    pub(crate) fn new(clocks: Clocks, calendar: Calendar, height: Option<Height>) -> Self {
        let is_checked = calendar.measured_date_ms(clocks).is_some();
        Self { clocks, date: calendar.date(clocks), is_checked, height }
    }

    pub fn date(self) -> Date {
        self.date
    }

    pub(crate) fn clocks(self) -> Clocks {
        self.clocks
    }

    /// The time since `then` that no clock and no relay can overstate: what the boot clock has
    /// counted, or what the calendar and the chain both have.
    pub fn least_ms_since(self, then: Self, block_ms: u64) -> u64 {
        let blocks = self.height.zip(then.height).map_or(0, |(now, then)| now.saturating_sub(then));
        let by_both = self.date.ms_since(then.date).min(u64::from(blocks).saturating_mul(block_ms));
        self.clocks.uptime_since(then.clocks).max(by_both)
    }

    /// A later stamp bounds what this one lacks, or had from a fast clock.
    #[must_use]
    pub fn bounded_by(self, later: Self) -> Self {
        Self { date: self.date.min(later.date), height: self.height.or(later.height), ..self }
    }

    /// The best guess at the time since `then`. Only one that is `Measured` needs no date.
    pub(crate) fn since(self, then: Self) -> Elapsed {
        if let Some(measured @ Elapsed::Measured(_)) = self.clocks.since(then.clocks) {
            return measured;
        }
        Elapsed::Presumed(match self.clocks.within_boot_since(then.clocks) {
            // Two checked dates tell a machine that was paused from a clock that was set.
            Some(ms) if self.is_checked && then.is_checked => ms.max(self.date.ms_since(then.date)),
            Some(ms) => ms,
            // A date that has gone far back says nothing of the wait, so that counts as long.
            None => (self.date.unix_ms().abs_diff(then.date.unix_ms()))
                .max(self.clocks.uptime_since(then.clocks)),
        })
    }
}
