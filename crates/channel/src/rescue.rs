//! Whether a payee could claim its locks alone, if no tower takes their record (R19).
//!
//! One tower may read a record that the others refuse. So a payee reveals only what it could rescue,
//! and a relay offers no more.

use tallyfern_wire::Height;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::deadlines::{CONFIRM_BLOCKS, MIN_CLAIM_WINDOW_BLOCKS, SETTLE_BLOCKS};

/// A payee that is alone with a revealed claim closes after this many.
pub const STALL_BLOCKS: Height = 5;
/// 20 s: a claim may be held up for as long as a question to the chain stays open, and still arrive.
pub const FADE_BLOCKS: Height = 10;
/// A claim has 73 bytes for each, and the narrowest link carries 8 kbit/s.
const HASHES_PER_BLOCK: usize = 27;
/// The budget pays the deadline fee of a second stage with no more.
const PREPAID_HASHES: usize = 150;

/// For the claims of a state with `batch` payments to leave the phone.
pub fn sending_blocks(batch: usize) -> Height {
    (batch / HASHES_PER_BLOCK) as Height
}

/// To decline a rescue can lose too, so a fade gets only half of what the window has to spare.
pub fn fade_blocks(lock: &ClaimLock) -> Height {
    (Height::from(lock.window).saturating_sub(MIN_CLAIM_WINDOW_BLOCKS) / 2).min(FADE_BLOCKS)
}

/// Whether the going rate will do with `left` blocks. A relay would have to buy every block of a
/// penalty window to keep the claim out.
pub fn has_leisure(left: Height, penalty_window: u16) -> bool {
    left >= penalty_window.into()
}

/// The blocks that a slow link takes from a rescue.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Lag {
    closing: Height,
    seeing: Height,
}

impl Lag {
    pub fn of_link(round_trip_ms: u64, block_ms: u64) -> Self {
        let blocks =
            |ms: u64| Height::from(u16::try_from(ms / block_ms.max(1)).unwrap_or(u16::MAX));
        let trips_ms = |count: u64| round_trip_ms.saturating_mul(count);
        // A question may be out as the close begins. The next reads the chain, and a third publishes.
        let closing = blocks(trips_ms(3));
        // One question just misses the commitment, the next finds it after a pause, and a third reads
        // its locks. That answer has an age. Every link is allowed the first block.
        let seen = blocks(trips_ms(2).saturating_add(block_ms / 2)) + blocks(round_trip_ms);
        Self { closing, seeing: seen.saturating_sub(1) }
    }
}

/// A payee that reveals at `height`, and what its close would leave it.
#[derive(Clone, Copy)]
pub struct Rescue {
    pub height: Height,
    pub penalty_window: u16,
    pub lag: Lag,
}

impl Rescue {
    /// For one lock of a state with `batch` payments.
    pub fn is_possible(self, lock: &ClaimLock, batch: usize) -> bool {
        self.has_time(lock, batch) && self.can_pay(lock, lock.hashes.len())
    }

    pub(crate) fn has_time(self, lock: &ClaimLock, batch: usize) -> bool {
        let needed = SETTLE_BLOCKS + sending_blocks(batch);
        // A relay that publishes first can have the window run out before the payee looks.
        needed <= self.left_after_close(lock) && needed + fade_blocks(lock) <= self.left(lock)
    }

    pub(crate) fn can_pay(self, lock: &ClaimLock, hashes: usize) -> bool {
        hashes <= PREPAID_HASHES || has_leisure(self.left(lock), self.penalty_window)
    }

    /// From when it has seen its commitment, which a fast link has by the next block.
    fn left(self, lock: &ClaimLock) -> Height {
        let in_window = Height::from(lock.window).saturating_sub(1);
        self.left_after_close(lock).max(in_window).saturating_sub(1 + self.lag.seeing)
    }

    /// From its own commitment's block to the timeout.
    fn left_after_close(self, lock: &ClaimLock) -> Height {
        let closing = STALL_BLOCKS + self.lag.closing + CONFIRM_BLOCKS;
        lock.timeout.saturating_sub(self.height.saturating_add(closing))
    }
}
