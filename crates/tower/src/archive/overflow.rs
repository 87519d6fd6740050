//! Transactions that a reorg may undo, and that found no room in memory. A restart deletes them.

use bitcoin::{Transaction, consensus};

use super::{Archive, DiskState, keys};
use crate::store::{Result, Store, StoreError};

impl<S: Store> Archive<S> {
    /// Unless the disk has no room for it.
    pub fn put_overflow(&mut self, number: u64, tx: &Transaction) {
        if self.disk == DiskState::Sound {
            self.staged.put(keys::overflow(number), consensus::serialize(tx));
        }
    }

    pub fn overflow(&self, number: u64) -> Result<Option<Transaction>> {
        let row = self.staged.get(&keys::overflow(number))?;
        let tx = row.map(|row| consensus::deserialize(&row)).transpose();
        tx.map_err(|error| StoreError::Damaged(error.to_string()))
    }

    pub fn delete_overflow(&mut self, number: u64) {
        self.staged.delete(keys::overflow(number));
    }

    pub(super) fn clear_overflow(&mut self) -> Result<()> {
        let keys = self.staged.range(keys::all_overflow()).map(|entry| Ok(entry?.0));
        keys.collect::<Result<Vec<_>>>()?.into_iter().for_each(|key| self.staged.delete(key));
        Ok(())
    }
}
