//! The numbers of the history's lines.

use crate::parts::stored::Stored;

pub(crate) type Numbers = Stored<NumbersRecord>;

pub(crate) struct NumbersRecord {
    pub next_number: u64,
}

impl Numbers {
    pub fn take(&mut self) -> u64 {
        self.edit().next_number += 1;
        self.next_number - 1
    }
}
