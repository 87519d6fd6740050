//! The letters that a payee has named as the notes of one sale. One batch takes them all, or a
//! payee that lost coverage between two batches would be paid in part.

use std::collections::BTreeMap;
use std::sync::Arc;

use tallyfern_wire::PaymentHash;

/// How long a locked note waits for its sale's others. The narrowest link releases a purse in half.
const WHOLE_SALE_MS: u64 = 10_000;
/// How long it waits for letters that the phone may be still reading. A greeting can take that long.
const READING_MS: u64 = 40_000;

#[derive(Clone)]
pub(crate) struct Sale {
    pub notes: Arc<[PaymentHash]>,
    since_ms: u64,
}

impl Sale {
    pub fn waits_until_ms(&self, may_grow: bool) -> u64 {
        self.since_ms + if may_grow { READING_MS } else { WHOLE_SALE_MS }
    }
}

#[derive(Default)]
pub(super) struct Sales(BTreeMap<PaymentHash, Sale>);

impl Sales {
    /// Naming a note again makes it wait no longer, so a phone cannot keep a trunk's lock idle.
    pub fn name(&mut self, notes: Arc<[PaymentHash]>, now_ms: u64) {
        for &hash in notes.iter() {
            let since_ms = self.of(&hash).map_or(now_ms, |it| it.since_ms);
            self.0.insert(hash, Sale { notes: notes.clone(), since_ms });
        }
    }

    /// For a note that is released with no lock yet. It may have been named long before.
    pub fn begin_wait(&mut self, hash: PaymentHash, now_ms: u64) {
        self.0.entry(hash).and_modify(|it| it.since_ms = now_ms);
    }

    pub fn of(&self, hash: &PaymentHash) -> Option<&Sale> {
        self.0.get(hash)
    }

    pub fn forget(&mut self, hash: &PaymentHash) {
        self.0.remove(hash);
    }

    pub fn take(&mut self, is_kept: impl Fn(&PaymentHash) -> bool) -> Self {
        Self(self.0.extract_if(.., |hash, _| is_kept(hash)).collect())
    }
}
