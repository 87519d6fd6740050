//! The orders that the wallet has asked to be paid for.
//!
//! No money rests on these rows, as each payment brings its order's terms back. So they are
//! outside the tally, and can be added while a [`crate::phone::Phone`] has the file open.

use rusqlite::{Connection, Params};
use serde::{Deserialize, Serialize};
use tallyfern_wire::sale::{Bill, OrderName};
use tallyfern_wire::upgrade::{Format, Layout};

use super::history::page_end;
use super::sealing::Place;
use super::topics::Topic;
use super::{Store, at};
use crate::phone::{Error, Problem};
use crate::records::calendar::Date;
use crate::records::payment::Payment;

pub const SCHEMA: &str = "
    CREATE TABLE bills (place INTEGER PRIMARY KEY, digest BLOB NOT NULL UNIQUE, body BLOB NOT NULL)
    STRICT;";
const BILL: Format = Format::new(&[(1, Layout::Of080), (2, Layout::Current)]);

#[derive(Serialize, Deserialize)]
pub(in crate::phone) struct KeptBill {
    pub bill: Bill,
    pub created: Date,
    /// `None` for an order that a restored wallet knows only from a payment.
    pub memo: Option<String>,
}

impl Store {
    /// Tells whether its order is new. If not, nothing changes.
    pub(in crate::phone) fn keep_bill(&self, kept: &KeptBill) -> Result<bool, Error> {
        at(&self.path, || self.insert_bill(&self.connection, kept))
    }

    fn insert_bill(&self, to: &Connection, kept: &KeptBill) -> Result<bool, Problem> {
        let digest = Topic::Sale(kept.bill.order()).digest(&self.seed);
        let body = self.cipher.seal(Place::Bill(digest), &BILL.encode(kept));
        let insert = "INSERT OR IGNORE INTO bills (digest, body) VALUES (?, ?)";
        Ok(to.prepare_cached(insert)?.execute((digest, body))? > 0)
    }

    pub(super) fn recall_order(
        &self,
        to: &Connection,
        payment: &Payment,
        created_ms: u64,
    ) -> Result<(), Problem> {
        let Some(bill) = payment.incoming().and_then(|got| got.bill().cloned()) else {
            return Ok(());
        };
        self.insert_bill(to, &KeptBill { bill, created: Date::of_line(created_ms), memo: None })
            .map(drop)
    }

    /// With its place among the orders.
    pub(in crate::phone) fn bill(
        &self,
        order: &OrderName,
    ) -> Result<Option<(u64, KeptBill)>, Error> {
        Ok(self.select_bills("WHERE digest = ?", [Topic::Sale(order).digest(&self.seed)])?.pop())
    }

    /// Newest first.
    pub(in crate::phone) fn bills(
        &self,
        before: Option<u64>,
        limit: u32,
    ) -> Result<Vec<(u64, KeptBill)>, Error> {
        self.select_bills("WHERE place < ? ORDER BY place DESC LIMIT ?", (page_end(before), limit))
    }

    fn select_bills(
        &self,
        filter: &str,
        values: impl Params,
    ) -> Result<Vec<(u64, KeptBill)>, Error> {
        at(&self.path, || {
            let mut query =
                self.connection.prepare_cached(&format!("SELECT * FROM bills {filter}"))?;
            let rows = query.query_and_then(values, |row| {
                let (place, digest, stored): (_, _, Vec<u8>) = row.try_into()?;
                let body = self.cipher.open(Place::Bill(digest), &stored)?;
                Ok((place, BILL.decode(&body)?))
            })?;
            rows.collect()
        })
    }
}
