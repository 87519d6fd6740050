//! All that a file holds besides its wallet's state, on its way to the heir's file.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use rusqlite::Row;
use rusqlite::types::{FromSql, FromSqlResult, ValueRef};
use serde::{Deserialize, Serialize};
use tallyfern_wire::codec::{self, DecodeError};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::upgrade::{self, Format, Layout};

use super::eras::Eras;
use super::tally::Writing;
use super::{DEPOSITS_VERSION, EXIT_VERSION, PAST_IDS_VERSION, Store, at, put_part, received};
use crate::phone::older::unnamed_deposits;
use crate::phone::{Address, Books, Error, Problem};
use crate::{Event, HandoverError, Heir, IdSet};

const PAPERS: Format = Format::new(&[
    (1, Layout::Of062),
    (2, Layout::Of070),
    (3, Layout::Of080),
    (4, Layout::Current),
]);
pub(super) const INHERITED_VERSION: u8 = 1;

type PaymentRow = (i64, Option<i64>, bool, i64, Body);

/// It is encoded as a `Vec<u8>` is, but not byte by byte.
#[derive(Serialize, Deserialize)]
struct Body(#[serde(with = "serde_bytes")] Vec<u8>);

impl FromSql for Body {
    fn column_result(value: ValueRef<'_>) -> FromSqlResult<Self> {
        Vec::column_result(value).map(Self)
    }
}

/// Rows stay sealed, as both files are sealed under the same words.
#[derive(Serialize, Deserialize)]
pub struct Papers {
    payments: Vec<PaymentRow>,
    transfers: Vec<(u64, Option<i64>, i64, Vec<u8>)>,
    unreported: Vec<(i64, Vec<u8>, i64, Option<i64>)>,
    events: Vec<(u64, Option<String>, i64, Vec<u8>)>,
    last_event: u64,
    books: Vec<u8>,
    exit: Option<VerifyKey>,
    #[serde(with = "upgrade::added")]
    past_ids: IdSet,
    #[serde(with = "upgrade::added")]
    bills: Vec<(i64, Vec<u8>, Vec<u8>)>,
    #[serde(with = "upgrade::added")]
    revisions: Vec<(i64, u64, i64, Vec<u8>)>,
    /// The coins that must not go to `exit`.
    #[serde(with = "upgrade::added_since_0_7")]
    deposits: Vec<OutPoint>,
    #[serde(with = "upgrade::added_since_0_7")]
    eras: Eras,
}

impl Papers {
    pub fn encode(&self) -> Vec<u8> {
        PAPERS.encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut papers: Self = PAPERS.decode(bytes)?;
        if PAPERS.layout_of(bytes) == Layout::Of070 && papers.exit.is_some() {
            papers.deposits.push(unnamed_deposits());
        }
        Ok(papers)
    }

    pub(in crate::phone) fn books_and_exit(&self) -> Result<(Books, Option<Address>), DecodeError> {
        Ok((Books::decode(&self.books)?, self.exit.and_then(Address::of)))
    }

    pub(in crate::phone) fn deposits(&self) -> &[OutPoint] {
        &self.deposits
    }

    /// `void` is the number of a transfer that `books` no longer have.
    pub(in crate::phone) fn with_books(mut self, books: &Books, void: Option<u64>) -> Self {
        self.transfers.retain(|row| Some(row.0) != void);
        Self { books: books.encode(), ..self }
    }

    pub(super) fn without_lines(mut self, left_out: &BTreeSet<u64>) -> Self {
        self.payments.retain(|row| !left_out.contains(&row.0.cast_unsigned()));
        self.transfers.retain(|row| !left_out.contains(&row.0));
        self.revisions.retain(|row| !left_out.contains(&row.1));
        self
    }

    pub(super) fn with_past_ids(self, more: &IdSet) -> Self {
        Self { past_ids: IdSet::union([&self.past_ids, more]), ..self }
    }

    pub(super) fn put(&self, store: &Store, writing: &mut Writing) -> Result<(), Problem> {
        let (to, cipher) = (writing.connection(), writing.cipher());
        let insert = |table, places| {
            to.prepare_cached(&format!("INSERT OR REPLACE INTO {table} VALUES ({places})"))
        };
        for (number, id, is_open, created_ms, Body(body)) in &self.payments {
            insert("payments", "?, ?, ?, ?, ?")?
                .execute((number, id, is_open, created_ms, body))?;
        }
        for (number, id, created_ms, body) in &self.transfers {
            insert("transfers", "?, ?, ?, ?")?.execute((number, id, created_ms, body))?;
        }
        for (place, intent, id, event) in &self.unreported {
            insert("unreported", "?, ?, ?, ?")?.execute((place, intent, id, event))?;
        }
        for (place, digest, body) in &self.bills {
            insert("bills", "?, ?, ?")?.execute((place, digest, body))?;
        }
        to.execute("DELETE FROM sqlite_sequence WHERE name = 'events'", [])?;
        to.execute("INSERT INTO sqlite_sequence VALUES ('events', ?)", [self.last_event])?;
        for (number, topic, created_ms, body) in &self.events {
            insert("events", "?, ?, ?, ?")?.execute((number, topic, created_ms, body))?;
        }
        for (place, number, revised_ms, body) in &self.revisions {
            insert("revisions", "?, ?, ?, ?")?.execute((place, number, revised_ms, body))?;
        }
        put_part(to, cipher, "books", &self.books)?;
        put_part(to, cipher, "exit", &codec::encode_versioned(EXIT_VERSION, &self.exit))?;
        let deposits = codec::encode_versioned(DEPOSITS_VERSION, &self.deposits);
        put_part(to, cipher, "deposits", &deposits)?;
        put_part(
            to,
            cipher,
            "past ids",
            &codec::encode_versioned(PAST_IDS_VERSION, &self.past_ids),
        )?;
        self.eras.put(writing)?;
        received::note_all(to, &store.seed)?;
        store.index_all(to)?;
        writing.recount()
    }
}

impl Store {
    /// Ask before the wallet turns read-only. The papers are smaller than the file, so few are weighed.
    pub(in crate::phone) fn check_fits_in_estate(&self, most_bytes: u64) -> Result<(), Error> {
        let size = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size";
        let size: u64 =
            at(&self.path, || Ok(self.connection.query_row(size, [], |it| it.get(0))?))?;
        if size <= most_bytes || self.papers()?.encode().len() as u64 <= most_bytes {
            return Ok(());
        }
        Err(HandoverError::TooLong.into())
    }

    pub(in crate::phone) fn papers(&self) -> Result<Papers, Error> {
        let (exit, kept) = (self.exit()?.map(|to| to.key()), self.events(u32::MAX)?);
        let farewell = kept.iter().rfind(|it| it.event == Event::HandedOver).map(|it| it.number);
        let events = at(&self.path, || self.rows("events"))?;
        let (deposits, eras) = (self.deposits()?, self.eras()?);
        let mut papers =
            Papers { exit, deposits, events, eras, ..self.history_papers(&self.books()?)? };
        papers.events.retain(|row| Some(row.0) != farewell);
        Ok(papers)
    }

    /// With no events, which can outnumber the lines, and no exit.
    pub(super) fn history_papers(&self, books: &Books) -> Result<Papers, Error> {
        let past_ids = self.past_ids()?;
        at(&self.path, || {
            Ok(Papers {
                payments: self.rows("payments")?,
                transfers: self.rows("transfers")?,
                unreported: self.rows("unreported")?,
                events: Vec::new(),
                last_event: self.last_event()?,
                books: books.encode(),
                exit: None,
                deposits: Vec::new(),
                eras: Eras::default(),
                past_ids,
                revisions: self.rows("revisions")?,
                bills: self.rows("bills")?,
            })
        })
    }

    fn rows<T>(&self, table: &str) -> Result<Vec<T>, Problem>
    where
        T: for<'a> TryFrom<&'a Row<'a>, Error = rusqlite::Error>,
    {
        let mut query = self.connection.prepare(&format!("SELECT * FROM {table}"))?;
        Ok(query.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?)
    }

    /// The code under which this file has inherited.
    pub(in crate::phone) fn inherited(&self) -> Result<Option<Heir>, Error> {
        self.optional_part("inherited", INHERITED_VERSION)
    }
}
