//! The claim records with no key that a mate may lack, as it may have come with an empty disk.
//!
//! Those are in no summary, and reach a mate only as offers. So a tower tells a mate that it has
//! listed all only once each that it had when the link opened has reached that mate, or no longer
//! matters. Later ones do not count, or a busy tower would never be done.

use std::collections::BTreeMap;

use tallyfern_wire::{StateNumber, TowerId};

use crate::archive::{Archive, ShelfName};
use crate::store::{Result, Store};

#[derive(Default)]
pub(crate) struct Arrears {
    since_ms: u64,
    records: BTreeMap<ShelfName, StateNumber>,
}

impl Arrears {
    pub fn to<S: Store>(mate: TowerId, archive: &Archive<S>, now_ms: u64) -> Self {
        Self { since_ms: now_ms, records: archive.keyless.undeclined_by(mate).collect() }
    }

    /// The mate has the record on its disk, or will never take it. Only a reply to an offer that left
    /// after the link had opened is surely about that disk.
    pub fn settle(&mut self, name: &ShelfName, offered_ms: u64) {
        if offered_ms >= self.since_ms {
            self.records.remove(name);
        }
    }

    /// A record that has got its key or its penalty record since is listed as growth.
    pub fn are_left<S: Store>(&mut self, archive: &mut Archive<S>) -> Result<bool> {
        while let Some((name, &state)) = self.records.first_key_value() {
            if archive.may_need_keyless(name, state)? {
                return Ok(true);
            }
            self.records.pop_first();
        }
        Ok(false)
    }
}
