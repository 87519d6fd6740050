//! Records that did not come through their ticket's relay. Anybody gets tickets for the asking.

use std::collections::BTreeMap;

use tallyfern_wire::deadlines::DEFAULT_EXPIRY_BLOCKS;
use tallyfern_wire::{Height, RelayId};

/// A day's may take this part of a relay's quota.
const QUOTA_PART: u64 = 256;
const LEAST_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct Unvouched {
    day: Height,
    bytes: BTreeMap<RelayId, u64>,
}

impl Unvouched {
    pub fn has_room(&mut self, relay: RelayId, quota: u64, height: Height) -> bool {
        if height / DEFAULT_EXPIRY_BLOCKS > self.day {
            *self = Self { day: height / DEFAULT_EXPIRY_BLOCKS, ..Self::default() };
        }
        self.bytes.get(&relay).is_none_or(|&used| used < (quota / QUOTA_PART).max(LEAST_BYTES))
    }

    pub fn add(&mut self, relay: RelayId, bytes: u64) {
        *self.bytes.entry(relay).or_default() += bytes;
    }
}
