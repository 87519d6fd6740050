//! Which relays know each wallet, which of them is its home, and what each has yet to be told.
//!
//! A wallet pays only at its home. When another relay claims it, the old home reports what the wallet has
//! used, and the new one waits for that. So no move starts a day afresh.

use rusqlite::{Connection, OptionalExtension, params};
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::pass::{
    Barrier, Claim, Leeway, MAX_PASS_ENTRIES, Pass, PassEntry, Report, Usage,
};
use tallyfern_wire::{Height, PhoneId, RelayId, codec};

use crate::book::invalid;
use crate::{Book, BookError, census, passes};

/// Its relay lets the wallet pay.
const HOME: u8 = 0;
/// Its relay may still think so.
const LEAVING: u8 = 1;
const LEFT: u8 = 2;

#[derive(Clone, PartialEq)]
pub(crate) struct Seat {
    pub relay: RelayId,
    stage: u8,
    usage: Usage,
    /// Of its relay's latest claim.
    rank: i64,
    /// Its relay has yet to say that it has the latest entry.
    is_due: bool,
}

impl Seat {
    fn new(relay: RelayId, stage: u8) -> Self {
        Self { relay, stage, usage: Usage::default(), rank: 0, is_due: false }
    }

    pub fn is_home(&self) -> bool {
        self.stage == HOME
    }

    /// Whether its relay may let the wallet pay by an earlier pass.
    pub fn is_behind(&self) -> bool {
        self.is_due && self.stage != LEFT
    }
}

/// Claims can arrive in any order, so their heights order them. Within a block, a channel comes after a request.
fn rank(height: Height, has_channel: bool) -> i64 {
    2 * i64::from(height) + i64::from(has_channel)
}

/// An entry that has been sent, by its seat's version then.
pub(crate) type Told = (PhoneId, i64);
pub(crate) type Answer = (PhoneId, Result<PassEntry, Barrier>);

impl Book {
    pub(crate) fn answer(
        &mut self,
        relay: RelayId,
        (claims, reports): (&[Claim], &[Report]),
        census_done_under: Option<u32>,
    ) -> Result<Vec<Answer>, BookError> {
        self.change(|book| {
            census::note(book, relay, census_done_under)?;
            reports.iter().try_for_each(|it| take_report(book, relay, it))?;
            let mut answers = Vec::new();
            for claim in claims {
                answers.push((
                    claim.wallet,
                    match take_claim(book, relay, claim)? {
                        Some(barrier) => Err(barrier),
                        None => Ok(entry(book, &claim.wallet, relay)?),
                    },
                ));
            }
            for &Report { wallet, .. } in reports {
                answers.push((wallet, Ok(entry(book, &wallet, relay)?)));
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
    pub(crate) fn on_taken(&mut self, relay: RelayId, taken: &[Told]) -> Result<(), BookError> {
        self.change(|book| {
            let done = "UPDATE seats SET is_due = 0 WHERE (holder, relay, version) = (?, ?, ?)";
            for (holder, version) in taken {
                book.prepare_cached(done)?.execute(params![holder.0, relay.0, version])?;
            }
            Ok(())
        })
    }
}

fn take_claim(
    book: &Connection,
    relay: RelayId,
    claim: &Claim,
) -> Result<Option<Barrier>, BookError> {
    let holder = &claim.wallet;
    match (passes::read(book, holder)?, claim.earlier) {
        (None, Some(channel)) if census::admit(book, channel)? => {
            passes::write(book, holder, Pass::default())?
        }
        (None, _) => return Ok(Some(Barrier::NoPass)),
        // Any other may need a channel to collect what is held for it.
        (Some(pass), None) if pass.is_suspended && of(book, holder)?.is_empty() => {
            return Ok(Some(Barrier::Suspended));
        }
        (Some(_), _) => {}
    }
    let rank = rank(claim.height, claim.has_channel);
    change_seat(book, holder, Seat::new(relay, LEFT), |seat, home| {
        seat.rank = seat.rank.max(rank);
        home.is_none_or(|it| it <= rank)
    })?;
    Ok(None)
}

fn take_report(book: &Connection, relay: RelayId, report: &Report) -> Result<(), BookError> {
    let holder = &report.wallet;
    if passes::read(book, holder)?.is_none() {
        passes::write(book, holder, Pass::default())?;
    }
    let known = leeway(book, holder)?;
    let is_later = |it: &&Leeway| {
        known.as_ref().is_none_or(|old| old.heard_at() <= it.heard_at() && old != *it)
    };
    if let Some(leeway) = report.leeway.as_ref().filter(is_later) {
        let row = params![holder.0, codec::encode(leeway)];
        book.prepare_cached("REPLACE INTO leeways VALUES (?, ?)")?.execute(row)?;
    }
    let rank = report.channel.map(|it| rank(it, true));
    change_seat(book, holder, Seat::new(relay, LEAVING), |seat, home| {
        seat.rank = seat.rank.max(rank.unwrap_or(0));
        if report.has_left && !seat.is_home() {
            (seat.stage, seat.usage) = (LEFT, report.usage.clone());
        }
        // With equal ranks, two relays would take the seat from each other for ever.
        rank.is_some() && home < rank
    })
}

/// `edit` gets the relay's seat, or else `new`, and the home's rank. It tells whether that seat is to be
/// the home. Its relay is told in the answer. If that is lost, it claims or reports again.
fn change_seat(
    book: &Connection,
    holder: &PhoneId,
    new: Seat,
    edit: impl FnOnce(&mut Seat, Option<i64>) -> bool,
) -> Result<(), BookError> {
    let seats = of(book, holder)?;
    let (old, home) =
        (seats.iter().find(|it| it.relay == new.relay), seats.iter().find(|it| it.is_home()));
    let mut seat = old.cloned().unwrap_or(new);
    if edit(&mut seat, home.map(|it| it.rank)) {
        // That balance would count again, if it left while its relay was down.
        (seat.stage, seat.usage.balance) = (HOME, 0);
    }
    if old == Some(&seat) {
        return Ok(());
    }
    let write = "INSERT INTO seats VALUES (?1, ?2, ?3, ?4, 0, 0, ?5)
        ON CONFLICT DO UPDATE SET stage = ?3, usage = ?4, rank = ?5, version = version + 1";
    let row = params![holder.0, seat.relay.0, seat.stage, codec::encode(&seat.usage), seat.rank];
    book.prepare_cached(write)?.execute(row)?;
    let other_home = home.filter(|it| it.relay != seat.relay);
    other_home.map_or(Ok(()), |it| {
        mark(book, holder, it.relay, if seat.is_home() { LEAVING } else { HOME })
    })
}

pub(crate) fn of(book: &Connection, holder: &PhoneId) -> Result<Vec<Seat>, BookError> {
    let query = "SELECT relay, stage, usage, rank, is_due FROM seats WHERE holder = ?";
    let mut query = book.prepare_cached(query)?;
    let seat = |row: rusqlite::Result<(u16, u8, Vec<u8>, i64, bool)>| {
        let (relay, stage, usage, rank, is_due) = row?;
        let usage = codec::decode(&usage).map_err(invalid)?;
        Ok(Seat { relay: RelayId(relay), stage, usage, rank, is_due })
    };
    query.query_map([holder.0], |row| row.try_into())?.map(seat).collect()
}

/// For a pass that has changed.
pub(crate) fn mark_all(book: &Connection, holder: &PhoneId) -> Result<(), BookError> {
    of(book, holder)?.into_iter().try_for_each(|it| mark(book, holder, it.relay, it.stage))
}

/// For a book that may lack changes.
pub(crate) fn forget_all(book: &Connection) -> rusqlite::Result<()> {
    book.execute_batch(
        "DELETE FROM seats; DELETE FROM leeways; UPDATE censuses SET done_under = NULL",
    )
}

fn mark(book: &Connection, holder: &PhoneId, relay: RelayId, stage: u8) -> Result<(), BookError> {
    let change = "UPDATE seats SET stage = ?, version = version + 1, is_due = 1
        WHERE (holder, relay) = (?, ?)";
    Ok(book.prepare_cached(change)?.execute(params![stage, holder.0, relay.0]).map(drop)?)
}

fn leeway(book: &Connection, holder: &PhoneId) -> Result<Option<Leeway>, BookError> {
    let mut query = book.prepare_cached("SELECT leeway FROM leeways WHERE holder = ?")?;
    let bytes: Option<Vec<u8>> = query.query_row([holder.0], |row| row.get(0)).optional()?;
    bytes.map(|it| codec::decode(&it).map_err(invalid)).transpose()
}

fn entry(book: &Connection, holder: &PhoneId, relay: RelayId) -> Result<PassEntry, BookError> {
    let pass = passes::read(book, holder)?.ok_or(BookError::NoPass)?;
    let (own, others): (Vec<_>, Vec<_>) =
        of(book, holder)?.into_iter().partition(|it| it.relay == relay);
    if !own.iter().any(Seat::is_home) {
        return Ok(PassEntry { pass, ..PassEntry::default() });
    }
    let awaited = Vec::from_iter(others.iter().filter(|it| it.stage == LEAVING).map(|it| it.relay));
    // A relay that has yet to report may have told her of a higher limit.
    let leeway = leeway(book, holder)?.filter(|_| awaited.is_empty());
    let elsewhere = others.into_iter().map(|it| (it.relay, it.usage)).collect();
    Ok(PassEntry { pass, is_home: true, awaited, elsewhere, leeway })
}
