//! Whether a link loses packets, and so how many copies a flight is worth.

use serde::{Deserialize, Serialize};

/// About the packets of a wake's claim. So few tell nothing of a link.
const TELLING_RUN: u8 = 16;
/// At a loss of 3.5%, one run in a hundred is this long.
const CLEAN_RUN: u8 = 128;
/// With so many of the last 32 lost, something is likely overloaded, and copies would add to that.
const CONGESTED: u32 = 9;
/// A flight this small is cheap, and holds up as much as a large one.
const SMALL_BYTES: usize = 600;

/// Packets that have arrived since the last loss in either direction. One wake has too few to tell
/// anything, so a phone counts on from its last connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CleanRun(u8);

impl CleanRun {
    pub const BEGUN: Self = Self(1);
    pub const LONG: Self = Self(CLEAN_RUN);

    /// Whether the last packet came by datagram.
    pub fn has_begun(self) -> bool {
        self.0 > 0
    }

    /// Whether the link needs no copies.
    pub fn is_long(self) -> bool {
        self.0 >= CLEAN_RUN
    }
}

#[derive(Default)]
pub struct Losses {
    has_lost: bool,
    /// In this connection.
    run: u8,
    /// What came before it, unless there has been a loss since.
    earlier_run: CleanRun,
    /// A bit for each of the last packets, which is set if that was lost.
    latest: u32,
    /// So many more must arrive, before a server's word of a crowd is out of date.
    crowded_for: u8,
    has_clean_neighbours: bool,
}

impl Losses {
    pub fn after(earlier_run: CleanRun) -> Self {
        Self { earlier_run, ..Self::default() }
    }

    pub fn clean_run(&self) -> CleanRun {
        CleanRun(self.earlier_run.0.saturating_add(self.run).min(CLEAN_RUN))
    }

    pub fn set_clean_neighbours(&mut self, are_clean: bool) {
        self.has_clean_neighbours = are_clean;
    }

    /// Whether its neighbours' links lose next to nothing, and it has shown nothing else itself.
    pub fn is_like_clean_neighbours(&self) -> bool {
        self.has_clean_neighbours && !self.has_lost
    }

    /// Until it has seen about a wake's packets arrive.
    pub fn note_congestion(&mut self) {
        self.latest = u32::MAX;
    }

    /// A server has said that the network is short of packets.
    pub fn note_crowd(&mut self) {
        self.crowded_for = TELLING_RUN;
        self.note_congestion();
    }

    pub fn is_in_crowd(&self) -> bool {
        self.crowded_for > 0
    }

    /// A packet has come, and the `missed` ones before it have not.
    pub fn note_arrival(&mut self, missed: u32) {
        (0..missed.min(u32::BITS)).for_each(|_| self.note_loss());
        (self.run, self.latest) = (self.run.saturating_add(1), self.latest << 1);
        self.crowded_for = self.crowded_for.saturating_sub(1);
    }

    pub fn note_loss(&mut self) {
        let (latest, crowded_for) = (self.latest << 1 | 1, self.crowded_for);
        *self = Self { has_lost: true, latest, crowded_for, ..Self::default() };
    }

    pub fn is_congested(&self) -> bool {
        self.latest.count_ones() >= CONGESTED
    }

    pub fn copies_of(&self, bytes: usize) -> u8 {
        match self.run {
            _ if self.is_congested() => 0,
            _ if self.clean_run().is_long() => 0,
            _ if self.has_lost => 2,
            ..TELLING_RUN if bytes <= SMALL_BYTES => 2,
            _ => 1,
        }
    }
}
