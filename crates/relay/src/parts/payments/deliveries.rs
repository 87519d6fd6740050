//! Which payments were delivered, for a peer that asks once their records are gone.

use std::collections::BTreeMap;

use tallyfern_admin::Ending;
use tallyfern_replica::{Batch, StateView};
use tallyfern_wire::PaymentHash;

use crate::parts::archive::Archive;
use crate::store::{AnyTable, LoadError, Prefix, read_mark, still_readable};

/// It reads the archive, and writes nothing.
pub(super) struct Deliveries {
    state: StateView,
    /// Those whose receipts `state` may lack, each with the mark of its time.
    unapplied: BTreeMap<PaymentHash, u64>,
    mark: u64,
}

impl Deliveries {
    pub fn open(state: &StateView) -> Result<Self, LoadError> {
        Ok(Self { state: state.clone(), unapplied: BTreeMap::new(), mark: read_mark(state)? })
    }

    /// In the turn that files its receipt.
    pub fn add(&mut self, hash: PaymentHash) {
        self.unapplied.insert(hash, self.mark);
    }

    /// For a relay that serves, and so knows that its disks are the latest.
    pub fn has(&self, hash: &PaymentHash) -> bool {
        self.unapplied.contains_key(hash)
            || still_readable(Archive::find(&self.state, hash.reference(), true))
                .is_some_and(|it| it.ending == Ending::Delivered)
    }
}

impl AnyTable for Deliveries {
    fn prefix(&self) -> Prefix {
        Prefix::Archive
    }

    #[cfg(test)]
    fn prefixes(&self) -> Vec<Prefix> {
        Vec::new()
    }

    fn has_changes(&self) -> bool {
        false
    }

    fn write_changes(&mut self, _: &mut Batch) {}

    fn page_out(&mut self, state: &StateView, its_mark: u64, most: usize) -> bool {
        self.state = state.clone();
        if self.unapplied.len() > most {
            self.unapplied.retain(|_, mark| *mark >= its_mark);
        }
        self.unapplied.len() > most
    }

    fn set_mark(&mut self, mark: u64) {
        self.mark = mark;
    }
}
