//! Whose public port callers can use. Raft's links are old and may have a network of their own, so
//! they say nothing of that. Each replica knocks at the others', and tells its leader of a shut one.

use serde::{Deserialize, Serialize};

use super::message::Body;
use super::{MAX_REPLICAS, Machine};

/// So many knocks in a row must end alike.
const STEADY_KNOCKS: u32 = 3;
const TELL_EVERY_TICKS: u64 = 10;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Door {
    #[default]
    Unknown,
    Open,
    Shut,
}

/// By index, as one replica finds them.
pub(super) type Doors = [Door; MAX_REPLICAS];

/// For one link to one peer.
#[derive(Default)]
pub(super) struct Knocks {
    was_answered: bool,
    in_a_row: u32,
    /// What that peer has found, and when it said so.
    told: (Doors, u64),
}

impl Knocks {
    fn door(&self) -> Door {
        match (self.in_a_row, self.was_answered) {
            (..STEADY_KNOCKS, _) => Door::Unknown,
            (_, true) => Door::Open,
            (_, false) => Door::Shut,
        }
    }
}

impl Machine {
    /// A failure counts only while the link to the same machine is prompt.
    pub fn note_knock(&mut self, peer: usize, is_answered: bool) {
        let counts = is_answered || self.has_prompt_link(peer);
        let knocks = &mut self.peers[peer].knocks;
        if std::mem::replace(&mut knocks.was_answered, is_answered) != is_answered {
            knocks.in_a_row = 0;
        }
        knocks.in_a_row = knocks.in_a_row.saturating_add(counts.into());
    }

    pub(super) fn tick_doors(&mut self) {
        let doors: Doors = std::array::from_fn(|it| {
            self.peers.get(it).map_or(Door::Unknown, |it| it.knocks.door())
        });
        if self.ticks.is_multiple_of(TELL_EVERY_TICKS)
            && doors.contains(&Door::Shut)
            && let Some(leader) = self.leader().filter(|&it| it != self.index)
        {
            self.send_probe(leader, Body::Doors(doors));
        }
    }

    pub(super) fn hear_doors(&mut self, peer: usize, doors: Doors) {
        self.peers[peer].knocks.told = (doors, self.ticks);
    }

    /// What each follower that is there has found at the door of `owner`.
    fn followers_findings(&self, owner: usize) -> impl Iterator<Item = Door> {
        let followers =
            self.others().filter(move |&it| it != owner && self.fitness_of(it).is_some());
        followers.map(move |it| match self.peers[it].knocks.told {
            (doors, tick) if self.ticks - tick <= 2 * TELL_EVERY_TICKS => doors[owner],
            _ => Door::Unknown,
        })
    }

    /// One follower that gets through can carry the callers.
    pub(super) fn own_door(&self) -> Door {
        let agreed = |one, other| if one == other { one } else { Door::Unknown };
        self.followers_findings(self.index).reduce(agreed).unwrap_or_default()
    }

    pub(super) fn heirs_door(&self, heir: usize) -> Door {
        let all = || self.followers_findings(heir).chain([self.peers[heir].knocks.door()]);
        let found = [Door::Open, Door::Shut].into_iter().find(|&door| all().any(|it| it == door));
        found.unwrap_or_default()
    }
}
