//! The states that the book has been in, so that it knows a checkpoint as its own, and who holds those.

use std::collections::BTreeSet;

use rusqlite::{Connection, OptionalExtension, TransactionBehavior};
use tallyfern_wire::RelayId;
use tallyfern_wire::checkpoint::Checkpoint;
use tallyfern_wire::crypto::SignKey;

use crate::{Book, BookError};

/// A book takes no change before the relays vouch for it, so none that is old gets this far ahead.
const KEPT: u64 = 100_000;

/// In the transaction that has raised the count.
pub(crate) fn note_change(book: &Connection) -> Result<(), BookError> {
    let note = "REPLACE INTO history SELECT count, randomblob(16) FROM changes";
    book.prepare_cached(note)?.execute([])?;
    let forget = "DELETE FROM history WHERE count < (SELECT count - ? FROM changes)";
    Ok(book.prepare_cached(forget)?.execute([KEPT]).map(drop)?)
}

impl Book {
    pub(crate) fn change_count(&self) -> Result<u64, BookError> {
        let mut query = self.connection.prepare_cached("SELECT count FROM changes")?;
        Ok(query.query_row([], |row| row.get(0))?)
    }

    pub(crate) fn checkpoints_count(&self) -> Result<u64, BookError> {
        let mut query = self.connection.prepare_cached("SELECT max(count) FROM history")?;
        Ok(query.query_row([], |row| row.get(0))?)
    }

    /// The relays of which most have held its latest checkpoint. It is empty before the first.
    pub(crate) fn witnesses(&self) -> rusqlite::Result<BTreeSet<RelayId>> {
        let mut query = self.connection.prepare("SELECT relay FROM witnesses")?;
        query.query_map([], |row| row.get(0).map(RelayId))?.collect()
    }

    pub(crate) fn set_witnesses(&mut self, relays: &BTreeSet<RelayId>) -> rusqlite::Result<()> {
        let book = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        book.execute("DELETE FROM witnesses", [])?;
        for relay in relays {
            book.execute("INSERT INTO witnesses VALUES (?)", [relay.0])?;
        }
        book.commit()
    }

    pub(crate) fn checkpoint(&self, key: &SignKey) -> Result<Checkpoint, BookError> {
        let query = "SELECT count, nonce FROM history ORDER BY count DESC LIMIT 1";
        let (count, nonce) =
            self.connection.prepare_cached(query)?.query_row([], |row| row.try_into())?;
        Ok(Checkpoint::new(key, count, nonce))
    }

    /// Whether the book has every change up to that.
    pub(crate) fn has_passed(&self, checkpoint: &Checkpoint) -> Result<bool, BookError> {
        let mut query =
            self.connection.prepare_cached("SELECT nonce FROM history WHERE count = ?")?;
        Ok(
            match query
                .query_row([checkpoint.count()], |row| row.get::<_, [u8; 16]>(0))
                .optional()?
            {
                Some(nonce) => checkpoint.nonce() == nonce,
                None => checkpoint.count().saturating_add(KEPT) < self.change_count()?,
            },
        )
    }
}
