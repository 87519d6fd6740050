//! Orders that came with no id, and whose id does not follow from their terms: the faucet's,
//! and the payments, withdrawals and unreported closes of 0.6.2 and earlier.

use rusqlite::{Connection, OptionalExtension};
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

fn tie(terms: [u8; 32], id: u64) -> u64 {
    let both = digest("faucet order", &[&terms, &id.to_le_bytes()]);
    u64::from_le_bytes(*both.first_chunk().expect("a digest is longer"))
}

impl Store {
    /// Keyed, as the file does not show whom it pays.
    pub(super) fn digest(&self, intent: &Intent) -> [u8; 32] {
        self.seed.derive("order intent", &[&intent.encode()]).0
    }

    pub(in crate::phone) fn noted(&self, intent: &Intent) -> Result<Option<u64>, Error> {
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

    pub(in crate::phone) fn forget_note(&self, id: u64) -> Result<(), Error> {
        let delete = "DELETE FROM unreported WHERE order_id = ?";
        self.transact(|writing| Ok(writing.connection().execute(delete, [id]).map(drop)?))
    }
}
