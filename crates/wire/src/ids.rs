//! Numbers and fixed-size byte strings that name things.

mod reference;

pub use reference::{NotAReference, Reference};
use serde::{Deserialize, Serialize};

use crate::crypto::{DhPublic, sha256};

/// Money, in the chain's smallest unit.
pub type Amount = u64;
/// A block's height.
pub type Height = u32;
/// A commitment's position in its channel's history, from 0.
pub type StateNumber = u64;
/// A phone is known to its relay by its Noise key.
pub type PhoneId = DhPublic;

/// Declares a byte string that is hex in text formats and raw on the wire.
/// A `secret` one never shows its bytes in logs.
macro_rules! byte_string {
    ($(#[$doc:meta])* $visibility:ident $name:ident, $len:expr) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $len]);

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
                if out.is_human_readable() {
                    hex::serde::serialize(self.0, out)
                } else {
                    serde_big_array::BigArray::serialize(&self.0, out)
                }
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
                if input.is_human_readable() {
                    let expected = |_: D::Error| {
                        serde::de::Error::custom(format_args!("expected {} hex digits", 2 * $len))
                    };
                    hex::serde::deserialize(input).map(Self).map_err(expected)
                } else {
                    serde_big_array::BigArray::deserialize(input).map(Self)
                }
            }
        }

        byte_string!(@show $visibility $name);
    };
    (@show secret $name:ident) => {
        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(concat!(stringify!($name), "(..)"))
            }
        }
    };
    (@show public $name:ident) => {
        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&hex::encode(&self.0[..4]))
            }
        }
    };
}
pub(crate) use byte_string;

macro_rules! hash_lock {
    ($(#[$secret_doc:meta])* $secret:ident, $(#[$hash_doc:meta])* $hash:ident) => {
        byte_string!($(#[$secret_doc])* secret $secret, 32);
        byte_string!($(#[$hash_doc])* public $hash, 32);

        impl $secret {
            pub fn hash(&self) -> $hash {
                $hash(sha256(&self.0))
            }
        }
    };
}

hash_lock!(
    /// Opens a payment's locks.
    Preimage,
    /// Names a payment everywhere.
    PaymentHash
);
hash_lock!(
    /// The payee's proof that it is awake and wants the payment forwarded.
    ReleaseToken,
    ReleaseHash
);
hash_lock!(
    /// The payer's proof that a payment was refunded to it.
    RefundToken,
    RefundHash
);
hash_lock!(
    /// Lets the other side punish one commitment.
    RevocationSecret,
    RevocationHash
);

byte_string!(
    /// All that a tower knows of a channel: a hash of its funding script and outpoint.
    public Tag,
    16
);

macro_rules! node_id {
    ($(#[$doc:meta])* $name:ident, $prefix:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u16);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, concat!($prefix, "-{}"), self.0)
            }
        }
    };
}

node_id!(
    /// A relay's number in the directory.
    RelayId,
    "relay"
);
node_id!(
    /// A tower's number in the directory.
    TowerId,
    "tower"
);
node_id!(
    /// A group of towers that keep the same records.
    GroupId,
    "group"
);

/// One connection of one process. Never reused while the process runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);
