//! Whether a phone that is greeted now would get its towers' answers through this relay.

use tallyfern_wire::GroupId;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::phone::Question;

use super::{TowerLink, Towers};
use crate::timing::TOWER_DOWN_MS;

/// A quorum of either group.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Need {
    groups: [GroupId; 2],
    is_for_claim: bool,
}

impl Need {
    pub fn of(Question { group, reserve, .. }: Question, is_for_claim: bool) -> Self {
        Self { groups: [group, reserve.map_or(group, |it| it.1)], is_for_claim }
    }
}

/// Where a phone would find its quorum, as far as this relay can tell.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Prospect {
    AtOnce,
    /// In a later group, once it has dialled these two in vain.
    Further,
    /// Only if it reaches towers that this relay does not.
    Unknown,
}

impl Towers {
    pub fn prospect(&self, need: Need, directory: &Directory, now_ms: u64) -> Prospect {
        let may_answer = |tower| match self.link(tower) {
            TowerLink::Down { since_ms } => now_ms < since_ms + TOWER_DOWN_MS,
            TowerLink::Up { silence, .. } => {
                self.backlogs.of(tower, now_ms) > 0
                    || (self.answers(tower, now_ms) && !silence.has_lasted(TOWER_DOWN_MS, now_ms))
            }
        };
        let quorum = if need.is_for_claim { Directory::claim_quorum } else { Directory::quorum };
        let is_up = |group| {
            directory.group(group).filter(|it| may_answer(it.id)).count()
                >= quorum(directory, group)
        };
        // A phone that names a group which does not serve is about to get a later directory.
        if need.groups.into_iter().any(|group| is_up(group) || !directory.is_serving(group)) {
            Prospect::AtOnce
        } else if directory.serving_groups().any(is_up) {
            Prospect::Further
        } else {
            Prospect::Unknown
        }
    }
}
