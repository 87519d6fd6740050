//! Which tower this is, and what the directory makes each other party to it.

use std::sync::Arc;

use tallyfern_wire::crypto::{DhPublic, Secret};
use tallyfern_wire::directory::{Directory, SignedDirectory, TowerEntry};
use tallyfern_wire::groups::GroupStatus;
use tallyfern_wire::rotation::Server;
use tallyfern_wire::secrets::LinkKeys;
use tallyfern_wire::{GroupId, Height, RelayId, TowerId};

use crate::archive::Quotas;

#[derive(Clone, Debug)]
pub struct Settings {
    pub id: TowerId,
    pub seed: Secret,
    pub link_keys: LinkKeys,
    pub directory: Arc<Directory>,
    /// For a phone that dials with an older one, as its relay may be withholding this.
    pub signed_directory: Option<Arc<SignedDirectory>>,
    pub quotas: Quotas,
    /// A channel's records go once its last spend is this deep.
    pub bury_blocks: Height,
}

impl Settings {
    /// The towers that it copies from. The driver keeps a link dialled to each.
    pub fn sources(&self) -> impl Iterator<Item = &TowerEntry> {
        let is_bequeathing = |it: &&TowerEntry| self.inherits(self.group(), it.group);
        self.mates().chain(self.directory.towers.iter().filter(is_bequeathing))
    }

    pub(crate) fn mates(&self) -> impl Iterator<Item = &TowerEntry> {
        self.directory.group(self.group()).filter(|tower| tower.id != self.id)
    }

    /// The first byte of the name at which it begins to list all that it has. Each tower of a group
    /// begins elsewhere, so one that lacks much gets each record from one mate, and not from all.
    pub(crate) fn sweep_start(&self) -> u8 {
        let place = self.mates().filter(|mate| mate.id < self.id).count();
        (place * 256 / (self.mates().count() + 1)) as u8
    }

    pub(crate) fn group(&self) -> GroupId {
        self.directory.tower(self.id).expect("the config was checked").group
    }

    fn inherits(&self, heir: GroupId, from: GroupId) -> bool {
        self.directory.is_serving(heir)
            && self.directory.group_status(from) == GroupStatus::Retiring
    }

    pub(crate) fn role_of(&self, key: &DhPublic) -> Role {
        let has_key = |it: &TowerEntry| self.directory.is_key_of(Server::Tower(it.id), key);
        let is_heir = |it: &TowerEntry| has_key(it) && self.inherits(it.group, self.group());
        if let Some(relay) = self.directory.relay_with_key(key) {
            Role::Relay(relay)
        } else if let Some(mate) = self.mates().find(|mate| has_key(mate)) {
            Role::Mate(mate.id)
        } else if self.directory.towers.iter().any(is_heir) {
            Role::Heir
        } else {
            Role::Phone
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Role {
    Relay(RelayId),
    /// Each is a party of its own, so that none can crowd another's offers out.
    Mate(TowerId),
    /// Only once this tower takes no more records from phones.
    Heir,
    Phone,
}
