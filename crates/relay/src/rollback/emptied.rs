//! A group whose towers have all lost their disks refills from nothing, and looks well. Only a relay
//! can tell, as none of them shows the edition that it was handed.

use std::collections::BTreeSet;

use tallyfern_wire::directory::Directory;
use tallyfern_wire::{GroupId, TowerId};

use crate::Node;

/// What this leader has seen.
#[derive(Default)]
pub(super) struct Emptied {
    /// They have lost their disks, and no mate that has kept its own has been up beside them.
    orphans: BTreeSet<TowerId>,
    groups: BTreeSet<GroupId>,
}

impl Emptied {
    pub fn groups(&self) -> Vec<GroupId> {
        self.groups.iter().copied().collect()
    }

    pub fn is_orphan(&self, witness: Node) -> bool {
        matches!(witness, Node::Tower(tower) if self.orphans.contains(&tower))
    }

    /// `is_up` tells of the towers that have answered on a link which still stands.
    pub fn on_greeting(
        &mut self,
        directory: &Directory,
        (tower, is_empty): (TowerId, bool),
        is_up: impl Fn(TowerId) -> bool,
    ) {
        let Some(group) = directory.tower(tower).map(|it| it.group) else { return };
        self.orphans.remove(&tower);
        self.orphans.extend(is_empty.then_some(tower));
        let members = || directory.group(group).map(|it| it.id);
        if members().all(|it| self.orphans.contains(&it)) {
            tracing::error!(%group, "all its towers have lost their disks, and so its records");
            self.groups.insert(group);
        } else if !members().any(|it| is_up(it) && !self.orphans.contains(&it)) {
            return;
        }
        members().filter(|&it| is_up(it)).for_each(|it| _ = self.orphans.remove(&it));
    }
}
