//! Reads what earlier releases stored, into today's types.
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
//! A field that differs from 0.7.0's uses [`added_since_0_7`] or [`DroppedSince07`] in the same way.
//! Each format that holds it must then be read with [`decode_raised`].
//!
//! The variants that a release has stored must keep their places in their enums.

use std::cell::Cell;
use std::marker::PhantomData;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::{self, DecodeError};

/// Oldest first.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Layout {
    Of062,
    Of070,
    Current,
}

thread_local! {
    /// Serde passes no context down to a field. This is old only within `Layout::apply`.
    static LAYOUT: Cell<Layout> = const { Cell::new(Layout::Current) };
}

impl Layout {
    fn apply<T>(self, work: impl FnOnce() -> T) -> T {
        struct Reset(Layout);
        impl Drop for Reset {
            fn drop(&mut self) {
                LAYOUT.set(self.0);
            }
        }
        let _reset = Reset(LAYOUT.replace(self));
        work()
    }

    /// Whether the data at hand has this layout or an older one.
    fn applies(self) -> bool {
        LAYOUT.get() <= self
    }
}

/// Reads a value in 0.6.2's layout.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    Layout::Of062.apply(|| codec::decode(bytes))
}

/// Reads a value of the `current` version, or of the two before, which must be 0.7.0's and 0.6.2's.
pub fn decode_raised<T: DeserializeOwned>(current: u8, bytes: &[u8]) -> Result<T, DecodeError> {
    match bytes {
        [version, fields @ ..] if *version == current - 2 => decode(fields),
        [version, fields @ ..] if *version == current - 1 => {
            Layout::Of070.apply(|| codec::decode(fields))
        }
        _ => codec::decode_versioned(current, bytes),
    }
}

/// Reads a value of the `current` version, which must be 0.7.0's, or of the one before,
/// which must be 0.6.2's.
pub fn decode_versioned<T: DeserializeOwned>(current: u8, bytes: &[u8]) -> Result<T, DecodeError> {
    match bytes {
        [version, fields @ ..] if *version == current - 1 => decode(fields),
        _ => codec::decode_versioned(current, bytes),
    }
}

/// Writes a value without its added fields, as an old signature covers it.
pub fn encode_versioned<T: Serialize>(version: u8, value: &T) -> Vec<u8> {
    Layout::Of062.apply(|| codec::encode_versioned(version, value))
}

/// Defines how a field says that it is new, or gone, since a release.
macro_rules! changes_since {
    ($release:literal, $layout:expr, $added:ident, $Dropped:ident) => {
        #[doc = concat!("For a field that ", $release, " lacked. Old data gives it its default.")]
        pub mod $added {
            use super::{Deserialize, Deserializer, Layout, Serialize, Serializer};

            pub fn serialize<T, S>(value: &T, to: S) -> Result<S::Ok, S::Error>
            where
                T: Serialize,
                S: Serializer,
            {
                if $layout.applies() { to.serialize_unit() } else { value.serialize(to) }
            }

            pub fn deserialize<'de, T, D>(from: D) -> Result<T, D::Error>
            where
                T: Default + Deserialize<'de>,
                D: Deserializer<'de>,
            {
                if $layout.applies() { Ok(T::default()) } else { T::deserialize(from) }
            }
        }

        #[doc = concat!("Stands where ", $release, " stored an `Old`, which is read and thrown away.")]
        /// It takes no bytes now.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub struct $Dropped<Old>(PhantomData<Old>);

        impl<Old> Default for $Dropped<Old> {
            fn default() -> Self {
                Self(PhantomData)
            }
        }

        impl<Old> Serialize for $Dropped<Old> {
            fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                to.serialize_unit()
            }
        }

        impl<'de, Old: Deserialize<'de>> Deserialize<'de> for $Dropped<Old> {
            fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                if $layout.applies() {
                    Old::deserialize(from)?;
                }
                Ok(Self::default())
            }
        }
    };
}

changes_since!("0.6.2", Layout::Of062, added, Dropped);
changes_since!("0.7.0", Layout::Of070, added_since_0_7, DroppedSince07);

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

    #[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
    struct Changing {
        #[serde(with = "added_since_0_7")]
        newest: u8,
        #[serde(with = "added")]
        newer: u8,
        gone: DroppedSince07<u8>,
        #[serde(with = "added")]
        brief: DroppedSince07<u8>,
        old: u8,
    }

    #[test]
    fn a_raised_format_reads_the_layouts_of_both_earlier_releases() {
        let value = |newest, newer| Changing { newest, newer, old: 7, ..Changing::default() };
        assert_eq!(decode_raised(3, &[1, 9, 7]), Ok(value(0, 0)));
        assert_eq!(decode_raised(3, &[2, 5, 9, 9, 7]), Ok(value(0, 5)));
        assert_eq!(decode_raised(3, &[3, 4, 5, 7]), Ok(value(4, 5)));
        assert_eq!(codec::encode_versioned(3, &value(4, 5)), [3, 4, 5, 7]);
        let refusal = DecodeError::Version { found: 4, supported: 3 };
        assert_eq!(decode_raised::<Changing>(3, &[4, 0]), Err(refusal));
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
