//! Giving a stored line the date and the revisions that the diary has for it.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::{OptionalExtension, params};

use super::tally::{Table, Writing};
use crate::Turn;
use crate::phone::Problem;
use crate::records::calendar::EARLIEST_TRUE_MS;

/// Removes the rows that the turn writes afresh, perhaps under another id. Gives the date of each,
/// which is the earlier of its own and the diary's.
pub(super) fn clear_told_lines(
    writing: &mut Writing,
    turn: &Turn,
) -> Result<BTreeMap<u64, u64>, Problem> {
    let mut dates = BTreeMap::new();
    for number in turn.payments.iter().map(|it| it.number) {
        let Some(&told_ms) = turn.recalled_ms.get(&number) else { continue };
        let query = "SELECT created_ms FROM payments WHERE number = ?";
        let stored =
            writing.connection().prepare_cached(query)?.query_row([number], |it| it.get(0));
        let Some(created_ms): Option<u64> = stored.optional()? else { continue };
        // The diary has whole seconds.
        let is_earlier = (EARLIEST_TRUE_MS..created_ms / 1000 * 1000).contains(&told_ms);
        dates.insert(number, if is_earlier { told_ms } else { created_ms });
        let delete = ("DELETE FROM payments WHERE number = ?", [number]);
        writing.change(Table::Payments, ("WHERE number = ?", params![number]), delete)?;
    }
    for &number in turn.revised_afresh.iter().filter(|it| turn.recalled_ms.contains_key(it)) {
        let delete = ("DELETE FROM transfers WHERE number = ?", [number]);
        writing.change(Table::Transfers, ("WHERE number = ?", params![number]), delete)?;
    }
    forget_revisions(writing, &turn.revised_afresh)?;
    Ok(dates)
}

/// In one pass, as they have no index by line.
pub(super) fn forget_revisions(writing: &Writing, numbers: &BTreeSet<u64>) -> Result<(), Problem> {
    if numbers.is_empty() {
        return Ok(());
    }
    let mut query = writing.connection().prepare("SELECT place, number FROM revisions")?;
    let rows = query.query_map([], |row| <(i64, u64)>::try_from(row))?;
    for (place, number) in rows.collect::<Result<Vec<_>, _>>()? {
        if numbers.contains(&number) {
            writing.connection().execute("DELETE FROM revisions WHERE place = ?", [place])?;
        }
    }
    Ok(())
}
