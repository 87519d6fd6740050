//! Since which directory each group has had its towers and their keys. A phone with an earlier one
//! seals for the wrong towers, and cannot check their answers.

use serde::{Deserialize, Serialize};
use tallyfern_replica::StateView;
use tallyfern_wire::GroupId;
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::directory::Directory;

use crate::store::{LoadError, Prefix, Table, stored};

pub(crate) struct Memberships {
    groups: Table<GroupId, Membership>,
    /// The last that this leader has compared with those.
    serial: Option<u32>,
}

stored!(Memberships: groups);

#[derive(Clone, Serialize, Deserialize)]
struct Membership {
    keys: Vec<DhPublic>,
    /// The first serial under which this relay has seen them.
    since: u32,
}

impl Memberships {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        Ok(Self { groups: Table::load(state, Prefix::Memberships)?, serial: None })
    }

    pub fn follow(&mut self, directory: &Directory) {
        if self.serial.replace(directory.serial) == self.serial {
            return;
        }
        for group in directory.group_ids() {
            let keys = Vec::from_iter(directory.group(group).map(|it| it.link_key));
            if self.groups.get(&group).is_none_or(|it| it.keys != keys) {
                self.groups.insert(group, Membership { keys, since: directory.serial });
            }
        }
    }

    pub fn has_changed_since(&self, group: GroupId, serial: u32) -> bool {
        self.groups.get(&group).is_some_and(|it| it.since > serial)
    }
}
