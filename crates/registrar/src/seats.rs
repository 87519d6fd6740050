//! Which relays know each wallet, which of them is its home, and what each has yet to be told.
//!
//! A wallet pays only at its home. When another relay claims it, the old home says what the wallet has
//! used, and the new one waits for that. So no move starts a day afresh.

use rusqlite::{Connection, params};
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::pass::{Barrier, MAX_PASS_ENTRIES, Pass, PassEntry, Usage};
use tallyfern_wire::{PhoneId, RelayId, codec};

use crate::book::invalid;
use crate::{Book, BookError, passes};

/// Its relay lets the wallet pay.
const HOME: u8 = 0;
/// Its relay may still think so.
const LEAVING: u8 = 1;
const LEFT: u8 = 2;

pub(crate) struct Seat {
    pub relay: RelayId,
    stage: u8,
    usage: Usage,
    /// Its relay has yet to say that it has the latest entry.
    pub is_due: bool,
}

impl Seat {
    pub fn is_home(&self) -> bool {
        self.stage == HOME
    }
}

/// An entry that has been sent, by its seat's version then.
pub(crate) type Told = (PhoneId, i64);
pub(crate) type Answer = (PhoneId, Result<PassEntry, Barrier>);

impl Book {
    pub(crate) fn answer(
        &mut self,
        relay: RelayId,
        claims: &[PhoneId],
        earlier: &[(PhoneId, bool)],
    ) -> Result<Vec<Answer>, BookError> {
        self.change(|book| {
            for (holder, has_channel) in earlier {
                if passes::read(book, holder)?.is_none() {
                    passes::write(book, holder, Pass::default())?;
                }
                if of(book, holder)?.iter().all(|it| it.relay != relay) {
                    add(book, holder, relay)?;
                    has_channel.then(|| claim(book, holder, relay)).transpose()?;
                }
            }
            let mut answers = Vec::new();
            for &holder in claims {
                match passes::read(book, &holder)? {
                    None => answers.push((holder, Err(Barrier::NoPass))),
                    // Any other may need a channel to collect what is held for it.
                    Some(pass) if pass.is_suspended && of(book, &holder)?.is_empty() => {
                        answers.push((holder, Err(Barrier::Suspended)))
                    }
                    Some(_) => {
                        add(book, &holder, relay)?;
                        claim(book, &holder, relay)?;
                        answers.push((holder, Ok(entry(book, &holder, relay)?)));
                    }
                }
            }
            for &(holder, _) in earlier {
                answers.push((holder, Ok(entry(book, &holder, relay)?)));
            }
            Ok(answers)
        })
    }

    pub(crate) fn news_for(&self, relay: RelayId) -> Result<Vec<(Told, PassEntry)>, BookError> {
        let book = self.connection.unchecked_transaction()?;
        let query = "SELECT holder, version FROM seats INDEXED BY seats_due
            WHERE relay = ? AND is_due LIMIT ?";
        let mut query = book.prepare_cached(query)?;
        let told = |row: &rusqlite::Row| Ok((DhPublic(row.get(0)?), row.get(1)?));
        let with_entry = |told: rusqlite::Result<Told>| {
            let told = told?;
            Ok((told, entry(&book, &told.0, relay)?))
        };
        query.query_map(params![relay.0, MAX_PASS_ENTRIES], told)?.map(with_entry).collect()
    }

    /// A seat that has changed since it was told stays due.
    pub(crate) fn on_taken(
        &mut self,
        relay: RelayId,
        taken: impl Iterator<Item = (Told, Option<Usage>)>,
    ) -> Result<(), BookError> {
        self.change(|book| {
            for ((holder, version), usage) in taken {
                let done = "UPDATE seats SET is_due = 0 WHERE (holder, relay, version) = (?, ?, ?)";
                let is_latest =
                    book.prepare_cached(done)?.execute(params![holder.0, relay.0, version])? > 0;
                let Some(usage) = usage.filter(|_| is_latest) else { continue };
                let left = "UPDATE seats SET stage = ?3, usage = ?4
                WHERE (holder, relay) = (?1, ?2) AND stage != ?5 AND (stage, usage) != (?3, ?4)";
                let row = params![holder.0, relay.0, LEFT, codec::encode(&usage), HOME];
                if book.prepare_cached(left)?.execute(row)? > 0 {
                    let homes = of(book, &holder)?.into_iter().filter(Seat::is_home);
                    homes.into_iter().try_for_each(|it| mark(book, &holder, it.relay, HOME))?;
                }
            }
            Ok(())
        })
    }
}

pub(crate) fn of(book: &Connection, holder: &PhoneId) -> Result<Vec<Seat>, BookError> {
    let query = "SELECT relay, stage, usage, is_due FROM seats WHERE holder = ?";
    let mut query = book.prepare_cached(query)?;
    let seat = |row: rusqlite::Result<(u16, u8, Vec<u8>, bool)>| {
        let (relay, stage, usage, is_due) = row?;
        let usage = codec::decode(&usage).map_err(invalid)?;
        Ok(Seat { relay: RelayId(relay), stage, usage, is_due })
    };
    query.query_map([holder.0], |row| row.try_into())?.map(seat).collect()
}

/// For a pass that has changed.
pub(crate) fn mark_all(book: &Connection, holder: &PhoneId) -> Result<(), BookError> {
    of(book, holder)?.into_iter().try_for_each(|it| mark(book, holder, it.relay, it.stage))
}

fn mark(book: &Connection, holder: &PhoneId, relay: RelayId, stage: u8) -> Result<(), BookError> {
    let change = "UPDATE seats SET stage = ?, version = version + 1, is_due = 1
        WHERE (holder, relay) = (?, ?)";
    Ok(book.prepare_cached(change)?.execute(params![stage, holder.0, relay.0]).map(drop)?)
}

/// Unless it has one.
fn add(book: &Connection, holder: &PhoneId, relay: RelayId) -> Result<(), BookError> {
    let row = params![holder.0, relay.0, LEFT, codec::encode(&Usage::default())];
    let insert = "INSERT OR IGNORE INTO seats VALUES (?, ?, ?, ?, 0, 0)";
    Ok(book.prepare_cached(insert)?.execute(row).map(drop)?)
}

/// The claimant is told in the answer. If that is lost, it claims again or its census does.
fn claim(book: &Connection, holder: &PhoneId, relay: RelayId) -> Result<(), BookError> {
    for seat in of(book, holder)? {
        match seat.stage {
            HOME if seat.relay == relay => {}
            _ if seat.relay == relay => {
                let home = "UPDATE seats SET stage = ?, version = version + 1
                    WHERE (holder, relay) = (?, ?)";
                book.prepare_cached(home)?.execute(params![HOME, holder.0, relay.0])?;
            }
            HOME => mark(book, holder, seat.relay, LEAVING)?,
            // That channel may have closed since.
            LEFT if seat.usage.balance > 0 => mark(book, holder, seat.relay, LEFT)?,
            _ => {}
        }
    }
    Ok(())
}

fn entry(book: &Connection, holder: &PhoneId, relay: RelayId) -> Result<PassEntry, BookError> {
    let pass = passes::read(book, holder)?.ok_or(BookError::NoPass)?;
    let (own, others): (Vec<_>, Vec<_>) =
        of(book, holder)?.into_iter().partition(|it| it.relay == relay);
    let is_home = own.iter().any(Seat::is_home);
    let (mut awaited, mut elsewhere) = (Vec::new(), Usage::default());
    for seat in others.into_iter().filter(|_| is_home) {
        awaited.extend((seat.stage == LEAVING).then_some(seat.relay));
        elsewhere.spent.add_all(&seat.usage.spent);
        elsewhere.balance = elsewhere.balance.saturating_add(seat.usage.balance);
    }
    Ok(PassEntry { pass, is_home, awaited, elsewhere })
}
