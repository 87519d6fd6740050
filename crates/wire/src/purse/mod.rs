//! The feature *notes*: holds that are locked with no payee, and given one at a stall with no coverage.
//!
//! A wallet locks a *purse* of notes, and its relay signs a [`Backing`] for them. A [`Tender`] hands
//! some to a payee. Either phone then sends the [`Assignment`], which makes each an ordinary payment.

mod backing;
mod spend;
mod tender;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

pub use self::backing::{Backing, Leaf, Node, PurseName};
pub use self::spend::{Assigned, Assignment, DoubleSpend, Spend, SpendId};
pub use self::tender::{Funded, SealedTender, Tender, TenderError, TenderedNote};
use crate::crypto::{DhKey, DhPublic, Nonce, SEAL_OVERHEAD_BYTES, Secret, VerifyKey, digest};
use crate::deadlines::DEFAULT_EXPIRY_BLOCKS;
use crate::forwarding::Bucket;
use crate::ids::byte_string;
use crate::invoice::Payee;
use crate::limits::MAX_MEMO_BYTES;
use crate::payment::{Face, Note, Notice, PaymentSecret, SpareKey};
use crate::sale::{MAX_SLIP_BYTES, Slip};
use crate::{Amount, Height, PaymentHash, RefundToken, RelayId, ReleaseHash, codec};

/// In one backing, and so in one sale.
pub const MAX_PURSE_NOTES: usize = 64;
pub const MAX_PURSES: usize = 8;
/// So many notes of sales that are not yet whole can a relay show one payee: eight full purses.
pub const MAX_AWAITED_NOTES: usize = 512;
/// In all the purses that a wallet keeps. A channel's reserve pays for the return of so many.
pub const MAX_NOTES: usize = 380;
/// After its notes' expiry, so that the loser of a double spend who wakes late still gets the proof.
pub const SPEND_KEPT_BLOCKS: Height = 3 * DEFAULT_EXPIRY_BLOCKS;
/// A nonce, the longest memo with its length, a slip and a seal.
pub(crate) const MAX_RIDER_BYTES: usize =
    size_of::<Nonce>() + MAX_MEMO_BYTES + 2 + MAX_SLIP_BYTES + SEAL_OVERHEAD_BYTES;

byte_string!(
    /// All of a note's secrets derive from it. It is short, as it travels in a QR code.
    secret NoteSecret,
    16
);
byte_string!(
    /// Stands for a [`NoteAddress`].
    public AddressDigest,
    32
);

/// A hold with no payee that the phone wants added.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoteOffer {
    pub face: Face,
    pub fee: Amount,
    pub release_hash: ReleaseHash,
    pub terms: NoteTerms,
    /// Sealed by the phone for itself, should it be lost.
    #[serde(with = "serde_bytes")]
    pub label: Vec<u8>,
}

/// Who may give a note its address, and which.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoteTerms {
    pub purse: VerifyKey,
    pub binding: Option<Binding>,
}

/// The only address that a bound note can be given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Binding {
    pub relay: RelayId,
    pub address: AddressDigest,
}

/// What an ordinary offer has, and a note lacks until it is spent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoteAddress {
    pub relay: RelayId,
    pub notice: Notice,
    pub spare: SpareKey,
    pub bucket: Bucket,
    /// A bound note's notice is older than its sale, so the sale's words come sealed beside it.
    #[serde(with = "serde_bytes")]
    pub rider: Vec<u8>,
}

/// What the buyer says of a sale.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaleWords {
    pub memo: String,
    pub slip: Slip,
}

impl NoteAddress {
    pub fn digest(&self) -> AddressDigest {
        let Self { relay, notice, spare, bucket, rider: _ } = self;
        AddressDigest(digest("note address", &[&codec::encode(&(relay, notice, spare, bucket))]))
    }

    /// As it goes to the payee's relay.
    pub fn whole_notice(&self) -> Notice {
        self.notice.clone().with_rider(&self.rider)
    }

    fn is_within_limit(&self) -> bool {
        self.notice.is_within_limit() && self.rider.len() <= MAX_RIDER_BYTES
    }

    pub fn binding(&self) -> Binding {
        Binding { relay: self.relay, address: self.digest() }
    }
}

impl NoteSecret {
    pub fn of(drawn: Secret) -> Self {
        Self(first_half(drawn.0))
    }

    fn derive(&self, purpose: &str, context: &[u8]) -> Secret {
        Secret(digest(purpose, &[&self.0, context]))
    }

    pub fn payment_secret(&self) -> PaymentSecret {
        PaymentSecret(self.derive("note secret", &[]))
    }

    pub fn hash(&self) -> PaymentHash {
        self.payment_secret().preimage().hash()
    }

    /// The payee can make it too, but is the only one whom it has to convince.
    pub fn refund_token(&self) -> RefundToken {
        RefundToken(self.derive("note refund token", &[]).0)
    }

    /// What the payee reads in the note's letter.
    pub fn with_words(&self, SaleWords { memo, slip }: SaleWords, payment_key: &DhKey) -> Note {
        Note { refund_hash: self.refund_token().hash(), memo, slip: slip.checked(payment_key) }
    }

    /// Both phones make the same bytes. `None` if a key is of low order.
    pub fn address(
        &self,
        face: &Face,
        (payee, relay_key): (&Payee, &DhPublic),
        words: &SaleWords,
    ) -> Option<NoteAddress> {
        let ephemeral = self.derive("note ephemeral", &codec::encode(&(face, payee, words)));
        let ephemeral = DhKey::new(ephemeral);
        let key = PaymentSecret::for_payer(&ephemeral, payee)?.purse_key();
        let sealed = face.seal(key, codec::encode(&(self, words)));
        let to = (relay_key, &payee.phone, &payee.identity_key);
        let (notice, spare) = Notice::around(&ephemeral, to, face, &sealed)?;
        let bucket = Bucket::of(&payee.identity_key, payee.relay);
        Some(NoteAddress { relay: payee.relay, notice, spare, bucket, rider: Vec::new() })
    }

    /// Both phones make the same bytes, and other words get another nonce.
    pub fn rider(&self, words: &SaleWords) -> Vec<u8> {
        let plain = codec::encode(words);
        let nonce: Nonce =
            *self.derive("rider nonce", &plain).0.first_chunk().expect("it is longer");
        [&nonce, &self.derive("rider key", &[]).seal(nonce, &[], plain)[..]].concat()
    }

    pub(crate) fn open_rider(&self, rider: &[u8]) -> Option<SaleWords> {
        let (nonce, sealed) = rider.split_first_chunk()?;
        let plain = self.derive("rider key", &[]).open(*nonce, &[], sealed)?;
        codec::decode_padded(&plain).ok().filter(|it: &SaleWords| it.memo.len() <= MAX_MEMO_BYTES)
    }

    pub fn leaf(&self, amount: Amount, binding: Option<Binding>) -> Leaf {
        let release_hash = self.payment_secret().release_token().hash();
        Leaf { hash: self.hash(), amount, release_hash, binding }
    }
}

fn first_half(whole: [u8; 32]) -> [u8; 16] {
    *whole.first_chunk().expect("it is twice as long")
}
