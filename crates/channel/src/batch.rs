//! How payments are grouped into claim locks. A phone that groups them alike can foresee the update.

use tallyfern_wire::Height;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::deadlines::{claim_timeout, claim_window};
use tallyfern_wire::limits::{MAX_CLAIM_HASHES, MAX_CLAIM_LOCKS};
use tallyfern_wire::payment::Face;

/// Takes payments in order of expiry, then of hash.
pub struct ClaimBatch {
    height: Height,
    penalty_window: u16,
    locks: Vec<ClaimLock>,
}

impl ClaimBatch {
    pub fn new(height: Height, penalty_window: u16) -> Self {
        Self { height, penalty_window, locks: Vec::new() }
    }

    /// The window that a payment would get alone.
    pub fn window(&self, expiry: Height) -> u16 {
        claim_window(claim_timeout(expiry), self.height, self.penalty_window)
    }

    pub fn has_place(&self, expiry: Height) -> bool {
        self.joins_last(expiry) || self.locks.len() < MAX_CLAIM_LOCKS
    }

    /// For a payment that has a place.
    pub fn add(&mut self, Face { hash, amount, expiry }: Face) {
        if !self.joins_last(expiry) {
            let (timeout, window) = (claim_timeout(expiry), self.window(expiry));
            self.locks.push(ClaimLock { hashes: Vec::new(), amount: 0, timeout, window });
        }
        let lock = self.locks.last_mut().expect("one was just made");
        lock.hashes.push(hash);
        lock.amount = lock.amount.saturating_add(amount);
    }

    pub fn into_locks(self) -> Vec<ClaimLock> {
        self.locks
    }

    /// The payee asks for half of a payment's own window. The rest allows for its height.
    fn joins_last(&self, expiry: Height) -> bool {
        let own = u32::from(self.window(expiry));
        self.locks.last().is_some_and(|last| {
            last.hashes.len() < MAX_CLAIM_HASHES && u32::from(last.window) * 3 >= own * 2
        })
    }
}
