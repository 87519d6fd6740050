//! What a line of the history was worth before it changed, so that a past day's statement stays as it was.

use serde::{Deserialize, Serialize};
use tallyfern_wire::Amount;

/// How a line stood at one time. The default is for a time when the history did not show it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Worth {
    pub status: String,
    pub change: i64,
    /// The part of that which is a fee.
    pub fee: Amount,
}

impl Worth {
    pub fn is_shown(&self) -> bool {
        !self.status.is_empty()
    }
}

/// The line with this number had the `old` worth until that Unix time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Revision {
    pub number: u64,
    pub revised_ms: u64,
    pub old: Worth,
}
