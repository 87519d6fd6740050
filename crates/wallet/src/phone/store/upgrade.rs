//! Converting files of earlier versions, changing a file's key, and wiping what either leaves behind.

use rusqlite::{Connection, TransactionBehavior};

use super::file::{Format, SCHEMA_VERSION, empty_log, format};
use super::sealing::{Cipher, Key, Place, SealedWords, parse_words, without_checksum};
use super::tally::Writing;
use super::{
    Booked, PUT_PART, SPARE_INDEXES, Store, bills, events, history, noted, raw_part, received,
    topics,
};
use crate::phone::{Books, Clock, Intent, Problem, Words, orders};
use crate::{Payment, Turn, Wallet};

/// A part that exists while free pages or the log may hold what must not be kept.
const UNWIPED: &str = "unwiped";

/// One transaction, so a crash leaves either version whole. The caller holds the lock.
pub fn encrypt(connection: &mut Connection, key: &Key) -> Result<(), Problem> {
    let upgrading = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    if format(&upgrading)? != Format::Unencrypted {
        return Ok(());
    }
    let words = plain_words(&upgrading)?;
    let cipher = Cipher::of(&words.seed());
    // One damaged row of history must not lock the user out of the rest.
    let seal = |place, stored: &[u8]| match without_checksum(stored) {
        Ok(body) => cipher.seal(place, body),
        Err(_) => cipher.seal(Place::Nowhere, stored),
    };
    for name in ["directory", "account"] {
        upgrading
            .execute(PUT_PART, (name, seal(Place::Part(name), &raw_part(&upgrading, name)?)))?;
    }
    let payments: Vec<(u64, Vec<u8>)> = (upgrading.prepare("SELECT number, body FROM payments")?)
        .query_map([], |row| row.try_into())?
        .collect::<Result<_, _>>()?;
    for (number, stored) in payments {
        let mut update =
            upgrading.prepare_cached("UPDATE payments SET body = ? WHERE number = ?")?;
        update.execute((seal(Place::Payment(number), &stored), number))?;
    }
    upgrading.execute_batch(events::SCHEMA)?;
    upgrading.pragma_update(None, "user_version", 2)?;
    put_words(&upgrading, &words, key)?;
    Ok(upgrading.commit()?)
}

impl Store {
    /// From version 2, in one transaction. The caller holds the lock.
    pub(super) fn add_books(&self) -> Result<(), Problem> {
        let mut upgrading = Writing::first(self)?;
        if format(&self.connection)? != Format::Bookless {
            return Ok(());
        }
        self.connection.execute_batch(history::SCHEMA)?;
        self.connection.execute_batch(noted::SCHEMA)?;
        match self.read_wallet() {
            // Its words can still be read, and restore it.
            Err(Problem::Damaged(_)) => {}
            wallet => self.bring_forward(&mut upgrading, wallet?)?,
        }
        self.connection.pragma_update(None, "user_version", 3)?;
        upgrading.commit()
    }

    /// From version 3, in one transaction. The caller holds the lock.
    pub(super) fn add_received(&self) -> Result<(), Problem> {
        let upgrading = self.begin()?;
        if format(&upgrading)? != Format::Unindexed {
            return Ok(());
        }
        upgrading.execute_batch(received::SCHEMA)?;
        received::note_all(&upgrading, &self.seed)?;
        upgrading.pragma_update(None, "user_version", 4)?;
        Ok(upgrading.commit()?)
    }

    /// From version 4, in one transaction. The caller holds the lock.
    pub(super) fn add_tally(&self) -> Result<(), Problem> {
        let mut upgrading = Writing::first(self)?;
        if format(&self.connection)? != Format::Untallied {
            return Ok(());
        }
        for schema in [SPARE_INDEXES, topics::SCHEMA, bills::SCHEMA, super::revisions::SCHEMA] {
            self.connection.execute_batch(schema)?;
        }
        self.index_all(&self.connection)?;
        upgrading.recount()?;
        self.connection.pragma_update(None, "user_version", SCHEMA_VERSION)?;
        upgrading.commit()
    }

    fn bring_forward(&self, upgrading: &mut Writing, mut wallet: Wallet) -> Result<(), Problem> {
        let (mut finished, mut turn, id) = (0, Turn::default(), orders::draw_id());
        let mut query =
            self.connection.prepare("SELECT number, body FROM payments WHERE NOT is_open")?;
        for row in query.query_map([], |row| <(u64, Vec<u8>)>::try_from(row))? {
            let (number, stored) = row?;
            let body = self.cipher.open(Place::Payment(number), &stored).ok();
            finished += body.and_then(|it| Payment::decode(&it).ok()).map_or(0, |it| it.change());
        }
        let (books, transfers) = Books::start(&mut wallet, finished, id, &mut turn);
        if let Some(account) = turn.account {
            self.put_account(upgrading, &account)?;
        }
        // The order of a withdrawal that is under way may be given again.
        let withdrawal = transfers.iter().find(|it| it.id.is_some());
        if let Some((withdrawal, to)) = withdrawal.and_then(|it| Some((it, it.address()?))) {
            let intent = Intent::withdraw(withdrawal.amount.unsigned_abs(), to);
            self.put_note(upgrading.connection(), &intent, id)?;
        }
        let booked = Booked { books: Some(&books), transfers: &transfers };
        booked.put(upgrading, |_| Clock::now().unix_ms())
    }
}

pub fn plain_words(connection: &Connection) -> Result<Words, Problem> {
    parse_words(without_checksum(&raw_part(connection, "words")?)?)
}

pub fn change_key(connection: &mut Connection, words: &Words, key: &Key) -> Result<(), Problem> {
    let changing = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    let cipher = Cipher::of(&words.seed());
    cipher
        .open(Place::Part("account"), &raw_part(&changing, "account")?)
        .or(Err(Problem::WrongWords))?;
    put_words(&changing, words, key)?;
    Ok(changing.commit()?)
}

fn put_words(connection: &Connection, words: &Words, key: &Key) -> Result<(), Problem> {
    connection.execute(PUT_PART, ("words", SealedWords::encode(words, key)))?;
    connection.execute(PUT_PART, (UNWIPED, []))?;
    Ok(())
}

pub fn is_wipe_due(connection: &Connection) -> Result<bool, Problem> {
    Ok(connection.prepare("SELECT 1 FROM parts WHERE name = ?")?.exists([UNWIPED])?)
}

/// Writes the whole file again and empties its log. After a crash the next opening repeats this.
/// The caller has the wallet's lock, as SQLite refuses the second of two checkpoints at once.
pub fn wipe_if_due(connection: &Connection) -> Result<(), Problem> {
    if !is_wipe_due(connection)? {
        return Ok(());
    }
    connection.execute_batch("VACUUM")?;
    empty_log(connection)?;
    connection.execute("DELETE FROM parts WHERE name = ?", [UNWIPED])?;
    Ok(())
}
