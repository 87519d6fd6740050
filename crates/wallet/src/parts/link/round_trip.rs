//! The round trip that a wallet expects before its relay has answered.

use serde::{Deserialize, Serialize};

use crate::timing::{GUESS_MS, LONGEST_ROUND_TRIP_MS};

/// What the last session measured. Zero if there has been none.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct RoundTrip(u16);

impl RoundTrip {
    pub fn ms(self) -> u64 {
        if self.0 == 0 { GUESS_MS } else { self.0.into() }
    }

    /// A dial takes one round trip by datagram, and two over TCP.
    pub(super) fn of_dial_ms(self, took_ms: u64) -> u64 {
        u64::from(self.0).clamp(took_ms / 2, took_ms)
    }

    /// `None` unless the change is worth a write to the disk.
    pub fn replaced_by(self, measured_ms: u64) -> Option<Self> {
        const LEAST_CHANGE_MS: u64 = 50;
        let (old_ms, new_ms) = (u64::from(self.0), measured_ms.clamp(1, LONGEST_ROUND_TRIP_MS));
        (old_ms.abs_diff(new_ms) > LEAST_CHANGE_MS.max(old_ms.min(new_ms) / 4))
            .then_some(Self(new_ms as u16))
    }
}
