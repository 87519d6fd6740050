//! Giving the wallet the date for its history.

use super::{Error, Phone};

impl Phone {
    /// Weighs the date that the relay has told, if any, and gives the one for this turn's lines.
    pub(super) fn check_date(&mut self, now_ms: u64) -> Result<u64, Error> {
        let parts = &mut self.wallet.parts;
        parts.context.set_time(now_ms);
        // A file that does not match its mark is left as it is.
        if parts.ownership.is_disowned {
            return Ok(now_ms);
        }
        let (now, told) = (parts.context.clocks(), parts.context.told_date());
        let height = parts.heights().height().map(|it| it.low).or(parts.chain.covered_tip());
        let calendar = self.store.check_date(now, |calendar| {
            told.into_iter()
                .for_each(|it| calendar.hear(it, now, height, parts.directory.block_ms));
        })?;
        if height.is_some() {
            parts.context.forget_told_date();
        }
        parts.context.set_calendar(calendar);
        Ok(parts.context.date_ms())
    }
}
