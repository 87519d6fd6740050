//! The replicated tables: how they are read, written and paged out.
//!
//! A new leader reads each [`Table`], [`Roster`] and [`Sums`] whole. So what grows with the phones or
//! the held payments goes in a [`PagedTable`], and its indexes in [`Lists`] or a [`Calendar`].

mod cache;
mod calendar;
mod directory;
mod groups;
mod indexer;
mod keys;
mod lists;
mod paged;
mod paging;
mod pieces;
mod prefix;
#[cfg(test)]
pub(crate) mod rig;
mod roster;
mod source;
mod sums;
mod survey;
mod table;
mod unstored;

use std::thread;

use tallyfern_replica::{Batch, StateView};
use tallyfern_wire::codec::DecodeError;
use tallyfern_wire::{Height, RelayId};

pub(crate) use self::calendar::Calendar;
pub(crate) use self::directory::{ReloadMark, committed_directory, directory_batch};
pub(crate) use self::groups::{Groups, tags_at};
pub(crate) use self::indexer::{Indexer, Progress};
pub(crate) use self::keys::LetterKey;
pub(crate) use self::lists::Lists;
pub(crate) use self::paged::PagedTable;
pub(crate) use self::paging::{Paging, read_mark};
pub use self::pieces::whole_record;
pub use self::prefix::Prefix;
pub(crate) use self::roster::Roster;
pub(crate) use self::source::Readings;
pub(crate) use self::sums::Sums;
pub(crate) use self::survey::Survey;
pub(crate) use self::table::{Table, read_all, read_one, read_record, write_one};

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error(transparent)]
    Store(#[from] tallyfern_replica::Error),
    #[error("the relay's records cannot be read: {0}")]
    Decode(DecodeError),
    #[error("the relay has unfinished business with {0}, which is not in the directory")]
    MissingRelay(RelayId),
    #[error("the relay's records end at block {0}, which no chain reaches")]
    Tip(Height),
    #[error("the relay's table {0:?} lacks a record that its index lists")]
    MissingRecord(Prefix),
}

// Not `#[from]`: the message has the cause, and a chain of sources would print it again.
impl From<DecodeError> for LoadError {
    fn from(cause: DecodeError) -> Self {
        Self::Decode(cause)
    }
}

/// A relay that cannot read a record must not go on as if it had never been there, so its process
/// ends and another replica takes over.
pub(crate) fn still_readable<T>(read: Result<T, LoadError>) -> T {
    read.unwrap_or_else(|error| match error {
        LoadError::Store(error) => std::panic::panic_any(error),
        error => panic!("{FAILED_DISK}: {error}"),
    })
}

/// What a turn writes to a table that it changes.
const USUAL_TABLE_BYTES: usize = 1024;
const FAILED_DISK: &str = "this replica's disk has failed";

/// Whether a panic is that of [`still_readable`].
pub(crate) fn is_failed_read(payload: &dyn std::any::Any) -> bool {
    payload.is::<tallyfern_replica::Error>()
        || payload.downcast_ref::<String>().is_some_and(|it| it.starts_with(FAILED_DISK))
}

pub(crate) fn joined<T>(reader: thread::ScopedJoinHandle<T>) -> T {
    reader.join().expect("bad records are errors")
}

/// A table, or a part that has tables. `stored!` implements it for a part.
pub(crate) trait Stored {
    fn visit_tables<'a>(&'a mut self, visit: &mut impl FnMut(&'a mut dyn AnyTable));
}

/// How a table's records reach the disk and leave memory. It can change none of them.
pub(crate) trait AnyTable {
    fn prefix(&self) -> Prefix;

    /// All that it writes under.
    #[cfg(test)]
    fn prefixes(&self) -> Vec<Prefix> {
        vec![self.prefix()]
    }

    fn has_changes(&self) -> bool;

    fn write_changes(&mut self, batch: &mut Batch);

    /// Reads from `state` from now on. Past `most` records it forgets the stalest that `state` holds,
    /// and some more so that this is rare. Tells whether too many are left.
    fn page_out(&mut self, _state: &StateView, _its_mark: u64, _most: usize) -> bool {
        false
    }

    /// The relay writes this mark together with all changes so far, or after them.
    fn set_mark(&mut self, _mark: u64) {}
}

impl<T: AnyTable> Stored for T {
    fn visit_tables<'a>(&'a mut self, visit: &mut impl FnMut(&'a mut dyn AnyTable)) {
        visit(self);
    }
}

/// Names the fields of a part that are stored.
macro_rules! stored {
    ($Part:ty: $($field:tt),+) => {
        impl $crate::store::Stored for $Part {
            fn visit_tables<'a>(
                &'a mut self,
                visit: &mut impl FnMut(&'a mut dyn $crate::store::AnyTable),
            ) {
                $($crate::store::Stored::visit_tables(&mut self.$field, visit);)+
            }
        }
    };
}

pub(crate) use stored;

/// All that has changed since the last call, in the order of the tables' prefixes.
pub(crate) fn take_changes(parts: &mut impl Stored) -> Batch {
    let mut changed = Vec::new();
    parts.visit_tables(&mut |table| changed.extend(table.has_changes().then_some(table)));
    let mut batch = Batch::with_capacity(changed.len() * USUAL_TABLE_BYTES);
    changed.sort_by_key(|table| table.prefix() as u8);
    changed.into_iter().for_each(|table| table.write_changes(&mut batch));
    batch
}

pub(crate) fn has_changes_in(parts: &mut impl Stored, prefixes: &[Prefix]) -> bool {
    let mut has_any = false;
    parts.visit_tables(&mut |it| has_any |= it.has_changes() && prefixes.contains(&it.prefix()));
    has_any
}
