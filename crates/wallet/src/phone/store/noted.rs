//! Orders that came with no id, and whose id does not follow from their terms: the faucet's,
//! and the payments, withdrawals and unreported closes of 0.6.2 and earlier.

use rusqlite::{Connection, OptionalExtension};
use tallyfern_wire::codec;

use super::{Store, at};
use crate::phone::orders::OWN_IDS;
use crate::phone::{Error, Intent, Problem};

/// Its name and `event` are as earlier releases have left them.
pub const SCHEMA: &str = "
    CREATE TABLE unreported (
        place INTEGER PRIMARY KEY,
        intent BLOB NOT NULL UNIQUE,
        order_id INTEGER NOT NULL UNIQUE,
        event INTEGER
    ) STRICT;";
/// The part with the number of the first line that has not been read for a drawn id.
const READ_BEFORE: &str = "noted before";
const READ_BEFORE_VERSION: u8 = 1;
/// Reading so many lines again costs less than a write.
const MOST_READ_AGAIN: usize = 32;

impl Store {
    /// Keyed, as the file does not show whom it pays.
    fn digest(&self, intent: &Intent) -> [u8; 32] {
        self.seed.derive("order intent", &[&intent.encode()]).0
    }

    pub(in crate::phone) fn noted(&self, intent: &Intent) -> Result<Option<u64>, Error> {
        self.note_drawn_orders()?;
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
        Ok(to.execute(insert, (self.digest(what), id)).map(drop)?)
    }

    /// 0.6.2 forgot an order's terms once it had reported the order. Its lines can come in a file,
    /// an estate, a backup or a diary, so each look first reads those that have come since the last.
    fn note_drawn_orders(&self) -> Result<(), Error> {
        let from = self.optional_part(READ_BEFORE, READ_BEFORE_VERSION)?.unwrap_or(0);
        let [sent, made] =
            ["payments", "transfers"].map(|it| at(&self.path, || self.drawn(it, from)));
        let sent = sent?.into_iter().map(|(number, id)| (number, id, self.terms_paid(number)));
        let made = made?.into_iter().map(|(number, id)| (number, id, self.terms_withdrawn(number)));
        let lines = Vec::from_iter(sent.chain(made));
        if lines.len() < MOST_READ_AGAIN && lines.iter().all(|(.., terms)| terms.is_none()) {
            return Ok(());
        }
        self.transact(|writing| {
            let insert = "INSERT OR IGNORE INTO unreported (intent, order_id) VALUES (?, ?)";
            for (id, terms) in lines.iter().filter_map(|(_, id, it)| Some((id, it.as_ref()?))) {
                writing.connection().prepare_cached(insert)?.execute((self.digest(terms), id))?;
            }
            let before = lines.iter().map(|(number, ..)| number + 1).fold(from, u64::max);
            writing.put_part(READ_BEFORE, &codec::encode_versioned(READ_BEFORE_VERSION, &before))
        })
    }

    /// The number and id of each line `from` this one on whose id may be drawn, newest first.
    fn drawn(&self, table: &str, from: u64) -> Result<Vec<(u64, u64)>, Problem> {
        let mut newest = self.connection.prepare_cached(&format!(
            "SELECT number, order_id FROM {table} NOT INDEXED
            WHERE number >= ? AND order_id >= ? AND order_id < ? ORDER BY number DESC"
        ))?;
        let rows = newest.query_map((from, OWN_IDS.start, OWN_IDS.end), |row| row.try_into())?;
        Ok(rows.collect::<Result<_, _>>()?)
    }

    fn terms_paid(&self, number: u64) -> Option<Intent> {
        let entry = self.entries("WHERE number = ?", [number]).ok()?.pop()?;
        Intent::paid(entry.payment.outgoing()?)
    }

    fn terms_withdrawn(&self, number: u64) -> Option<Intent> {
        let (_, made) = self.transfers("WHERE number = ?", [number]).ok()?.pop()?;
        Intent::withdrawn(&made)
    }

    pub(in crate::phone) fn forget_note(&self, id: u64) -> Result<(), Error> {
        let delete = "DELETE FROM unreported WHERE order_id = ?";
        self.transact(|writing| Ok(writing.connection().execute(delete, [id]).map(drop)?))
    }
}
