//! The numbers of the history's lines.

use crate::parts::stored::Stored;

pub(crate) type Numbers = Stored<NumbersRecord>;

pub(crate) struct NumbersRecord {
    pub next_number: u64,
}

impl Numbers {
    /// For a new wallet whose history has so many lines already.
    pub fn start_at(&mut self, number: u64) {
        self.edit().next_number = number;
    }

    pub fn take(&mut self) -> u64 {
        self.edit().next_number += 1;
        self.next_number - 1
    }
}
