//! The notes that a phone has left with its relay (R18).

use std::collections::BTreeMap;

use tallyfern_wire::backup::{MAX_RECEIPTS, Receipt};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::{Amount, PaymentHash, StateNumber, Tag, codec};

/// Those of claims name the amount, as a payer can write two letters with one hash.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    ReturnedHold,
    /// Likewise, but its order goes on under another hash, so this alone does not end the order.
    WithdrawnHold,
    /// Once the preimages are out, the next state can only settle their locks (R4).
    Claim(Amount),
    /// A lock of this channel pays it in full. That names no state, and the chain must prove the rest.
    FairLock(Amount),
    /// The phone has shown it as received, so no later state or channel hands it back.
    Received(Amount),
    /// The update to that state hands back no claim at all, whichever payment carries this.
    NoRepayment,
    /// The update to this state has settled it, and it had no page. See [`super::trail`].
    Settled(StateNumber),
}

impl Kind {
    pub fn receipt(
        self,
        seed: &Secret,
        tag: Tag,
        hash: PaymentHash,
        state: StateNumber,
    ) -> Receipt {
        let subject = (tag, hash, state);
        let (purpose, text) = match self {
            Self::ReturnedHold => ("returned hold", codec::encode(&subject)),
            Self::WithdrawnHold => ("withdrawn hold", codec::encode(&subject)),
            Self::NoRepayment => ("no repayment", codec::encode(&subject)),
            Self::Settled(update) => ("settled hold", codec::encode(&(subject, update))),
            Self::Claim(amount) => ("revealed amount", codec::encode(&(subject, amount))),
            Self::FairLock(amount) => ("fair lock", codec::encode(&(subject, amount))),
            Self::Received(amount) => ("received amount", codec::encode(&(hash, amount))),
        };
        let secret = seed.derive(purpose, &[&text]);
        Receipt { state, mac: *secret.0.first_chunk().expect("a secret is longer") }
    }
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
