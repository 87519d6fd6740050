//! The history: payments and transfers in one order, and the books behind the transfers.

use std::cmp::Reverse;

use rusqlite::{Params, Row, params};

use super::sealing::Place;
use super::tally::{Table, Writing};
use super::{Entry, Selection, Store, at};
use crate::phone::{Books, Error, Keystore, Problem, Transfer, TransferStatus};
use crate::{Direction, OutgoingStage, Turn};

pub const SCHEMA: &str = "
    CREATE TABLE transfers (
        number INTEGER PRIMARY KEY,
        order_id INTEGER UNIQUE,
        created_ms INTEGER NOT NULL,
        body BLOB NOT NULL
    ) STRICT;";
const PUT_TRANSFER: &str = "INSERT INTO transfers VALUES (?, ?, ?, ?)
    ON CONFLICT (number) DO UPDATE SET body = excluded.body";
const TRANSFERS: &str = "SELECT number, created_ms, body FROM transfers";
const ID_HOLDER: &str = "SELECT 1 FROM transfers WHERE order_id = ? AND number != ?";
const PAGE: &str = "WHERE number < ? ORDER BY number DESC";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HistoryLine {
    Payment(Entry),
    /// `created_ms` counts from the Unix epoch.
    Transfer {
        created_ms: u64,
        transfer: Transfer,
    },
}

impl HistoryLine {
    pub fn number(&self) -> u64 {
        match self {
            Self::Payment(entry) => entry.payment.number,
            Self::Transfer { transfer, .. } => transfer.number,
        }
    }

    pub fn payment_mut(&mut self) -> Option<&mut Entry> {
        if let Self::Payment(entry) = self { Some(entry) } else { None }
    }

    pub fn created_ms(&self) -> u64 {
        let (Self::Payment(Entry { created_ms, .. }) | Self::Transfer { created_ms, .. }) = self;
        *created_ms
    }

    /// Those of all lines add up to [`crate::phone::Holdings::total`].
    pub fn change(&self) -> i64 {
        match self {
            Self::Payment(entry) => entry.payment.change(),
            Self::Transfer { transfer, .. } => transfer.change(),
        }
    }
}

/// What a turn has done to the books.
#[derive(Default)]
pub struct Booked<'a> {
    /// `None` if they are unchanged.
    pub books: Option<&'a Books>,
    pub transfers: &'a [Transfer],
}

impl Booked<'_> {
    pub(super) fn put(
        &self,
        writing: &mut Writing,
        began_ms: impl Fn(u64) -> u64,
    ) -> Result<(), Problem> {
        if let Some(books) = self.books {
            writing.put_part("books", &books.encode())?;
        }
        for transfer in self.transfers {
            let its_row = ("WHERE number = ?", params![transfer.number]);
            if transfer.is_void() {
                let delete = ("DELETE FROM transfers WHERE number = ?", [transfer.number]);
                writing.change(Table::Transfers, its_row, delete)?;
                // It stood for another copy's lines, which come with dates of their own.
                if transfer.status == TransferStatus::Elsewhere {
                    let forget = "DELETE FROM revisions WHERE number = ?";
                    writing.connection().execute(forget, [transfer.number])?;
                }
                continue;
            }
            let body = writing.cipher().seal(Place::Transfer(transfer.number), &transfer.encode());
            // A diary can bring a withdrawal whose id another phone with the words has used too.
            let mut is_taken = writing.connection().prepare_cached(ID_HOLDER)?;
            let id = transfer.id.map(u64::cast_signed);
            let id = if is_taken.exists((id, transfer.number))? { None } else { id };
            drop(is_taken);
            let row = (transfer.number, id, began_ms(transfer.number), body);
            writing.change(Table::Transfers, its_row, (PUT_TRANSFER, row))?;
        }
        Ok(())
    }
}

pub(super) fn page_end(before: Option<u64>) -> i64 {
    before.and_then(|number| number.try_into().ok()).unwrap_or(i64::MAX)
}

impl Store {
    /// Up to `limit` lines, newest first. For the next page, pass the last one's number.
    pub fn history(&self, before: Option<u64>, limit: u32) -> Result<Vec<HistoryLine>, Error> {
        self.select(&Selection { before, limit, created_ms: 0..u64::MAX, is_incoming: None })
    }

    /// As [`Self::history`]. A file that does not match `keystore` is never written, so the line
    /// that gives its money up is made here.
    pub fn history_on(
        &self,
        keystore: &dyn Keystore,
        before: Option<u64>,
        limit: u32,
    ) -> Result<Vec<HistoryLine>, Error> {
        let (mut lines, mut wallet) = (self.history(before, limit)?, self.wallet_on(keystore)?);
        if wallet.parts.ownership.is_disowned {
            let mut turn = Turn { account: Some(Vec::new()), ..Turn::default() };
            let created_ms = lines.first().map_or(0, HistoryLine::created_ms);
            for transfer in self.books()?.follow(&mut wallet, &mut turn, None, &[]) {
                lines.retain(|line| line.number() != transfer.number);
                let is_listed = !transfer.is_void() && before.is_none_or(|it| transfer.number < it);
                lines.extend(is_listed.then_some(HistoryLine::Transfer { created_ms, transfer }));
            }
            lines.sort_by_key(|line| Reverse(line.number()));
            lines.truncate(limit as usize);
        }
        Ok(lines)
    }

    /// Every reader that gives lines to a user calls it. A line has the time from which a statement
    /// counts it, and a withheld sale's notes are `queued`, as the sale is.
    pub(in crate::phone) fn show<'a>(
        &self,
        entries: impl IntoIterator<Item = &'a mut Entry>,
    ) -> Result<(), Problem> {
        let held_note = |entry: &'a mut Entry| match &mut entry.payment.direction {
            Direction::Outgoing(it) if it.is_note() && it.stage == OutgoingStage::Saved => Some(it),
            _ => None,
        };
        let setbacks = self.setbacks().unwrap_or_default();
        let dated = |it: &'a mut Entry| {
            it.created_ms = setbacks.lines_time(it.payment.number, it.created_ms);
            it
        };
        let mut notes = entries.into_iter().map(dated).filter_map(held_note).peekable();
        if notes.peek().is_some() {
            let wallet = self.wallet_with(Vec::new())?;
            notes
                .filter(|it| wallet.is_withheld(it.id))
                .for_each(|it| it.stage = OutgoingStage::Queued);
        }
        Ok(())
    }

    /// As [`Self::history`], with only the payments.
    pub fn payments(&self, before: Option<u64>, limit: u32) -> Result<Vec<Entry>, Error> {
        at(&self.path, || self.shown_entries(PAGE, [page_end(before)], limit))
    }

    /// The withdrawal that this wallet made under `id`, finished or not.
    pub fn withdrawal(&self, id: u64) -> Result<Option<Transfer>, Error> {
        Ok(self.dated_withdrawal(id)?.map(|(_, transfer)| transfer))
    }

    /// With the Unix time at which it was ordered.
    pub fn dated_withdrawal(&self, id: u64) -> Result<Option<(u64, Transfer)>, Error> {
        self.find_order("transfers", |filter| Ok(self.transfers(filter, [id.cast_signed()])?.pop()))
    }

    pub(in crate::phone) fn books(&self) -> Result<Books, Error> {
        at(&self.path, || Ok(Books::decode(&self.part("books")?)?))
    }

    /// What [`Books::follow`] needs for this turn. A damaged row must not stop a restore.
    pub(in crate::phone) fn transfers_for(
        &self,
        turn: &Turn,
    ) -> Result<Vec<(u64, Transfer)>, Error> {
        if !turn.tells_of_transfers() {
            return Ok(Vec::new());
        }
        at(&self.path, || {
            let mut query = self.connection.prepare(TRANSFERS)?;
            let rows = query.query_map([], |row| Ok(self.transfer(row).ok()))?;
            Ok(rows.filter_map(Result::transpose).collect::<Result<_, _>>()?)
        })
    }

    fn transfer(&self, row: &Row) -> Result<(u64, Transfer), Problem> {
        let (number, created_ms, stored): (_, _, Vec<u8>) = row.try_into()?;
        let body = self.cipher.open(Place::Transfer(number), &stored)?;
        Ok((created_ms, Transfer::decode(&body)?))
    }

    pub(super) fn transfers(
        &self,
        filter: &str,
        values: impl Params,
    ) -> Result<Vec<(u64, Transfer)>, Problem> {
        let mut statement = self.connection.prepare_cached(&format!("{TRANSFERS} {filter}"))?;
        statement.query_and_then(values, |row| self.transfer(row))?.collect()
    }
}
