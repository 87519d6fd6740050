//! What towers are asked, by a relay for its phone or by the phone itself, and what they answer.
//!
//! The asker dials with an empty hello, the tower's first frame is empty, and every later frame is
//! a run of messages. To a relay, the first frame is a [`Greeting`].

use serde::{Deserialize, Serialize};

use crate::crypto::{DhPublic, SignKey, Signature, digest};
use crate::diary::{DiaryName, DiaryRequest};
use crate::directory::Directory;
use crate::envelope::{Attestation, Challenge, Share, WrappedKey};
use crate::peer::Edition;
use crate::{Height, RelayId, Tag};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Greeting {
    /// The last that this relay has handed the tower.
    pub edition: Option<Edition>,
    /// The tower may lack what its group took before this height. `Height::MAX` for a new store.
    pub records_since: Height,
    /// Of all this relay's grants that the tower has not refused.
    pub grants: GrantSum,
}

/// A relay's word that `uploader` may store records for channel `tag`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub relay: RelayId,
    pub tag: Tag,
    /// Made for this channel alone.
    pub uploader: DhPublic,
    signature: Signature,
}

impl Ticket {
    pub fn new(relay: RelayId, identity: &SignKey, tag: Tag, uploader: DhPublic) -> Self {
        Self { relay, tag, uploader, signature: identity.sign(Self::digest(&tag, &uploader)) }
    }

    #[must_use]
    pub fn is_valid(&self, directory: &Directory) -> bool {
        let digest = Self::digest(&self.tag, &self.uploader);
        let relay = directory.relay(self.relay);
        relay.is_some_and(|relay| relay.identity_key.verifies(digest, &self.signature))
    }

    fn digest(tag: &Tag, uploader: &DhPublic) -> [u8; 32] {
        digest("ticket", &[&tag.0, &uploader.0])
    }
}

/// Chosen by the asker and echoed by the tower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestId {
    /// Tells a relay's phones apart.
    pub session: u64,
    /// The phone's own count.
    pub number: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToTower {
    /// Asks for the height, and whether the funding is unspent. Stores nothing.
    Ask {
        request: RequestId,
        tag: Tag,
        uploader: DhPublic,
        challenge: Challenge,
    },
    /// An envelope's body, with the key that was wrapped for this tower.
    Upload {
        request: RequestId,
        ticket: Box<Ticket>,
        key: WrappedKey,
        #[serde(with = "serde_bytes")]
        body: Vec<u8>,
        /// A relay's word that the channel's states account for these bytes. It counts only on
        /// that relay's link.
        is_earned: bool,
    },
    /// From a relay, to be shown to it on each new link (R24). It has no answer.
    Keep(Edition),
    Diary(Box<DiaryRequest>),
    /// From a relay.
    Grant(Grant),
}

/// A relay's word that its channel is funded. The tower keeps room that only that phone can use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub tag: Tag,
    /// The room is for this diary's pages, and otherwise for the channel's records.
    pub diary: Option<DiaryName>,
    /// Towers have kept room for this channel, or for the one that it was spliced from.
    pub is_renewal: bool,
}

/// A relay and a tower that have added up the same grants, in any order, have the same sum. So a
/// new link shows whether the tower has missed or lost any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantSum([u8; 8]);

impl GrantSum {
    pub fn add(&mut self, Grant { tag, diary, .. }: &Grant) {
        let hash = digest("grant", &[&tag.0, &[diary.is_some().into()]]);
        let term = u64::from_le_bytes(*hash.first_chunk().expect("a hash is longer"));
        self.0 = u64::from_le_bytes(self.0).wrapping_add(term).to_le_bytes();
    }
}

/// What a tower tells a relay of its own accord. It comes wrapped, in a frame with no [`FromTower`],
/// and is too short to be taken for one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Remark {
    /// Only for a grant for records that is no renewal.
    Kept(Tag),
    /// The tower has no room for some grant just now.
    Refused,
    /// The relay's oldest frame has waited so many milliseconds for the tower's time.
    Backlog(u16),
    /// With each upload for a channel that has used half of its quota, or more.
    Filled(Tag, Fill),
}

/// How much of one channel's quota its records take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fill {
    /// Its relay renews it as soon as that suits.
    Half,
    /// The rest is for ending its claims and its states, so its relay starts nothing else in it.
    SevenEighths,
}

impl Fill {
    pub fn of(bytes: u64, quota_bytes: u64) -> Option<Self> {
        match bytes >= quota_bytes - quota_bytes / 8 {
            true => Some(Self::SevenEighths),
            false => (bytes >= quota_bytes / 2).then_some(Self::Half),
        }
    }
}

/// A tower tells a relay of a backlog that is at least this long, and this often.
pub const BACKLOG_EVERY_MS: u64 = 100;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FromTower {
    pub request: RequestId,
    pub attestation: Attestation,
    /// Only for an upload, and only with `Finding::Good`.
    pub share: Option<Share>,
}
