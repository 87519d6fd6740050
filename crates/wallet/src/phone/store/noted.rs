//! Orders that came with no id, and whose id does not follow from their terms: the faucet's,
//! and the closes, payments and withdrawals that 0.6.2 and earlier had not reported.

use rusqlite::{Connection, OptionalExtension};

use super::{Store, at};
use crate::phone::{Error, Intent, Problem};

/// Its name and `event` are as earlier releases have left them.
pub const SCHEMA: &str = "
    CREATE TABLE unreported (
        place INTEGER PRIMARY KEY,
        intent BLOB NOT NULL UNIQUE,
        order_id INTEGER NOT NULL UNIQUE,
        event INTEGER
    ) STRICT;";
/// Beyond it the oldest are forgotten. Only the faucet's can be so many.
const MAX_NOTED: u32 = 100_000;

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

    pub(in crate::phone) fn forget_note(&self, id: u64) -> Result<(), Error> {
        let delete = "DELETE FROM unreported WHERE order_id = ?";
        self.transact(|writing| Ok(writing.connection().execute(delete, [id]).map(drop)?))
    }
}
