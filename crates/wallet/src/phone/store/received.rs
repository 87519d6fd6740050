//! An index of the payments that have been received or kept, by their hashes.

use rusqlite::{Connection, params};
use tallyfern_wire::PaymentHash;
use tallyfern_wire::crypto::Secret;

use super::sealing::{Cipher, Place};
use super::tally::{Table, Writing};
use super::{Store, at};
use crate::Payment;
use crate::phone::{Error, Problem};

pub const SCHEMA: &str = "CREATE TABLE received (digest BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;";
const INSERT: &str = "INSERT OR IGNORE INTO received VALUES (?)";

/// Keyed, as the file does not show which payments it has had.
fn digest(seed: &Secret, hash: &PaymentHash) -> [u8; 16] {
    *seed.derive("received payment", &[&hash.0]).0.first_chunk().expect("a secret is longer")
}

pub(super) fn note(writing: &mut Writing, payment: &Payment) -> Result<(), Problem> {
    let Some(key) = payment.repeat_key() else { return Ok(()) };
    let digest = digest(writing.seed(), &key);
    writing.change(Table::Received, ("WHERE digest = ?", params![digest]), (INSERT, [digest]))
}

/// For a history that was upgraded or inherited, and is counted afterwards. A damaged row must not
/// lock the user out of the rest.
pub(super) fn note_all(to: &Connection, seed: &Secret) -> Result<(), Problem> {
    let cipher = Cipher::of(seed);
    let mut query = to.prepare("SELECT number, body FROM payments WHERE order_id IS NULL")?;
    for row in query.query_map([], |row| <(u64, Vec<u8>)>::try_from(row))? {
        let (number, stored) = row?;
        let body = cipher.open(Place::Payment(number), &stored).ok();
        if let Some(key) = body.and_then(|it| Payment::decode(&it).ok()?.repeat_key()) {
            to.prepare_cached(INSERT)?.execute([digest(seed, &key)])?;
        }
    }
    Ok(())
}

impl Store {
    pub(in crate::phone) fn has_received(&self, hash: &PaymentHash) -> Result<bool, Error> {
        at(&self.path, || {
            let query = "SELECT 1 FROM received WHERE digest = ?";
            Ok(self.connection.prepare_cached(query)?.exists([digest(&self.seed, hash)])?)
        })
    }
}
