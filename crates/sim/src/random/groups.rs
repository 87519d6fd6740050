//! An operator who adds and retires groups of towers, whatever else is going on.

use tallyfern_wire::GroupId;
use tallyfern_wire::groups::GroupStatus;

use super::Run;

const ONE_RUN_IN: u64 = 7;
const MAX_GROUPS: u16 = 4;
const GAP_MS: u64 = 6000;
/// Each tower has a change within this long.
const ROLL_MS: u64 = 2000;

impl Run {
    pub(super) fn plan_regrouping(&mut self) {
        if self.mix.shape.seed.is_multiple_of(ONE_RUN_IN) {
            let gap_ms = ROLL_MS + self.below(GAP_MS);
            self.after(gap_ms, |run| {
                run.regroup().inspect(|what| run.roll_towers(what));
                run.plan_regrouping();
            });
        }
    }

    /// Names the step, if the towers allowed one.
    fn regroup(&mut self) -> Option<&'static str> {
        let directory = self.world.env.directory.clone();
        let is_changing = |&group: &GroupId| {
            matches!(directory.group_status(group), GroupStatus::Joining | GroupStatus::Retiring)
        };
        let changing = directory.group_ids().find(is_changing).filter(|_| self.chance(0.8));
        let serving = Vec::from_iter(directory.serving_groups());
        let (group, is_forced) = (changing.unwrap_or(self.pick(&serving)), self.chance(0.5));
        match directory.group_status(group) {
            GroupStatus::Joining => self.world.open_group(group).ok().and(Some("groups opened")),
            GroupStatus::Retiring => {
                // Promise 4 needs a tower that has the record, and a dead one hands nothing on.
                let runs = |id| self.world.is_running(crate::Party::Tower(id));
                let is_forced = is_forced && directory.group(group).all(|it| runs(it.id.0));
                self.world.remove_group(group, is_forced).ok().and(Some("groups removed"))
            }
            _ if serving.len() > 1 && self.chance(0.7) => {
                self.world.retire_group(group).ok().and(Some("groups retiring"))
            }
            _ if directory.group_count() < MAX_GROUPS => {
                self.world.add_group();
                self.mix.shape = self.world.env.shape.clone();
                Some("groups added")
            }
            _ => None,
        }
    }

    fn roll_towers(&mut self, what: &'static str) {
        self.count(what);
        for tower in 0..self.mix.shape.towers {
            let delay_ms = self.below(ROLL_MS);
            self.after(delay_ms, move |run| run.world.restart_tower(tower));
        }
    }
}
