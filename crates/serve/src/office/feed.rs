//! The events, numbered with no gap. The numbers outlast a restore of the wallet.

use rusqlite::OptionalExtension;

use super::{Office, signed};
use crate::events::Event;
use crate::{Refusal, Time};

/// `source` tells which of the wallet's events this is, so that none is taken in twice.
pub(super) const SCHEMA: &str = "
    CREATE TABLE feed (
        number INTEGER PRIMARY KEY AUTOINCREMENT,
        source BLOB NOT NULL UNIQUE,
        created_ms INTEGER NOT NULL,
        body BLOB NOT NULL
    ) STRICT;";

impl Office {
    pub(crate) fn has_event(&self, source: &[u8]) -> Result<bool, Refusal> {
        Ok(self
            .connection
            .prepare_cached("SELECT 1 FROM feed WHERE source = ?")?
            .exists([source])?)
    }

    pub(crate) fn add_event(&self, source: &[u8], event: &Event) -> Result<(), Refusal> {
        let insert = "INSERT INTO feed (source, created_ms, body) VALUES (?, ?, ?)";
        let row = (source, event.time.unix_ms(), self.seal(source, event));
        Ok(self.connection.prepare_cached(insert)?.execute(row).map(drop)?)
    }

    pub(crate) fn events(&self, after: u64, limit: u32) -> Result<Vec<Event>, Refusal> {
        let mut query = self.connection.prepare_cached(
            "SELECT number, source, body FROM feed WHERE number > ? ORDER BY number LIMIT ?",
        )?;
        let rows = query.query_and_then((signed(Some(after)), limit), |row| {
            let (number, source, body): (_, Vec<u8>, Vec<u8>) = row.try_into()?;
            Ok(Event { number, ..self.unseal(&source, &body)? })
        })?;
        rows.collect()
    }

    /// 0 before the first.
    pub(crate) fn last_event(&self) -> Result<u64, Refusal> {
        let query = "SELECT seq FROM sqlite_sequence WHERE name = 'feed'";
        let last = self.connection.prepare_cached(query)?.query_row([], |row| row.get(0));
        Ok(last.optional()?.unwrap_or(0))
    }

    /// Forgets the oldest events, up to the first one from `time` or later.
    pub(crate) fn forget_events_before(&self, time: Time) -> Result<(), Refusal> {
        let delete = "DELETE FROM feed WHERE number <
            (SELECT number FROM feed WHERE created_ms >= ? ORDER BY number LIMIT 1)";
        Ok(self.connection.execute(delete, [time.unix_ms()]).map(drop)?)
    }
}
