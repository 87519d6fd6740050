//! The starts of backups whose calls were cut short. They are stored, so the next call goes on from there.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfern_wire::RelayId;
use tallyfern_wire::backup::MAX_BACKUP_BYTES;

use crate::parts::stored::Stored;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct BackupStarts(BTreeMap<RelayId, Vec<u8>>);

impl BackupStarts {
    pub fn of(&self, relay: RelayId) -> &[u8] {
        self.0.get(&relay).map_or(&[], Vec::as_slice)
    }

    /// All together are no longer than one backup can be. The longest gives way, as it may be endless.
    pub fn keep(&mut self, relay: RelayId, start: Vec<u8>) {
        self.0.insert(relay, start);
        while self.0.values().map(Vec::len).sum::<usize>() > MAX_BACKUP_BYTES {
            let longest = self.0.iter().max_by_key(|(_, it)| it.len()).map(|(&relay, _)| relay);
            self.forget(longest.expect("the sum is of some"));
        }
    }

    pub fn forget(&mut self, relay: RelayId) {
        self.0.remove(&relay);
    }
}

pub(crate) type StoredBackupStarts = Stored<BackupStarts>;

impl StoredBackupStarts {
    pub fn keep(&mut self, relay: RelayId, start: Vec<u8>) {
        self.edit().keep(relay, start);
    }

    pub fn forget(&mut self, relay: RelayId) {
        self.edit().forget(relay);
    }
}
