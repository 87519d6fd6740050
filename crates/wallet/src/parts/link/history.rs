//! What earlier sessions have shown of the link.

use tallyfern_net::datagram::{CleanRun, Experience};

use crate::parts::link::round_trip::RoundTrip;
use crate::parts::stored::Stored;

pub(crate) type LinkHistory = Stored<LinkHistoryRecord>;

pub(crate) struct LinkHistoryRecord {
    pub round_trip: RoundTrip,
    /// In its place 0.6.2 stored a small count, which passes for a short run.
    pub clean_run: CleanRun,
    /// By the last session that had a long enough flight.
    pub kbit_s: u16,
}

impl LinkHistory {
    pub fn round_trip_ms(&self) -> u64 {
        self.round_trip.ms()
    }

    pub fn experience(&self) -> Experience {
        Experience { clean_run: self.clean_run, kbit_s: self.kbit_s }
    }

    pub fn note_experience(&mut self, Experience { clean_run, kbit_s }: Experience) {
        let record = self.edit_in_passing();
        record.clean_run = clean_run;
        record.kbit_s = if kbit_s > 0 { kbit_s } else { record.kbit_s };
    }

    pub fn note_round_trip(&mut self, new: RoundTrip) {
        self.edit().round_trip = new;
    }
}
