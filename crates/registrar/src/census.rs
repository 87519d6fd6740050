//! Which relays have named all their members, and the customers of those that never will.

use rusqlite::{Connection, OptionalExtension, params};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::{RelayId, Tag};

/// A relay has a row once it has finished any census. `done_under` is as in its question.
pub(crate) fn note(
    book: &Connection,
    relay: RelayId,
    done_under: Option<u32>,
) -> rusqlite::Result<()> {
    let change = match done_under {
        None => "UPDATE censuses SET done_under = ?2 WHERE relay = ?1 AND done_under IS NOT ?2",
        Some(_) => {
            "INSERT INTO censuses VALUES (?1, ?2)
            ON CONFLICT DO UPDATE SET done_under = ?2 WHERE done_under IS NOT ?2"
        }
    };
    book.prepare_cached(change)?.execute(params![relay.0, done_under]).map(drop)
}

/// Whether each relay that has not ended has finished it, under a directory of at least this serial.
pub(crate) fn is_done(
    book: &Connection,
    directory: &Directory,
    serial: u32,
) -> rusqlite::Result<bool> {
    for relay in directory.relays.iter().filter(|it| !it.status.has_ended()) {
        if of(book, relay.id)?.flatten().is_none_or(|it| it < serial) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether this channel earns a pass. Each does so once, and only at a relay that has named nobody,
/// as any other has let its customers make channels since passes went on.
pub(crate) fn admit(book: &Connection, (relay, tag): (RelayId, Tag)) -> rusqlite::Result<bool> {
    let first = "INSERT OR IGNORE INTO shown_channels VALUES (?)";
    Ok(of(book, relay)?.is_none() && book.prepare_cached(first)?.execute([tag.0])? > 0)
}

fn of(book: &Connection, relay: RelayId) -> rusqlite::Result<Option<Option<u32>>> {
    let mut query = book.prepare_cached("SELECT done_under FROM censuses WHERE relay = ?")?;
    query.query_row([relay.0], |row| row.get(0)).optional()
}
