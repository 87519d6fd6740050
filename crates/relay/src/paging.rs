//! Knowing which changes the replica's copy holds, so that their records can leave memory.
//!
//! The leader now and then raises a stored number, the *mark*. Batches are applied in order, so a
//! state that shows a mark holds every change that was made before it was raised.

use tallyfern_replica::{Batch, StateView};

use crate::paged::still_readable;
use crate::table::{Table, read_one};
use crate::{LoadError, Prefix, Relay};

pub(crate) struct Paging {
    term: u64,
    mark: Table<(), u64>,
}

pub(crate) fn read_mark(state: &StateView) -> Result<u64, LoadError> {
    Ok(read_one(state, Prefix::PagingMark, &())?.unwrap_or(0))
}

impl Paging {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        Ok(Self { term: state.term()?, mark: Table::load(state, Prefix::PagingMark)? })
    }

    pub fn write_changes(&mut self, batch: &mut Batch) {
        self.mark.write_changes(batch);
    }
}

impl Relay {
    pub(crate) fn page_out(&mut self, state: &StateView) {
        // A later term's changes are another leader's, and this one is about to hear of it.
        if still_readable(state.term().map_err(LoadError::from)) != self.paging.term {
            return;
        }
        let (stored, most) = (still_readable(read_mark(state)), self.settings.resident_records);
        let tables = [
            (self.channels.storage(), most / 2),
            (self.payments.storage(), most),
            (self.mail.storage(), most),
            (self.forwardings.addresses.storage(), most / 4),
        ];
        let tables = tables.map(|(table, most)| (table.page_out(state, stored, most), table));
        let has_excess = tables.iter().any(|(has_excess, _)| *has_excess);
        if has_excess && stored == self.paging.mark.get(&()).copied().unwrap_or(0) {
            self.paging.mark.insert((), stored + 1);
            tables.into_iter().for_each(|(_, table)| table.set_mark(stored + 1));
        }
    }
}
