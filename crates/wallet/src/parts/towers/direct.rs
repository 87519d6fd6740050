//! The phone's own links to towers, and what its dials show of each group.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::directory::Directory;
use tallyfern_wire::{GroupId, TowerId};

use crate::invariants::{Broken, holds};
use crate::io::LinkId;

#[derive(Default)]
pub(crate) struct Direct {
    links: BTreeMap<TowerId, LinkId>,
    /// Those that have sent a frame since they were last dialled.
    heard: BTreeSet<TowerId>,
    /// The groups that are being dialled, and when each counts as silent.
    calls: BTreeMap<GroupId, u64>,
    /// Those that have been dialled in this coverage.
    called: BTreeSet<GroupId>,
    /// Those of them that have been found silent.
    failed: BTreeSet<GroupId>,
}

impl Direct {
    pub fn link_to(&self, tower: TowerId) -> Option<LinkId> {
        self.links.get(&tower).copied()
    }

    pub fn has_links(&self) -> bool {
        !self.links.is_empty()
    }

    pub fn has_called(&self, group: GroupId) -> bool {
        self.called.contains(&group)
    }

    /// No tower at all has answered, and this group has had its time.
    pub fn has_called_in_vain(&self, group: GroupId) -> bool {
        self.heard.is_empty() && self.failed.contains(&group)
    }

    pub fn next_verdict_ms(&self) -> Option<u64> {
        self.calls.values().min().copied()
    }

    pub fn on_call(&mut self, group: GroupId, until_ms: u64) {
        self.calls.entry(group).or_insert(until_ms);
        self.called.insert(group);
    }

    pub fn on_dial(&mut self, tower: TowerId, link: LinkId) {
        self.links.insert(tower, link);
        self.heard.remove(&tower);
    }

    /// Gives the tower, and whether this is the link's first frame.
    pub fn on_frame(&mut self, link: LinkId) -> Option<(TowerId, bool)> {
        let tower = self.links.iter().find(|(_, open)| **open == link).map(|(&id, _)| id)?;
        Some((tower, self.heard.insert(tower)))
    }

    pub fn on_closed(&mut self, link: LinkId) -> Option<TowerId> {
        self.links.extract_if(.., |_, open| *open == link).next().map(|(tower, _)| tower)
    }

    /// Whether a quorum has answered its dials, whatever it went on to say.
    pub fn has_heard(&self, group: GroupId, directory: &Directory) -> bool {
        let heard = directory.group(group).filter(|tower| self.heard.contains(&tower.id));
        heard.count() >= directory.quorum(group)
    }

    /// Whether those that have answered still have their links, so that a question waits for no dial.
    pub fn has_quorum_linked(&self, group: GroupId, directory: &Directory) -> bool {
        let is_linked = |id| self.heard.contains(&id) && self.links.contains_key(&id);
        directory.group(group).filter(|tower| is_linked(tower.id)).count()
            >= directory.quorum(group)
    }

    /// Ends the calls that are decided, and gives the groups that were silent.
    pub fn take_silent(&mut self, now_ms: u64, directory: &Directory) -> Vec<GroupId> {
        let mut calls = std::mem::take(&mut self.calls);
        calls.retain(|&group, _| !self.has_heard(group, directory));
        let may_answer = |id| self.heard.contains(&id) || self.links.contains_key(&id);
        let silent = calls.extract_if(.., |&group, until_ms| {
            let hopes = directory.group(group).filter(|tower| may_answer(tower.id)).count();
            now_ms >= *until_ms || hopes < directory.quorum(group)
        });
        let silent: Vec<_> = silent.map(|(group, _)| group).collect();
        self.calls = calls;
        self.failed.extend(&silent);
        silent
    }

    pub fn into_links(self) -> impl Iterator<Item = LinkId> {
        self.links.into_values()
    }

    pub fn check(&self, directory: &Directory) -> Result<(), Broken> {
        let is_called = |id| directory.tower(id).is_some_and(|it| self.called.contains(&it.group));
        holds(self.links.keys().all(|&id| is_called(id)), "a tower is dialled with its group")?;
        let links: BTreeSet<_> = self.links.values().collect();
        holds(links.len() == self.links.len(), "each tower has a link of its own")
    }
}
