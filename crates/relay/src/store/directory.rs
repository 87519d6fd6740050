//! The directory that the leader has committed, so that no failover brings an earlier one back.

use tallyfern_replica::{Batch, StateView};
use tallyfern_wire::directory::SignedDirectory;

use super::{LoadError, Prefix, read_one, write_one};

pub(crate) fn committed_directory(state: &StateView) -> Result<Option<SignedDirectory>, LoadError> {
    read_one(state, Prefix::Directory, &())
}

pub(crate) fn directory_batch(signed: &SignedDirectory) -> Batch {
    let mut batch = Batch::default();
    write_one(&mut batch, Prefix::Directory, &(), Some(signed));
    batch
}

/// The last proposal before a leader loads its logic again. A state that has it has all the others.
#[derive(Clone, Copy)]
pub(crate) struct ReloadMark {
    pub term: u64,
    pub sequence: u64,
}

impl ReloadMark {
    pub fn batch(self) -> Batch {
        let mut batch = Batch::default();
        write_one(&mut batch, Prefix::Reloads, &(), Some(&(self.term, self.sequence)));
        batch
    }

    /// Not in a state of a later term, which has another leader's changes too.
    pub fn is_last_in(self, state: &StateView) -> Result<bool, LoadError> {
        let stored = read_one(state, Prefix::Reloads, &())?;
        Ok(stored == Some((self.term, self.sequence)) && state.term()? == self.term)
    }
}
