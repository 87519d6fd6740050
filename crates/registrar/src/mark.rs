//! Telling the book from its backups, which would name old owners and forget suspensions.
//!
//! The book counts its changes. Its *mark* is an empty file beside it, whose name has the same count,
//! and whose birth the book records. So a copied folder has no true mark, and a backup that is written
//! over the files leaves the true one ahead of the book.
//! Only the relays can show that the whole disk is old.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use rusqlite::{Connection, TransactionBehavior};
use tallyfern_wire::birth::Birth;
use tallyfern_wire::codec;

use crate::book::invalid;
use crate::{Book, BookError, history, main_file, seats};

const PREFIX: &str = "mark-";

/// What the operator knows of a book that may be from a backup.
#[derive(Clone, Copy, PartialEq)]
pub enum Backup {
    HasEveryChange,
    MayLackChanges,
}

fn path_of(folder: &Path, count: u64) -> PathBuf {
    folder.join(format!("{PREFIX}{count}"))
}

/// The counts of the true mark and of all copies.
pub(crate) fn counts_in(folder: &Path, prefix: &str) -> io::Result<Vec<u64>> {
    let names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name()));
    let names = names.collect::<io::Result<Vec<_>>>()?;
    Ok(names.iter().filter_map(|it| it.to_str()?.strip_prefix(prefix)?.parse().ok()).collect())
}

/// Gives the counts of the mark and of the book, which a crash can leave ahead.
/// Unless `book` holds the write lock, it can fail because the mark is being moved.
fn check(book: &Connection, folder: &Path) -> Result<(u64, u64), BookError> {
    // First, as it is raised after the book.
    let marked = counts_in(folder, PREFIX)?.into_iter().max().ok_or(BookError::Copy)?;
    let (count, birth): (u64, Vec<u8>) = book
        .prepare_cached("SELECT count, birth FROM changes")?
        .query_row([], |it| it.try_into())?;
    let birth: Birth = codec::decode(&birth).map_err(invalid)?;
    if marked > count {
        return Err(BookError::Old);
    } else if !birth.may_be(Birth::of(&File::open(path_of(folder, marked))?)?) {
        return Err(BookError::Copy);
    }
    Ok((marked, count))
}

fn move_mark(folder: &Path, from: u64, to: u64) -> io::Result<()> {
    fs::rename(path_of(folder, from), path_of(folder, to))?;
    File::open(folder)?.sync_all()
}

impl Book {
    /// Runs `work` in one transaction. Once this returns, no backup from before it will open.
    pub(crate) fn change<T>(
        &mut self,
        work: impl FnOnce(&Connection) -> Result<T, BookError>,
    ) -> Result<T, BookError> {
        let book = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        // First, or a backup would count its way up to the mark.
        check(&book, &self.folder)?;
        let before = book.total_changes();
        let done = work(&book)?;
        if book.total_changes() > before {
            book.prepare_cached("UPDATE changes SET count = count + 1")?.execute([])?;
            history::note_change(&book)?;
        }
        book.commit()?;
        self.raise_mark().map(|()| done)
    }

    /// It writes nothing. Call it after a read, and before anybody is told.
    pub(crate) fn check_mark(&mut self) -> Result<(), BookError> {
        if check(&self.connection, &self.folder).is_err() {
            let book = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
            check(&book, &self.folder)?;
        }
        Ok(())
    }

    pub(crate) fn raise_mark(&mut self) -> Result<(), BookError> {
        let before = self.change_count()?;
        let is_filed = main_file::catch_up(&self.connection);
        let book = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let (marked, count) = check(&book, &self.folder)?;
        if is_filed {
            main_file::set_mark(&self.folder, before)?;
        }
        Ok(move_mark(&self.folder, marked, count)?)
    }

    /// For a book that lacks the change with that count. It then refuses with no relay's word.
    pub(crate) fn mark_as_old(&mut self, lacking: u64) -> Result<(), BookError> {
        let book = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let (marked, count) = check(&book, &self.folder)?;
        Ok(move_mark(&self.folder, marked, lacking.max(count + 1))?)
    }

    /// Makes this book the true one. Its count goes on from the highest, so no other backup fits it.
    pub(crate) fn mark_anew(&mut self, backup: Backup) -> Result<(), BookError> {
        let book = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let own: u64 = book.query_row("SELECT count FROM changes", [], |row| row.get(0))?;
        let earlier = counts_in(&self.folder, PREFIX)?;
        let highest = earlier.iter().copied().fold(own, u64::max);
        match backup {
            Backup::HasEveryChange if highest > own => return Err(BookError::Old),
            Backup::HasEveryChange => {}
            // The relays name their wallets again to a new key.
            Backup::MayLackChanges => {
                seats::forget_all(&book)?;
                book.execute("DELETE FROM witnesses", [])?;
            }
        }
        let mark = tempfile::NamedTempFile::new_in(&self.folder)?;
        let birth = codec::encode(&Birth::of(mark.as_file())?);
        mark.persist(path_of(&self.folder, highest)).map_err(|it| it.error)?.sync_all()?;
        for count in earlier.into_iter().filter(|&it| it < highest) {
            fs::remove_file(path_of(&self.folder, count))?;
        }
        book.execute("UPDATE changes SET count = ?, birth = ?", (highest + 1, birth))?;
        history::note_change(&book)?;
        book.commit()?;
        self.raise_mark()
    }
}
