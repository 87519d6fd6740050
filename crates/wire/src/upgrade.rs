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
//! A field that differs from 0.7.0's uses [`added_since_0_7`] or [`DroppedSince07`] in the same way,
//! and each later release has such a pair, up to [`added_since_0_9`] and [`DroppedSince09`]. Each
//! value that holds the field must have a [`Format`] that lists that release's layout.
//!
//! The variants that a release has stored must keep their places in their enums.

use std::cell::Cell;
use std::marker::PhantomData;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::{self, DecodeError};

/// Which fields a stored value has, by the last release that wrote it so. Oldest first.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Layout {
    Of062,
    Of070,
    Of080,
    Of090,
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

/// A kind of stored value: each version that its first byte can have, with the layout of the rest.
///
/// A version cannot be raised without naming the layout of the one before:
///
/// ```compile_fail
/// use tallyfern_wire::upgrade::{Format, Layout};
///
/// const RECORD: Format = Format::new(&[(1, Layout::Of070), (3, Layout::Current)]);
/// RECORD.version();
/// ```
#[derive(Clone, Copy)]
pub struct Format(&'static [(u8, Layout)]);

impl Format {
    pub const fn new(versions: &'static [(u8, Layout)]) -> Self {
        assert!(matches!(versions, [.., (_, Layout::Current)]), "the last version is written");
        let mut rest = versions;
        while let [older, later @ ..] = rest
            && let [newer, ..] = later
        {
            assert!(older.0 + 1 == newer.0, "each version needs a layout");
            assert!((older.1 as u8) < newer.1 as u8, "each version needs a later layout");
            rest = later;
        }
        Self(versions)
    }

    /// The one that is written.
    pub const fn version(self) -> u8 {
        self.0[self.0.len() - 1].0
    }

    pub fn encode<T: Serialize + ?Sized>(self, value: &T) -> Vec<u8> {
        codec::encode_versioned(self.version(), value)
    }

    pub fn decode<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T, DecodeError> {
        let (version, layout) = self.version_of(bytes);
        layout.apply(|| codec::decode_versioned(version, bytes))
    }

    /// The value, and the bytes that follow it.
    pub fn take<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<(T, &[u8]), DecodeError> {
        let (version, layout) = self.version_of(bytes);
        layout.apply(|| codec::take_versioned(version, bytes))
    }

    /// For data that needs more than defaults. An unlisted version counts as the current one.
    pub fn layout_of(self, bytes: &[u8]) -> Layout {
        self.version_of(bytes).1
    }

    /// For tests: the value as an earlier release wrote it, if no field has gone since.
    pub fn encode_as<T: Serialize + ?Sized>(self, layout: Layout, value: &T) -> Vec<u8> {
        let (version, _) = self.0.iter().find(|it| it.1 >= layout).expect("the last is current");
        layout.apply(|| codec::encode_versioned(*version, value))
    }

    fn version_of(self, bytes: &[u8]) -> (u8, Layout) {
        let listed = self.0.iter().find(|it| bytes.first() == Some(&it.0));
        listed.copied().unwrap_or((self.version(), Layout::Current))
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
changes_since!("0.8.0", Layout::Of080, added_since_0_8, DroppedSince08);
changes_since!("0.9.0", Layout::Of090, added_since_0_9, DroppedSince09);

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
        #[serde(with = "added_since_0_8")]
        since_0_8: u8,
        #[serde(with = "added_since_0_7")]
        since_0_7: u8,
        #[serde(with = "added")]
        since_0_6: u8,
        gone: DroppedSince07<u8>,
        #[serde(with = "added_since_0_7")]
        brief: DroppedSince08<u8>,
        old: u8,
    }

    #[test]
    fn a_format_reads_each_version_by_its_own_layout() {
        use Layout::*;
        const FORMAT: Format = Format::new(&[(1, Of062), (2, Of070), (3, Of080), (4, Current)]);
        let value = |since_0_8, since_0_7, since_0_6| Changing {
            since_0_8,
            since_0_7,
            since_0_6,
            old: 7,
            ..Changing::default()
        };
        assert_eq!(FORMAT.decode(&[1, 9, 7]), Ok(value(0, 0, 0)));
        assert_eq!(FORMAT.decode(&[2, 5, 9, 7]), Ok(value(0, 0, 5)));
        assert_eq!(FORMAT.decode(&[3, 4, 5, 9, 7]), Ok(value(0, 4, 5)));
        assert_eq!(FORMAT.take(&[3, 4, 5, 9, 7, 8]), Ok((value(0, 4, 5), &[8][..])));
        assert_eq!(FORMAT.decode(&[4, 3, 4, 5, 7]), Ok(value(3, 4, 5)));
        assert_eq!(FORMAT.encode(&value(3, 4, 5)), [4, 3, 4, 5, 7]);
        let refusal = DecodeError::Version { found: 5, supported: 4 };
        assert_eq!(FORMAT.decode::<Changing>(&[5, 0]), Err(refusal));
    }

    #[test]
    fn a_nested_field_is_absent_only_from_the_version_before() {
        const FORMAT: Format = Format::new(&[(1, Layout::Of062), (2, Layout::Current)]);
        let value = |new| vec![Inner::Only { new, old: 7 }];
        assert_eq!(FORMAT.encode_as(Layout::Of062, &value(5)), [1, 1, 0, 7]);
        assert_eq!(FORMAT.decode(&[1, 1, 0, 7]), Ok(value(0)));
        assert!(FORMAT.decode::<Vec<Inner>>(&[1, 1, 0]).is_err());
        assert_eq!(FORMAT.decode(&[2, 1, 0, 5, 7]), Ok(value(5)));
    }

    #[test]
    #[should_panic = "each version needs a later layout"]
    fn two_versions_cannot_both_be_current() {
        Format::new(&[(1, Layout::Current), (2, Layout::Current)]);
    }
}
