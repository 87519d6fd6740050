//! The static invoice: a signed, reusable string that says whom to pay, and through which relay.

use std::fmt;
use std::str::FromStr;

use bitcoin::bech32::primitives::decode::CheckedHrpstring;
use bitcoin::bech32::{self, Bech32m, Hrp};
use serde::{Deserialize, Serialize};

use crate::crypto::{DhKey, DhPublic, Secret, Signature, VerifyKey, digest};
use crate::directory::Directory;
use crate::features::Features;
use crate::name::{Card, KnownName};
use crate::registrar::Listing;
use crate::sale::{Bill, Moment};
use crate::text::{NoCode, Pasted, find_code};
use crate::{Height, PhoneId, RelayId, codec};

const PREFIX: &str = "tally";
const VERSION: u8 = 1;
/// Well above any invoice, with room for the message that it came in.
pub(crate) const MAX_TEXT_BYTES: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invoice {
    pub payee: Payee,
    signature: Signature,
    /// All that follows the signature, which covers it: nothing, or `extras` and then a later
    /// release's fields.
    #[serde(skip)]
    trailer: Vec<u8>,
    #[serde(skip)]
    extras: Box<Extras>,
    /// It is signed for this invoice, and is no part of its text.
    #[serde(skip)]
    listing: Option<Box<Listing>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Extras {
    features: Features,
    card: Option<Card>,
    bill: Option<Bill>,
    /// It follows the others only if it is there, as invoices of 0.8.0 end before it.
    #[serde(skip)]
    blocks_to_collect: Option<Height>,
}

impl Extras {
    fn encode(&self) -> Vec<u8> {
        match self.blocks_to_collect {
            Some(blocks) => codec::encode(&(self, Some(blocks))),
            None if *self == Self::default() => Vec::new(),
            None => codec::encode(self),
        }
    }

    fn decode(trailer: &[u8]) -> Result<Self, codec::DecodeError> {
        if trailer.is_empty() {
            return Ok(Self::default());
        }
        let (extras, rest): (Self, _) = postcard::take_from_bytes(trailer)?;
        let blocks_to_collect = if rest.is_empty() { None } else { codec::decode_padded(rest)? };
        Ok(Self { blocks_to_collect, ..extras })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payee {
    /// The first bytes of the directory's authority.
    network: [u8; 4],
    pub relay: RelayId,
    pub phone: PhoneId,
    /// Payers agree the payment secret with this key.
    pub payment_key: DhPublic,
    pub identity_key: VerifyKey,
}

#[derive(Clone, Debug, thiserror::Error, PartialEq, Eq)]
pub enum InvoiceError {
    #[error("this is not an invoice: invoices start with {PREFIX}1")]
    NotAnInvoice,
    #[error("the text has more than one invoice: give only the one to pay")]
    Several,
    #[error("the invoice has a character that no invoice has: {0:?}")]
    Character(char),
    #[error("the invoice is mistyped or cut short: its checksum does not match")]
    Checksum,
    #[error("the invoice cannot be read: {0}")]
    Unreadable(String),
    #[error("the invoice is not signed by its payee")]
    Signature,
    #[error("the request's listing is damaged, or is for another invoice")]
    Listing,
    #[error("the invoice belongs to another network")]
    Network,
    #[error("the invoice names {0}, which is not in the directory")]
    UnknownRelay(RelayId),
}

impl Secret {
    /// The key behind a phone's invoice.
    pub fn payment_key(&self) -> DhKey {
        DhKey::new(self.derive("payment key", &[]))
    }
}

impl Payee {
    fn digest(&self, trailer: &[u8]) -> [u8; 32] {
        digest("invoice", &[&codec::encode_versioned(VERSION, self), trailer])
    }

    pub fn check_authority(&self, authority: &VerifyKey) -> Result<(), InvoiceError> {
        (self.network == network(authority)).then_some(()).ok_or(InvoiceError::Network)
    }

    pub fn check_network(&self, directory: &Directory) -> Result<(), InvoiceError> {
        self.check_authority(&directory.authority)?;
        directory.relay(self.relay).map(drop).ok_or(InvoiceError::UnknownRelay(self.relay))
    }
}

fn network(authority: &VerifyKey) -> [u8; 4] {
    *authority.0.first_chunk().expect("a key is longer")
}

impl Invoice {
    pub fn new(directory: &Directory, relay: RelayId, seed: &Secret) -> Self {
        let payee = Payee {
            network: network(&directory.authority),
            relay,
            phone: seed.link_key().public(),
            payment_key: seed.payment_key().public(),
            identity_key: seed.identity_key().public(),
        };
        Self::signed(payee, seed, Extras::default())
    }

    fn signed(payee: Payee, seed: &Secret, extras: Extras) -> Self {
        let trailer = extras.encode();
        let signature = seed.identity_key().sign(payee.digest(&trailer));
        Self { payee, signature, trailer, extras: extras.into(), listing: None }
    }

    /// `seed` is the payee's.
    #[must_use]
    pub fn with_card(self, seed: &Secret, card: Card) -> Self {
        Self::signed(self.payee, seed, Extras { card: Some(card), ..*self.extras })
    }

    /// Makes it a request for one order. `seed` is the payee's.
    #[must_use]
    pub fn with_bill(self, seed: &Secret, bill: Bill) -> Self {
        Self::signed(self.payee, seed, Extras { bill: Some(bill), ..*self.extras })
    }

    /// Asks every payer for at least this time. `seed` is the payee's.
    #[must_use]
    pub fn with_blocks_to_collect(self, seed: &Secret, blocks: Height) -> Self {
        Self::signed(self.payee, seed, Extras { blocks_to_collect: Some(blocks), ..*self.extras })
    }

    pub(crate) fn blocks_to_collect(&self) -> Option<Height> {
        self.extras.blocks_to_collect
    }

    /// For a payer's return address. It can be paid, but nobody would take its text.
    pub fn unsigned(payee: Payee) -> Self {
        let (trailer, extras, listing) = Default::default();
        Self { payee, signature: Signature([0; 64]), trailer, extras, listing }
    }

    pub(crate) fn with_listing(self, listing: Listing) -> Result<Self, InvoiceError> {
        listing.is_for(&self.to_bytes()).then_some(()).ok_or(InvoiceError::Listing)?;
        Ok(Self { listing: Some(listing.into()), ..self })
    }

    /// For an invoice that was found under a number.
    pub fn listing(&self) -> Option<&Listing> {
        self.listing.as_deref()
    }

    pub fn card(&self) -> Option<&Card> {
        self.extras.card.as_ref()
    }

    /// The registrar's name for the payee comes before its own.
    pub fn payee_name(&self, directory: &Directory, now: Moment) -> Option<KnownName> {
        if let Some(listing) = self.listing() {
            let is_certified = listing.is_by(directory.policy().registrar.as_ref());
            return Some(KnownName { name: listing.name().clone(), is_certified });
        }
        self.card().map(|card| card.judge(directory, &self.payee.identity_key, now))
    }

    pub fn bill(&self) -> Option<&Bill> {
        self.extras.bill.as_ref()
    }

    /// The features that a payer may use in what it seals to this payee. This release has no such
    /// feature, so its own invoices name none.
    pub fn features(&self) -> Features {
        self.extras.features
    }
}

impl fmt::Display for Invoice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = self.to_bytes();
        bech32::encode_to_fmt::<Bech32m, _>(f, Hrp::parse_unchecked(PREFIX), &bytes)
            .map_err(|_| fmt::Error)
    }
}

/// Takes either letter case, and ignores spaces, line breaks and the text round it.
impl FromStr for Invoice {
    type Err = InvoiceError;

    fn from_str(text: &str) -> Result<Self, InvoiceError> {
        Ok(Self::find(text)?.0)
    }
}

impl Invoice {
    pub(crate) fn find(text: &str) -> Result<(Self, Pasted<'_>), InvoiceError> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(InvoiceError::Unreadable(format!("it is over {MAX_TEXT_BYTES} bytes")));
        }
        let pasted = find_code(text, &format!("{PREFIX}1")).map_err(|cause| match cause {
            NoCode::Missing => InvoiceError::NotAnInvoice,
            NoCode::Several => InvoiceError::Several,
            NoCode::Damaged(word) => {
                let mut data = word.chars().skip(PREFIX.len() + 1);
                let stray = data.find(|&it| bech32::Fe32::from_char(it).is_err());
                stray.map_or(InvoiceError::Checksum, InvoiceError::Character)
            }
        })?;
        let checked =
            CheckedHrpstring::new::<Bech32m>(&pasted.code).or(Err(InvoiceError::Checksum))?;
        Ok((Self::from_bytes(&Vec::from_iter(checked.byte_iter()))?, pasted))
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        [&codec::encode_versioned(VERSION, self)[..], &self.trailer].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, InvoiceError> {
        let (Self { payee, signature, .. }, trailer) = codec::take_versioned(VERSION, bytes)
            .map_err(|error| InvoiceError::Unreadable(error.to_string()))?;
        if !payee.identity_key.verifies(payee.digest(trailer), &signature) {
            return Err(InvoiceError::Signature);
        }
        let cause = "its payee's name or its order is not valid";
        let extras =
            Extras::decode(trailer).or(Err(InvoiceError::Unreadable(cause.into())))?.into();
        Ok(Self { payee, signature, trailer: trailer.to_vec(), extras, listing: None })
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn directory(authority: u8) -> Directory {
        Directory {
            authority: VerifyKey([authority; 32]),
            serial: 0,
            chain: String::new(),
            block_ms: 2000,
            penalty_window: 1800,
            group_changes: Vec::new(),
            margins: Default::default(),
            currency: None,
            features: Default::default(),
            rotations: Default::default(),
            treasury: Default::default(),
            later: Default::default(),
            relays: Vec::new(),
            towers: Vec::new(),
        }
    }

    pub fn invoice() -> Invoice {
        Invoice::new(&directory(1), RelayId(3), &Secret([7; 32]))
    }

    #[test]
    fn an_invoice_reads_back_however_it_was_copied() {
        let text = invoice().to_string();
        let wrapped = format!("\u{feff} {}\r\n{} ", text[..50].to_uppercase(), &text[50..]);
        assert_eq!(wrapped.parse(), Ok(invoice()));
    }

    #[test]
    fn a_later_invoice_is_read_and_passed_on_whole_and_cannot_be_stripped() {
        let trailer = codec::encode(&(
            Extras { features: Features::bit(9), ..Extras::default() },
            Some(99_u32),
            "a further field",
        ));
        let signature = Secret([7; 32]).identity_key().sign(invoice().payee.digest(&trailer));
        let later = Invoice { trailer, signature, ..invoice() };
        let read: Invoice = later.to_string().parse().unwrap();
        assert_eq!((read.payee, read.features()), (invoice().payee, Features::bit(9)));
        assert_eq!(read.blocks_to_collect(), Some(99));
        assert_eq!(read.to_string(), later.to_string());
        assert_eq!(invoice().features(), Features::NONE);
        let stripped = Invoice { trailer: Vec::new(), ..later };
        assert_eq!(stripped.to_string().parse::<Invoice>(), Err(InvoiceError::Signature));
    }

    #[test]
    fn each_kind_of_damage_is_named() {
        let text = invoice().to_string();
        let error = |text: &str| text.parse::<Invoice>().unwrap_err();
        assert_eq!(error("lnbc1qqq"), InvoiceError::NotAnInvoice);
        assert_eq!(error(&text[..text.len() - 1]), InvoiceError::Checksum);
        assert_eq!(error(&format!("{text}o")), InvoiceError::Character('o'));
        let mut moved = invoice();
        moved.payee.relay = RelayId(4);
        assert_eq!(error(&moved.to_string()), InvoiceError::Signature);
        let payee = invoice().payee;
        assert_eq!(payee.check_network(&directory(2)), Err(InvoiceError::Network));
        assert_eq!(payee.check_network(&directory(1)), Err(InvoiceError::UnknownRelay(RelayId(3))));
    }
}
