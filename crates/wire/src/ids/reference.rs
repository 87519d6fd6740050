//! The name of a payment that people read out.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::PaymentHash;

/// The start of a payment's hash. Both wallets and both relays know it, and it opens nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Reference(pub [u8; 8]);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a payment's reference is 16 hex digits, such as 3f9a-07c2-55e1-b0d4, and its hash is 64; \
     the wallet's history shows it"
)]
pub struct NotAReference;

impl PaymentHash {
    pub fn reference(&self) -> Reference {
        Reference(*self.0.first_chunk().expect("a hash is longer"))
    }
}

impl Reference {
    /// Every hash that has it.
    pub fn hashes(self) -> RangeInclusive<PaymentHash> {
        let filled = |byte| PaymentHash(std::array::from_fn(|at| *self.0.get(at).unwrap_or(&byte)));
        filled(0)..=filled(u8::MAX)
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0.chunks(2).map(hex::encode).collect::<Vec<_>>().join("-"))
    }
}

/// A whole hash will do too. Letter case, dashes and spaces do not matter.
impl FromStr for Reference {
    type Err = NotAReference;

    fn from_str(text: &str) -> Result<Self, NotAReference> {
        let digits = crate::text::squeezed(text).replace('-', "");
        let bytes = hex::decode(digits).ok().filter(|bytes| matches!(bytes.len(), 8 | 32));
        bytes.and_then(|bytes| bytes.first_chunk().copied()).map(Self).ok_or(NotAReference)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reference_is_read_as_people_write_it() {
        let hash = PaymentHash(std::array::from_fn(|at| 0xa0 + at as u8));
        assert_eq!(hash.reference().to_string(), "a0a1-a2a3-a4a5-a6a7");
        for text in ["a0a1-a2a3-a4a5-a6a7", " A0A1 A2A3 A4A5A6A7\r\n", &hash.to_string()] {
            assert_eq!(text.parse(), Ok(hash.reference()));
        }
        for text in ["", "482019375512", "a0a1-a2a3-a4a5-a6ag", "a0a1-a2a3-a4a5-a6a7-a8a9", "é"] {
            assert_eq!(text.parse::<Reference>(), Err(NotAReference));
        }
        assert!(hash.reference().hashes().contains(&hash));
    }
}
