//! What offers on the hello need: the last height, and which offers went.

use serde::{Deserialize, Serialize};
use tallyfern_wire::{Height, PaymentHash, upgrade};

use crate::parts::stored::Stored;
use crate::records::calendar::{Calendar, Date};
use crate::records::clocks::{Boot, Clocks};

/// The last height that the phone heard, and when by the phone's clocks and its calendar.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LastHeight {
    pub height: Height,
    at_ms: u64,
    #[serde(with = "upgrade::added_since_0_8")]
    boot: Option<Boot>,
    #[serde(with = "upgrade::added_since_0_9")]
    date: Option<Date>,
}

/// The payments in the last hello, until its session begins.
#[derive(Default)]
pub(crate) struct OfferedEarly(Vec<PaymentHash>);

impl LastHeight {
    pub fn new(height: Height, at: Clocks, date: Date) -> Self {
        Self { height, at_ms: at.unix_ms(), boot: at.boot(), date: Some(date) }
    }

    /// As it was stored. The wall clock's reading stands in for an earlier release's.
    pub fn stored_date(self) -> Date {
        self.date.unwrap_or(Calendar::default().date(self.at()))
    }

    /// With the date that a relay has told since, if it is of the same boot.
    #[must_use]
    pub fn redated(self, calendar: Calendar) -> Self {
        Self { date: calendar.measured_date_of(self.at()).or(self.date), ..self }
    }

    /// When that block is due, or was.
    pub fn date_of(self, height: Height, block_ms: u64) -> Date {
        let away_ms = u64::from(height.abs_diff(self.height)).saturating_mul(block_ms);
        let step = if height < self.height { Date::earlier_by } else { Date::later_by };
        step(self.stored_date(), away_ms)
    }

    pub fn at(self) -> Clocks {
        Clocks::new(self.at_ms, self.boot)
    }

    pub fn height(self) -> Height {
        self.height
    }

    pub fn blocks_since(self, now_ms: u64, block_ms: u64) -> Option<Height> {
        (now_ms.checked_sub(self.at_ms)? / block_ms.max(1)).try_into().ok()
    }

    /// The height `now`, by the time that has passed.
    pub fn presumed_at(self, now: Clocks, block_ms: u64) -> Height {
        let blocks = now.since(self.at()).map_or(0, |it| it.ms() / block_ms.max(1));
        self.height.saturating_add(blocks.try_into().unwrap_or(Height::MAX))
    }

    /// Likewise, if the boot clock has measured that time.
    pub fn measured_at(self, now: Clocks, block_ms: u64) -> Option<Height> {
        now.since(self.at())?.is_measured().then(|| self.presumed_at(now, block_ms))
    }
}

pub(crate) type StoredLastHeight = Stored<Option<LastHeight>>;

impl StoredLastHeight {
    pub fn note(&mut self, last: LastHeight) {
        *self.edit() = Some(last);
    }
}

impl OfferedEarly {
    /// Gives those of the hello before.
    pub fn replace(&mut self, hashes: Vec<PaymentHash>) -> Vec<PaymentHash> {
        std::mem::replace(&mut self.0, hashes)
    }
}
