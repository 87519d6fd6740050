//! The chain's height, as a phone with no coverage works it out.

use tallyfern_wire::Height;

use super::USUAL_LEAST_BLOCKS;
use crate::borrows::AcceptProofHandler;
use crate::parts::payer::early::LastHeight;
use crate::records::calendar::Date;
use crate::records::clocks::Clocks;

#[derive(Clone, Copy)]
pub(super) struct Estimate {
    height: Height,
    now: Clocks,
    /// What the wall clock would show if it had run on since the last sync.
    presumed_ms: u64,
    /// Likewise for the calendar.
    date: Date,
    heard: LastHeight,
    is_measured: bool,
}

impl Estimate {
    pub fn height(self) -> Height {
        self.height
    }

    pub fn is_measured(self) -> bool {
        self.is_measured
    }

    pub fn date(self) -> Date {
        self.date
    }

    /// As `Wallet::date_of_block` has it once this is kept.
    pub fn date_of(self, height: Height, block_ms: u64) -> Date {
        self.heard.date_of(height, block_ms).min(self.to_keep().date_of(height, block_ms))
    }

    /// It has the presumed time, or setting a clock that was reset would count as decades.
    pub fn to_keep(self) -> LastHeight {
        LastHeight::new(self.height, self.now.dated(self.presumed_ms), self.date)
    }
}

impl AcceptProofHandler<'_> {
    /// Only the time since a known height counts, so a clock that is steadily wrong does no harm.
    /// `None` if nothing tells that time, or if a relay has signed at a height hours past a measured one.
    pub(super) fn reckon(&self, signed_at: Height) -> Option<Estimate> {
        let (now, block_ms) = (self.context.clocks(), self.directory.block_ms.max(1));
        let count_from = |last: LastHeight| {
            let elapsed = now.since(last.at())?;
            let blocks = Height::try_from(elapsed.ms() / block_ms).unwrap_or(Height::MAX);
            Some(Estimate {
                height: last.height.saturating_add(blocks),
                now,
                presumed_ms: last.at().unix_ms().saturating_add(elapsed.ms()),
                date: last.stored_date().later_by(elapsed.ms()),
                heard: last,
                is_measured: elapsed.is_measured(),
            })
        };
        let since_sync = count_from((**self.last_height)?.redated(self.context.calendar()))?;
        let since_sale = self.accepted.reckoned().map_or(Some(since_sync), count_from)?;
        let by_clock = since_sync.height.max(since_sale.height);
        let seen = self.chain.covered_tip().unwrap_or(0).max(self.accepted.missed_at());
        let height = by_clock.max(signed_at).max(seen);
        let missed_ms = match since_sync.is_measured {
            true if signed_at > by_clock.saturating_add(USUAL_LEAST_BLOCKS) => return None,
            true => 0,
            // A later height tells for how long the phone was off.
            false => u64::from(height - by_clock).saturating_mul(block_ms),
        };
        let presumed_ms =
            since_sync.presumed_ms.max(since_sale.presumed_ms).saturating_add(missed_ms);
        let date = since_sync.date.later_by(presumed_ms - since_sync.presumed_ms);
        Some(Estimate { height, presumed_ms, date, ..since_sync })
    }
}
