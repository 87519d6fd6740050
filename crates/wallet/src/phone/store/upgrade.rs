//! Encrypting a version 1 file, changing a file's key, and wiping what either leaves behind.

use rusqlite::{Connection, TransactionBehavior};

use super::file::{Format, SCHEMA_VERSION, empty_log, format};
use super::sealing::{Cipher, Key, Place, SealedWords, parse_words, without_checksum};
use super::{PUT_PART, events, raw_part};
use crate::phone::{Problem, Words};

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
    upgrading.pragma_update(None, "user_version", SCHEMA_VERSION)?;
    put_words(&upgrading, &words, key)?;
    Ok(upgrading.commit()?)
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

/// Writes the whole file again and empties its log. After a crash the next opening repeats this.
pub fn wipe_if_due(connection: &Connection) -> Result<(), Problem> {
    if !connection.prepare("SELECT 1 FROM parts WHERE name = ?")?.exists([UNWIPED])? {
        return Ok(());
    }
    connection.execute_batch("VACUUM")?;
    empty_log(connection)?;
    connection.execute("DELETE FROM parts WHERE name = ?", [UNWIPED])?;
    Ok(())
}
