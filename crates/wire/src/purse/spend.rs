//! Giving notes their addresses, and the proof that one was given two.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{AddressDigest, MAX_PURSE_NOTES, NoteAddress};
use crate::crypto::{SignKey, Signature, VerifyKey, digest};
use crate::{PaymentHash, RelayId, codec};

/// A purse's signed word on where some of its notes go. A note with no address goes back to its payer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spend {
    pub purse: VerifyKey,
    pub notes: Vec<(PaymentHash, Option<AddressDigest>)>,
    signature: Signature,
}

/// Pairs an answer with its assignment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SpendId([u8; 16]);

/// A spend with its addresses in full, for the relay that holds its notes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    pub relay: RelayId,
    pub purse: VerifyKey,
    pub notes: Vec<(PaymentHash, Option<NoteAddress>)>,
    pub(super) signature: Signature,
}

/// That relay has stored an assignment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assigned {
    pub id: SpendId,
    /// The notes that have not got its addresses, and never will.
    pub lost: Vec<PaymentHash>,
    /// The spend that has taken the first of those that any has.
    pub rival: Option<Spend>,
}

/// One purse has signed two fates for one note. No honest wallet does that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DoubleSpend([Spend; 2]);

impl Spend {
    fn digest(&self) -> [u8; 32] {
        digest("spend", &[&codec::encode(&self.notes)])
    }

    #[must_use]
    pub fn is_signed(&self) -> bool {
        self.notes.len() <= MAX_PURSE_NOTES && self.purse.verifies(self.digest(), &self.signature)
    }
}

impl Assignment {
    pub fn sign(
        key: &SignKey,
        relay: RelayId,
        notes: Vec<(PaymentHash, Option<NoteAddress>)>,
    ) -> Self {
        let unsigned = Self { relay, purse: key.public(), notes, signature: Signature([0; 64]) };
        Self { signature: key.sign(unsigned.spend().digest()), ..unsigned }
    }

    pub fn spend(&self) -> Spend {
        let notes =
            self.notes.iter().map(|(hash, to)| (*hash, to.as_ref().map(NoteAddress::digest)));
        Spend { purse: self.purse, notes: notes.collect(), signature: self.signature }
    }

    pub fn id(&self) -> SpendId {
        SpendId(*self.signature.0.last_chunk().expect("a signature is longer"))
    }

    pub fn hashes(&self) -> impl Iterator<Item = PaymentHash> {
        self.notes.iter().map(|(hash, _)| *hash)
    }

    pub fn is_within_limit(&self) -> bool {
        let mut addresses = self.notes.iter().filter_map(|(_, to)| to.as_ref());
        self.notes.len() <= MAX_PURSE_NOTES && addresses.all(NoteAddress::is_within_limit)
    }
}

impl Assigned {
    pub fn is_within_limit(&self) -> bool {
        self.lost.len().max(self.rival.as_ref().map_or(0, |it| it.notes.len())) <= MAX_PURSE_NOTES
    }
}

impl DoubleSpend {
    pub fn purse(&self) -> VerifyKey {
        self.0[0].purse
    }

    pub fn is_of(&self, note: &PaymentHash) -> bool {
        let [own, rival] =
            self.0.each_ref().map(|spend| spend.notes.iter().find(|it| it.0 == *note));
        own.zip(rival).is_some_and(|(own, rival)| own != rival)
    }

    /// `None` unless the two prove it.
    pub fn of(own: Spend, rival: Spend) -> Option<Self> {
        let are_signed = own.purse == rival.purse && own.is_signed() && rival.is_signed();
        let proof = are_signed.then_some(Self([own, rival]));
        proof.filter(|proof| proof.0[0].notes.iter().any(|(hash, _)| proof.is_of(hash)))
    }
}

/// The two spends as they are on the wire, in hex.
impl fmt::Display for DoubleSpend {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(codec::encode(self)))
    }
}
