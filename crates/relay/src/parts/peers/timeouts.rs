//! How many of this relay's trunk locks time out together.
//!
//! Each may need a block's slot of its own before its payer is refunded. A peer could still take
//! one that stands after that.

use std::collections::BTreeMap;

use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::{Height, RelayId};

/// Half of a block's slots. The rest are for the peers' locks, and for everybody else.
const TIMEOUTS_PER_BLOCK: usize = 1000;

/// Counts locks by spans of expiries. One span is the time that a timeout has to confirm.
#[derive(PartialEq)]
pub(crate) struct Timeouts {
    span_blocks: Height,
    /// With no peer: those to all peers.
    locks: BTreeMap<(Option<RelayId>, Height), usize>,
}

impl Timeouts {
    pub fn new(margins: Margins) -> Self {
        Self { span_blocks: margins.margin(), locks: BTreeMap::new() }
    }

    pub(super) fn add(&mut self, relay: RelayId, expiry: Height) {
        for to in [None, Some(relay)] {
            *self.locks.entry((to, expiry / self.span_blocks)).or_default() += 1;
        }
    }

    pub(super) fn remove(&mut self, relay: RelayId, expiry: Height) {
        for key in [None, Some(relay)].map(|to| (to, expiry / self.span_blocks)) {
            let count = self.locks.get_mut(&key).expect("it was added");
            *count -= 1;
            if *count == 0 {
                self.locks.remove(&key);
            }
        }
    }

    /// A peer's own locks count twice, so that it leaves others as much room as it takes.
    pub fn has_room(&self, relay: RelayId, expiry: Height) -> bool {
        let count = |to, span| self.locks.get(&(to, span)).copied().unwrap_or(0);
        let load = |span| count(None, span) + count(Some(relay), span);
        let span = expiry / self.span_blocks;
        // Timeouts that compete lie in at most two neighbouring spans.
        let beside = span.checked_sub(1).map_or(0, load).max(load(span + 1));
        load(span) + beside < TIMEOUTS_PER_BLOCK * self.span_blocks as usize
    }

    /// Whether it counts just these locks.
    pub fn are_of(&self, locks: impl Iterator<Item = (RelayId, Height)>) -> bool {
        let mut counted = Self { span_blocks: self.span_blocks, locks: BTreeMap::new() };
        locks.for_each(|(relay, expiry)| counted.add(relay, expiry));
        counted == *self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives how many locks the peer gets.
    fn fill(timeouts: &mut Timeouts, peer: u16, expiry: Height) -> usize {
        let offer = || {
            timeouts.has_room(RelayId(peer), expiry).then(|| timeouts.add(RelayId(peer), expiry))
        };
        std::iter::from_fn(offer).count()
    }

    #[test]
    fn each_peer_gets_half_of_what_is_left_of_45_000_locks() {
        let mut timeouts = Timeouts::new(Margins::LONG);
        let locks = Vec::from_iter((0..30).map(|peer| fill(&mut timeouts, peer, 9000)));
        assert_eq!(locks[..3], [22_500, 11_250, 5625]);
        assert_eq!(locks.iter().sum::<usize>(), 45_000);
        timeouts.remove(RelayId(0), 9000);
        assert_eq!(fill(&mut timeouts, 30, 9000), 1);
    }

    #[test]
    fn no_45_blocks_have_more_timeouts_and_later_ones_have_room() {
        let mut timeouts = Timeouts::new(Margins::LONG);
        let mut at = |expiry| (0..30).map(|peer| fill(&mut timeouts, peer, expiry)).sum();
        let locks: Vec<usize> = (9044..9300).map(&mut at).collect();
        assert!(locks.windows(45).all(|it| it.iter().sum::<usize>() <= 45_000));
        assert_eq!([at(8999), at(8954)], [0, 45_000]);
    }
}
