//! A relay's consents that refunded holds of closed channels come back at once (R25).

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_channel::closing::Waiver;
use tallyfern_wire::PaymentHash;
use tallyfern_wire::channel::HoldWaivers;

/// One that has not brought its hold back by then is asked for again: the other split may have won.
const LIFE_BLOCKS: u64 = 10;

/// They are not stored, as the relay gives them for as long as their holds stand.
#[derive(Default)]
pub(crate) struct Waivers {
    /// Each with the time at which it came.
    kept: BTreeMap<PaymentHash, (Waiver, u64)>,
}

impl Waivers {
    pub fn get(&self, hash: &PaymentHash) -> Option<Waiver> {
        self.kept.get(hash).map(|&(waiver, _)| waiver)
    }

    pub fn has_fresh(&self, hash: &PaymentHash, now_ms: u64, block_ms: u64) -> bool {
        self.kept.get(hash).is_some_and(|(_, at_ms)| now_ms < at_ms + LIFE_BLOCKS * block_ms)
    }

    /// Keeps only those for `wanted` holds, old ones included. Tells whether `given` had any.
    pub fn keep(
        &mut self,
        given: Vec<HoldWaivers>,
        wanted: &BTreeSet<PaymentHash>,
        now_ms: u64,
    ) -> bool {
        self.kept.retain(|hash, _| wanted.contains(hash));
        let each = given.into_iter().flat_map(|HoldWaivers { split, holds }| {
            holds.into_iter().map(move |(hash, hold)| (hash, Waiver::OfHold { split, hold }))
        });
        let each = each.filter(|(hash, _)| wanted.contains(hash));
        each.map(|(hash, waiver)| self.kept.insert(hash, (waiver, now_ms))).count() > 0
    }
}
