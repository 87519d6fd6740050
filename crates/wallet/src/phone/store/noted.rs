//! Orders that came with no id, and whose id does not follow from their terms: the faucet's,
//! and the payments, withdrawals and unreported closes of 0.6.2 and earlier.

use std::ops::Range;

use rusqlite::{Connection, OptionalExtension};
use tallyfern_wire::invoice::Invoice;

use super::{Store, at};
use crate::phone::{Error, Intent, Problem, TransferStatus};

/// Its name and `event` are as earlier releases have left them.
pub const SCHEMA: &str = "
    CREATE TABLE unreported (
        place INTEGER PRIMARY KEY,
        intent BLOB NOT NULL UNIQUE,
        order_id INTEGER NOT NULL UNIQUE,
        event INTEGER
    ) STRICT;";
/// Beyond it the oldest are forgotten.
const MAX_NOTED: u32 = 100_000;
/// Where 0.6.2 and earlier drew an id for an order that had none.
const DRAWN_IDS: Range<u64> = 100_000_000_000..1_000_000_000_000;

impl Store {
    /// Keyed, as the file does not show whom it pays.
    fn digest(&self, intent: &Intent) -> [u8; 32] {
        self.seed.derive("order intent", &[&intent.encode()]).0
    }

    pub(in crate::phone) fn noted(&self, intent: &Intent) -> Result<Option<u64>, Error> {
        // An index has no checksum, and an order that it hid would be made again.
        let query = "SELECT order_id FROM unreported NOT INDEXED WHERE intent = ?";
        let row = self.connection.query_row(query, [self.digest(intent)], |row| row.get(0));
        at(&self.path, || Ok(row.optional()?))
    }

    pub(in crate::phone) fn note(&self, intent: &Intent, id: u64) -> Result<(), Error> {
        self.transact(|writing| self.put_note(writing.connection(), intent, id))
    }

    pub(super) fn put_note(&self, to: &Connection, what: &Intent, id: u64) -> Result<(), Problem> {
        let insert = "INSERT OR REPLACE INTO unreported (intent, order_id) VALUES (?, ?)";
        to.execute(insert, (self.digest(what), id))?;
        let trim = "DELETE FROM unreported WHERE place <= last_insert_rowid() - ?";
        Ok(to.execute(trim, [MAX_NOTED]).map(drop)?)
    }

    /// For a file of 0.6.2 or earlier, which forgot an order's terms once it had reported the order.
    pub(super) fn note_drawn_orders(&self) -> Result<(), Problem> {
        self.note_drawn_in("payments", |number| {
            let entry = self.entries("WHERE number = ?", [number]).ok()?.pop()?;
            let sent = entry.payment.outgoing().filter(|it| !it.has_failed())?;
            Some(Intent::pay(&Invoice::unsigned(sent.payee?), sent.price(), &sent.memo))
        })?;
        self.note_drawn_in("transfers", |number| {
            let (_, made) = self.transfers("WHERE number = ?", [number]).ok()?.pop()?;
            let intent = Intent::withdraw(made.amount.unsigned_abs(), made.address()?);
            (made.status != TransferStatus::Cancelled).then_some(intent)
        })
    }

    /// `terms_of` gives none for a line that has failed, or is damaged: that must not stop the upgrade.
    fn note_drawn_in(
        &self,
        table: &str,
        terms_of: impl Fn(u64) -> Option<Intent>,
    ) -> Result<(), Problem> {
        let mut newest = self.connection.prepare(&format!(
            "SELECT number, order_id FROM {table} NOT INDEXED
            WHERE order_id >= ? AND order_id < ? ORDER BY number DESC LIMIT ?"
        ))?;
        let mut insert = (self.connection)
            .prepare("INSERT OR IGNORE INTO unreported (intent, order_id) VALUES (?, ?)")?;
        let bounds = (DRAWN_IDS.start, DRAWN_IDS.end, MAX_NOTED / 4);
        for row in newest.query_map(bounds, |row| <(u64, u64)>::try_from(row))? {
            let (number, id) = row?;
            terms_of(number).map(|it| insert.execute((self.digest(&it), id))).transpose()?;
        }
        Ok(())
    }

    pub(in crate::phone) fn forget_note(&self, id: u64) -> Result<(), Error> {
        let delete = "DELETE FROM unreported WHERE order_id = ?";
        self.transact(|writing| Ok(writing.connection().execute(delete, [id]).map(drop)?))
    }
}
