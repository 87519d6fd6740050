//! Whether a link loses packets, and so how many copies a flight is worth.

/// At a loss of 2%, only one run in fifty is this long.
const CLEAN_RUN: u16 = 200;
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
    /// A packet has come, and the `missed` ones before it have not.
    pub fn note_arrival(&mut self, missed: u32) {
        (0..missed.min(u32::BITS)).for_each(|_| self.note_loss());
        (self.run, self.latest) = (self.run.saturating_add(1), self.latest << 1);
    }

    pub fn note_loss(&mut self) {
        *self = Self { has_lost: true, run: 0, latest: self.latest << 1 | 1 };
    }

    pub fn copies_of(&self, bytes: usize) -> u8 {
        let is_small = bytes <= SMALL_BYTES;
        match self.run >= CLEAN_RUN {
            _ if self.latest.count_ones() >= CONGESTED => 0,
            true => u8::from(is_small),
            false => 1 + u8::from(is_small || self.has_lost),
        }
    }
}
