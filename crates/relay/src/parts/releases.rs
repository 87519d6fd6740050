//! The releases that wait for a read of the chain's tip (R21).

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use tallyfern_wire::payment::Face;
use tallyfern_wire::{Height, PaymentHash, Preimage, RelayId};

/// Nearest expiry first. Each is for a payment to that relay, so there are no more than held payments.
type Queue = BTreeSet<(Height, PaymentHash, RelayId)>;

/// The releases that wait for the chain's word. A new leader has none: they are sent again.
#[derive(Default)]
pub(crate) struct Releases {
    /// These came before the read that is under way was asked.
    asked: Queue,
    unasked: Queue,
    /// The preimages of those that were claimed with no lock. Each waits while its payment is held.
    claims: BTreeMap<PaymentHash, Preimage>,
}

impl Releases {
    pub fn on_tip_asked(&mut self) {
        self.asked.append(&mut self.unasked);
    }

    pub fn has_claim(&self, hash: &PaymentHash) -> bool {
        self.claims.contains_key(hash)
    }

    /// `claim` is the preimage, if the payee has been paid. Tells whether another read is needed.
    pub fn wait(&mut self, relay: RelayId, face: Face, claim: Option<Preimage>) -> bool {
        self.claims.extend(claim.map(|preimage| (face.hash, preimage)));
        let waiting = (face.expiry, face.hash, relay);
        let is_unasked = !self.asked.contains(&waiting);
        self.unasked.extend(is_unasked.then_some(waiting));
        is_unasked
    }

    /// Those that came before the read that has just ended was asked.
    pub fn take_asked(&mut self) -> Queue {
        take(&mut self.asked)
    }

    pub fn take_claim(&mut self, hash: &PaymentHash) -> Option<Preimage> {
        self.claims.remove(hash)
    }

    pub fn keep_for_next_read(&mut self, relay: RelayId, face: Face, claim: Preimage) {
        self.unasked.insert((face.expiry, face.hash, relay));
        self.claims.insert(face.hash, claim);
    }
}
