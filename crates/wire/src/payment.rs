//! The payment secret, what derives from it, and the sealed words that travel with a payment.

pub mod ticket;

use serde::{Deserialize, Serialize};

use crate::crypto::{DhKey, DhPublic, Nonce, SEAL_OVERHEAD_BYTES, Secret, VerifyKey, digest};
use crate::ids::byte_string;
use crate::invoice::Payee;
use crate::limits::MAX_MEMO_BYTES;
use crate::purse::{MAX_RIDER_BYTES, NoteSecret, SaleWords};
use crate::sale::Slip;
use crate::secrets::LinkKeys;
use crate::{Amount, Height, PaymentHash, PhoneId, Preimage, RefundHash, ReleaseToken, codec};

/// A bound note's secret and its empty words, sealed. In its letter, a rider may follow them.
const BOUND_LETTER_BYTES: usize = 16 + 6 + SEAL_OVERHEAD_BYTES;
/// The same with the payee's id, sealed again.
const BOUND_NOTICE_BYTES: usize = 32 + BOUND_LETTER_BYTES + SEAL_OVERHEAD_BYTES;
/// No other payment's is as long as a bound note's with the longest rider.
const MAX_NOTICE_BYTES: usize = BOUND_NOTICE_BYTES + MAX_RIDER_BYTES;

/// Known to the two phones only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaymentSecret(pub(crate) Secret);

/// What the payee is to get, and until when. Relays pass it on in the clear; both seals cover it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Face {
    pub hash: PaymentHash,
    pub amount: Amount,
    pub expiry: Height,
}

/// What only the payee reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    pub refund_hash: RefundHash,
    pub memo: String,
    /// It follows the other fields, unless it is empty.
    #[serde(skip)]
    pub slip: Slip,
}

impl Note {
    /// With an empty slip.
    pub fn new(refund_hash: RefundHash, memo: String) -> Self {
        Self { refund_hash, memo, slip: Slip::default() }
    }

    /// A payment that 0.6.2 has offered must give the same bytes again, as its nonce may be the same.
    fn encode(&self) -> Vec<u8> {
        let bytes = codec::encode(self);
        if self.slip == Slip::default() { bytes } else { codec::append(&self.slip, bytes) }
    }

    /// A slip that cannot be read is no reason to turn money away.
    fn decode(bytes: &[u8], payment_key: &DhKey) -> Option<Self> {
        match codec::decode_padded::<(Self, Slip)>(bytes) {
            Ok((note, slip)) => Some(Self { slip: slip.checked(payment_key), ..note }),
            Err(_) => codec::decode_padded(bytes).ok(),
        }
    }
}

/// The payee's id and the sealed note, sealed again to the payee's relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    ephemeral: DhPublic,
    #[serde(with = "serde_bytes")]
    sealed: Vec<u8>,
}

byte_string!(
    /// A notice's key, sealed under its payee's identity key. A forwarding record names that key,
    /// so the payer's relay can then send the notice after the payee.
    public SpareKey,
    48
);

/// A payment as it waits in the payee's mailbox.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Letter {
    pub face: Face,
    ephemeral: DhPublic,
    #[serde(with = "serde_bytes")]
    note: Vec<u8>,
}

impl Face {
    /// A payment that is offered again differs only in its expiry.
    fn nonce(&self) -> Nonce {
        let mut nonce = Nonce::default();
        nonce[..4].copy_from_slice(&self.expiry.to_le_bytes());
        nonce
    }

    pub(crate) fn seal(&self, key: Secret, plain: Vec<u8>) -> Vec<u8> {
        key.seal(self.nonce(), &codec::encode(self), plain)
    }

    fn open(&self, key: Secret, sealed: &[u8]) -> Option<Vec<u8>> {
        key.open(self.nonce(), &codec::encode(self), sealed)
    }
}

impl PaymentSecret {
    /// `None` if the invoice's key is of low order.
    pub fn for_payer(ephemeral: &DhKey, payee: &Payee) -> Option<Self> {
        Some(Self::new(ephemeral.agree(&payee.payment_key)?, &ephemeral.public()))
    }

    fn new(shared: Secret, ephemeral: &DhPublic) -> Self {
        Self(shared.derive("payment secret", &[&ephemeral.0]))
    }

    pub fn preimage(&self) -> Preimage {
        Preimage(self.0.derive("preimage", &[]).0)
    }

    pub fn release_token(&self) -> ReleaseToken {
        ReleaseToken(self.0.derive("release token", &[]).0)
    }

    /// For the letter of a note from a purse, which has to carry its own secret.
    pub(crate) fn purse_key(&self) -> Secret {
        self.0.derive("purse key", &[])
    }

    fn note_key(&self) -> Secret {
        self.0.derive("note key", &[])
    }
}

fn notice_key(shared: Secret, ephemeral: &DhPublic) -> Secret {
    shared.derive("notice key", &[&ephemeral.0])
}

/// It differs for each notice, so it seals only one key.
fn spare_lock(notice: &[u8], identity: &VerifyKey) -> Secret {
    Secret(digest("spare key", &[&identity.0, notice]))
}

/// Opens all of `bytes`, or else a bound note's `length` of them. It gives what follows too.
fn open_before_rider(
    bytes: &[u8],
    length: usize,
    open: impl Fn(&[u8]) -> Option<Vec<u8>>,
) -> Option<(Vec<u8>, &[u8])> {
    let mut cuts = [bytes.len(), length].into_iter().filter_map(|at| bytes.split_at_checked(at));
    cuts.find_map(|(sealed, rider)| Some((open(sealed)?, rider)))
}

impl Notice {
    /// `None` if the relay's key is of low order.
    pub fn seal(
        ephemeral: &DhKey,
        secret: &PaymentSecret,
        to: (&DhPublic, &PhoneId, &VerifyKey),
        face: &Face,
        note: &Note,
    ) -> Option<(Self, SpareKey)> {
        Self::around(ephemeral, to, face, &face.seal(secret.note_key(), note.encode()))
    }

    pub(crate) fn around(
        ephemeral: &DhKey,
        (relay_key, payee, identity): (&DhPublic, &PhoneId, &VerifyKey),
        face: &Face,
        note: &[u8],
    ) -> Option<(Self, SpareKey)> {
        let key = notice_key(ephemeral.agree(relay_key)?, &ephemeral.public());
        let sealed = face.seal(key, [&payee.0[..], note].concat());
        let notice = Self { ephemeral: ephemeral.public(), sealed };
        let spare =
            spare_lock(&notice.sealed, identity).seal(Nonce::default(), &[], key.0.to_vec());
        Some((notice, SpareKey(spare.try_into().expect("a key and a seal"))))
    }

    /// Only a bound note's notice takes one. It then opens as before, whatever the rider is.
    pub(crate) fn with_rider(mut self, rider: &[u8]) -> Self {
        if self.sealed.len() == BOUND_NOTICE_BYTES && rider.len() <= MAX_RIDER_BYTES {
            self.sealed.extend_from_slice(rider);
        }
        self
    }

    /// `None` unless the notice is for the phone with this identity.
    pub fn key_from(&self, spare: &SpareKey, identity: &VerifyKey) -> Option<Secret> {
        let open = |it: &[u8]| spare_lock(it, identity).open(Nonce::default(), &[], &spare.0);
        let (key, _) = open_before_rider(&self.sealed, BOUND_NOTICE_BYTES, open)?;
        key.try_into().ok().map(Secret)
    }

    pub fn is_within_limit(&self) -> bool {
        self.sealed.len() <= MAX_NOTICE_BYTES
    }

    pub fn open(&self, relay_key: &DhKey, face: Face) -> Option<(PhoneId, Letter)> {
        self.open_with(Self::key_for(relay_key, &self.ephemeral)?, face)
    }

    pub fn ephemeral(&self) -> DhPublic {
        self.ephemeral
    }

    /// The costly part of [`Self::open`].
    pub fn key_for(relay_key: &DhKey, ephemeral: &DhPublic) -> Option<Secret> {
        Some(notice_key(relay_key.agree(ephemeral)?, ephemeral))
    }

    /// Its payer's directory may be from before the relay's key was replaced.
    pub fn open_for(&self, relay: &LinkKeys, face: Face) -> Option<(PhoneId, Letter)> {
        relay.all().find_map(|key| self.open(key, face))
    }

    pub fn open_with(&self, key: Secret, face: Face) -> Option<(PhoneId, Letter)> {
        let opened = open_before_rider(&self.sealed, BOUND_NOTICE_BYTES, |it| face.open(key, it));
        let (plain, rider) = opened.filter(|_| self.is_within_limit())?;
        let (payee, note) = plain.split_first_chunk()?;
        Some((
            DhPublic(*payee),
            Letter { face, ephemeral: self.ephemeral, note: [note, rider].concat() },
        ))
    }
}

impl Letter {
    fn secret(&self, payment_key: &DhKey) -> Option<PaymentSecret> {
        Some(PaymentSecret::new(payment_key.agree(&self.ephemeral)?, &self.ephemeral))
    }

    fn open_note(&self, secret: &PaymentSecret) -> Option<(Vec<u8>, &[u8])> {
        let key = secret.purse_key();
        open_before_rider(&self.note, BOUND_LETTER_BYTES, |it| self.face.open(key, it))
    }

    /// If so, its payer can show a code with other words for the same note.
    pub fn has_rider(&self, payment_key: &DhKey) -> bool {
        let opened = self.secret(payment_key).and_then(|secret| self.open_note(&secret));
        opened.is_some_and(|(_, rider)| !rider.is_empty())
    }

    /// `None` unless the payer wrote this very face for this payee.
    pub fn open(&self, payment_key: &DhKey) -> Option<(PaymentSecret, Note)> {
        let secret = self.secret(payment_key)?;
        let (secret, note) = match self.face.open(secret.note_key(), &self.note) {
            Some(plain) => (secret, Note::decode(&plain, payment_key)?),
            None => {
                let (plain, rider) = self.open_note(&secret)?;
                let (carried, words): (NoteSecret, SaleWords) =
                    codec::decode_padded(&plain).ok()?;
                let words = carried.open_rider(rider).unwrap_or(words);
                (carried.payment_secret(), carried.with_words(words, payment_key))
            }
        };
        let sound = secret.preimage().hash() == self.face.hash && note.memo.len() <= MAX_MEMO_BYTES;
        sound.then_some((secret, note))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RefundToken;
    use crate::sale::tests::longest_slip;

    #[test]
    fn a_note_reaches_its_payee_only_with_its_face_unchanged() {
        let (relay, payee) = (Secret([1; 32]).link_key(), Secret([2; 32]).payment_key());
        let (ephemeral, phone) = (DhKey::new(Secret([3; 32])), DhPublic([4; 32]));
        let shared = ephemeral.agree(&payee.public()).unwrap();
        let secret = PaymentSecret::new(shared, &ephemeral.public());
        let face = Face { hash: secret.preimage().hash(), amount: 500, expiry: 900 };
        let memo = "x".repeat(MAX_MEMO_BYTES);
        let note = Note {
            refund_hash: RefundToken([5; 32]).hash(),
            memo,
            slip: longest_slip().checked(&payee),
        };
        let (identity, stranger) = (VerifyKey([6; 32]), VerifyKey([7; 32]));
        let to = (&relay.public(), &phone, &identity);
        let (notice, spare) = Notice::seal(&ephemeral, &secret, to, &face, &note).unwrap();

        assert_eq!(notice.key_from(&spare, &stranger), None);
        let key = notice.key_from(&spare, &identity).unwrap();
        assert_eq!(notice.open_with(key, face), notice.open(&relay, face));

        assert_eq!(notice.open(&relay, Face { amount: 499, ..face }), None);
        let (addressee, mut letter) = notice.open(&relay, face).unwrap();
        assert_eq!(addressee, phone);
        assert_eq!(letter.open(&relay), None);
        assert_eq!(letter.open(&payee), Some((secret, note)));
        letter.face.amount -= 1;
        assert_eq!(letter.open(&payee), None);
    }
}
