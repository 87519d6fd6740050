//! An index of the payments by their references, and by the orders that they are for.

use rusqlite::Connection;
use serde::Serialize;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::sale::{Bill, OrderName};
use tallyfern_wire::{Reference, codec};

use super::{Entry, Store, at};
use crate::phone::{Error, Problem};
use crate::records::outgoing::PayeeMark;
use crate::records::payment::{Direction, Payment};

pub const SCHEMA: &str = "
    CREATE TABLE topics (digest BLOB, number INTEGER, PRIMARY KEY (digest, number))
    STRICT, WITHOUT ROWID;";
/// Far more than an order or a sale has, unless somebody floods it.
const MAX_FOUND: u32 = 256;

/// A wallet's file keeps digests of these, so a new one goes at the end.
#[derive(PartialEq, Serialize)]
pub(in crate::phone) enum Topic<'a> {
    Sent(Reference),
    Received(Reference),
    /// The payments towards an order of this wallet's.
    Sale(&'a OrderName),
    /// This wallet's payments for another's order.
    Purchase(PayeeMark, &'a Bill),
    /// Likewise, at any payee.
    PurchaseNamed(&'a OrderName),
    /// What has come back for a payment of this wallet's.
    Refund(Reference),
    /// The notes that have paid this wallet for one sale.
    Notes(Reference),
    /// The payments that other phones with these words have made under an id that a row has already.
    Rival(u64),
}

impl<'a> Topic<'a> {
    fn all_of(payment: &'a Payment) -> impl Iterator<Item = Self> {
        let topics = match &payment.direction {
            Direction::Outgoing(sent) => {
                let bill = sent.purchase.slip.bill();
                [
                    Some(Self::Sent(sent.face.hash.reference())),
                    sent.payee_mark().zip(bill).map(|(payee, bill)| Self::Purchase(payee, bill)),
                    bill.map(|bill| Self::PurchaseNamed(bill.order())),
                    None,
                ]
            }
            Direction::Incoming(got) => [
                Some(Self::Received(got.face.hash.reference())),
                got.bill().map(|bill| Self::Sale(bill.order())),
                got.slip.details().refund_of.map(Self::Refund),
                got.slip.details().part_of.map(Self::Notes),
            ],
        };
        topics.into_iter().flatten().filter(|_| !payment.is_unspent_note())
    }

    /// Keyed, as the file does not show which payments or orders it has had.
    pub(super) fn digest(&self, seed: &Secret) -> [u8; 12] {
        *seed.derive("topic", &[&codec::encode(self)]).0.first_chunk().expect("a secret is longer")
    }
}

impl Store {
    pub(super) fn index(
        &self,
        to: &Connection,
        payment: &Payment,
        created_ms: u64,
    ) -> Result<(), Problem> {
        let mut insert = to.prepare_cached("INSERT OR IGNORE INTO topics VALUES (?, ?)")?;
        for topic in Topic::all_of(payment) {
            insert.execute((topic.digest(&self.seed), payment.number))?;
        }
        if let Some(id) = payment.order_id() {
            let insert = "INSERT OR IGNORE INTO topics
                SELECT ?, number FROM payments WHERE number = ? AND order_id IS NULL";
            to.prepare_cached(insert)?
                .execute((Topic::Rival(id).digest(&self.seed), payment.number))?;
        }
        self.recall_order(to, payment, created_ms)
    }

    /// For a history that was upgraded or inherited. A damaged row must not lock the user out of the rest.
    pub(super) fn index_all(&self, to: &Connection) -> Result<(), Problem> {
        let mut query = to.prepare("SELECT number, created_ms, body FROM payments")?;
        for entry in query.query_map([], |row| Ok(self.entry(row).ok()))? {
            entry?.map(|entry| self.index(to, &entry.payment, entry.created_ms)).transpose()?;
        }
        Ok(())
    }

    /// Oldest first.
    pub(in crate::phone) fn about(&self, topic: &Topic) -> Result<Vec<Entry>, Error> {
        let filter = "WHERE number IN
            (SELECT number FROM topics WHERE digest = ? ORDER BY number DESC LIMIT ?) ORDER BY number";
        let mut found =
            at(&self.path, || self.entries(filter, (topic.digest(&self.seed), MAX_FOUND)))?;
        // An index has no checksum.
        found.retain(|Entry { payment, .. }| {
            Topic::all_of(payment)
                .chain(payment.order_id().map(Topic::Rival))
                .any(|it| it == *topic)
        });
        Ok(found)
    }

    /// What [`crate::Wallet::join_history`] asks for. A damaged row must not stop a restore.
    pub(in crate::phone) fn lines_of(&self, told: &Payment) -> Vec<(u64, Payment)> {
        let topic = if told.outgoing().is_some() { Topic::Sent } else { Topic::Received };
        let mut lines = self.about(&topic(told.hash().reference())).unwrap_or_default();
        let id = told.order_id().filter(|_| lines.is_empty());
        lines.extend(id.and_then(|id| self.order(id).ok().flatten()));
        lines.into_iter().map(|it| (it.created_ms, it.payment)).collect()
    }

    /// All the notes of the sale that this one has paid for. Their lines are written together.
    pub(in crate::phone) fn notes_beside(&self, note: &Payment) -> Result<Vec<Entry>, Error> {
        let sale_of = |it: &Payment| it.outgoing()?.purchase.slip.details().part_of;
        let reach = u64::from(MAX_FOUND);
        let near = (note.number.saturating_sub(reach), note.number + reach);
        let mut found = at(&self.path, || self.entries("WHERE number BETWEEN ? AND ?", near))?;
        found.retain(|it| sale_of(&it.payment) == sale_of(note));
        Ok(found)
    }

    /// The payment with this reference, sent or received. Of one that has come again, the latest line.
    pub fn payment(&self, reference: Reference) -> Result<Option<Entry>, Error> {
        let mut found = match self.about(&Topic::Received(reference))?.pop() {
            None => self.about(&Topic::Sent(reference))?.pop(),
            found => found,
        };
        at(&self.path, || self.show(&mut found)).map(|()| found)
    }
}
