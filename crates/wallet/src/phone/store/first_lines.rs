//! The lines that the wall clock has dated before any relay told a date. The first word dates them.

use std::collections::BTreeMap;

use rusqlite::OptionalExtension;
use tallyfern_wire::upgrade::{Format, Layout};

use super::redating::forget_revisions;
use super::revisions::LINES_TIME;
use super::setbacks::MOST_MOVED_MS;
use super::{Store, at};
use crate::Turn;
use crate::phone::{Error, Problem};
use crate::records::calendar::{Calendar, DRIFT_MS, Date};
use crate::records::clocks::Clocks;
use crate::records::transfer::{Transfer, TransferStatus};

const PART: &str = "first lines";
const FIRST_LINES: Format = Format::new(&[(1, Layout::Current)]);
/// A wallet makes a few, as it has no channel until it has met a relay.
const MAX_FIRST_LINES: usize = 64;

/// When each was made, by its number.
type FirstLines = BTreeMap<u64, Clocks>;

impl Store {
    fn first_lines(&self) -> Result<FirstLines, Problem> {
        Ok(self.read_part(PART, |it| FIRST_LINES.decode(it))?.unwrap_or_default())
    }

    fn lines_time(&self, number: u64) -> Result<Option<u64>, Problem> {
        let mut query = self.connection.prepare_cached(LINES_TIME)?;
        Ok(query.query_row([number], |row| row.get(0)).optional()?)
    }

    /// Call it before `turn` is written. A line that the diary has dated is none of them.
    pub(in crate::phone) fn note_first_lines(
        &self,
        turn: &Turn,
        transfers: &[Transfer],
        now: Clocks,
    ) -> Result<(), Error> {
        if turn.payments.is_empty() && transfers.is_empty() {
            return Ok(());
        }
        let known = at(&self.path, || self.first_lines())?;
        let mut lines = known.clone();
        let payments = turn.payments.iter().map(|it| it.number);
        for number in payments.chain(transfers.iter().map(|it| it.number)) {
            if turn.recalled_ms.contains_key(&number) {
                lines.remove(&number);
            } else if lines.len() < MAX_FIRST_LINES
                && at(&self.path, || self.lines_time(number))?.is_none()
            {
                lines.insert(number, now);
            }
        }
        match lines == known {
            true => Ok(()),
            false => self.transact(|it| it.put_part(PART, &FIRST_LINES.encode(&lines))),
        }
    }

    /// Moves those of this boot to their true dates. Gives the deposits among them, for the diary.
    pub(in crate::phone) fn date_first_lines(
        &self,
        calendar: Calendar,
        now: Clocks,
    ) -> Result<Vec<(Date, Transfer)>, Error> {
        let lines = at(&self.path, || self.first_lines())?;
        let Some(today) = calendar.measured_date_of(now).filter(|_| !lines.is_empty()) else {
            return Ok(Vec::new());
        };
        let mut deposits = Vec::new();
        self.transact(|writing| {
            let mut moved = BTreeMap::new();
            for (&number, &made) in &lines {
                let age_ms = now.within_boot_since(made).filter(|&it| it <= MOST_MOVED_MS);
                if let Some(date) = age_ms.map(|it| today.earlier_by(it))
                    && self
                        .lines_time(number)?
                        .is_some_and(|it| it.abs_diff(date.unix_ms()) > DRIFT_MS)
                {
                    moved.insert(number, date);
                }
            }
            for (&number, &date) in &moved {
                for table in ["payments", "transfers"] {
                    let update = format!("UPDATE {table} SET created_ms = ? WHERE number = ?");
                    writing.connection().execute(&update, [date.unix_ms(), number])?;
                }
                let transfers = self.transfers("WHERE number = ?", [number])?.into_iter();
                let deposit = transfers.filter(|(_, it)| it.status == TransferStatus::Deposited);
                deposits.extend(deposit.map(|(_, it)| (date, it)));
            }
            // They have the wall clock's dates too. Each line then counts with its latest worth.
            forget_revisions(writing, &moved.into_keys().collect())?;
            writing.put_part(PART, &FIRST_LINES.encode(&FirstLines::new()))
        })?;
        Ok(deposits)
    }
}
