//! What earlier sessions have shown of the link.

use tallyfern_net::datagram::CleanRun;

use crate::parts::link::round_trip::RoundTrip;
use crate::parts::stored::Stored;

pub(crate) type LinkHistory = Stored<LinkHistoryRecord>;

pub(crate) struct LinkHistoryRecord {
    pub round_trip: RoundTrip,
    /// In its place 0.6.2 stored a small count, which passes for a short run.
    pub clean_run: CleanRun,
}

impl LinkHistory {
    pub fn round_trip_ms(&self) -> u64 {
        self.round_trip.ms()
    }

    pub fn note_clean_run(&mut self, run: CleanRun) {
        self.edit_in_passing().clean_run = run;
    }

    pub fn note_round_trip(&mut self, new: RoundTrip) {
        self.edit().round_trip = new;
    }
}
