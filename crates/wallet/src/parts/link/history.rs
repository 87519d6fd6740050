//! What earlier sessions have shown of the link.

use crate::parts::link::round_trip::RoundTrip;
use crate::parts::stored::Stored;

pub(crate) type LinkHistory = Stored<LinkHistoryRecord>;

pub(crate) struct LinkHistoryRecord {
    pub round_trip: RoundTrip,
    /// Where 0.6.2 stored whether to pad its hellos.
    pub unused: u8,
}

impl LinkHistory {
    pub fn round_trip_ms(&self) -> u64 {
        self.round_trip.ms()
    }

    pub fn note_round_trip(&mut self, new: RoundTrip) {
        self.edit().round_trip = new;
    }
}
