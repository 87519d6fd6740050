//! R20: a claim lock with a short window needs a place at two towers.
//!
//! A relay can stall claims, and publish them all at once. Towers give each relay only as many
//! places as the blocks of their windows could hold.

use aws_lc_rs::constant_time::verify_slices_are_equal;
use serde::{Deserialize, Serialize};

use crate::channel::ClaimLock;
use crate::deadlines::{FINALITY_BLOCKS, SETTLE_BLOCKS};
use crate::directory::Directory;
use crate::envelope::{PairKey, Share, Subject};
use crate::groups::WHOLE_PPM;
use crate::limits::MAX_CLAIM_LOCKS;
use crate::{GroupId, Height, RelayId, StateNumber, Tag, codec};

/// Windows below this are short.
pub const SHORT_WINDOW_BLOCKS: u16 = 30;
/// The commitment's, and the claim's.
const SLOTS_PER_LOCK: u64 = 2;

/// The short windows among one state's claim locks, shortest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<u16>")]
pub struct Windows(Vec<u16>);

impl TryFrom<Vec<u16>> for Windows {
    type Error = &'static str;

    fn try_from(windows: Vec<u16>) -> Result<Self, Self::Error> {
        let is_valid = windows.len() <= MAX_CLAIM_LOCKS
            && windows.is_sorted()
            && windows.last().is_none_or(|&longest| longest < SHORT_WINDOW_BLOCKS);
        is_valid.then_some(Self(windows)).ok_or("these are not one state's short windows")
    }
}

impl Windows {
    pub fn of(claims: &[ClaimLock]) -> Self {
        let mut windows: Vec<_> = claims.iter().map(|claim| claim.window).collect();
        windows.retain(|&window| window < SHORT_WINDOW_BLOCKS);
        windows.sort_unstable();
        Self(windows)
    }

    pub fn as_slice(&self) -> &[u16] {
        &self.0
    }

    pub fn longest(&self) -> Option<u16> {
        self.0.last().copied()
    }

    pub fn count_up_to(&self, window: u16) -> u64 {
        self.0.partition_point(|&own| own <= window) as u64
    }

    /// Enough for either of two states, as only one of them can be published.
    pub fn or(&self, other: &Self) -> Self {
        let shorter = |at| self.0.get(at).into_iter().chain(other.0.get(at)).min().copied();
        Self((0..).map_while(shorter).collect())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PlaceWish {
    /// For these [`Windows`].
    Take(StateNumber, Vec<u16>),
    /// Another group has the state's penalty record. The proof is the phone's share for this wish.
    Leave(StateNumber, Share),
}

impl PlaceWish {
    /// What a tower attests to the `relay` that asks.
    pub fn subject(&self, relay: RelayId) -> Subject {
        match self {
            Self::Take(state, windows) => taking(relay, *state, windows),
            Self::Leave(state, _) => leaving(*state),
        }
    }
}

/// What a tower attests when it charges `relay` with these places.
pub fn taking(relay: RelayId, state: StateNumber, windows: &[u16]) -> Subject {
    Subject::of_body(&codec::encode(&("take places", relay, state, windows)))
}

pub fn leaving(state: StateNumber) -> Subject {
    Subject::of_body(&codec::encode(&("leave places", state)))
}

#[must_use]
pub fn proves(key: &PairKey, state: StateNumber, proof: &Share) -> bool {
    verify_slices_are_equal(&key.share(&leaving(state)).0, &proof.0).is_ok()
}

/// The groups at which a channel may have places, so that one phone cannot hold some at every group.
pub fn groups_for(directory: &Directory, tag: &Tag) -> [GroupId; 2] {
    let order = directory.group_order(tag);
    [order[0], order[1 % order.len()]]
}

/// How many places one tower gives one relay.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    block_txs: u64,
    /// What one place may stand for, in slots.
    slots: u64,
    groups: u64,
    free_ppm: u64,
}

impl Allowance {
    /// A relay may use every group. And in each, a tower that lies makes a quorum with any other.
    pub fn new(directory: &Directory, group: GroupId, block_txs: u32) -> Self {
        let quorums = directory.group(group).count().saturating_sub(1).max(1) as u64;
        let groups = directory.group_ids().filter(|&it| !directory.group_status(it).is_retired());
        Self {
            block_txs: block_txs.into(),
            slots: SLOTS_PER_LOCK * quorums,
            groups: groups.count() as u64,
            free_ppm: directory.free_ppm().into(),
        }
    }

    /// For all windows up to this one together.
    pub fn up_to(&self, window: u16) -> u64 {
        let shares = self.slots * self.groups * u64::from(WHOLE_PPM);
        (self.room(window) * self.free_ppm).div_ceil(shares)
    }

    /// The part of the room up to `window` that so many places at this tower may stand for.
    pub fn part_ppm(&self, window: u16, places: u64) -> u32 {
        let ppm = (places * self.slots * u64::from(WHOLE_PPM)).div_ceil(self.room(window).max(1));
        ppm.min(WHOLE_PPM.into()) as u32
    }

    /// In a flood each claim has a child, and all must still be final within the window.
    fn room(&self, window: u16) -> u64 {
        let slots = |spare: Height| u64::from(window).saturating_sub(spare.into()) * self.block_txs;
        slots(SETTLE_BLOCKS).min(slots(FINALITY_BLOCKS) * SLOTS_PER_LOCK / (SLOTS_PER_LOCK + 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_states_short_windows_decode() {
        let decodes = |windows: &[u16]| codec::decode::<Windows>(&codec::encode(windows)).is_ok();
        assert!(decodes(&[5, 5, 9, 29]));
        assert!(!decodes(&[5; 5]) && !decodes(&[9, 5]) && !decodes(&[5, 30]));
    }

    #[test]
    fn two_states_need_the_shorter_of_each_pair_of_windows() {
        assert_eq!(Windows(vec![5, 20]).or(&Windows(vec![8, 13, 25])), Windows(vec![5, 13, 25]));
    }
}
