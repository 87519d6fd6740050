//! How many different numbers each caller has looked up in a day.

use std::collections::BTreeSet;

use rusqlite::{Connection, TransactionBehavior, params};
use tallyfern_wire::number::Number;

use crate::BookError;

/// Past it, a caller can only repeat its questions until the book takes writes again.
const MAX_UNSTORED: usize = 1 << 20;

/// A day, and a caller's key. All strangers have the empty one.
pub(crate) type Account = (u64, Vec<u8>);

/// It counts in memory first, so that a full disk stops no look-up.
#[derive(Default)]
pub(crate) struct Asked {
    unstored: BTreeSet<(Account, u64)>,
}

impl Asked {
    /// Tells for each number whether it is within `limit`. One that was asked before is free, so that
    /// neither a repeated payroll nor a replayed hello uses the limit up.
    pub fn admit(
        &mut self,
        book: &Connection,
        (account, limit): (&Account, usize),
        numbers: &[Number],
    ) -> Result<Vec<bool>, BookError> {
        let (day, caller) = account;
        if self.unstored.first().is_some_and(|it| it.0.0 < *day) {
            self.unstored.retain(|it| it.0.0 >= *day);
        }
        let stored: usize = book
            .prepare_cached("SELECT count(*) FROM asked WHERE day = ? AND caller = ?")?
            .query_row(params![day, caller], |row| row.get(0))?;
        let own = (account.clone(), 0)..=(account.clone(), u64::MAX);
        let mut used = stored + self.unstored.range(own).count();
        let mut has_stored =
            book.prepare_cached("SELECT 1 FROM asked WHERE (day, caller, number) = (?, ?, ?)")?;
        let admit = |number: &Number| {
            let row = (account.clone(), number.digits());
            if self.unstored.contains(&row) || has_stored.exists(params![day, caller, row.1])? {
                return Ok(true);
            }
            let fits = used < limit && self.unstored.len() < MAX_UNSTORED;
            used += usize::from(fits && self.unstored.insert(row));
            Ok(fits)
        };
        numbers.iter().map(admit).collect()
    }

    pub fn store(&mut self, book: &mut Connection) -> rusqlite::Result<()> {
        // In steps, so that a disk that stays full costs each question little.
        let rows = Vec::from_iter(self.unstored.iter().take(1024).cloned());
        let Some(((today, _), _)) = rows.last() else { return Ok(()) };
        let book = book.transaction_with_behavior(TransactionBehavior::Immediate)?;
        for ((day, caller), number) in &rows {
            book.prepare_cached("INSERT OR IGNORE INTO asked VALUES (?, ?, ?)")?
                .execute(params![day, caller, number])?;
        }
        // Each step clears more of the past days than it adds.
        let clear = "DELETE FROM asked WHERE (day, caller, number) IN
            (SELECT * FROM asked WHERE day < ? LIMIT ?)";
        book.prepare_cached(clear)?.execute(params![today, 4 * rows.len()])?;
        book.commit()?;
        rows.iter().for_each(|it| _ = self.unstored.remove(it));
        Ok(())
    }
}
