//! Which grants of room this leader has sent to the towers, and which of them have said that they keep one.

use std::collections::BTreeMap;

use tallyfern_wire::{Tag, TowerId};

use super::Cargo;

/// A tower may have had no room for it.
const REPEAT_MS: u64 = 60 * 60 * 1000;

#[derive(Default)]
pub(super) struct Grants {
    /// The number of each tower's latest link. A tower may come back with another disk.
    links: BTreeMap<TowerId, u64>,
    link_count: u64,
    sent: BTreeMap<(Tag, Cargo), Sent>,
}

struct Sent {
    link_count: u64,
    at_ms: u64,
    /// The first that has answered.
    keeper: Option<TowerId>,
}

impl Grants {
    pub fn on_linked(&mut self, tower: TowerId) {
        self.link_count += 1;
        self.links.insert(tower, self.link_count);
    }

    /// Tells of each tower whether it is to be sent the grant now. `None` if no tower is.
    pub fn take_due(
        &mut self,
        grant: (Tag, Cargo),
        now_ms: u64,
    ) -> Option<impl Fn(&TowerId) -> bool> {
        let blank = Sent { link_count: 0, at_ms: now_ms, keeper: None };
        let sent = self.sent.entry(grant).or_insert(blank);
        if now_ms >= sent.at_ms + REPEAT_MS {
            (sent.link_count, sent.at_ms) = (0, now_ms);
        }
        let (told, links) = (std::mem::replace(&mut sent.link_count, self.link_count), &self.links);
        (told < self.link_count).then_some(move |tower: &TowerId| links.get(tower) > Some(&told))
    }

    /// Tells whether another tower has said so too.
    pub fn on_kept(&mut self, tag: Tag, tower: TowerId) -> bool {
        let sent = self.sent.get_mut(&(tag, Cargo::Records));
        sent.is_some_and(|sent| *sent.keeper.get_or_insert(tower) != tower)
    }

    pub fn forget(&mut self, tag: &Tag) {
        self.sent.remove(&(*tag, Cargo::Records));
        self.sent.remove(&(*tag, Cargo::Pages));
    }
}
