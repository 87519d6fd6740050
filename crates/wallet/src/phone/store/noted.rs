//! Orders that came with no id, and whose id does not follow from their terms: the faucet's,
//! and the payments, withdrawals and unreported closes of 0.6.2 and earlier.

use rusqlite::{Connection, OptionalExtension};
use tallyfern_wire::codec;
use tallyfern_wire::crypto::digest;

use super::{Store, at};
use crate::phone::orders::OWN_IDS;
use crate::phone::{Error, Intent, Problem};
use crate::records::ids::{IdSet, OrderId};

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

fn tie(terms: [u8; 32], id: u64) -> u64 {
    let both = digest("faucet order", &[&terms, &id.to_le_bytes()]);
    u64::from_le_bytes(*both.first_chunk().expect("a digest is longer"))
}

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

    /// For the diary: the id of each noted order that has no line, and a digest that ties it to its terms.
    pub(in crate::phone) fn faucet_ids(&self) -> Result<IdSet, Error> {
        let query = "SELECT intent, order_id FROM unreported WHERE
            NOT EXISTS (SELECT * FROM payments WHERE order_id = unreported.order_id) AND
            NOT EXISTS (SELECT * FROM transfers WHERE order_id = unreported.order_id)";
        let rows: Vec<([u8; 32], u64)> = at(&self.path, || {
            let mut query = self.connection.prepare_cached(query)?;
            Ok(query.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?)
        })?;
        let ids = rows.into_iter().flat_map(|(terms, id)| [id, tie(terms, id)]);
        Ok(ids.map(OrderId::Batch).collect())
    }

    /// The one among a lost phone's [`Self::faucet_ids`] that has these terms.
    pub(in crate::phone) fn past_faucet_id(&self, intent: &Intent) -> Result<Option<u64>, Error> {
        let (past, terms) = (self.past_ids()?, self.digest(intent));
        let is_past = past.finder();
        let mut ids = past.between(OrderId::Batch(OWN_IDS.start), OrderId::Batch(OWN_IDS.end));
        Ok(ids.find(|&id| is_past(OrderId::Batch(tie(terms, id)))))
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
