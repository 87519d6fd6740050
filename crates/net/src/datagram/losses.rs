//! Whether a link loses packets, and so how many copies a flight is worth.

/// About the packets of a wake's claim. So few tell nothing of a link.
const TELLING_RUN: u16 = 16;
/// At a loss of 3.5%, one run in a hundred is this long.
const CLEAN_RUN: u16 = 128;
/// With so many of the last 32 lost, something is likely overloaded, and copies would add to that.
const CONGESTED: u32 = 9;
/// A flight this small is cheap, and holds up as much as a large one.
const SMALL_BYTES: usize = 600;

#[derive(Default)]
pub struct Losses {
    has_lost: bool,
    /// Packets that have arrived since the last loss in either direction.
    run: u16,
    /// A bit for each of the last packets, which is set if that was lost.
    latest: u32,
}

impl Losses {
    /// Until it has seen about a wake's packets arrive.
    pub fn congested() -> Self {
        Self { latest: u32::MAX, ..Self::default() }
    }

    /// A packet has come, and the `missed` ones before it have not.
    pub fn note_arrival(&mut self, missed: u32) {
        (0..missed.min(u32::BITS)).for_each(|_| self.note_loss());
        (self.run, self.latest) = (self.run.saturating_add(1), self.latest << 1);
    }

    pub fn note_loss(&mut self) {
        *self = Self { has_lost: true, run: 0, latest: self.latest << 1 | 1 };
    }

    pub fn copies_of(&self, bytes: usize) -> u8 {
        match self.run {
            _ if self.latest.count_ones() >= CONGESTED => 0,
            CLEAN_RUN.. => 0,
            _ if self.has_lost => 2,
            ..TELLING_RUN if bytes <= SMALL_BYTES => 2,
            _ => 1,
        }
    }
}
