//! Stores that begin with a state which their group did not commit.

use super::Store;
use crate::layout::{Header, Position, state_key};
use crate::{Batch, Config, Error};

const WRITE_BYTES: usize = 4 << 20;

impl Config {
    /// Makes `pairs` the state of an only replica that has never run. If it is cut short, call it
    /// again with the same pairs. It leaves a store that is whole as it is.
    ///
    /// The state counts as the log's entry `index`, which is at least 1. An earlier state from the
    /// same source needs a lower one, or mates would take it for this one and send it only their log.
    pub fn seed<K: AsRef<[u8]>>(
        &self,
        store: &dyn Store,
        index: u64,
        pairs: impl Iterator<Item = Result<(K, K), Error>>,
    ) -> Result<(), Error> {
        if Header::read(&*store.view())?.is_some() {
            return Ok(());
        }
        let mut batch = Batch::default();
        for pair in pairs {
            let (key, value) = pair?;
            batch.push((&state_key(0, key.as_ref()), Some(value.as_ref())));
            if batch.bytes() >= WRITE_BYTES {
                store.write(&std::mem::take(&mut batch), false)?;
            }
        }
        // As after a snapshot, so that no later mate takes the log for the whole state.
        let first = Position { term: 1, index };
        let header = Header {
            identity: self.identity().unmarked(),
            term: first.term,
            compacted: first,
            applied: first,
            last: first,
            ..Header::default()
        };
        header.write(&Header::default(), &mut batch);
        store.write(&batch, true)
    }

    /// If `store` is that of `only`, and this is replica 0 of three, makes it this one's.
    ///
    /// Replica 2 begins as away, so the empty replica 1 may recover from this one alone. It does
    /// hold all that was ever committed.
    pub fn take_over_from(&self, only: &Self, store: &dyn Store) -> Result<(), Error> {
        let header = Header::read(&*store.view())?.filter(|it| it.identity == only.identity());
        let (Some(header), 0, 3..) = (header, self.index, self.addresses.len()) else {
            return Ok(());
        };
        let mut batch = Batch::default();
        Header { identity: self.identity().unmarked(), away: Some(2), ..header }
            .write(&header, &mut batch);
        store.write(&batch, true)
    }
}
