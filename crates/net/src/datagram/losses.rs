//! Whether a link loses packets, and so how many copies a flight is worth.

/// At a loss of 2%, only one run in fifty is this long.
const CLEAN_RUN: u16 = 200;
/// A flight this small is cheap, and holds up as much as a large one.
const SMALL_BYTES: usize = 600;

#[derive(Default)]
pub struct Losses {
    has_lost: bool,
    /// Packets that have arrived since the last loss in either direction.
    run: u16,
}

impl Losses {
    pub fn note_arrival(&mut self) {
        self.run = self.run.saturating_add(1);
    }

    pub fn note_loss(&mut self) {
        *self = Self { has_lost: true, run: 0 };
    }

    pub fn copies_of(&self, bytes: usize) -> u8 {
        let is_small = bytes <= SMALL_BYTES;
        match self.run >= CLEAN_RUN {
            true => u8::from(is_small),
            false => 1 + u8::from(is_small || self.has_lost),
        }
    }
}
