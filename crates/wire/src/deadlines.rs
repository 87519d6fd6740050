//! Every deadline of a payment, derived from the chain assumption and the network's margins.

use serde::{Deserialize, Serialize};

use crate::Height;
use crate::channel::ClaimLock;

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

/// For two parties that are running to find each other, and update their channel.
const OFF_CHAIN_BLOCKS: Height = 15;

/// A tower sees the commitment and gets the claim to finality within the shortest window.
pub const MIN_CLAIM_WINDOW_BLOCKS: Height = SETTLE_BLOCKS + 2 * SKEW_BLOCKS;
/// So that a payment's deadlines take a small part of its longest life.
const MAX_MARGIN_BLOCKS: u16 = 10_000;

/// 24 hours: the time that a payee has to collect when the payer does not choose.
pub const DEFAULT_EXPIRY_BLOCKS: Height = 43_200;
/// The longest that a relay holds a payment: 30 days.
pub const MAX_EXPIRY_BLOCKS: Height = 30 * DEFAULT_EXPIRY_BLOCKS;

/// Lock times from 500 million on mean seconds. This leaves room for every delay that is added.
pub const MAX_HEIGHT: Height = 400_000_000;

/// The blocks that a network allows for each step between a payment's cutoff and its expiry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Margins {
    /// W: after a commitment confirms, only the payee can spend its claim locks for this long.
    window: u16,
    /// C: for each of a relay's transactions to confirm.
    margin: u16,
    /// G: for a payment that is released at its cutoff to cross the trunk and be revealed.
    grace: u16,
}

impl Margins {
    /// The cutoff is 1,200 blocks before the expiry.
    pub const LONG: Self = Self { window: 900, margin: 45, grace: 25 };
    /// The cutoff is 30 blocks before the expiry. For tests only, as a flood of a few blocks can
    /// then rob a payee.
    pub const SHORT: Self =
        Self { window: MIN_CLAIM_WINDOW_BLOCKS as u16, margin: CONFIRM_BLOCKS as u16, grace: 8 };

    pub fn new(window: u16, margin: u16, grace: u16) -> Result<Self, String> {
        let margins = Self { window, margin, grace };
        margins.check().map(|()| margins)
    }

    pub(crate) fn check(self) -> Result<(), String> {
        let least = Self::SHORT;
        let parts = [
            ("window", self.window, least.window),
            ("margin", self.margin, least.margin),
            ("grace", self.grace, least.grace),
        ];
        match parts.into_iter().find(|(_, own, least)| !(*least..=MAX_MARGIN_BLOCKS).contains(own))
        {
            Some((name, _, least)) => {
                Err(format!("the {name} must be from {least} to {MAX_MARGIN_BLOCKS} blocks"))
            }
            None => Ok(()),
        }
    }

    pub const fn window(self) -> u16 {
        self.window
    }

    pub const fn margin(self) -> Height {
        self.margin as Height
    }

    pub const fn grace(self) -> Height {
        self.grace as Height
    }

    /// From the cutoff to the expiry. It is also the shortest life, as a payment is saved no later
    /// than its cutoff.
    pub const fn cutoff_blocks(self) -> Height {
        self.claim_timeout_blocks() + self.margin() + self.window as Height + self.grace()
    }

    /// A claim timeout is final, and the trunk lock is removed off chain, before the trunk must close.
    pub const fn claim_timeout_blocks(self) -> Height {
        self.trunk_close_blocks() + 2 * self.settle_blocks()
    }

    /// A trunk commitment confirms, and a success on it is final, before the trunk timeout.
    const fn trunk_close_blocks(self) -> Height {
        self.trunk_timeout_blocks() + self.margin() + self.settle_blocks()
    }

    /// A trunk timeout is final, and seen, by the expiry.
    pub const fn trunk_timeout_blocks(self) -> Height {
        self.settle_blocks() + SKEW_BLOCKS
    }

    const fn settle_blocks(self) -> Height {
        self.margin() + FINALITY_BLOCKS
    }

    /// The last height at which a release is taken. A payment still held is refunded after it.
    pub fn cutoff(self, expiry: Height) -> Height {
        expiry.saturating_sub(self.cutoff_blocks())
    }

    /// Of a payment's `life`, the blocks up to its cutoff.
    pub fn blocks_to_collect(self, life: Height) -> Height {
        self.cutoff(life)
    }

    /// The first cutoff among the payments of a claim lock with this timeout.
    pub fn claim_cutoff(self, claim_timeout: Height) -> Height {
        self.cutoff(claim_timeout.saturating_add(self.claim_timeout_blocks()))
    }

    pub fn claim_timeout(self, expiry: Height) -> Height {
        expiry.saturating_sub(self.claim_timeout_blocks())
    }

    /// Either relay closes a trunk on which the lock is still unresolved.
    pub fn trunk_close(self, expiry: Height) -> Height {
        expiry.saturating_sub(self.trunk_close_blocks())
    }

    /// On a trunk that is opened under these margins.
    pub fn trunk_timeout(self, expiry: Height) -> Height {
        expiry.saturating_sub(self.trunk_timeout_blocks())
    }

    /// The payee reveals below this height. At it, the relay closes over a claim lock that is still
    /// open, so that the lock has timed out before its trunk must close.
    pub fn payee_deadline(self, lock: &ClaimLock) -> Height {
        self.draft_deadline(lock).saturating_add(self.overtime())
    }

    /// From here a relay keeps a draft only for a payee that may still answer it.
    pub fn draft_deadline(self, lock: &ClaimLock) -> Height {
        lock.timeout.saturating_sub(self.margin() + Height::from(lock.window))
    }

    /// The same, for a payment that has a lock to itself. A relay begins no claim that would end later.
    pub fn last_deadline(self, expiry: Height) -> Height {
        self.claim_timeout(expiry).saturating_sub(self.margin() + Height::from(self.window))
    }

    /// For a claim that has begun in time. It comes out of the margin for removing the trunk lock,
    /// which needs no transaction.
    pub const fn overtime(self) -> Height {
        self.margin().saturating_sub(OFF_CHAIN_BLOCKS)
    }

    /// For the payees of a relay that has been out to dial it again.
    pub fn respite(self) -> Height {
        self.overtime().min(OFF_CHAIN_BLOCKS)
    }
}

/// A directory from before 0.7.0 names no margins, and so has these without being signed again.
impl Default for Margins {
    fn default() -> Self {
        Self::LONG
    }
}

/// From here the payer may take a hold back on chain.
pub fn hold_timeout(expiry: Height, penalty_window: u16) -> Height {
    expiry.saturating_add(penalty_window.into())
}

/// Whether what confirmed at `confirmed` is final at `tip`.
pub fn is_final(confirmed: Height, tip: Height) -> bool {
    tip >= confirmed + FINALITY_BLOCKS
}

#[cfg(test)]
mod tests {
    use super::*;

    fn blocks_before_the_expiry(margins: Margins) -> [Height; 5] {
        let deadlines = [
            Margins::cutoff,
            Margins::last_deadline,
            Margins::claim_timeout,
            Margins::trunk_close,
            Margins::trunk_timeout,
        ];
        deadlines.map(|deadline| 50_000 - deadline(margins, 50_000))
    }

    #[test]
    fn the_deadlines_are_those_of_the_protocol() {
        assert_eq!(blocks_before_the_expiry(Margins::LONG), [1200, 1175, 230, 138, 47]);
        assert_eq!(blocks_before_the_expiry(Margins::SHORT), [30, 22, 15, 9, 4]);
    }

    #[test]
    fn a_claim_lock_times_out_before_its_trunk_must_close_even_after_a_respite() {
        for (margins, left) in [(Margins::LONG, 1145), (Margins::SHORT, 22)] {
            let (timeout, window) = (margins.claim_timeout(50_000), margins.window());
            let lock =
                ClaimLock { hashes: Vec::new(), amount: 1, timeout, window, is_waivable: false };
            assert_eq!(margins.payee_deadline(&lock), 50_000 - left);
            let published = 50_000 - left + margins.respite() + margins.margin();
            let timed_out = published + Height::from(window) + margins.settle_blocks();
            assert!(timed_out < margins.trunk_close(50_000));
        }
    }

    #[test]
    fn margins_out_of_range_are_refused() {
        assert_eq!(Margins::new(900, 45, 25), Ok(Margins::LONG));
        for (window, margin, grace) in [(4, 2, 8), (5, 1, 8), (5, 2, 7), (10_001, 45, 25)] {
            assert!(Margins::new(window, margin, grace).is_err());
        }
    }
}
