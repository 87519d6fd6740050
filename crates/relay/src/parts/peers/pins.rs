//! Telling a trunk's stuck locks from those that pass.

use std::collections::BTreeMap;

use tallyfern_wire::channel::Lock;
use tallyfern_wire::{Height, PaymentHash};

use crate::timing::TRUNK_PARTING_BLOCKS;

#[derive(Default)]
pub(super) struct Pins {
    first_seen: BTreeMap<PaymentHash, Height>,
    has_any: bool,
}

impl Pins {
    pub fn look(&mut self, locks: &[Lock], height: Height) {
        let since = |hash| self.first_seen.get(&hash).copied().unwrap_or(height);
        self.first_seen = locks.iter().map(|lock| (lock.hash, since(lock.hash))).collect();
        self.has_any = self.first_seen.values().any(|&it| height >= it + TRUNK_PARTING_BLOCKS);
    }

    pub fn has_any(&self) -> bool {
        self.has_any
    }
}
