//! How payments are grouped into claim locks. A phone that groups them alike can foresee the update.

use tallyfern_wire::Height;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::limits::{MAX_CLAIM_HASHES, MAX_CLAIM_LOCKS};
use tallyfern_wire::payment::Face;

/// Takes payments in order of expiry, then of hash.
pub struct ClaimBatch {
    height: Height,
    margins: Margins,
    penalty_window: u16,
    locks: Vec<ClaimLock>,
}

impl ClaimBatch {
    pub fn new(height: Height, directory: &Directory) -> Self {
        let Directory { margins, penalty_window, .. } = *directory;
        Self { height, margins, penalty_window, locks: Vec::new() }
    }

    /// Whether a payee that takes up to `blocks`, with the one that has begun, would still reveal.
    pub fn is_in_time(&self, expiry: Height, blocks: Height) -> bool {
        let (lock, height) = (self.new_lock(expiry), self.height + blocks.saturating_sub(1));
        height < self.margins.payee_deadline(&lock)
    }

    /// The window that a payment would get alone.
    pub fn window(&self, expiry: Height) -> u16 {
        self.margins.claim_window(
            self.margins.claim_timeout(expiry),
            self.height,
            self.penalty_window,
        )
    }

    pub fn has_place(&self, expiry: Height) -> bool {
        self.joins_last(expiry) || self.locks.len() < MAX_CLAIM_LOCKS
    }

    /// For a payment that has a place.
    pub fn add(&mut self, Face { hash, amount, expiry }: Face) {
        if !self.joins_last(expiry) {
            self.locks.push(self.new_lock(expiry));
        }
        let lock = self.locks.last_mut().expect("one was just made");
        lock.hashes.push(hash);
        lock.amount = lock.amount.saturating_add(amount);
    }

    pub fn into_locks(self) -> Vec<ClaimLock> {
        self.locks
    }

    fn new_lock(&self, expiry: Height) -> ClaimLock {
        let (timeout, window) = (self.margins.claim_timeout(expiry), self.window(expiry));
        ClaimLock { hashes: Vec::new(), amount: 0, timeout, window }
    }

    /// The payee asks for half of a payment's own window. The rest allows for its height.
    fn joins_last(&self, expiry: Height) -> bool {
        let own = u32::from(self.window(expiry));
        self.locks.last().is_some_and(|last| {
            last.hashes.len() < MAX_CLAIM_HASHES && u32::from(last.window) * 3 >= own * 2
        })
    }
}
