//! Every deadline of a payment, derived from the chain assumption.
//!
//! Each `*_BLOCKS` constant counts back from the payment's expiry.

use crate::Height;

/// The chain assumption: a transaction that pays the deadline fee confirms within this many blocks,
pub const CONFIRM_BLOCKS: Height = 2;
/// and is final this many blocks later.
pub const FINALITY_BLOCKS: Height = 1;
/// Far deeper than any reorg.
pub const BURIED_BLOCKS: Height = 100;
/// From broadcast to final.
pub const SETTLE_BLOCKS: Height = CONFIRM_BLOCKS + FINALITY_BLOCKS;
/// How far two honest nodes' views of the tip may differ.
const SKEW_BLOCKS: Height = 1;

/// A trunk timeout is final, and seen, by the expiry.
const TRUNK_TIMEOUT_BLOCKS: Height = SETTLE_BLOCKS + SKEW_BLOCKS;
/// A trunk commitment confirms, and a success on it is final, before the trunk timeout.
const TRUNK_CLOSE_BLOCKS: Height = TRUNK_TIMEOUT_BLOCKS + CONFIRM_BLOCKS + SETTLE_BLOCKS;
/// A claim timeout is final, and the trunk lock is removed off chain, before the trunk must close.
const CLAIM_TIMEOUT_BLOCKS: Height = TRUNK_CLOSE_BLOCKS + 2 * SETTLE_BLOCKS;
/// A tower sees the commitment and gets the claim to finality within the shortest window.
pub const MIN_CLAIM_WINDOW_BLOCKS: Height = SETTLE_BLOCKS + 2 * SKEW_BLOCKS;
/// Time for a released payment to cross the trunk and be revealed.
const FORWARD_BLOCKS: Height = 8;
const CUTOFF_BLOCKS: Height =
    CLAIM_TIMEOUT_BLOCKS + CONFIRM_BLOCKS + MIN_CLAIM_WINDOW_BLOCKS + FORWARD_BLOCKS;

const _: () = assert!(TRUNK_TIMEOUT_BLOCKS == 4 && TRUNK_CLOSE_BLOCKS == 9);
const _: () = assert!(CLAIM_TIMEOUT_BLOCKS == 15 && CUTOFF_BLOCKS == 30);

/// Blocks from locking to expiry when the payer does not choose: 24 hours.
pub const DEFAULT_EXPIRY_BLOCKS: Height = 43_200;
/// The shortest life of a payment: it is saved no later than its cutoff.
pub const MIN_EXPIRY_BLOCKS: Height = CUTOFF_BLOCKS;
/// The longest that a relay holds a payment: 30 days.
pub const MAX_EXPIRY_BLOCKS: Height = 30 * DEFAULT_EXPIRY_BLOCKS;

/// Lock times from 500 million on mean seconds. This leaves room for every delay that is added.
pub const MAX_HEIGHT: Height = 400_000_000;

/// The last height at which a release is taken. A payment still held is refunded after it.
pub fn cutoff(expiry: Height) -> Height {
    expiry.saturating_sub(CUTOFF_BLOCKS)
}

/// The first cutoff among the payments of a claim lock with this timeout.
pub fn claim_cutoff(claim_timeout: Height) -> Height {
    cutoff(claim_timeout.saturating_add(CLAIM_TIMEOUT_BLOCKS))
}

pub fn claim_timeout(expiry: Height) -> Height {
    expiry.saturating_sub(CLAIM_TIMEOUT_BLOCKS)
}

/// Either relay closes a trunk on which the lock is still unresolved.
pub fn trunk_close(expiry: Height) -> Height {
    expiry.saturating_sub(TRUNK_CLOSE_BLOCKS)
}

pub fn trunk_timeout(expiry: Height) -> Height {
    expiry.saturating_sub(TRUNK_TIMEOUT_BLOCKS)
}

/// From here the payer may take a hold back on chain.
pub fn hold_timeout(expiry: Height, penalty_window: u16) -> Height {
    expiry.saturating_add(penalty_window.into())
}

/// The payee's head start on a published claim lock that is made at `height`.
pub fn claim_window(claim_timeout: Height, height: Height, penalty_window: u16) -> u16 {
    let quarter = claim_timeout.saturating_sub(height) / 4;
    let window = quarter.min(penalty_window.into()).max(MIN_CLAIM_WINDOW_BLOCKS);
    u16::try_from(window).expect("bounded by the penalty window")
}

/// The payee reveals below this height. At it, the relay closes over a claim lock that is still
/// open, so that the window has run out by the claim timeout.
pub fn payee_deadline(claim_timeout: Height, claim_window: u16) -> Height {
    claim_timeout.saturating_sub(CONFIRM_BLOCKS + Height::from(claim_window))
}

/// Whether what confirmed at `confirmed` is final at `tip`.
pub fn is_final(confirmed: Height, tip: Height) -> bool {
    tip >= confirmed + FINALITY_BLOCKS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_release_at_or_before_the_cutoff_leaves_time_to_reveal() {
        let expiry = 50_000;
        for height in 0..=cutoff(expiry) {
            let timeout = claim_timeout(expiry);
            let deadline = payee_deadline(timeout, claim_window(timeout, height, 1800));
            assert!(deadline >= height + FORWARD_BLOCKS, "at height {height}");
            assert!(deadline <= expiry - 22);
        }
    }
}
