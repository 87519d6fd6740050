//! Reads what releases up to 0.6.2 stored, into today's types.
//!
//! Stored values have no field names, so a reader must know which fields the writer had. A field
//! that differs from 0.6.2's says so where it is declared, at any depth and in any position:
//!
//! ```
//! use serde::{Deserialize, Serialize};
//! use tallyfern_wire::{codec, upgrade};
//!
//! #[derive(Debug, PartialEq, Serialize, Deserialize)]
//! struct Coin {
//!     #[serde(with = "upgrade::added")]
//!     label: Option<String>,
//!     amount: u8,
//!     salt: upgrade::Dropped<[u8; 2]>,
//! }
//!
//! let coin: Coin = upgrade::decode(&[200, 9, 9]).unwrap();
//! assert_eq!((&coin.label, coin.amount), (&None, 200));
//! assert_eq!(codec::encode(&coin), [0, 200]);
//! assert_eq!(codec::decode(&[0, 200]), Ok(coin));
//! ```
//!
//! The variants that 0.6.2 stored must keep their places in their enums.

use std::cell::Cell;
use std::marker::PhantomData;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::{self, DecodeError};

thread_local! {
    /// Serde passes no context down to a field. This is set only within `in_old_layout`.
    static IS_OLD_LAYOUT: Cell<bool> = const { Cell::new(false) };
}

fn in_old_layout<T>(work: impl FnOnce() -> T) -> T {
    struct Reset(bool);
    impl Drop for Reset {
        fn drop(&mut self) {
            IS_OLD_LAYOUT.set(self.0);
        }
    }
    let _reset = Reset(IS_OLD_LAYOUT.replace(true));
    work()
}

/// Reads a value in 0.6.2's layout.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    in_old_layout(|| codec::decode(bytes))
}

/// Reads a value of the `current` version, or of the one before, which must be 0.6.2's.
pub fn decode_versioned<T: DeserializeOwned>(current: u8, bytes: &[u8]) -> Result<T, DecodeError> {
    match bytes {
        [version, fields @ ..] if *version == current - 1 => decode(fields),
        _ => codec::decode_versioned(current, bytes),
    }
}

/// Writes a value without its added fields, as an old signature covers it.
pub fn encode_versioned<T: Serialize>(version: u8, value: &T) -> Vec<u8> {
    in_old_layout(|| codec::encode_versioned(version, value))
}

/// For a field that 0.6.2 lacked. Old data gives it its default.
pub mod added {
    use super::{Deserialize, Deserializer, IS_OLD_LAYOUT, Serialize, Serializer};

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
        if IS_OLD_LAYOUT.get() { to.serialize_unit() } else { value.serialize(to) }
    }

    pub fn deserialize<'de, T, D>(from: D) -> Result<T, D::Error>
    where
        T: Default + Deserialize<'de>,
        D: Deserializer<'de>,
    {
        if IS_OLD_LAYOUT.get() { Ok(T::default()) } else { T::deserialize(from) }
    }
}

/// Stands where 0.6.2 stored an `Old`, which is read and thrown away. It takes no bytes now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dropped<Old>(PhantomData<Old>);

impl<Old> Default for Dropped<Old> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<Old> Serialize for Dropped<Old> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_unit()
    }
}

impl<'de, Old: Deserialize<'de>> Deserialize<'de> for Dropped<Old> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if IS_OLD_LAYOUT.get() {
            Old::deserialize(from)?;
        }
        Ok(Self::default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Inner {
        Only {
            #[serde(with = "added")]
            new: u8,
            old: u8,
        },
    }

    #[test]
    fn a_nested_field_is_absent_only_from_the_version_before() {
        let value = |new| vec![Inner::Only { new, old: 7 }];
        assert_eq!(encode_versioned(1, &value(5)), [1, 1, 0, 7]);
        assert_eq!(decode_versioned(2, &[1, 1, 0, 7]), Ok(value(0)));
        assert!(decode_versioned::<Vec<Inner>>(2, &[1, 1, 0]).is_err());
        assert_eq!(decode_versioned(2, &[2, 1, 0, 5, 7]), Ok(value(5)));
        let refusal = DecodeError::Version { found: 3, supported: 2 };
        assert_eq!(decode_versioned::<Vec<Inner>>(2, &[3, 0]), Err(refusal));
    }
}
