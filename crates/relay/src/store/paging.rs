//! Knowing which changes the replica's copy holds, so that their records can leave memory.
//!
//! The leader now and then raises a stored number, the *mark*. Batches are applied in order, so a
//! state that shows a mark holds every change that was made before it was raised.

use tallyfern_replica::StateView;

use super::prefix::Prefix;
use super::table::Table;
use super::{LoadError, read_one, still_readable};
use crate::store::stored;

pub(crate) struct Paging {
    term: u64,
    mark: Table<(), u64>,
}

impl Paging {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        Ok(Self { term: state.term()?, mark: Table::load(state, Prefix::PagingMark)? })
    }

    /// The mark of `state`, unless it is of a later term. Those changes are another leader's, and
    /// this one is about to hear of it.
    pub fn mark_of(&self, state: &StateView) -> Option<u64> {
        let term = still_readable(state.term().map_err(LoadError::from));
        (term == self.term).then(|| still_readable(read_mark(state)))
    }

    /// Gives a new mark, unless the last one has yet to be `stored`.
    pub fn raise_mark(&mut self, stored: u64) -> Option<u64> {
        (stored == self.mark.get(&()).copied().unwrap_or(0)).then_some(())?;
        self.mark.insert((), stored + 1);
        Some(stored + 1)
    }
}

stored!(Paging: mark);

pub(crate) fn read_mark(state: &StateView) -> Result<u64, LoadError> {
    Ok(read_one(state, Prefix::PagingMark, &())?.unwrap_or(0))
}
