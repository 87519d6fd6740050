//! What each run of finished payments adds to the balance, so that a statement of a past period
//! need not read all that came after it.
//!
//! A sum only saves reading. Triggers drop it as soon as anything changes a row of its run.

use std::ops::Range;

use rusqlite::{Connection, OptionalExtension};
use serde::{Deserialize, Serialize};
use tallyfern_wire::codec;

use super::history::page_end;
use super::sealing::Place;
use super::setbacks::Setbacks;
use super::tally::Writing;
use super::{Entry, Store};
use crate::phone::Problem;

/// So many numbers of the history. The triggers have it too.
const RUN: u64 = 256;
const SCHEMA: &str = "
    CREATE TABLE sums (run INTEGER PRIMARY KEY, body BLOB NOT NULL) STRICT;
    CREATE TRIGGER sum_of_new AFTER INSERT ON payments
        BEGIN DELETE FROM sums WHERE run = new.number / 256; END;
    CREATE TRIGGER sum_of_changed AFTER UPDATE ON payments
        BEGIN DELETE FROM sums WHERE run = old.number / 256; DELETE FROM sums WHERE run = new.number / 256; END;
    CREATE TRIGGER sum_of_removed AFTER DELETE ON payments
        BEGIN DELETE FROM sums WHERE run = old.number / 256; END;";
const SUM_VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
struct Sum {
    first_ms: u64,
    last_ms: u64,
    change: i64,
}

/// The runs whose lines all began after some time.
#[derive(Default)]
pub(crate) struct Later {
    /// In rising order.
    runs: Vec<u64>,
    /// Of their lines that have not been read.
    pub change: i64,
    /// None of them began before.
    pub first_ms: Option<u64>,
}

impl Later {
    /// For a line that is read all the same.
    pub(super) fn take_out(&mut self, Entry { payment, .. }: &Entry) {
        if self.runs.binary_search(&(payment.number / RUN)).is_ok() {
            self.change -= payment.change();
        }
    }
}

fn has_table(connection: &Connection) -> Result<bool, Problem> {
    Ok(connection.prepare_cached("SELECT 1 FROM sqlite_schema WHERE name = 'sums'")?.exists([])?)
}

/// For a file whose tables may be of different times.
pub(super) fn forget(connection: &Connection) -> Result<(), Problem> {
    if has_table(connection)? {
        connection.execute("DELETE FROM sums", [])?;
    }
    Ok(())
}

fn name(run: u64) -> String {
    format!("sum {run}")
}

impl Store {
    /// Call it after each write, with the numbers of its payments. It seldom has anything to do.
    pub(super) fn keep_sums(
        &self,
        writing: &Writing,
        mut written: impl Iterator<Item = u64>,
    ) -> Result<(), Problem> {
        let (to, had_table) = (writing.connection(), has_table(writing.connection())?);
        if had_table && !written.any(|it| it.is_multiple_of(RUN)) {
            return Ok(());
        }
        let mut last = to.prepare_cached("SELECT ifnull(max(number), 0) FROM payments")?;
        let last_run = last.query_row([], |row| row.get::<_, u64>(0))? / RUN;
        if last_run == 0 {
            return Ok(());
        } else if !had_table {
            to.execute_batch(SCHEMA)?;
        }
        let mut summed = to.prepare_cached("SELECT run FROM sums ORDER BY run")?;
        let summed: Vec<u64> = summed.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?;
        let mut first = to.prepare_cached(
            "SELECT number FROM payments WHERE number >= ? ORDER BY number LIMIT 1",
        )?;
        let mut from = 0;
        for end in summed.into_iter().chain([last_run]) {
            while from < end
                && let Some(number) =
                    first.query_row([from * RUN], |row| row.get::<_, u64>(0)).optional()?
                && number / RUN < end
            {
                self.put_sum(writing, number / RUN)?;
                from = number / RUN + 1;
            }
            from = end + 1;
        }
        Ok(())
    }

    fn put_sum(&self, writing: &Writing, run: u64) -> Result<(), Problem> {
        let (to, numbers) = (writing.connection(), [run * RUN, (run + 1) * RUN - 1]);
        let open = "SELECT 1 FROM payments INDEXED BY open_payments WHERE is_open AND number BETWEEN ? AND ?";
        if to.prepare_cached(open)?.exists(numbers)? {
            return Ok(());
        }
        // A damaged row must not stop every write.
        let Ok(lines) = self.entries("WHERE number BETWEEN ? AND ?", numbers) else {
            return Ok(());
        };
        let times = || lines.iter().map(|it| it.created_ms);
        let Some((first_ms, last_ms)) = times().min().zip(times().max()) else { return Ok(()) };
        let sum =
            Sum { first_ms, last_ms, change: lines.iter().map(|it| it.payment.change()).sum() };
        let body = codec::encode_versioned(SUM_VERSION, &sum);
        let row = (run, self.cipher.seal(Place::Part(&name(run)), &body));
        Ok(to.prepare_cached("INSERT INTO sums VALUES (?, ?)")?.execute(row).map(drop)?)
    }

    /// The payments that are dated from the period's start on, but for whole runs that began after it.
    pub(super) fn payments_since(
        &self,
        period_ms: &Range<u64>,
        setbacks: &Setbacks,
    ) -> Result<(Vec<Entry>, Later), Problem> {
        let (mut later, mut gaps, mut next) = (Later::default(), Vec::new(), 0);
        for (run, Sum { first_ms, last_ms, change }) in self.sums()? {
            let first_ms = setbacks.lines_time(run * RUN, first_ms);
            if first_ms >= period_ms.end {
                later.runs.push(run);
                later.change += change;
                later.first_ms = later.first_ms.into_iter().chain([first_ms]).min();
            } else if last_ms >= period_ms.start {
                continue;
            }
            gaps.extend((next < run * RUN).then_some(next..run * RUN));
            next = (run + 1) * RUN;
        }
        let from = page_end(Some(period_ms.start));
        if later.runs.is_empty() {
            return Ok((self.entries("WHERE created_ms >= ?", [from])?, later));
        }
        let mut lines = Vec::new();
        gaps.push(next..u64::MAX);
        for gap in gaps {
            let [first, end] = [gap.start, gap.end].map(|it| page_end(Some(it)));
            let filter = "NOT INDEXED WHERE number >= ? AND number < ? AND created_ms >= ?";
            lines.extend(self.entries(filter, [first, end, from])?);
        }
        Ok((lines, later))
    }

    /// One that is damaged is left out, so its lines are read.
    fn sums(&self) -> Result<Vec<(u64, Sum)>, Problem> {
        if !has_table(&self.connection)? {
            return Ok(Vec::new());
        }
        let mut query =
            self.connection.prepare_cached("SELECT run, body FROM sums ORDER BY run")?;
        let rows = query.query_map([], |row| <(u64, Vec<u8>)>::try_from(row))?;
        let open = |(run, body): (u64, Vec<u8>)| {
            let body = self.cipher.open(Place::Part(&name(run)), &body).ok()?;
            Some((run, codec::decode_versioned(SUM_VERSION, &body).ok()?))
        };
        Ok(rows.collect::<Result<Vec<_>, _>>()?.into_iter().filter_map(open).collect())
    }
}
