//! What a line of the history was worth before it changed, so that a past day's statement stays as it was.

use std::collections::BTreeMap;

use rusqlite::{OptionalExtension, params};
use serde::{Deserialize, Serialize};
use tallyfern_wire::{Amount, codec};

use super::history::page_end;
use super::sealing::Place;
use super::tally::Writing;
use super::{HistoryLine, Store, at};
use crate::phone::{Error, Problem, Transfer};
use crate::{Direction, Payment};

pub const SCHEMA: &str = "
    CREATE TABLE revisions (
        place INTEGER PRIMARY KEY,
        number INTEGER NOT NULL,
        revised_ms INTEGER NOT NULL,
        body BLOB NOT NULL
    ) STRICT;
    CREATE INDEX payments_by_time ON payments (created_ms);";
const REVISION_VERSION: u8 = 1;
const REVISED_SINCE: &str = "number IN (SELECT number FROM revisions WHERE revised_ms >= ?1)";
/// The start of 2025. A clock that shows less has been reset, as by a flat battery.
const EARLIEST_TRUE_MS: u64 = 1_735_689_600_000;
const LAST_LINES_TIME: &str = "SELECT max(
    coalesce((SELECT created_ms FROM payments ORDER BY number DESC LIMIT 1), 0),
    coalesce((SELECT created_ms FROM transfers ORDER BY number DESC LIMIT 1), 0),
    coalesce((SELECT revised_ms FROM revisions ORDER BY place DESC LIMIT 1), 0))";

/// How a line stood at one time. The default is for a time when the history did not show it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Worth {
    pub status: String,
    pub change: i64,
    /// The part of that which is a fee.
    pub fee: Amount,
}

impl Worth {
    pub fn is_shown(&self) -> bool {
        !self.status.is_empty()
    }
}

impl From<&Payment> for Worth {
    fn from(payment: &Payment) -> Self {
        if payment.is_unspent_note() {
            return Self::default();
        }
        let fee = match &payment.direction {
            Direction::Outgoing(sent) if payment.change() != 0 => sent.fee,
            _ => 0,
        };
        Self { status: payment.status().name(), change: payment.change(), fee }
    }
}

impl From<&Transfer> for Worth {
    fn from(transfer: &Transfer) -> Self {
        Self { status: transfer.status.name(), change: transfer.change(), fee: transfer.fee }
    }
}

/// A line, and each worth that it has had, with the Unix time from which it had that.
#[derive(Default)]
pub struct Career {
    /// `None` for a correction that has since come to nothing.
    pub line: Option<HistoryLine>,
    pub worths: Vec<(u64, Worth)>,
}

impl Career {
    /// Fills in the latest worth. If it is the first, it counts from `created_ms`.
    fn set_worth(&mut self, created_ms: u64, worth: Worth) {
        let since_ms = self.worths.pop().map_or(created_ms, |it| it.0);
        self.worths.push((since_ms, worth));
    }
}

/// Gives the date for what happened at a clock's reading. Under a clock that was reset, that is the
/// date of the last line, as an earlier one would change the balance of every day since.
pub(super) fn dating(writing: &Writing) -> Result<impl Fn(u64) -> u64 + use<>, Problem> {
    let last_ms: u64 =
        writing.connection().prepare_cached(LAST_LINES_TIME)?.query_row([], |row| row.get(0))?;
    Ok(move |at_ms: u64| if at_ms < EARLIEST_TRUE_MS { at_ms.max(last_ms) } else { at_ms })
}

/// Call it before the row is written.
pub(super) fn note_payment(writing: &Writing, new: &Payment, now_ms: u64) -> Result<(), Problem> {
    let read = |body: &[u8]| Some(Worth::from(&Payment::decode(body).ok()?));
    note(writing, ("payments", Place::Payment, new.number), read, (new.into(), now_ms))
}

/// Likewise.
pub(super) fn note_transfer(writing: &Writing, new: &Transfer, now_ms: u64) -> Result<(), Problem> {
    let read = |body: &[u8]| Some(Worth::from(&Transfer::decode(body).ok()?));
    note(writing, ("transfers", Place::Transfer, new.number), read, (new.into(), now_ms))
}

fn note(
    writing: &Writing,
    (table, place, number): (&str, fn(u64) -> Place<'static>, u64),
    read: impl Fn(&[u8]) -> Option<Worth>,
    (new, now_ms): (Worth, u64),
) -> Result<(), Problem> {
    let (connection, cipher) = (writing.connection(), writing.cipher());
    let mut query = connection
        .prepare_cached(&format!("SELECT created_ms, body FROM {table} WHERE number = ?"))?;
    let row = query.query_row([number], |row| <(u64, Vec<u8>)>::try_from(row)).optional()?;
    let Some((created_ms, stored)) = row else { return Ok(()) };
    // A damaged row must not stop every write.
    let old = cipher.open(place(number), &stored).ok().and_then(|body| read(&body));
    if let Some(old) = old.filter(|it| (it.change, it.fee) != (new.change, new.fee)) {
        let body = codec::encode_versioned(REVISION_VERSION, &(created_ms, old));
        let row = params![number, now_ms, cipher.seal(Place::Revision(number), &body)];
        connection.prepare_cached("INSERT INTO revisions VALUES (NULL, ?, ?, ?)")?.execute(row)?;
    }
    Ok(())
}

impl Store {
    /// The wallet's total, and by number each line that has begun or changed from that Unix time on.
    pub(in crate::phone) fn careers_since(
        &self,
        from_ms: u64,
    ) -> Result<(Amount, BTreeMap<u64, Career>), Error> {
        at(&self.path, || {
            let _one_moment = self.connection.unchecked_transaction()?;
            let (from, mut all) = ([page_end(Some(from_ms))], BTreeMap::<u64, Career>::new());
            let query = "SELECT number, revised_ms, body FROM revisions";
            let mut query = self
                .connection
                .prepare(&format!("{query} WHERE {REVISED_SINCE} ORDER BY place"))?;
            for row in query.query_map(from, |row| <(u64, u64, Vec<u8>)>::try_from(row))? {
                let (number, revised_ms, stored) = row?;
                let body = self.cipher.open(Place::Revision(number), &stored)?;
                let (created_ms, old) = codec::decode_versioned(REVISION_VERSION, &body)?;
                let career = all.entry(number).or_default();
                career.set_worth(created_ms, old);
                // A clock that has gone back must not put a change before what it changes.
                let since_ms = career.worths.iter().map(|it| it.0).fold(revised_ms, u64::max);
                career.worths.push((since_ms, Worth::default()));
            }
            let filter = format!("WHERE created_ms >= ?1 OR {REVISED_SINCE}");
            let payments = self.entries(&filter, from)?.into_iter().map(HistoryLine::Payment);
            let transfer = |(created_ms, transfer)| HistoryLine::Transfer { created_ms, transfer };
            for line in payments.chain(self.transfers(&filter, from)?.into_iter().map(transfer)) {
                let career = all.entry(line.number()).or_default();
                match &line {
                    HistoryLine::Payment(it) => {
                        career.set_worth(it.created_ms, (&it.payment).into())
                    }
                    HistoryLine::Transfer { created_ms, transfer } => {
                        career.set_worth(*created_ms, transfer.into())
                    }
                }
                career.line = Some(line);
            }
            Ok((self.read_wallet()?.holdings().total(), all))
        })
    }
}
