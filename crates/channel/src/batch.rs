//! How payments are grouped into claim locks.

use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::limits::{MAX_CLAIM_HASHES, MAX_CLAIM_LOCKS};
use tallyfern_wire::payment::Face;

/// Takes payments in order of expiry. A payee opens all of a state's locks or none, so all have the
/// first payment's timeout.
pub struct ClaimBatch {
    margins: Margins,
    locks: Vec<ClaimLock>,
}

impl ClaimBatch {
    pub fn new(margins: Margins) -> Self {
        Self { margins, locks: Vec::new() }
    }

    pub fn is_full(&self) -> bool {
        self.locks.len() == MAX_CLAIM_LOCKS && !self.has_open_lock()
    }

    /// For a batch that is not full.
    pub fn add(&mut self, Face { hash, amount, expiry }: Face) {
        if !self.has_open_lock() {
            let first = self.locks.first().map(|lock| lock.timeout);
            let timeout = first.unwrap_or(self.margins.claim_timeout(expiry));
            let window = self.margins.window();
            self.locks.push(ClaimLock { hashes: Vec::new(), amount: 0, timeout, window });
        }
        let lock = self.locks.last_mut().expect("one was just made");
        lock.hashes.push(hash);
        lock.amount = lock.amount.saturating_add(amount);
    }

    pub fn into_locks(self) -> Vec<ClaimLock> {
        self.locks
    }

    fn has_open_lock(&self) -> bool {
        self.locks.last().is_some_and(|last| last.hashes.len() < MAX_CLAIM_HASHES)
    }
}
