//! Numbering hellos, so that a relay can tell a late or replayed one (R26). No clock is involved.

use crate::Wallet;

/// This many numbers are saved at once, so that most dials wait for no write.
const RESERVED: u64 = 1024;
/// A relay that lies cannot use the numbers up.
const MAX_JUMP: u64 = 1 << 41;

impl Wallet {
    /// The account that reserves it is saved before the hello leaves (R7).
    pub fn next_attempt(&mut self) -> u64 {
        if self.attempts.is_empty() {
            let first = self.account.attempts;
            self.account.edit().attempts = first.saturating_add(RESERVED);
            self.attempts = first..self.account.attempts;
        }
        self.attempts.next().unwrap_or(u64::MAX)
    }

    /// The relay has taken `last` already: from this dial, under an earlier leader, or from a copy.
    pub(crate) fn skip_attempts(&mut self, last: [u8; 8]) {
        let first = u64::from_le_bytes(last).min(self.attempts.start.saturating_add(MAX_JUMP));
        self.attempts.start = self.attempts.start.max(first.saturating_add(1));
        if self.attempts.start > self.account.attempts {
            self.account.edit().attempts = self.attempts.start;
        }
    }
}
