//! Dating the history's lines, and keeping their revisions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rusqlite::{OptionalExtension, params};
use tallyfern_wire::Amount;
use tallyfern_wire::upgrade::{Format, Layout};

use super::history::page_end;
use super::sealing::Place;
use super::sums::Later;
use super::tally::Writing;
use super::{HistoryLine, Store, at};
use crate::parts::diary::entry::is_told;
use crate::phone::{Error, Problem, Transfer, TransferStatus};
use crate::records::calendar::EARLIEST_TRUE_MS;
use crate::records::revision::{Revision, Worth};
use crate::{Direction, Payment, Turn};

pub const SCHEMA: &str = "
    CREATE TABLE revisions (
        place INTEGER PRIMARY KEY,
        number INTEGER NOT NULL,
        revised_ms INTEGER NOT NULL,
        body BLOB NOT NULL
    ) STRICT;
    CREATE INDEX payments_by_time ON payments (created_ms);";
const REVISION: Format = Format::new(&[(1, Layout::Of080), (2, Layout::Current)]);
const REVISED_SINCE: &str = "number IN (SELECT number FROM revisions WHERE revised_ms >= ?1)";
pub(super) const LINES_TIME: &str = "SELECT created_ms FROM payments WHERE number = ?1
    UNION ALL SELECT created_ms FROM transfers WHERE number = ?1";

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
pub(crate) struct Career {
    /// `None` for a correction that has since come to nothing.
    pub line: Option<HistoryLine>,
    pub worths: Vec<(u64, Worth)>,
}

impl Career {
    /// Fills in the latest worth. The first of a row counts from `created_ms`, and a line that has
    /// come to nothing gets a new row if it comes back.
    fn set_worth(&mut self, created_ms: u64, worth: Worth) {
        let since_ms = self.worths.pop_if(|it| it.0 >= created_ms).map_or(created_ms, |it| it.0);
        self.worths.push((since_ms, worth));
    }
}

/// When what a turn stores counts as having happened. A date before the last line's would change
/// the balance of every day since.
pub(super) struct Dates {
    last_ms: u64,
    now_ms: u64,
}

impl Dates {
    pub fn read(store: &Store, date_ms: u64) -> Result<Self, Problem> {
        let last_ms = store.setbacks()?.last_time(&store.connection)?;
        Ok(Self { last_ms, now_ms: date_ms.max(last_ms) })
    }

    /// For a line that has no row yet.
    pub fn began_ms(&self, turn: &Turn, number: u64) -> u64 {
        match turn.recalled_ms.get(&number) {
            Some(&at_ms) if at_ms < EARLIEST_TRUE_MS => at_ms.max(self.last_ms),
            recalled => recalled.copied().unwrap_or(self.now_ms),
        }
    }
}

/// Call it before the line's row is written. `began_ms` is for a line that has none yet.
pub(super) fn put(writing: &Writing, revision: &Revision, began_ms: u64) -> Result<(), Problem> {
    let (&Revision { number, revised_ms, ref old }, connection) = (revision, writing.connection());
    let stored = connection.prepare_cached(LINES_TIME)?.query_row([number], |row| row.get(0));
    let created_ms: u64 = stored.optional()?.unwrap_or(began_ms);
    let body = REVISION.encode(&(created_ms, old));
    let row = params![number, revised_ms, writing.cipher().seal(Place::Revision(number), &body)];
    connection.prepare_cached("INSERT INTO revisions VALUES (NULL, ?, ?, ?)")?.execute(row)?;
    Ok(())
}

impl Store {
    /// Call it before `turn` is written. It adds the revisions that the turn makes, and gives those
    /// that the diary needs.
    pub(in crate::phone) fn revise(
        &self,
        turn: &mut Turn,
        transfers: &[Transfer],
        date_ms: u64,
    ) -> Result<Vec<Revision>, Error> {
        if turn.payments.is_empty() && transfers.is_empty() && turn.revisions.is_empty() {
            return Ok(Vec::new());
        }
        at(&self.path, || {
            let revised_ms = Dates::read(self, date_ms)?.now_ms;
            let payments = turn.payments.iter().filter(|it| !it.is_unspent_note());
            let stored = |it: &Payment| match turn.revised_afresh.contains(&it.number) {
                true => Ok(None),
                false => self.payments_worth(it),
            };
            let payments = payments.map(|it| (it.number, stored(it), it.into(), true));
            let stored = |it: &Transfer| match turn.revised_afresh.contains(&it.number) {
                true => Ok(None),
                false => self.transfers_worth(it),
            };
            // A sum brought forward is what no line explains yet, so its earlier worths were never true.
            let transfers = transfers
                .iter()
                .filter(|it| it.status != TransferStatus::BroughtForward)
                .map(|it| (it.number, stored(it), it.into(), is_told(it)));
            let (mut written, mut told) = (BTreeMap::<u64, Worth>::new(), Vec::new());
            for (number, stored, new, is_told) in payments.chain(transfers) {
                // The diary dates a new line by `date_ms`, and must hear that it counts from later.
                let is_put_off =
                    revised_ms / 1000 > date_ms / 1000 && !turn.recalled_ms.contains_key(&number);
                let old =
                    written.insert(number, new).or(stored?).or(is_put_off.then(Worth::default));
                let new = &written[&number];
                if let Some(old) = old.filter(|it| (it.change, it.fee) != (new.change, new.fee)) {
                    let revision = Revision { number, revised_ms, old };
                    told.extend(is_told.then(|| revision.clone()));
                    turn.revisions.push(revision);
                }
            }
            // A line from the diary is dropped if the history has it already.
            turn.revisions.retain(|it| written.contains_key(&it.number));
            Ok(told)
        })
    }

    fn payments_worth(&self, &Payment { number, .. }: &Payment) -> Result<Option<Worth>, Problem> {
        let body = self.body("payments", number, Place::Payment(number))?;
        Ok(body.and_then(|it| Payment::decode(&it).ok()).as_ref().map(Worth::from))
    }

    fn transfers_worth(
        &self,
        &Transfer { number, .. }: &Transfer,
    ) -> Result<Option<Worth>, Problem> {
        let body = self.body("transfers", number, Place::Transfer(number))?;
        Ok(body.and_then(|it| Transfer::decode(&it).ok()).as_ref().map(Worth::from))
    }

    /// `None` for a damaged row too, which must not stop every write.
    fn body(&self, table: &str, number: u64, place: Place) -> Result<Option<Vec<u8>>, Problem> {
        let mut query = self
            .connection
            .prepare_cached(&format!("SELECT body FROM {table} WHERE number = ?"))?;
        let stored: Option<Vec<u8>> = query.query_row([number], |row| row.get(0)).optional()?;
        Ok(stored.and_then(|it| self.cipher.open(place, &it).ok()))
    }

    /// The wallet's total, and by number each line that has begun or changed from the period's start
    /// on. Lines that began after its end may only be summed up.
    pub(in crate::phone) fn careers_since(
        &self,
        period_ms: Range<u64>,
    ) -> Result<(Amount, BTreeMap<u64, Career>, Later), Error> {
        at(&self.path, || {
            let _one_moment = self.connection.unchecked_transaction()?;
            let setbacks = self.setbacks()?;
            let (from, mut all) =
                ([page_end(Some(period_ms.start))], BTreeMap::<u64, Career>::new());
            let query = "SELECT place, number, revised_ms, body FROM revisions";
            let mut query = self
                .connection
                .prepare(&format!("{query} WHERE {REVISED_SINCE} ORDER BY place"))?;
            for row in query.query_map(from, |row| <(u64, u64, u64, Vec<u8>)>::try_from(row))? {
                let (place, number, revised_ms, stored) = row?;
                let revised_ms = setbacks.revisions_time(place, revised_ms);
                let body = self.cipher.open(Place::Revision(number), &stored)?;
                let (created_ms, old) = REVISION.decode(&body)?;
                let career = all.entry(number).or_default();
                career.set_worth(setbacks.lines_time(number, created_ms), old);
                // A clock that has gone back must not put a change before what it changes.
                let since_ms = career.worths.iter().map(|it| it.0).fold(revised_ms, u64::max);
                career.worths.push((since_ms, Worth::default()));
            }
            let filter = format!("WHERE created_ms >= ?1 OR {REVISED_SINCE}");
            let (mut payments, mut later) = self.payments_since(&period_ms, &setbacks)?;
            let revised = self.entries(&format!("WHERE {REVISED_SINCE}"), from)?;
            revised.iter().for_each(|it| later.take_out(it));
            let is_revised = BTreeSet::from_iter(revised.iter().map(|it| it.payment.number));
            payments.retain(|it| !is_revised.contains(&it.payment.number));
            payments.extend(revised);
            self.show(&mut payments)?;
            let payments = payments.into_iter().map(HistoryLine::Payment);
            let transfer = |(created_ms, transfer)| HistoryLine::Transfer { created_ms, transfer };
            for line in payments.chain(self.transfers(&filter, from)?.into_iter().map(transfer)) {
                let career = all.entry(line.number()).or_default();
                let (created_ms, worth) = match &line {
                    HistoryLine::Payment(it) => (it.created_ms, (&it.payment).into()),
                    HistoryLine::Transfer { created_ms, transfer } => {
                        (*created_ms, transfer.into())
                    }
                };
                career.set_worth(setbacks.lines_time(line.number(), created_ms), worth);
                career.line = Some(line);
            }
            Ok((self.read_wallet()?.holdings().total(), all, later))
        })
    }
}
