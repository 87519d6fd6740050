//! The events. A number follows from its event's time, so an office that is new, or that comes from a
//! backup, gives out none that a consumer has had for another event.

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

/// The least for an event of this time. It stays exact in any JSON reader, however wrong the clock is.
fn number_at(time: Time) -> u64 {
    (time.unix_ms() * 1000).min(1 << 52)
}

impl Office {
    pub(crate) fn has_event(&self, source: &[u8]) -> Result<bool, Refusal> {
        Ok(self
            .connection
            .prepare_cached("SELECT 1 FROM feed WHERE source = ?")?
            .exists([source])?)
    }

    /// It gets at least the number that it has.
    pub(crate) fn add_event(&self, source: &[u8], event: &Event) -> Result<(), Refusal> {
        let insert = "INSERT INTO feed VALUES (?, ?, ?, ?)";
        let number = number_at(event.time).max(event.number).max(self.last_event()? + 1);
        let row = (number, source, event.time.unix_ms(), self.seal(source, event));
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

    pub(crate) fn count_events(&self, after: u64) -> Result<u64, Refusal> {
        let query = "SELECT count(*) FROM feed WHERE number > ?";
        Ok(self.connection.query_row(query, [after], |row| row.get(0))?)
    }

    /// 0 before the first.
    pub(crate) fn last_event(&self) -> Result<u64, Refusal> {
        let query = "SELECT seq FROM sqlite_sequence WHERE name = 'feed'";
        let last = self.connection.prepare_cached(query)?.query_row([], |row| row.get(0));
        Ok(last.optional()?.unwrap_or(0))
    }

    /// No event so far has had a higher number, in this office or in one that was lost.
    pub(crate) fn highest_number(&self, now: Time) -> Result<u64, Refusal> {
        Ok(self.last_event()?.max(number_at(now)))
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
    fn numbers_rise_and_only_the_oldest_go_though_the_clock_was_set_back() {
        let (office, _folder) = office();
        for unix_ms in [10, 20, 90, 30, 95] {
            let (time, kind) = (Time::from_unix_ms(unix_ms), EventKind::Opened);
            let event =
                Event { number: 0, event_id: None, time, kind, subject: Subject::default() };
            office.add_event(&unix_ms.to_be_bytes(), &event).unwrap();
        }
        office.forget_events_before(Time::from_unix_ms(50)).unwrap();
        let kept: Vec<_> = office.events(0, 9).unwrap().iter().map(|it| it.number).collect();
        assert_eq!((kept, office.last_event().unwrap()), (vec![90_000, 90_001, 95_000], 95_000));
    }
}
