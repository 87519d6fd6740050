//! Numbering hellos, so that a relay can tell a late or replayed one (R26). No clock is involved.

use std::ops::Range;

use crate::parts::stored::Stored;

/// This many numbers are saved at once, so that most dials wait for no write.
const RESERVED: u64 = 1024;
/// A relay that lies cannot use the numbers up.
const MAX_JUMP: u64 = 1 << 41;

/// No hello of this wallet's has had this number, or a later one.
pub(crate) type ReservedAttempts = Stored<u64>;

/// The numbers that are reserved, and that no hello has used.
#[derive(Default)]
pub(crate) struct Attempts {
    unused: Range<u64>,
}

impl Attempts {
    /// The account that reserves it is saved before the hello leaves (R7).
    pub fn take(&mut self, reserved: &mut ReservedAttempts) -> u64 {
        if self.unused.is_empty() {
            let first = **reserved;
            *reserved.edit() = first.saturating_add(RESERVED);
            self.unused = first..**reserved;
        }
        self.unused.next().unwrap_or(u64::MAX)
    }

    /// The relay has taken `last` already: from this dial, under an earlier leader, or from a copy.
    pub fn skip(&mut self, reserved: &mut ReservedAttempts, last: [u8; 8]) {
        let first = u64::from_le_bytes(last).min(self.unused.start.saturating_add(MAX_JUMP));
        self.unused.start = self.unused.start.max(first.saturating_add(1));
        if self.unused.start > **reserved {
            *reserved.edit() = self.unused.start;
        }
    }
}
