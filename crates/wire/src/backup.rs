//! What a relay gives a phone that has only its seed.
//!
//! It is made from the relay's own records, so updates carry no copy of the wallet.

use serde::{Deserialize, Serialize};

use crate::codec::{self, DecodeError};
use crate::crypto::{Secret, digest};
use crate::diary::PageId;
use crate::forwarding::Forwarding;
use crate::limits::MAX_HOLDS;
use crate::payment::{Face, Letter};
use crate::tower::Ticket;
use crate::{Amount, PaymentHash, StateNumber};

pub const PAYEE_MARK_BYTES: usize = 8;
/// The channel's index and state, and then a sealed id, the longest memo, the payee's mark, a slip
/// and the payee's name.
pub const MAX_LABEL_BYTES: usize = 29
    + crate::limits::MAX_MEMO_BYTES
    + PAYEE_MARK_BYTES
    + crate::crypto::SEAL_OVERHEAD_BYTES
    + crate::sale::MAX_SLIP_BYTES;
/// For one payment: its channel's, and those of attempts to splice that.
pub const MAX_RECEIPTS: usize = 4;
/// It holds a channel's state and all the payments that a relay keeps for that channel, with the
/// longest labels and all their receipts.
pub const MAX_BACKUP_BYTES: usize = 16 << 20;
const _: () = {
    let (sent, receipt, hold) = (64 + MAX_LABEL_BYTES, 50, 256);
    assert!(MAX_HOLDS * (2 * (sent + MAX_RECEIPTS * receipt) + hold) <= MAX_BACKUP_BYTES);
};
/// What one call brings. The phone then dials again for the rest, so no link's queue overflows, and
/// the relay keeps nothing in between.
pub const BACKUP_PORTION_BYTES: usize = 3 << 19;
/// The latest. A phone can have its relay close any number.
pub const MAX_BACKUP_CHANNELS: usize = 32;

/// Orders the restores of one wallet's words. A relay closes the channels of earlier ones, and shows
/// this to their phones (R8).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    pub number: u64,
    /// Only the words can make or check it.
    pub mac: [u8; 16],
}

impl Generation {
    pub fn new(seed: &Secret, number: u64) -> Self {
        let secret = seed.derive("generation", &[&number.to_le_bytes()]);
        Self { number, mac: *secret.0.first_chunk().expect("a secret is longer") }
    }
}

/// A phone's word that towers have stored its diary's volume up to this page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    page: PageId,
    /// Only the words can make or check it.
    mac: [u8; 8],
}

impl Bookmark {
    pub fn new(seed: &Secret, page: PageId) -> Self {
        let secret = seed.derive("bookmark", &[&codec::encode(&page)]);
        Self { page, mac: *secret.0.first_chunk().expect("a secret is longer") }
    }

    /// `None` unless these words made it.
    pub fn page(self, seed: &Secret) -> Option<PageId> {
        (self == Self::new(seed, self.page)).then_some(self.page)
    }

    pub fn is_past(self, other: Option<Self>) -> bool {
        other.is_none_or(|it| it.page < self.page)
    }
}

/// Follows a `Backup`. A relay of 0.7.0 sends none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupEnd {
    /// The highest. Each payment that the phone has let the relay forget is on a page up to it.
    pub bookmark: Option<Bookmark>,
    /// The highest index of a channel that has had other payments which the backup lacks.
    pub cut: Option<u32>,
}

impl Backup {
    pub fn decode(bytes: &[u8]) -> Result<(Self, BackupEnd), DecodeError> {
        let (backup, rest) = postcard::take_from_bytes(bytes)?;
        Ok((
            backup,
            if rest.is_empty() { BackupEnd::default() } else { codec::decode_padded(rest)? },
        ))
    }
}

/// Stands for the first bytes of an encoded `Backup`, which the phone has from an earlier call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupStart {
    bytes: u32,
    hash: [u8; 16],
}

impl BackupStart {
    pub fn of(start: &[u8]) -> Self {
        let hash = *digest("backup start", &[start]).first_chunk().expect("a hash is longer");
        Self { bytes: start.len() as u32, hash }
    }

    /// `None` if `backup` begins otherwise.
    pub fn rest_of(self, backup: &[u8]) -> Option<&[u8]> {
        let (start, rest) = backup.split_at_checked(self.bytes as usize)?;
        (Self::of(start) == self).then_some(rest)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backup {
    /// The highest index that the phone has used here.
    pub last_index: Option<u32>,
    pub channels: Vec<ChannelBackup>,
    pub forwardings: Vec<Forwarding>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelBackup {
    /// Counts the wallet's channels. With the seed, it gives the key that a close pays.
    pub index: u32,
    pub ticket: Ticket,
    /// The phone's side of the channel, with its own signatures as proof.
    #[serde(with = "serde_bytes")]
    pub mirror: Vec<u8>,
    /// The payments whose holds stand in it, or whose outcome the phone has not shown.
    pub sent: Vec<SentBackup>,
    /// The payments in its claim locks, or whose verdict the phone has not stored.
    pub claimed: Vec<Letter>,
    /// For the payments of both kinds.
    pub receipts: Vec<(PaymentHash, Receipt)>,
}

/// A phone's note to itself that it has signed a hold back, or revealed a claim. A relay could say
/// either falsely, so a restored wallet believes only this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The first state that has the money in the phone's balance.
    pub state: StateNumber,
    /// Only the phone can check it, and a forger gets a few tries in each restore.
    pub mac: [u8; 8],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SentBackup {
    pub face: Face,
    pub fee: Amount,
    #[serde(with = "serde_bytes")]
    pub label: Vec<u8>,
    pub is_saved: bool,
}
