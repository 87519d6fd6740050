//! The rows of which a restored wallet cannot tell whether they were sent, and allowing those.

use serde::{Deserialize, Serialize};
use tallyfern_wallet::phone::{Error, Phone, Store};
use tallyfern_wallet::{AskedId, IdUse, Order};

use super::{Batch, Kept, KeptRow, RowReport, SENDINGS, Wishes};
use crate::office::Record;
use crate::payments::Status;
use crate::refusal::Code;
use crate::{Key, Office, Refusal};

const ROWS_UNKNOWN: &str = "this key has paid other rows, and no record shows what its batch had";

/// The rows for which a batch was last refused, each with the id that it would have had.
#[derive(Serialize, Deserialize)]
struct Refused(Vec<(u64, KeptRow)>);

impl Record for Refused {
    const KIND: &'static str = "refused batch";
}

/// A row that the history lacks is unsent only if its id is free. A batch that `is_unrecorded` may
/// have had other rows, which have paid the same people.
pub(super) fn mark_unknown(
    store: &Store,
    kept: &Kept,
    rows: &mut [RowReport],
    is_unrecorded: bool,
) -> Result<(), Refusal> {
    let is_absent = |row: &RowReport| row.status == Status::Unsent;
    if !rows.iter().any(is_absent) {
        return Ok(());
    }
    let may_differ = is_unrecorded && !rows.iter().all(is_absent);
    let wallet = store.wallet()?;
    let use_of = store.id_uses(&wallet)?;
    for (row, kept) in rows.iter_mut().zip(&kept.rows).filter(|(row, _)| is_absent(row)) {
        if may_differ || use_of(AskedId::Row(kept.first_id))? != IdUse::Free {
            row.status = Status::Unknown;
        }
    }
    Ok(())
}

/// With no office, a number that has changed hands looks like a changed row. So the refusal names the
/// rows that have no payment under the key, and the firm can see to just those.
pub(super) fn other_batch(batch: &Batch) -> Refusal {
    let cause = "this key was used before, for a batch with other payees, amounts or memos";
    let unpaid = "no payment of it is known under this key. If the row's number has changed hands, look for \
        it in the history before you pay it in another batch";
    let judge = |row: &RowReport| match row.status {
        Status::Unsent | Status::Unknown => (row.row, Err(Refusal::invalid(unpaid))),
        _ => (row.row, Ok(())),
    };
    let named = Refusal::unless_any(batch.rows.iter().map(judge)).err();
    named.into_iter().fold(Refusal::new(Code::KeyTaken, cause), Refusal::with_rows_of)
}

/// Refuses a batch with orders that may have been sent, unless the user has allowed each.
pub(super) fn check(
    (office, phone): (&Office, &Phone),
    (kept, before): (&Kept, &Batch),
    orders: &[Order],
    wishes: Wishes,
) -> Result<(), Refusal> {
    let (mut orders, mut refused, mut cause) = (orders.iter().peekable(), Vec::new(), None);
    for (row, report) in kept.rows.iter().zip(&before.rows) {
        let is_its = |it: &&Order| it.id - it.id % SENDINGS == row.first_id;
        let Some(&Order { id, amount, .. }) = orders.next_if(is_its) else { continue };
        let doubts = phone.wallet().doubts_about(AskedId::Row(id));
        if !phone.allows_row(id, amount) && (report.status == Status::Unknown || !doubts.is_empty())
        {
            refused.push((id, row.clone()));
            cause = Some(doubts).filter(|it| !it.is_empty());
        }
    }
    if refused.is_empty() {
        return Ok(());
    }
    if let Some(cause) = phone.wallet().read_only() {
        return Err(Error::from(cause).into());
    }
    let (count, key) = (refused.len(), &before.key);
    if !wishes.dry_run {
        office.put(key, &Refused(refused))?;
    }
    let cause = cause.map_or(ROWS_UNKNOWN.into(), |it| it.to_string());
    let message = format!(
        "nothing was paid: {count} of the rows may have been sent before the restore, as {cause}. \
         Sync, and repeat the batch. If this lasts, check with the payees, and then allow those rows \
         (`tallyfern wallet allow-orders --batch {key}`)"
    );
    Err(Refusal::new(Code::NotReady, message))
}

/// Lets the batch's unknown rows be paid when it is repeated, and gives them.
pub fn allow(office: &Office, phone: &mut Phone, key: &Key) -> Result<Batch, Refusal> {
    let rows = match (office.get::<Refused>(key)?, office.get::<Kept>(key)?) {
        (Some(Refused(rows)), _) => rows,
        (None, Some(kept)) => {
            let is_in_doubt = |id| !phone.wallet().doubts_about(AskedId::Row(id)).is_empty();
            let rows = kept.rows.into_iter().map(|it| (it.first_id, it));
            rows.filter(|it| is_in_doubt(it.0)).collect()
        }
        (None, None) => {
            return Err(Refusal::not_found(
                "batch. Try to pay it first, so that its rows are known",
            ));
        }
    };
    let mut unknown = Vec::new();
    let use_of = phone.store().id_uses(phone.wallet())?;
    for (id, row) in rows {
        if use_of(AskedId::Row(id))? != IdUse::Used {
            unknown.push(((id, row.amount.0), RowReport::of(&row, None, Status::Unknown)));
        }
    }
    drop(use_of);
    let (ids, rows) = unknown.into_iter().unzip();
    phone.allow_rows(ids)?;
    Ok(Batch::of(key.clone(), rows))
}
