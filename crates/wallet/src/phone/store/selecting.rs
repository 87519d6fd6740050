//! Reading the history by time, by direction and from a given line on.

use std::ops::{Range, RangeInclusive};

use rusqlite::params;

use super::history::page_end;
use super::{Entry, HistoryLine, Store, at};
use crate::phone::{Error, Problem, Transfer};

/// Unspent notes have rows, and are no lines.
const NO_LIMIT: i64 = -1;
/// A period with fewer payments is read whole, through the index of their times.
const FEW_PAYMENTS: i64 = 1000;

/// One page of the history.
#[derive(Clone, Debug)]
pub struct Selection {
    /// For the next page, the last line's number.
    pub before: Option<u64>,
    pub limit: u32,
    /// From the Unix epoch.
    pub created_ms: Range<u64>,
    /// With a value, only payments that came in, or only those that went out.
    pub is_incoming: Option<bool>,
}

impl Store {
    /// Newest first.
    pub fn select(&self, selection: &Selection) -> Result<Vec<HistoryLine>, Error> {
        let &Selection { before, limit, ref created_ms, is_incoming } = selection;
        let [from, to] = [created_ms.start, created_ms.end].map(|it| page_end(Some(it)));
        let direction = is_incoming.map(|it| format!("AND (order_id IS NULL) = {it}"));
        let setbacks = self.setbacks().unwrap_or_default();
        // A line that has been set back counts from then, whatever its row says. The plus signs
        // keep SQLite from choosing another index for that.
        let [first, end] =
            [created_ms.start, created_ms.end].map(|it| page_end(Some(setbacks.lines_before(it))));
        let is_moved = end > first && to < i64::MAX;
        let moved = if is_moved { format!("OR +number < {end}") } else { String::new() };
        let filter = format!(
            "WHERE number < ? AND +number >= {first} AND created_ms >= ? AND (created_ms < ? {moved}) {}
            ORDER BY number DESC LIMIT ?",
            direction.unwrap_or_default()
        );
        at(&self.path, || {
            let _one_moment = self.connection.unchecked_transaction()?;
            let page = params![page_end(before), from, to, limit];
            let how = if self.is_short_period(from, to)? { "" } else { "NOT INDEXED" };
            let all = params![page_end(before), from, to, NO_LIMIT];
            let mut lines = Vec::from_iter(
                self.shown_entries(&format!("{how} {filter}"), all, limit)?
                    .into_iter()
                    .map(HistoryLine::Payment),
            );
            if is_incoming.is_none() {
                let line = |(dated_ms, transfer): (u64, Transfer)| {
                    let created_ms = setbacks.lines_time(transfer.number, dated_ms);
                    HistoryLine::Transfer { created_ms, transfer }
                };
                lines.extend(self.transfers(&filter, page)?.into_iter().map(line));
            }
            lines.sort_by_key(|line| std::cmp::Reverse(line.number()));
            lines.truncate(limit as usize);
            self.show(lines.iter_mut().filter_map(HistoryLine::payment_mut))?;
            Ok(lines)
        })
    }

    /// A longer one is read in the order of its numbers, as the index would have all its rows
    /// sorted for each page.
    fn is_short_period(&self, from_ms: i64, to_ms: i64) -> Result<bool, Problem> {
        let query =
            "SELECT 1 FROM payments WHERE created_ms >= ? AND created_ms < ? LIMIT 1 OFFSET ?";
        let is_bounded = (from_ms, to_ms) != (0, i64::MAX);
        let mut many = self.connection.prepare_cached(query)?;
        Ok(is_bounded && !many.exists([from_ms, to_ms, FEW_PAYMENTS])?)
    }

    /// Up to `limit` payments with this number or a higher one, oldest first. Damaged rows are left out.
    pub fn payments_from(&self, number: u64, limit: u32) -> Result<Vec<Entry>, Error> {
        at(&self.path, || {
            let query =
                "SELECT number, created_ms, body FROM payments WHERE number >= ? ORDER BY number";
            let mut statement = self.connection.prepare_cached(query)?;
            let rows =
                statement.query_map([page_end(Some(number))], |row| Ok(self.entry(row).ok()))?;
            let sound = rows
                .filter_map(|row| {
                    row.map(|it| it.filter(|it| !it.payment.is_unspent_note())).transpose()
                })
                .take(limit as usize);
            sound.map(|row| row.map_err(Problem::from)).collect()
        })
    }

    /// The id with which this payment was first stored. Its record may have another by now.
    pub(in crate::phone) fn first_id(&self, number: u64) -> Result<Option<u64>, Error> {
        at(&self.path, || {
            let query = "SELECT order_id FROM payments WHERE number = ?";
            let mut statement = self.connection.prepare_cached(query)?;
            let id: Option<i64> = statement.query_row([number], |row| row.get(0))?;
            Ok(id.map(i64::cast_unsigned))
        })
    }

    /// As [`Self::order`], for the highest of these ids that has one. They must be below 2^63, or all from it on.
    pub fn last_order(&self, ids: RangeInclusive<u64>) -> Result<Option<Entry>, Error> {
        let ids = [*ids.start(), *ids.end()].map(u64::cast_signed);
        let highest = |index: &str| {
            let query = format!(
                "SELECT max(order_id) FROM payments INDEXED BY {index} WHERE order_id BETWEEN ? AND ?"
            );
            at(&self.path, || {
                Ok(self
                    .connection
                    .prepare_cached(&query)?
                    .query_row(ids, |row| row.get::<_, Option<i64>>(0))?)
            })
        };
        let id = highest("sqlite_autoindex_payments_1")?.max(highest("spare_payments")?);
        id.map_or(Ok(None), |id| self.order(id.cast_unsigned()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::phone::tests::{Rig, bytes_read, turn};
    use crate::{Payment, Turn};

    #[test]
    fn a_page_of_a_long_history_reads_little_more_than_a_page_of_a_short_one() {
        let (mut rig, line) = (Rig::new(), turn(1..2, &[1]).payments.remove(0));
        let [short, long] = [0..2000, 2000..20_000].map(|numbers| {
            let payments = numbers.map(|number| Payment { number, ..line.clone() }).collect();
            let turn = Turn { payments, ..Turn::default() };
            rig.phone.store.write(&turn, &Default::default(), 1_800_000_000_000).unwrap();
            [(0..u64::MAX, 1), (1..u64::MAX, 1), (1..2, 0)].map(|(created_ms, count)| {
                let (store, before) = (rig.phone.store().reader().unwrap(), bytes_read());
                let page = Selection { before: None, limit: 1, created_ms, is_incoming: None };
                assert_eq!(store.select(&page).unwrap().len(), count);
                bytes_read() - before
            })
        });
        assert!(short.iter().zip(long).all(|(short, long)| long < 2 * short), "{short:?} {long:?}");
    }
}
