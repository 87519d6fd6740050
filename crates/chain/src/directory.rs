//! Asking the chain's node for the network's directory.

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::directory::Directory;

/// The directory that a caller has. The chain sends its own only if that is news.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownDirectory {
    signer: VerifyKey,
    serial: u32,
}

impl KnownDirectory {
    pub fn of(directory: &Directory) -> Self {
        Self { signer: directory.signer(), serial: directory.serial }
    }

    pub fn lacks(self, latest: Self) -> bool {
        latest.signer != self.signer || latest.serial > self.serial
    }
}
