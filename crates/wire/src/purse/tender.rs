//! What a buyer shows at the stall, and how a payee with no coverage checks it.

use std::collections::BTreeSet;
use std::fmt::{self, Write};
use std::str::FromStr;

use bitcoin::bech32::{ByteIterExt, Fe32, Fe32IterExt};
use serde::{Deserialize, Serialize};

use super::{
    Assignment, Backing, MAX_PURSE_NOTES, Node, NoteAddress, NoteSecret, PurseName, SaleWords,
};
use crate::crypto::{DhKey, DhPublic, Nonce, Secret, SignKey, Signature, digest};
use crate::directory::Directory;
use crate::invoice::Payee;
use crate::limits::{MAX_AMOUNT, MAX_MEMO_BYTES};
use crate::payment::{Face, Note};
use crate::rotation::{SecondKey, Server};
use crate::sale::{Details, Slip};
use crate::text::squeezed;
use crate::{Amount, PaymentHash, RelayId, codec};

const VERSION: u8 = 1;
const PREFIX: &str = "tallynotes1";
/// Twice the longest code.
const MAX_TEXT_BYTES: usize = 8192;

/// It has its notes' secrets, so it is shown only [sealed](Self::seal).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tender {
    pub purse: PurseName,
    pub backing: Backing,
    /// As the payee's invoice names it.
    pub payee_relay: RelayId,
    pub is_bound: bool,
    /// In the backing's order.
    pub notes: Vec<TenderedNote>,
    other_nodes: Vec<Node>,
    signature: Signature,
    pub words: SaleWords,
    /// The link key that its notices are sealed to. A code of 0.7.0 ends before it.
    #[serde(skip)]
    relay_key: Option<DhPublic>,
}

/// Only the payee can open it, so a photograph gives nothing away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedTender(#[serde(with = "serde_bytes")] Vec<u8>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenderedNote {
    /// Among the backing's leaves.
    pub place: u8,
    pub secret: NoteSecret,
    pub amount: Amount,
}

/// A tender that has been checked: its relay holds each of these payments.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Funded {
    pub payments: Vec<(Face, Note)>,
    pub assignment: Assignment,
    /// Whether the directory shows that the payee's relay can open the notices.
    pub is_key_known: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TenderError {
    #[error("these notes are from a later release: update this wallet")]
    Version,
    #[error("these notes are for another payee, or their code is damaged")]
    NotMine,
    #[error("the code of these notes is mistyped or damaged")]
    Malformed,
    #[error("these notes name {0}, which is not in this wallet's directory")]
    UnknownRelay(RelayId),
    #[error(
        "this wallet cannot confirm these notes: their signatures do not match. They are forged or \
         of another network, or the buyer's wallet needs an update"
    )]
    Unfunded,
}

impl Tender {
    /// `row` is [`Backing::nodes`] of all the backing's leaves.
    pub fn sign(
        (key, purse, is_bound): (&SignKey, PurseName, bool),
        (backing, row): (Backing, &[Node]),
        notes: Vec<TenderedNote>,
        (payee, words): (&Payee, SaleWords),
        directory: &Directory,
    ) -> Result<(Self, Assignment), TenderError> {
        let places = Vec::from_iter(notes.iter().map(|it| usize::from(it.place)));
        let (other_nodes, signature) = (backing.other_nodes(row, &places), Signature([0; 64]));
        let (payee_relay, relay_key) =
            (payee.relay, directory.relay(payee.relay).map(|it| it.link_key));
        let unsigned = Self {
            purse,
            backing,
            payee_relay,
            is_bound,
            notes,
            other_nodes,
            signature,
            words,
            relay_key,
        };
        let signed = Assignment::sign(key, purse.relay, unsigned.addresses(payee, directory)?);
        Ok((Self { signature: signed.signature, ..unsigned }, signed))
    }

    fn face(&self, note: &TenderedNote) -> Face {
        Face { hash: note.secret.hash(), amount: note.amount, expiry: self.purse.expiry }
    }

    /// The largest note names the sale.
    pub fn words_of_notes(&self) -> SaleWords {
        let SaleWords { memo, slip } = self.words.clone();
        let part_of = self.notes.last().map(|it| it.secret.hash().reference());
        let details = Details { part_of, ..slip.details().clone() };
        SaleWords { memo, slip: Slip::new(slip.sold().unwrap_or_default(), details) }
    }

    fn addresses(
        &self,
        payee: &Payee,
        directory: &Directory,
    ) -> Result<Vec<(PaymentHash, Option<NoteAddress>)>, TenderError> {
        let mut payee = *payee;
        payee.relay = self.payee_relay;
        let relay = directory.relay(payee.relay).ok_or(TenderError::UnknownRelay(payee.relay))?;
        let (relay_key, words) = (self.relay_key.unwrap_or(relay.link_key), &self.words_of_notes());
        let in_notice = if self.is_bound { &SaleWords::default() } else { words };
        let address = |note: &TenderedNote| {
            let face = self.face(note);
            let address = note.secret.address(&face, (&payee, &relay_key), in_notice)?;
            let rider = if self.is_bound { note.secret.rider(words) } else { Vec::new() };
            Some((face.hash, Some(NoteAddress { rider, ..address })))
        };
        self.notes.iter().map(address).collect::<Option<_>>().ok_or(TenderError::Malformed)
    }

    /// Whether the notes have time left, or have been seen before, is for the caller to judge.
    pub fn check(
        &self,
        (payee, payment_key): (&Payee, &DhKey),
        directory: &Directory,
    ) -> Result<Funded, TenderError> {
        let PurseName { relay, key: purse, .. } = self.purse;
        let secrets = BTreeSet::from_iter(self.notes.iter().map(|it| it.secret));
        let is_sound = (1..=MAX_PURSE_NOTES).contains(&self.notes.len())
            && secrets.len() == self.notes.len()
            && self.notes.iter().all(|it| (1..=MAX_AMOUNT).contains(&it.amount))
            && self.words.memo.len() <= MAX_MEMO_BYTES;
        is_sound.then_some(()).ok_or(TenderError::Malformed)?;
        directory.relay(relay).ok_or(TenderError::UnknownRelay(relay))?;
        let notes = self.addresses(payee, directory)?;
        let leaves = self.notes.iter().zip(&notes).map(|(note, (_, address))| {
            let binding = address.as_ref().filter(|_| self.is_bound).map(NoteAddress::binding);
            (note.place.into(), note.secret.leaf(note.amount, binding))
        });
        let leaves = Vec::from_iter(leaves);
        let assignment = Assignment { relay, purse, notes, signature: self.signature };
        let is_funded = self.backing.covers(directory, &self.purse, &leaves, &self.other_nodes)
            && assignment.is_within_limit()
            && assignment.spend().is_signed();
        is_funded.then_some(()).ok_or(TenderError::Unfunded)?;
        let payment = |it: &TenderedNote| {
            (self.face(it), it.secret.with_words(self.words_of_notes(), payment_key))
        };
        let payments = self.notes.iter().map(payment).collect();
        Ok(Funded { payments, assignment, is_key_known: self.is_key_known(directory) })
    }

    fn is_key_known(&self, directory: &Directory) -> bool {
        self.relay_key.is_none_or(|link_key| {
            let second = SecondKey { server: Server::Relay(self.payee_relay), link_key };
            directory.relay(self.payee_relay).is_some_and(|it| it.link_key == link_key)
                || directory.rotations.second_keys.contains(&second)
        })
    }

    /// `None` for a key of low order.
    pub fn seal(&self, payee: &Payee) -> Option<SealedTender> {
        let plain = codec::encode(&(self, self.relay_key));
        let ephemeral = DhKey::new(Secret(digest("tender ephemeral", &[&plain])));
        let key = sealing_key(ephemeral.agree(&payee.payment_key)?, &ephemeral.public());
        let sealed = key.seal(Nonce::default(), &[], plain);
        Some(SealedTender([&[VERSION], &ephemeral.public().0[..], &sealed].concat()))
    }
}

impl SealedTender {
    /// Whether `text` is meant to be one.
    pub fn is_in(text: &str) -> bool {
        text.len() <= MAX_TEXT_BYTES && squeezed(text).contains(PREFIX)
    }

    /// A later release may add fields at the end.
    pub fn open(&self, payment_key: &DhKey) -> Result<Tender, TenderError> {
        let (ephemeral, sealed) = match codec::take_versioned::<DhPublic>(VERSION, &self.0) {
            Err(codec::DecodeError::Version { .. }) => return Err(TenderError::Version),
            taken => taken.or(Err(TenderError::Malformed))?,
        };
        let key = payment_key.agree(&ephemeral).map(|shared| sealing_key(shared, &ephemeral));
        let plain = key.and_then(|key| key.open(Nonce::default(), &[], sealed));
        let plain = plain.ok_or(TenderError::NotMine)?;
        let (tender, rest) = postcard::take_from_bytes(&plain).or(Err(TenderError::Malformed))?;
        Ok(Tender { relay_key: codec::decode_padded(rest).unwrap_or(None), ..tender })
    }
}

/// In bech32's letters. It can be too long for bech32's checksum, and its seal serves as one.
impl fmt::Display for SealedTender {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(PREFIX)?;
        self.0.iter().copied().bytes_to_fes().try_for_each(|it| f.write_char(it.to_char()))
    }
}

/// Takes either letter case, and ignores line breaks, the text before it and punctuation after it.
impl FromStr for SealedTender {
    type Err = TenderError;

    fn from_str(text: &str) -> Result<Self, TenderError> {
        let text = if text.len() <= MAX_TEXT_BYTES { squeezed(text) } else { String::new() };
        let (_, code) = text.split_once(PREFIX).ok_or(TenderError::Malformed)?;
        let letters = code.chars().take_while(|it| it.is_alphanumeric()).map(Fe32::from_char);
        let letters: Vec<_> = letters.collect::<Result<_, _>>().or(Err(TenderError::Malformed))?;
        Ok(Self(letters.into_iter().fes_to_bytes().collect()))
    }
}

fn sealing_key(shared: Secret, ephemeral: &DhPublic) -> Secret {
    shared.derive("tender key", &[&ephemeral.0])
}
