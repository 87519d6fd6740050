//! Towers that have fallen behind their mates. A lost site closes no link, and can have two of a group's four.

use std::collections::BTreeMap;

use tallyfern_wire::directory::Directory;
use tallyfern_wire::{ConnectionId, GroupId, Tag, TowerId};

use super::Towers;
use crate::timing::{TOWER_LAG_KEPT_MS, TOWER_LAG_MS};

/// Since when each has said nothing, though a mate has answered a request of both. A relay that is
/// late to read makes all its towers seem slow, but none slower than its mates.
#[derive(Default)]
pub(super) struct Lags(BTreeMap<TowerId, u64>);

impl Lags {
    pub fn on_outrun(&mut self, tower: TowerId, now_ms: u64) {
        let since_ms = self.0.entry(tower).or_insert(now_ms);
        if now_ms >= *since_ms + TOWER_LAG_KEPT_MS {
            *since_ms = now_ms;
        }
    }

    pub fn on_heard(&mut self, tower: TowerId) {
        self.0.remove(&tower);
    }

    fn has(&self, tower: TowerId, now_ms: u64) -> bool {
        let age_ms = self.0.get(&tower).map(|since_ms| now_ms.saturating_sub(*since_ms));
        age_ms.is_some_and(|ms| (TOWER_LAG_MS..TOWER_LAG_KEPT_MS).contains(&ms))
    }
}

impl Towers {
    /// One that has a backlog answers by fits and starts.
    pub(super) fn answers(&self, tower: TowerId, now_ms: u64) -> bool {
        self.is_linked(tower)
            && (!self.lags.has(tower, now_ms) || self.backlogs.of(tower, now_ms) > 0)
    }

    fn is_stalled(&self, group: GroupId, directory: &Directory, now_ms: u64) -> bool {
        let answering = directory.group(group).filter(|it| self.answers(it.id, now_ms));
        answering.count() < directory.claim_quorum(group)
    }

    /// Whether `group` is the channel's first, and only its second would take a claim now. From the
    /// second a phone would turn to dialling the towers, which no mere lag is worth.
    pub fn is_second_quicker(
        &self,
        (tag, group): (Tag, GroupId),
        directory: &Directory,
        now_ms: u64,
    ) -> bool {
        self.is_stalled(group, directory, now_ms)
            && matches!(directory.group_order(&tag)[..],
                [first, second, ..] if first == group && !self.is_stalled(second, directory, now_ms))
    }

    /// Gives each claim once that should turn to its second group. A late quorum still counts.
    pub fn take_stalled_claims(
        &mut self,
        directory: &Directory,
        now_ms: u64,
    ) -> Vec<(ConnectionId, u32)> {
        let claims = self.requests.iter().filter(|(_, it)| it.reveal.is_some() && !it.is_turned);
        let stalled = claims
            .filter(|(_, it)| self.is_second_quicker((it.sample.tag, it.group), directory, now_ms));
        let keys = Vec::from_iter(stalled.map(|(&key, _)| key));
        for key in &keys {
            self.requests.get_mut(key).expect("it has just been found").is_turned = true;
        }
        keys
    }
}
