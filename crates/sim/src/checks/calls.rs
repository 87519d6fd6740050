//! When a payee first called for each payment. A relay may take any word of a phone for that, so
//! it need not be a release.

use std::collections::BTreeMap;

use tallyfern_wire::{Height, PaymentHash};

use crate::Party;

/// A phone's word stands for a letter that is shown this much later, on the slowest link.
const STANDS_MS: u64 = 5000;

#[derive(Default)]
pub(crate) struct Calls {
    /// By phone and relay.
    last_words: BTreeMap<(Party, u16), (u64, Height)>,
    unanswered: BTreeMap<(Party, u16), Vec<PaymentHash>>,
    first: BTreeMap<PaymentHash, Height>,
}

impl Calls {
    pub fn on_word(&mut self, link: (Party, u16), now_ms: u64, height: Height) {
        self.last_words.insert(link, (now_ms, height));
        for hash in self.unanswered.remove(&link).unwrap_or_default() {
            self.first.entry(hash).or_insert(height);
        }
    }

    pub fn on_letter(&mut self, link: (Party, u16), hash: PaymentHash, now_ms: u64) {
        match self.last_words.get(&link).filter(|(at_ms, _)| now_ms <= at_ms + STANDS_MS) {
            Some(&(_, height)) => drop(self.first.entry(hash).or_insert(height)),
            None => self.unanswered.entry(link).or_default().push(hash),
        }
    }

    pub fn first(&self, hash: &PaymentHash) -> Option<Height> {
        self.first.get(hash).copied()
    }
}
