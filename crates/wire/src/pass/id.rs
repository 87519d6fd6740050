//! How a wallet is named to the operator, before it has a channel and so an invoice.

use std::fmt;
use std::str::FromStr;

use crate::PhoneId;
use crate::crypto::DhPublic;
use crate::text::{read_bytes, write_code};

const PREFIX: &str = "tallywallet";

/// It is no secret: each of the wallet's invoices has the same key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WalletId(pub PhoneId);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this is not a whole wallet's id: they start with {PREFIX}1")]
pub struct NotAWalletId;

impl WalletId {
    pub fn is_meant_by(text: &str) -> bool {
        text.to_ascii_lowercase().contains(PREFIX)
    }
}

impl fmt::Display for WalletId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_code(f, PREFIX, &self.0.0)
    }
}

impl FromStr for WalletId {
    type Err = NotAWalletId;

    fn from_str(text: &str) -> Result<Self, NotAWalletId> {
        let key = read_bytes(text, PREFIX).or(Err(NotAWalletId))?.try_into();
        key.map(|it| Self(DhPublic(it))).or(Err(NotAWalletId))
    }
}
