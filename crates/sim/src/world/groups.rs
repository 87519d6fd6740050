//! Groups of towers that come and go, by the checks that an operator's commands make.
//!
//! Each change restarts the relays. A tower takes it in at its next start.

use std::sync::Arc;

use tallyfern_admin::{Regrouping, TowerStatus};
use tallyfern_wire::GroupId;
use tallyfern_wire::groups::{GroupChange, GroupStatus};

use super::{TOWER_COINS, World};
use crate::{Death, Disk, Party};

impl World {
    pub fn add_group(&mut self) -> GroupId {
        let (first, group) = (self.env.shape.towers, GroupId(self.env.directory.group_count()));
        self.env.shape.towers += self.env.shape.group_towers;
        Arc::make_mut(&mut self.env.directory).towers = self.env.shape.directory().towers;
        self.change_group(group, GroupStatus::Joining);
        self.start_towers_from(first);
        group
    }

    /// To the first group, in a network that has no other.
    pub fn add_tower(&mut self) {
        self.env.shape.towers += 1;
        Arc::make_mut(&mut self.env.directory).towers = self.env.shape.directory().towers;
        self.publish_directory();
        self.restart_towers();
        self.start_towers_from(self.env.shape.towers - 1);
    }

    fn start_towers_from(&mut self, first: u16) {
        for tower in (first..self.env.shape.towers).map(Party::Tower) {
            let key = self.env.shape.seed_of(tower).coin_key().public();
            let coins = TOWER_COINS.map(|size| (key, size));
            self.env.chain.ledger.faucet(&coins).expect("the faucet can afford a tower");
            self.start(tower, Disk::Kept);
        }
    }

    pub fn open_group(&mut self, group: GroupId) -> Result<(), String> {
        self.regrouping()?.check_opening(group)?;
        self.change_group(group, GroupStatus::Serving);
        Ok(())
    }

    pub fn retire_group(&mut self, group: GroupId) -> Result<(), String> {
        self.regrouping()?;
        self.env.directory.check_group_step(group, GroupStatus::Retiring)?;
        self.change_group(group, GroupStatus::Retiring);
        Ok(())
    }

    /// Its towers never start again.
    pub fn remove_group(&mut self, group: GroupId, is_forced: bool) -> Result<(), String> {
        let retired = self.regrouping()?.check_removal(group, is_forced)?;
        self.change_group(group, retired);
        for tower in self.env.directory.clone().group(group) {
            self.kill(Party::Tower(tower.id.0), Death::Crash);
        }
        Ok(())
    }

    /// Harmless if it is dead.
    pub fn restart_tower(&mut self, tower: u16) {
        if self.is_running(Party::Tower(tower)) {
            self.kill(Party::Tower(tower), Death::Crash);
            self.start(Party::Tower(tower), Disk::Kept);
        }
    }

    pub fn restart_towers(&mut self) {
        (0..self.env.shape.towers).for_each(|tower| self.restart_tower(tower));
    }

    /// Those that still run on an earlier directory.
    pub(crate) fn update_towers(&mut self) {
        let serial = self.env.directory.serial;
        let old = self.env.tower_statuses.values().filter(|it| it.directory_serial < serial);
        if !self.env.directory.group_changes.is_empty() {
            Vec::from_iter(old.map(|it| it.id.0)).into_iter().for_each(|it| self.restart_tower(it));
        }
    }

    /// Of those that run.
    pub fn tower_statuses(&self) -> impl Iterator<Item = &TowerStatus> {
        self.env.tower_statuses.values()
    }

    /// As of its last look at its links.
    pub fn leader_status(&self, relay: u16) -> &tallyfern_admin::LeaderStatus {
        &self.env.leader_statuses[&self.leader(relay).expect("it has a leader")]
    }

    fn regrouping(&self) -> Result<Regrouping<'_>, String> {
        Regrouping::new(&self.env.directory, self.tower_statuses())
    }

    fn change_group(&mut self, group: GroupId, to: GroupStatus) {
        self.env.trace(Party::Chain, format_args!("{group} is now {to:?}"));
        Arc::make_mut(&mut self.env.directory).group_changes.push(GroupChange { group, to });
        self.publish_directory();
    }
}
