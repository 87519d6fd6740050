//! The date, for the wallet and for every program that uses one. None of them reads the wall clock.

use super::{Clock, Error, Phone, Store, clock};
use crate::records::transfer::Transfer;
use crate::{Date, Stamp, Turn, Wallet};

impl Wallet {
    /// The date now, whatever this device's clock shows. In doubt it is the later one.
    pub fn date(&self) -> Date {
        self.parts.context.calendar().date(clock::read())
    }

    pub(super) fn earliest_date(&self) -> Date {
        self.parts.context.calendar().earliest(clock::read())
    }

    pub(super) fn likely_date(&self) -> Date {
        self.parts.context.calendar().likely(clock::read())
    }

    /// For a wait that begins now, or is judged now.
    pub fn stamp(&self) -> Stamp {
        let (now, parts) = (clock::read(), &self.parts);
        let height = parts.last_height.and_then(|it| it.measured_at(now, parts.directory.block_ms));
        Stamp::new(now, parts.context.calendar(), height)
    }
}

impl Store {
    /// As [`Wallet::date`].
    pub fn date(&self) -> Result<Date, Error> {
        Ok(self.calendar()?.date(clock::read()))
    }

    pub fn date_ms(&self) -> Result<u64, Error> {
        self.date().map(Date::unix_ms)
    }

    pub(super) fn likely_date(&self) -> Result<Date, Error> {
        Ok(self.calendar()?.likely(clock::read()))
    }

    /// As [`Wallet::stamp`]. It reads no payment.
    pub fn stamp(&self) -> Result<Stamp, Error> {
        Ok(self.account()?.stamp())
    }
}

impl Phone {
    /// For an order that is dated between turns. The device may have slept since the last.
    pub(super) fn tell_time(&mut self) {
        if self.radio.is_none() && self.clock.has_slipped() {
            self.clock = Clock::now();
        }
        let now_ms = self.clock.unix_ms();
        self.wallet.parts.context.set_time(now_ms);
        self.wallet.set_boot(now_ms, clock::boot());
    }

    /// Call it before `turn` is written.
    pub(super) fn note_first_lines(
        &self,
        turn: &Turn,
        transfers: &[Transfer],
    ) -> Result<(), Error> {
        let (context, ownership) = (&self.wallet.parts.context, &self.wallet.parts.ownership);
        let now = context.clocks();
        if context.calendar().earliest_ms(now).is_some() || ownership.is_disowned {
            return Ok(());
        }
        self.store.note_first_lines(turn, transfers, now)
    }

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
        parts.context.set_last_line(self.store.unchecked_line_ms(calendar, now)?);
        if told.is_some() {
            for (date, transfer) in self.store.date_first_lines(calendar, now)? {
                self.wallet.note_transfer(transfer, None, date.unix_ms() / 1000);
            }
        }
        Ok(self.wallet.parts.context.date_ms())
    }
}
