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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::events::{EventKind, Subject};
    use crate::office::tests::office;

    #[test]
    fn forgetting_leaves_no_gap_though_the_clock_was_set_back() {
        let (office, _folder) = office();
        for unix_ms in [10, 20, 90, 30, 95] {
            let (time, kind) = (Time::from_unix_ms(unix_ms), EventKind::Opened);
            let event = Event { number: 0, time, kind, subject: Subject::default() };
            office.add_event(&unix_ms.to_be_bytes(), &event).unwrap();
        }
        office.forget_events_before(Time::from_unix_ms(50)).unwrap();
        let kept: Vec<_> = office.events(0, 9).unwrap().iter().map(|it| it.number).collect();
        assert_eq!((kept, office.last_event().unwrap()), (vec![3, 4, 5], 5));
    }
}
