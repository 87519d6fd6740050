//! Events, kept from the step that caused them until the app has acknowledged them.

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use tallyfern_wire::upgrade::{self, Format, Layout};

use super::sealing::{Cipher, Place};
use super::{EventId, Store, at};
use crate::Event;
use crate::phone::{Error, Problem};

const EVENT: Format = Format::new(&[(1, Layout::Of062), (2, Layout::Of080), (3, Layout::Current)]);
/// `AUTOINCREMENT` never gives a number out twice. An event replaces the last one of its `topic`.
pub const SCHEMA: &str = "
    CREATE TABLE events (
        number INTEGER PRIMARY KEY AUTOINCREMENT,
        topic TEXT UNIQUE,
        created_ms INTEGER NOT NULL,
        body BLOB NOT NULL
    ) STRICT;";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeptEvent {
    /// From 1, and rising for the life of the file.
    pub number: u64,
    /// From the Unix epoch.
    pub created_ms: u64,
    /// It outlasts the file: a restored wallet that repeats the event gives it this id again.
    pub id: EventId,
    pub event: Event,
}

#[derive(Serialize, Deserialize)]
struct Body<E> {
    event: E,
    #[serde(with = "upgrade::added_since_0_8")]
    id: Option<EventId>,
}

/// The others change nothing that a user sees.
pub(super) fn is_kept(event: &Event) -> bool {
    !matches!(event, Event::TowerAck { .. } | Event::Spliced { fee: 0, .. })
}

/// A relay can cause these without end, so only the latest of each is kept.
fn topic(event: &Event) -> Option<&'static str> {
    match event {
        Event::Delayed(_) => Some("delayed"),
        Event::Trouble(_) => Some("trouble"),
        _ => None,
    }
}

pub(super) fn keep(
    connection: &Connection,
    cipher: &Cipher,
    event: &Event,
    id: Option<EventId>,
    now_ms: u64,
) -> Result<(), Problem> {
    let body = cipher.seal(Place::Event, &EVENT.encode(&Body { event, id }));
    let insert = "INSERT OR REPLACE INTO events (topic, created_ms, body) VALUES (?, ?, ?)";
    connection.prepare_cached(insert)?.execute((topic(event), now_ms, body))?;
    Ok(())
}

impl Store {
    /// Up to `limit` events that have not been acknowledged, oldest first.
    pub fn events(&self, limit: u32) -> Result<Vec<KeptEvent>, Error> {
        self.read_events(0, limit, |_| true)
    }

    /// As [`Self::events`], with none whose number is below `first`. Damaged ones are left out.
    pub fn events_from(&self, first: u64, limit: u32) -> Result<Vec<KeptEvent>, Error> {
        self.read_events(first, limit, |read| !matches!(read, Err(Problem::Damaged(_))))
    }

    fn read_events(
        &self,
        first: u64,
        limit: u32,
        counts: fn(&Result<KeptEvent, Problem>) -> bool,
    ) -> Result<Vec<KeptEvent>, Error> {
        at(&self.path, || {
            let query =
                "SELECT number, created_ms, body FROM events WHERE number >= ? ORDER BY number";
            let mut statement = self.connection.prepare_cached(query)?;
            let rows = statement.query_and_then([first], |row| {
                let (number, created_ms, stored): (_, _, Vec<u8>) = row.try_into()?;
                let body = self.cipher.open(Place::Event, &stored)?;
                let Body { event, id } = EVENT.decode(&body)?;
                let id = id.unwrap_or_else(|| self.id_of_unnamed(number, created_ms));
                Ok(KeptEvent { number, created_ms, id, event })
            })?;
            rows.filter(counts).take(limit as usize).collect()
        })
    }

    pub(super) fn last_event(&self) -> Result<u64, Problem> {
        let query = "SELECT coalesce(max(seq), 0) FROM sqlite_sequence WHERE name = 'events'";
        Ok(self.connection.query_row(query, [], |row| row.get(0))?)
    }

    /// Forgets the event with this number, and all before it. Safe to repeat.
    pub fn acknowledge(&self, number: u64) -> Result<(), Error> {
        if number > at(&self.path, || self.last_event())? {
            return Err(Error::UnknownEvent(number));
        }
        let delete = "DELETE FROM events WHERE number <= ?";
        at(&self.path, || Ok(self.connection.execute(delete, [number]).map(drop)?))
    }
}
