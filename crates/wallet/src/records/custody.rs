//! Whether a file may act for its words, and whom it hands over to (R8).

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::{RevocationHash, codec};

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Role {
    #[default]
    Writer,
    /// Still the writer, until its splice into this heir's seed is final.
    Giving(Heir),
    HandedOver(Heir),
    /// With the revocation seed of the channel that it is to be given.
    Awaiting(Secret),
    Superseded,
    Outdated,
}

/// Why a wallet's file moves no money. [`crate::Wallet::take_over`] ends each of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadOnly {
    #[error("this is a copy of a wallet's file, or its mark is gone from this device's keystore")]
    Copy,
    #[error("this wallet's file is out of date: a later copy has used its channel")]
    Outdated,
    /// It still guards its last channel, and may close it.
    #[error("this wallet's words have been restored on another phone")]
    Superseded,
    #[error("this wallet has been handed over to another phone")]
    HandedOver,
    #[error("this wallet is waiting for the old phone to hand over")]
    Awaiting,
}

/// What the new phone shows the old one. It holds no secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heir {
    pub(crate) hashes: [RevocationHash; 2],
    /// Shows that both phones have the same words.
    pub(crate) mac: [u8; 12],
    /// And the same network. Before 0.6.0 these bytes were the end of `mac`.
    network: [u8; 4],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HandoverError {
    #[error(transparent)]
    ReadOnly(#[from] ReadOnly),
    #[error("the new phone was set up with other words than this wallet's")]
    OtherWords,
    #[error("the new phone was set up for another network, or runs a release before 0.6.0")]
    OtherNetwork,
    #[error("this wallet is being handed over to another phone already")]
    OtherHeir,
    #[error("this wallet is still being restored")]
    Restoring,
    #[error("this wallet is not waiting for a handover")]
    NotAwaiting,
    #[error("the handover is damaged, or was made for another phone")]
    Foreign,
    #[error("the handover was made by a later release")]
    Version,
    #[error(
        "this wallet's history is too long for an estate, and nothing has changed. Restore it on the new phone instead"
    )]
    TooLong,
}

impl Heir {
    pub(crate) fn new(words: &Secret, directory: &Directory, hashes: [RevocationHash; 2]) -> Self {
        let mac = words.derive("heir", &[&codec::encode(&hashes)]);
        let network = mac.derive("heir's network", &[&codec::encode(&directory.authority)]);
        Self {
            hashes,
            mac: *mac.0.first_chunk().expect("a secret is longer"),
            network: *network.0.first_chunk().expect("a secret is longer"),
        }
    }

    /// A phone's code changes if it is upgraded to 0.6.0 in mid-handover.
    pub(crate) fn is_same_phone(&self, other: &Self) -> bool {
        self.hashes == other.hashes
    }

    pub(crate) fn hashes(&self) -> [RevocationHash; 2] {
        self.hashes
    }

    pub(crate) fn key(&self, words: &Secret) -> Secret {
        words.derive("estate key", &[&codec::encode(&self.hashes)])
    }
}
