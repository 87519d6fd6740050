//! How a customer shows that she is one, if her relay ended before it could name her to the registrar.

use bitcoin::OutPoint;
use serde::{Deserialize, Serialize};

use crate::PhoneId;
use crate::channel::Sides;
use crate::crypto::{SignKey, Signature, VerifyKey, digest};
use crate::tower::Ticket;

/// A channel's permit, with what its tag is made from. Towers see the permit, and a close shows the
/// rest, so only the signature ties it to a wallet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierChannel {
    pub ticket: Ticket,
    pub host: VerifyKey,
    pub guest: VerifyKey,
    pub funding: OutPoint,
    signature: Signature,
}

impl EarlierChannel {
    /// `guest` is the wallet's key in that channel.
    pub fn sign(
        wallet: PhoneId,
        ticket: Ticket,
        (host, guest): (VerifyKey, &SignKey),
        funding: OutPoint,
    ) -> Self {
        let signature = guest.sign(Self::digest(wallet, &ticket));
        Self { ticket, host, guest: guest.public(), funding, signature }
    }

    pub fn keys(&self) -> Sides<VerifyKey> {
        Sides { host: self.host, guest: self.guest }
    }

    /// The caller checks the permit, and that its tag follows from the keys and the funding.
    pub fn is_signed_for(&self, wallet: PhoneId) -> bool {
        self.guest.verifies(Self::digest(wallet, &self.ticket), &self.signature)
    }

    fn digest(wallet: PhoneId, ticket: &Ticket) -> [u8; 32] {
        digest("earlier channel", &[&wallet.0, &ticket.tag.0])
    }
}
