//! The notes that a phone has left with its relay (R18).

use std::collections::BTreeMap;

use tallyfern_wire::backup::{MAX_RECEIPTS, Receipt};
use tallyfern_wire::{Amount, PaymentHash};

/// Those of claims name the amount, as a payer can write two letters with one hash.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    ReturnedHold,
    /// Once the preimages are out, the next state can only settle their locks (R4).
    Claim(Amount),
    /// A lock of this channel pays it in full. That names no state, and the chain must prove the rest.
    FairLock(Amount),
}

/// Those of one backup, by payment.
pub(crate) struct Receipts(BTreeMap<PaymentHash, Vec<Receipt>>);

impl Receipts {
    pub fn new(listed: &[(PaymentHash, Receipt)]) -> Self {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        listed.iter().for_each(|&(hash, receipt)| all.entry(hash).or_default().push(receipt));
        Self(all)
    }

    pub fn of(&self, hash: PaymentHash) -> impl Iterator<Item = &Receipt> {
        self.0.get(&hash).into_iter().flatten().take(MAX_RECEIPTS)
    }
}
