//! What a tower says of its places for claims with short windows.

use serde::{Deserialize, Serialize};

/// All but `held` count from the tower's start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlaceUse {
    /// Now, by all relays.
    pub held: u64,
    /// Questions.
    pub given: u64,
    pub refused: u64,
    /// The nearest that one relay has come to a cap, and that cap.
    pub peak: u64,
    pub cap_at_peak: u64,
}
