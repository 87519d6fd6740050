//! How long towers keep this relay's frames waiting for their time. They say so themselves, as a
//! late answer may as well come from a long way, a slow disk or a relay that is late to read.

use std::collections::BTreeMap;

use tallyfern_wire::directory::Directory;
use tallyfern_wire::tower::BACKLOG_EVERY_MS;
use tallyfern_wire::{GroupId, Tag, TowerId};

use super::Towers;
use crate::timing::{LONGEST_BACKLOG_MS, SHUNNED_BACKLOG_MS};

/// Each tower's last word, and until when that holds.
#[derive(Default)]
pub(super) struct Backlogs(BTreeMap<TowerId, (u64, u64)>);

impl Backlogs {
    pub fn of(&self, tower: TowerId, now_ms: u64) -> u64 {
        self.0.get(&tower).filter(|it| now_ms < it.1).map_or(0, |it| it.0)
    }
}

impl Towers {
    /// A tower that is short of time is late with its next word too.
    pub fn on_backlog(&mut self, tower: TowerId, ms: u16, now_ms: u64) {
        self.lags.on_heard(tower);
        let ms = LONGEST_BACKLOG_MS.min(ms.into());
        self.backlogs.0.insert(tower, (ms, now_ms + 2 * BACKLOG_EVERY_MS + ms / 2));
    }

    /// That of the last tower which a claim needs. `None` if too few of them answer.
    pub fn backlog_ms(&self, group: GroupId, directory: &Directory, now_ms: u64) -> Option<u64> {
        let answering = directory.group(group).filter(|it| self.answers(it.id, now_ms));
        let mut backlogs = Vec::from_iter(answering.map(|it| self.backlogs.of(it.id, now_ms)));
        backlogs.sort_unstable();
        backlogs.get(directory.claim_quorum(group).saturating_sub(1)).copied()
    }

    /// The lower median of the groups that can take a claim. So a few slow ones slow no other's phones.
    pub fn usual_backlog_ms(&mut self, directory: &Directory, now_ms: u64) -> u64 {
        self.backlogs.0.retain(|_, it| now_ms < it.1);
        if self.backlogs.0.is_empty() {
            return 0;
        }
        let groups = directory.serving_groups();
        let mut all =
            Vec::from_iter(groups.filter_map(|it| self.backlog_ms(it, directory, now_ms)));
        all.sort_unstable();
        all.get(all.len().saturating_sub(1) / 2).copied().unwrap_or(0)
    }

    /// Whether `group` is the channel's first, and its second has far less to do.
    pub fn is_second_freer(
        &self,
        (tag, group): (Tag, GroupId),
        directory: &Directory,
        now_ms: u64,
    ) -> bool {
        let backlog_ms = |group| self.backlog_ms(group, directory, now_ms);
        let long = (!self.backlogs.0.is_empty()).then(|| backlog_ms(group)).flatten();
        long.filter(|&ms| ms >= SHUNNED_BACKLOG_MS).is_some_and(|ms| {
            matches!(directory.group_order(&tag)[..],
                [first, second, ..] if first == group && backlog_ms(second).is_some_and(|it| it < ms / 2))
        })
    }
}
