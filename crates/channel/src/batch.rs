//! How payments are grouped into claim locks.

use tallyfern_wire::Amount;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::limits::{MAX_CLAIM_HASHES, MAX_CLAIM_LOCKS};
use tallyfern_wire::payment::Face;

#[derive(Clone, Copy, Default)]
struct Mix {
    small: usize,
    has_large: bool,
}

impl Mix {
    fn with(self, amount: Amount) -> Self {
        let is_large = amount >= ClaimBatch::LARGE_PAYMENT;
        Self { small: self.small + usize::from(!is_large), has_large: self.has_large || is_large }
    }

    fn is_padded(self) -> bool {
        self.has_large && self.small > ClaimBatch::MAX_RIDERS
    }
}

/// Takes payments in order of expiry. A payee opens all of a state's locks or none, so all have the
/// first payment's timeout.
#[derive(Clone)]
pub struct ClaimBatch {
    margins: Margins,
    locks: Vec<(ClaimLock, Mix)>,
}

impl ClaimBatch {
    /// From this amount on, a payment pays for its own 18 bytes of a claim at 110 times the usual fee.
    pub const LARGE_PAYMENT: Amount = 2000;
    /// A second lock costs every claim more signatures, so a few small payments ride with large ones.
    pub const MAX_RIDERS: usize = 8;

    /// Whether a lock of these amounts could make a large payment pay for many small ones in a flood.
    pub fn is_padded(amounts: impl IntoIterator<Item = Amount>) -> bool {
        amounts.into_iter().fold(Mix::default(), Mix::with).is_padded()
    }

    pub fn new(margins: Margins) -> Self {
        Self { margins, locks: Vec::new() }
    }

    pub fn has_place(&self, amount: Amount) -> bool {
        self.lock_for(amount) < MAX_CLAIM_LOCKS
    }

    pub fn has_places(&self, faces: &[Face]) -> bool {
        if let [only] = faces {
            return self.has_place(only.amount);
        }
        let mut trial = self.clone();
        faces.iter().for_each(|&face| trial.add(face));
        trial.locks.len() <= MAX_CLAIM_LOCKS
    }

    /// For a payment that has a place.
    pub fn add(&mut self, Face { hash, amount, expiry }: Face) {
        let at = self.lock_for(amount);
        if at == self.locks.len() {
            let first = self.locks.first().map(|(lock, _)| lock.timeout);
            let timeout = first.unwrap_or(self.margins.claim_timeout(expiry));
            let window = self.margins.window();
            let lock =
                ClaimLock { hashes: Vec::new(), amount: 0, timeout, window, is_waivable: false };
            self.locks.push((lock, Mix::default()));
        }
        let (lock, mix) = &mut self.locks[at];
        lock.hashes.push(hash);
        (lock.amount, *mix) = (lock.amount.saturating_add(amount), mix.with(amount));
    }

    pub fn into_locks(self) -> Vec<ClaimLock> {
        self.locks.into_iter().map(|(lock, _)| lock).collect()
    }

    /// The first that can take it, or else the next to be made.
    fn lock_for(&self, amount: Amount) -> usize {
        let takes = |(lock, mix): &(ClaimLock, Mix)| {
            lock.hashes.len() < MAX_CLAIM_HASHES && !mix.with(amount).is_padded()
        };
        self.locks.iter().position(takes).unwrap_or(self.locks.len())
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::PaymentHash;

    use super::*;

    const LARGE_PAYMENT: Amount = ClaimBatch::LARGE_PAYMENT;
    const MAX_RIDERS: usize = ClaimBatch::MAX_RIDERS;

    fn sizes(amounts: impl IntoIterator<Item = Amount>) -> Vec<usize> {
        let mut batch = ClaimBatch::new(Margins::LONG);
        for amount in amounts {
            if batch.has_place(amount) {
                batch.add(Face { hash: PaymentHash([0; 32]), amount, expiry: 5000 });
            }
        }
        batch.into_locks().iter().map(|lock| lock.hashes.len()).collect()
    }

    #[test]
    fn a_further_lock_is_made_only_for_many_small_payments_beside_a_large_one_or_when_full() {
        let small = |count| std::iter::repeat_n(LARGE_PAYMENT - 1, count);
        assert_eq!(sizes(small(MAX_RIDERS).chain([LARGE_PAYMENT])), [MAX_RIDERS + 1]);
        assert_eq!(sizes(small(MAX_RIDERS + 1).chain([LARGE_PAYMENT])), [MAX_RIDERS + 1, 1]);
        assert_eq!(sizes([LARGE_PAYMENT].into_iter().chain(small(20))), [MAX_RIDERS + 1, 12]);
        assert_eq!(sizes(small(2001)), [500; 4]);
        assert_eq!(sizes([1, LARGE_PAYMENT].repeat(500)), [500, 492, 8]);
    }
}
