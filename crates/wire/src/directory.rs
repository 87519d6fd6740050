//! The signed list of a network's relays, towers and parameters.

mod difference;
mod line;
mod own;

use std::collections::BTreeSet;
use std::path::Path;

use serde::{Deserialize, Serialize};

pub use self::difference::{DirectoryDifference, DirectoryDigests};
pub use self::line::Forebear;
pub use self::own::{DirectoryFiles, OwnDirectory};
use crate::codec::DecodeError;
use crate::config::{FileError, read_toml};
use crate::crypto::{DhPublic, SignKey, Signature, VerifyKey, digest};
use crate::currency::Currency;
use crate::deadlines::{MIN_CLAIM_WINDOW_BLOCKS, Margins};
use crate::features::FeatureRules;
use crate::groups::GroupChange;
use crate::rotation::{Rotations, Server};
use crate::treasury::Treasury;
use crate::{Amount, GroupId, RelayId, TowerId, codec};

/// A directory has the lowest version that can express it, and so an older one keeps its signature.
/// Version 2 added the groups' changes, and version 3 all that follows them. There will be no
/// version 4, which wallets in the field could not read: see [`LaterFields`].
const DIRECTORY_VERSION: u8 = 3;
pub const MAX_GROUP_TOWERS: usize = 5;
/// The smallest group that has two honest towers running beside a colluder and a dead one.
pub const WITNESSED_GROUP_TOWERS: u16 = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Directory {
    /// Names the network. It signs the directory until it has a successor.
    pub authority: VerifyKey,
    /// Grows with every change. A later directory keeps every relay's number and identity key.
    pub serial: u32,
    /// `host:port` of each of the chain's replicas, in order and joined by commas.
    pub chain: String,
    pub block_ms: u64,
    /// D: blocks before a commitment's publisher can take its own money.
    pub penalty_window: u16,
    /// In order of id, from 0.
    pub relays: Vec<RelayEntry>,
    /// In order of id, from 0.
    pub towers: Vec<TowerEntry>,
    /// Oldest first. A later directory keeps them all.
    #[serde(default)]
    pub group_changes: Vec<GroupChange>,
    /// A later directory keeps them, as payments in flight count on them.
    #[serde(default)]
    pub margins: Margins,
    /// With none, amounts are shown as bare numbers. A later directory never changes one.
    #[serde(default)]
    pub currency: Option<Currency>,
    #[serde(default)]
    pub features: FeatureRules,
    #[serde(default)]
    pub rotations: Rotations,
    #[serde(default)]
    pub treasury: Treasury,
    #[serde(default)]
    pub later: LaterFields,
}

/// The encoded fields that later releases add to a directory. This release keeps them as they are,
/// so it can verify, store and pass on such a directory. They are hex in its file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LaterFields(pub Vec<u8>);

impl Serialize for LaterFields {
    fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        match out.is_human_readable() {
            true => hex::serde::serialize(&self.0, out),
            false => serde_bytes::serialize(&self.0, out),
        }
    }
}

impl<'de> Deserialize<'de> for LaterFields {
    fn deserialize<D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        match input.is_human_readable() {
            true => hex::serde::deserialize(input).map(Self),
            false => serde_bytes::deserialize(input).map(Self),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayEntry {
    pub id: RelayId,
    pub link_key: DhPublic,
    pub identity_key: VerifyKey,
    /// `host:port` of each replica. Only the leader answers.
    pub addresses: Vec<String>,
    pub fee: FeeRate,
    pub status: RelayStatus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RelayStatus {
    Serving,
    /// It opens no channel, and its phones move away as they wake.
    Draining,
    /// It closes every channel that is left, and takes no payment.
    Retired,
    /// It has lost its latest records, so its phones and peers close from their own.
    Abandoned,
}

impl RelayStatus {
    /// Whether it takes no payment any more, and may have been switched off.
    pub fn has_ended(self) -> bool {
        matches!(self, Self::Retired | Self::Abandoned)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TowerEntry {
    pub id: TowerId,
    pub group: GroupId,
    pub link_key: DhPublic,
    pub address: String,
}

/// What a relay charges its own phones for a delivered payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FeeRate {
    pub base: u32,
    pub parts_per_million: u32,
}

impl FeeRate {
    pub fn on(&self, amount: Amount) -> Amount {
        let share = u128::from(amount) * u128::from(self.parts_per_million) / 1_000_000;
        Amount::try_from(share + u128::from(self.base)).unwrap_or(Amount::MAX)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedDirectory {
    version: u8,
    signature: Signature,
    directory: Directory,
}

impl SignedDirectory {
    pub fn read(path: &Path) -> Result<Self, FileError> {
        read_toml(path)
    }

    /// With `authority`, only that signer or a successor of it will do.
    pub fn verified(&self, authority: Option<&VerifyKey>) -> Result<&Directory, String> {
        let Self { version, signature, directory } = self;
        if !(1..=DIRECTORY_VERSION).contains(version) {
            return Err(format!("directory version {version} is not supported"));
        }
        if authority.is_some_and(|expected| directory.signers().all(|it| it != *expected)) {
            return Err("the directory belongs to another network, or its key was replaced".into());
        }
        let is_signed = directory.signer().verifies(directory.digest(), signature)
            && directory.has_sound_succession();
        if !is_signed || *version != directory.version() {
            return Err("the directory was changed after it was signed".into());
        }
        directory.check().map(|()| directory)
    }
}

impl Directory {
    /// Reads a directory file and checks its signature. See [`SignedDirectory::verified`].
    pub fn read(path: &Path, authority: Option<&VerifyKey>) -> Result<Self, FileError> {
        SignedDirectory::read(path)?
            .verified(authority)
            .cloned()
            .map_err(|cause| FileError::new(path, cause))
    }

    pub fn signed(&self, authority: &SignKey) -> SignedDirectory {
        let signature = authority.sign(self.digest());
        SignedDirectory { version: self.version(), signature, directory: self.clone() }
    }

    /// As it is signed and stored, behind its version.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = codec::encode_versioned(self.version(), self);
        bytes.truncate(bytes.len() - added_since(self.version()).len());
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes {
            [version @ 1..DIRECTORY_VERSION, fields @ ..] => {
                codec::decode(&[fields, &added_since(*version)].concat())
            }
            _ => codec::decode_versioned(DIRECTORY_VERSION, bytes),
        }
    }

    /// The text of a directory file.
    pub fn signed_toml(&self, authority: &SignKey) -> String {
        toml::to_string(&self.signed(authority)).expect("a directory is valid TOML")
    }

    pub fn chain_addresses(&self) -> impl Iterator<Item = &str> {
        self.chain.split(',')
    }

    /// Of every server.
    pub fn addresses(&self) -> impl Iterator<Item = &str> {
        let relays = self.relays.iter().flat_map(|relay| &relay.addresses);
        let towers = self.towers.iter().map(|tower| &tower.address);
        relays.chain(towers).map(String::as_str).chain(self.chain_addresses())
    }

    pub fn status(&self, id: RelayId) -> RelayStatus {
        self.relay(id).map_or(RelayStatus::Retired, |relay| relay.status)
    }

    pub fn relay(&self, id: RelayId) -> Option<&RelayEntry> {
        self.relays.get(usize::from(id.0))
    }

    pub fn relay_with_key(&self, link_key: &DhPublic) -> Option<RelayId> {
        self.relays.iter().map(|it| it.id).find(|&id| self.is_key_of(Server::Relay(id), link_key))
    }

    pub fn tower(&self, id: TowerId) -> Option<&TowerEntry> {
        self.towers.get(usize::from(id.0))
    }

    /// A group's towers, in order of id.
    pub fn group(&self, group: GroupId) -> impl Iterator<Item = &TowerEntry> {
        self.towers.iter().filter(move |tower| tower.group == group)
    }

    /// Groups are numbered from 0, and retired ones keep their numbers.
    pub fn group_count(&self) -> u16 {
        self.towers.iter().map(|tower| tower.group.0 + 1).max().unwrap_or(0)
    }

    /// The acknowledgements that a phone needs: two, or one from a development group of one.
    pub fn quorum(&self, group: GroupId) -> usize {
        self.group(group).count().min(2)
    }

    /// Whether a claim in this group outlasts a colluding tower and a dead one at once (R15).
    pub fn has_witnesses(&self, group: GroupId) -> bool {
        self.group(group).count() >= WITNESSED_GROUP_TOWERS.into()
    }

    /// The acknowledgements that a claim record needs.
    pub fn claim_quorum(&self, group: GroupId) -> usize {
        self.quorum(group) + usize::from(self.has_witnesses(group))
    }

    /// All but those of retired groups.
    pub fn running_towers(&self) -> impl Iterator<Item = &TowerEntry> {
        self.towers.iter().filter(|tower| !self.group_status(tower.group).is_retired())
    }

    fn version(&self) -> u8 {
        match self.third_fields() == added_since(2) {
            true if self.group_changes.is_empty() => 1,
            true => 2,
            false => DIRECTORY_VERSION,
        }
    }

    /// Those that version 3 added.
    fn third_fields(&self) -> Vec<u8> {
        let Self { margins, currency, features, rotations, treasury, later, .. } = self;
        codec::encode(&(margins, currency, features, rotations, treasury, later))
    }

    fn digest(&self) -> [u8; 32] {
        digest("directory", &[&self.encode()])
    }

    fn check(&self) -> Result<(), String> {
        let numbered =
            |ids: Vec<u16>| !ids.is_empty() && ids.iter().copied().eq((0..).take(ids.len()));
        if !numbered(self.relays.iter().map(|relay| relay.id.0).collect()) {
            return Err("relays must be numbered from 0, in order".into());
        }
        if !numbered(self.towers.iter().map(|tower| tower.id.0).collect()) {
            return Err("towers must be numbered from 0, in order".into());
        }
        let groups: BTreeSet<_> = self.towers.iter().map(|tower| tower.group).collect();
        if !numbered(groups.iter().map(|group| group.0).collect()) {
            return Err("tower groups must be numbered from 0".into());
        }
        if let Some(group) = groups.iter().find(|&&id| self.group(id).count() > MAX_GROUP_TOWERS) {
            return Err(format!("{group} has more than {MAX_GROUP_TOWERS} towers"));
        }
        if u32::from(self.penalty_window) < MIN_CLAIM_WINDOW_BLOCKS {
            return Err(format!("penalty_window is below {MIN_CLAIM_WINDOW_BLOCKS} blocks"));
        }
        self.margins.check()?;
        self.currency.iter().try_for_each(Currency::check)?;
        self.check_withdrawals()?;
        self.check_groups()
    }
}

/// The fields that a directory of this version lacks, with the values that it stands for.
fn added_since(version: u8) -> Vec<u8> {
    type ThirdFields = (Margins, Option<Currency>, FeatureRules, Rotations, Treasury, LaterFields);
    match version {
        1 => codec::encode(&(Vec::<GroupChange>::new(), ThirdFields::default())),
        2 => codec::encode(&ThirdFields::default()),
        _ => Vec::new(),
    }
}
