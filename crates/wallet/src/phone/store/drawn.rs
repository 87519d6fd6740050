//! The orders whose ids 0.6.2 has drawn. It forgot an order's terms once it had reported the order,
//! so only such a line can tell an equal one.
//!
//! A later withdrawal or restored payment with an id of twelve digits looks the same. So before it
//! makes one, a wallet lists those that it has, for good.

use tallyfern_wire::codec;

use super::{Store, at};
use crate::phone::orders::OWN_IDS;
use crate::phone::{Error, Intent, Problem};
use crate::records::ids::{IdSet, OrderId};

/// Among a wallet's past ids, it says that they have [`Intent::stand_in`] of each drawn order.
pub(in crate::phone) const ALL_DRAWN: OrderId = OrderId::Batch(0);
/// The part with the number of the first line that has not been read for a drawn id.
const READ_BEFORE: &str = "noted before";
const READ_BEFORE_VERSION: u8 = 1;
/// Reading so many lines again costs less than a write.
const MOST_READ_AGAIN: usize = 32;

struct Line {
    number: u64,
    id: u64,
    /// `None` unless its id may be drawn.
    terms: Option<Intent>,
}

impl Store {
    /// The ids to add to the past ones, unless those have them already.
    pub(in crate::phone) fn all_drawn_orders(&self) -> Result<Option<IdSet>, Error> {
        if self.past_ids()?.contains(ALL_DRAWN) {
            return Ok(None);
        }
        // A line that fails later is then still known by its terms.
        self.note_drawn_orders()?;
        let terms = self.lines_with_own_ids(0)?.into_iter().filter_map(|it| it.terms);
        Ok(Some(terms.map(|it| it.order_id(it.stand_in())).chain([ALL_DRAWN]).collect()))
    }

    /// Such lines can come in a file, an estate, a backup or a diary, so call it before each look.
    /// It reads those that have come since the last.
    pub(in crate::phone) fn note_drawn_orders(&self) -> Result<(), Error> {
        let from = self.optional_part(READ_BEFORE, READ_BEFORE_VERSION)?.unwrap_or(0);
        let lines = self.lines_with_own_ids(from)?;
        if lines.len() < MOST_READ_AGAIN && lines.iter().all(|it| it.terms.is_none()) {
            return Ok(());
        }
        self.transact(|writing| {
            let insert = "INSERT OR IGNORE INTO unreported (intent, order_id) VALUES (?, ?)";
            for (id, terms) in lines.iter().filter_map(|it| Some((it.id, it.terms.as_ref()?))) {
                writing.connection().prepare_cached(insert)?.execute((self.digest(terms), id))?;
            }
            let before = lines.iter().map(|it| it.number + 1).fold(from, u64::max);
            writing.put_part(READ_BEFORE, &codec::encode_versioned(READ_BEFORE_VERSION, &before))
        })
    }

    /// Each kind comes newest first, back to the line `from`.
    fn lines_with_own_ids(&self, from: u64) -> Result<Vec<Line>, Error> {
        let is_told = self.past_ids()?.finder();
        let read = |table, terms_of: fn(&Self, u64) -> Option<Intent>| {
            let line = |(number, id)| {
                let terms = terms_of(self, number).filter(|it| it.may_be_drawn(&is_told));
                Line { number, id, terms }
            };
            at(&self.path, || Ok(Vec::from_iter(self.own_ids(table, from)?.into_iter().map(line))))
        };
        let mut lines = read("payments", Self::terms_paid)?;
        lines.extend(read("transfers", Self::terms_withdrawn)?);
        Ok(lines)
    }

    /// By both indexes, as for [`Self::find_order`].
    fn own_ids(&self, table: &str, from: u64) -> Result<Vec<(u64, u64)>, Problem> {
        let by = |index| {
            format!(
                "SELECT number, order_id FROM {table} INDEXED BY {index}
                WHERE order_id >= ?2 AND order_id < ?3 AND number >= ?1"
            )
        };
        let [first, spare] =
            [format!("sqlite_autoindex_{table}_1"), format!("spare_{table}")].map(by);
        let mut newest =
            self.connection.prepare_cached(&format!("{first} UNION {spare} ORDER BY 1 DESC"))?;
        let rows = newest.query_map((from, OWN_IDS.start, OWN_IDS.end), |row| row.try_into())?;
        Ok(rows.collect::<Result<_, _>>()?)
    }

    fn terms_paid(&self, number: u64) -> Option<Intent> {
        let entry = self.entries("WHERE number = ?", [number]).ok()?.pop()?;
        Intent::paid(entry.payment.outgoing()?)
    }

    fn terms_withdrawn(&self, number: u64) -> Option<Intent> {
        let (_, made) = self.transfers("WHERE number = ?", [number]).ok()?.pop()?;
        Intent::withdrawn(&made)
    }
}
