//! Replacing the key that signs the directory, and servers' link keys.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::crypto::{DhPublic, SignKey, Signature, VerifyKey, digest};
use crate::directory::Directory;
use crate::{RelayId, TowerId};

/// Each costs every reader of a directory a signature check, and 96 bytes.
pub const MAX_SUCCESSORS: usize = 64;

/// What the directory says of replaced keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rotations {
    /// The keys that have followed the first authority, oldest first. The last signs the directory.
    pub successors: Vec<Successor>,
    /// While a server's link key is being replaced, other servers know it by both.
    pub second_keys: Vec<SecondKey>,
    /// The first this many signers may have been stolen, so their certificates for names are void.
    #[serde(default)]
    pub void_certifiers: u8,
}

/// A key of the authority, signed by the one before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Successor {
    key: VerifyKey,
    signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SecondKey {
    pub server: Server,
    pub link_key: DhPublic,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Server {
    Relay(RelayId),
    Tower(TowerId),
}

impl fmt::Display for Server {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Relay(relay) => relay.fmt(f),
            Self::Tower(tower) => tower.fmt(f),
        }
    }
}

impl Successor {
    pub fn new(network: &VerifyKey, predecessor: &SignKey, key: VerifyKey) -> Self {
        Self { key, signature: predecessor.sign(Self::digest(network, &key)) }
    }

    fn digest(network: &VerifyKey, key: &VerifyKey) -> [u8; 32] {
        digest("successor", &[&network.0, &key.0])
    }
}

impl Directory {
    /// Every key that has had the right to sign, oldest first.
    pub fn signers(&self) -> impl Iterator<Item = VerifyKey> {
        [self.authority].into_iter().chain(self.rotations.successors.iter().map(|it| it.key))
    }

    /// The key that signs this directory.
    pub fn signer(&self) -> VerifyKey {
        self.signers().last().expect("there is a first")
    }

    /// A later key outranks any serial, which a thief of the earlier key could have used up.
    pub fn is_later_than(&self, other: &Self) -> bool {
        let rank = |it: &Self| (it.rotations.successors.len(), it.serial);
        rank(self) > rank(other)
    }

    /// Whether it is signed by the signer of `other`, or by a successor of that.
    pub fn follows_signer_of(&self, other: &Self) -> bool {
        self.authority == other.authority
            && self.rotations.successors.starts_with(&other.rotations.successors)
    }

    pub(crate) fn has_sound_succession(&self) -> bool {
        let successors = &self.rotations.successors;
        successors.len() <= MAX_SUCCESSORS
            && self.signers().zip(successors).all(|(predecessor, Successor { key, signature })| {
                predecessor.verifies(Successor::digest(&self.authority, key), signature)
            })
    }

    /// The key at which phones and other servers dial the server.
    pub fn link_key(&self, server: Server) -> Option<DhPublic> {
        match server {
            Server::Relay(id) => self.relay(id).map(|it| it.link_key),
            Server::Tower(id) => self.tower(id).map(|it| it.link_key),
        }
    }

    /// Whether whoever holds `key` is that server.
    pub fn is_key_of(&self, server: Server, key: &DhPublic) -> bool {
        self.link_key(server) == Some(*key)
            || self.rotations.second_keys.contains(&SecondKey { server, link_key: *key })
    }
}
