//! The registrar, which says whose a number is, and what a phone asks of it.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::codec;
use crate::crypto::{DhPublic, SignKey, Signature, VerifyKey, digest};
use crate::invoice::{Invoice, InvoiceError};
use crate::name::Name;
use crate::number::{Dialling, Number};
use crate::text::{read_bytes, write_code};

const CODE_PREFIX: &str = "tallyregistrar";
const CODE_VERSION: u8 = 1;
/// In one question. Their answer fits a frame.
pub const MAX_ASKED_NUMBERS: usize = 256;

/// The directory's entry. A directory that has another, or none, revokes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registrar {
    pub key: VerifyKey,
    pub link_key: DhPublic,
    /// `host:port`.
    pub address: String,
    pub dialling: Dialling,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this is not a whole registrar's code: they start with {CODE_PREFIX}1")]
pub struct NotARegistrar;

impl fmt::Display for Registrar {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_code(f, CODE_PREFIX, &codec::encode_versioned(CODE_VERSION, self))
    }
}

impl FromStr for Registrar {
    type Err = NotARegistrar;

    fn from_str(text: &str) -> Result<Self, NotARegistrar> {
        let bytes = read_bytes(text, CODE_PREFIX).or(Err(NotARegistrar))?;
        codec::decode_versioned(CODE_VERSION, &bytes).or(Err(NotARegistrar))
    }
}

/// A registrar's word that, at one moment, a number had this name and one invoice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    number: Number,
    name: Name,
    at_ms: u64,
    signer: VerifyKey,
    signature: Signature,
}

impl Listing {
    pub fn number(&self) -> Number {
        self.number
    }

    pub fn name(&self) -> &Name {
        &self.name
    }

    /// The Unix time at which it was looked up, by the registrar's clock.
    pub fn at_ms(&self) -> u64 {
        self.at_ms
    }

    pub fn is_by(&self, registrar: Option<&Registrar>) -> bool {
        registrar.is_some_and(|it| it.key == self.signer)
    }

    fn digest(entry: (Number, &Name, u64), invoice: &[u8]) -> [u8; 32] {
        digest("listing", &[&codec::encode(&entry), invoice])
    }

    pub(crate) fn is_for(&self, invoice: &[u8]) -> bool {
        let digest = Self::digest((self.number, &self.name, self.at_ms), invoice);
        self.signer.verifies(digest, &self.signature)
    }
}

/// An invoice with its listing, as they travel and are stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    #[serde(with = "serde_bytes")]
    invoice: Vec<u8>,
    listing: Listing,
}

impl Listed {
    /// `invoice` is what [`Invoice::to_bytes`] gave.
    pub fn new(
        key: &SignKey,
        (number, name): (Number, Name),
        invoice: Vec<u8>,
        at_ms: u64,
    ) -> Self {
        let signature = key.sign(Listing::digest((number, &name, at_ms), &invoice));
        Self { invoice, listing: Listing { number, name, at_ms, signer: key.public(), signature } }
    }

    pub fn of(invoice: &Invoice) -> Option<Self> {
        invoice.listing().map(|it| Self { invoice: invoice.to_bytes(), listing: it.clone() })
    }

    pub fn listing(&self) -> &Listing {
        &self.listing
    }

    /// Checks both signatures. Whether the signer is the registrar is left to [`Listing::is_by`].
    pub fn open(&self) -> Result<Invoice, InvoiceError> {
        Invoice::from_bytes(&self.invoice)?.with_listing(self.listing.clone())
    }
}

/// A phone's hello. Later releases may add fields at its end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NumbersAsked {
    pub numbers: Vec<Number>,
}

/// The registrar's only frame is a list of these, in the order of the numbers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NumberAnswer {
    Listed(Box<Listed>),
    Unlisted,
    /// The caller has asked for as many numbers today as it may.
    OverLimit,
}
