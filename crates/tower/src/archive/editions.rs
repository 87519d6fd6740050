//! The last edition that each relay has handed this tower, by which it can tell old disks (R24).

use tallyfern_wire::peer::Edition;
use tallyfern_wire::{RelayId, codec};

use super::{Archive, keys};
use crate::store::{Result, Store};

const VERSION: u8 = 1;

impl<S: Store> Archive<S> {
    pub fn keep_edition(&mut self, relay: RelayId, edition: &Edition) {
        self.staged.put(keys::edition(relay), codec::encode_versioned(VERSION, edition));
    }

    pub fn edition(&self, relay: RelayId) -> Result<Option<Edition>> {
        let stored = self.staged.get(&keys::edition(relay))?;
        Ok(stored.map(|bytes| codec::decode_versioned(VERSION, &bytes)).transpose()?)
    }
}
