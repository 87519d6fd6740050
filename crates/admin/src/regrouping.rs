//! Whether a group of towers may take its next step, by what the towers say.

use std::collections::BTreeMap;

use tallyfern_wire::directory::Directory;
use tallyfern_wire::groups::GroupStatus;
use tallyfern_wire::{GroupId, TowerId};

use crate::TowerStatus;

/// The last directory that was signed, and the towers that answer.
pub struct Regrouping<'a> {
    directory: &'a Directory,
    towers: BTreeMap<TowerId, &'a TowerStatus>,
}

impl<'a> Regrouping<'a> {
    /// A tower's word on copies holds only for the directory that it runs on.
    pub fn new(
        directory: &'a Directory,
        towers: impl IntoIterator<Item = &'a TowerStatus>,
    ) -> Result<Self, String> {
        let is_listed = |it: &&TowerStatus| directory.running_towers().any(|of| of.id == it.id);
        let towers =
            BTreeMap::from_iter(towers.into_iter().filter(is_listed).map(|it| (it.id, it)));
        match towers.values().find(|tower| tower.directory_serial != directory.serial) {
            Some(tower) => Err(format!("{} does not have the last change yet", tower.id)),
            None => Ok(Self { directory, towers }),
        }
    }

    pub fn check_opening(&self, group: GroupId) -> Result<(), String> {
        self.directory.check_group_step(group, GroupStatus::Serving)?;
        for entry in self.directory.running_towers() {
            let (id, tower) = (entry.id, self.answer_of(entry.id)?);
            if entry.group == group && !tower.acknowledges() {
                return Err(format!("{id} has yet to read the chain, or cannot take records"));
            }
        }
        Ok(())
    }

    /// The status for a retiring group, once it may be switched off.
    ///
    /// `is_forced` passes over towers that do not answer. It never gives up a record that a
    /// running tower has.
    pub fn check_removal(&self, group: GroupId, is_forced: bool) -> Result<GroupStatus, String> {
        let directory = self.directory;
        let retired = GroupStatus::Retired { kept_ppm: 0 };
        directory.check_group_step(group, retired)?;
        let leaving = self.answers_of(group, is_forced)?;
        if let Some(tower) = leaving.iter().find(|tower| tower.is_salvaging) {
            return Err(format!(
                "{} has yet to take back the records of a damaged store",
                tower.id
            ));
        }
        let hint = match leaving.len() < directory.group(group).count() {
            true => ", which may wait a third of the claim window for its silent mate",
            false => "",
        };
        for heirs in directory.serving_groups().filter(|_| !leaving.is_empty()) {
            let answering = self.answers_of(heirs, is_forced)?;
            if answering.len() < directory.quorum(heirs) {
                return Err(format!("{heirs} has too few towers running to take records over"));
            }
            let copied = answering.iter().try_for_each(|heir| check_heir(heir, &leaving));
            copied.map_err(|refusal| refusal + hint)?;
        }
        if let Some(tower) = leaving.iter().find(|tower| tower.open_cases > 0) {
            return Err(format!("{} has penalties or claims that are yet to confirm", tower.id));
        }
        Ok(retired)
    }

    fn answer_of(&self, tower: TowerId) -> Result<&'a TowerStatus, String> {
        self.towers.get(&tower).copied().ok_or_else(|| format!("{tower} does not answer"))
    }

    fn answers_of(&self, group: GroupId, may_lack: bool) -> Result<Vec<&'a TowerStatus>, String> {
        let answers = self.directory.group(group).map(|tower| self.answer_of(tower.id));
        answers.filter(|answer| answer.is_ok() || !may_lack).collect()
    }
}

/// At the tip it has every spent tag too, as each tower reads the whole chain.
fn check_heir(heir: &TowerStatus, leaving: &[&TowerStatus]) -> Result<(), String> {
    if !heir.is_fresh {
        return Err(format!("{} does not have the chain's tip", heir.id));
    }
    match leaving.iter().find(|tower| !heir.inherited_from.contains(&tower.id)) {
        Some(tower) => Err(format!("{} has yet to copy the records of {}", heir.id, tower.id)),
        None => Ok(()),
    }
}
