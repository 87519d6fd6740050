//! How the history recognises a payment that comes a second time.

use tallyfern_wire::PaymentHash;
use tallyfern_wire::crypto::digest;

use crate::records::incoming::{Incoming, IncomingStage};
use crate::records::payment::{Direction, Payment};

impl Payment {
    /// What `Wallet::poll` asks its store for.
    pub fn repeat_key(&self) -> Option<PaymentHash> {
        let Direction::Incoming(got) = &self.direction else { return None };
        let key = if is_kept(got) { kept_key } else { paid_key };
        self.received_hash().or_else(|| is_paid(got).then(|| key(&got.face.hash)))
    }

    pub fn received_hash(&self) -> Option<PaymentHash> {
        match &self.direction {
            Direction::Incoming(got) if got.stage == IncomingStage::Received => Some(got.face.hash),
            _ => None,
        }
    }
}

/// It ended with no verdict, and this wallet has its money, if only from a penalty.
pub(crate) fn is_paid(got: &Incoming) -> bool {
    got.stage == IncomingStage::Elsewhere && got.settled && got.guarded
}

/// And its relay had the preimage, so no honest one offers it again.
pub(crate) fn is_kept(got: &Incoming) -> bool {
    is_paid(got) && got.known_to_relay
}

pub(crate) fn paid_key(hash: &PaymentHash) -> PaymentHash {
    PaymentHash(digest("paid payment", &[&hash.0]))
}

/// Not its hash, as a backup may still bring it back for its verdict.
pub(crate) fn kept_key(hash: &PaymentHash) -> PaymentHash {
    PaymentHash(digest("kept payment", &[&hash.0]))
}
