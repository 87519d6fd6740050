//! What a tower says of its places for claims with short windows.

use serde::{Deserialize, Serialize};

/// Those after `held_ppm` count from the tower's start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlaceUse {
    /// Now, by all relays.
    pub held: u64,
    /// A relay has more than its cap, which fell when a group was added.
    #[serde(default)]
    pub is_overdrawn: bool,
    /// The most of the blocks' room that one relay's places here may stand for.
    #[serde(default)]
    pub held_ppm: u32,
    /// Questions.
    pub given: u64,
    pub refused: u64,
    /// The nearest that one relay has come to a cap, and that cap.
    pub peak: u64,
    pub cap_at_peak: u64,
}
