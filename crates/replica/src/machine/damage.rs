//! When a replica that has found damage in its store may give that store up.
//!
//! The group commits nothing without two stores, and survives only one lost disk at a time (R17).
//! Its log still takes writes, so it goes on following until it can be spared.

use raft::StateRole;

use super::distance::Stamp;
use super::message::{Body, Health, Status};
use super::{ELECTION_TICKS, Machine};
use crate::layout::Position;

const QUERY_EVERY_TICKS: u64 = 4;
/// A peer has caught up if it holds what was applied here up to twice this long ago.
const LAG_TICKS: u64 = 5 * QUERY_EVERY_TICKS;
/// It stands for election only if no sound replica has won by then.
const STANDS_AFTER_TICKS: usize = 5 * ELECTION_TICKS;

pub(super) struct Damage {
    /// Since the last query.
    answers: [Option<Status>; super::MAX_REPLICAS],
    /// What had been applied at the last two multiples of `LAG_TICKS`.
    applied: [Position; 2],
    noted_tick: u64,
}

impl Machine {
    /// The store is damaged, but not where the log is read or written.
    pub fn note_damage(&mut self) {
        let applied = [self.node.store().applied(); 2];
        self.damage.get_or_insert(Damage {
            answers: Default::default(),
            applied,
            noted_tick: self.ticks,
        });
    }

    /// Its owner cannot read the state.
    pub fn give_way(&mut self) {
        if self.node.raft.state == StateRole::Leader {
            self.resign("its store is damaged");
        }
    }

    /// If so, stop it, empty its store, and call [`Self::begin_refill`] at the next start.
    pub fn may_give_up_store(&self) -> bool {
        // Of two that are damaged, the lower index goes first.
        let spares_it = |peer| match self.health_if_caught_up(peer) {
            Some(Health::Sound) => true,
            Some(Health::Damaged) => peer > self.index,
            _ => false,
        };
        let is_needed = self.node.store().marks().uncounted().is_some();
        self.peers.len() > 1 && !is_needed && self.others().all(spares_it)
    }

    pub(super) fn tick_damage(&mut self) {
        if self.damage.is_none() || !self.ticks.is_multiple_of(QUERY_EVERY_TICKS) {
            return;
        }
        let damage = self.damage.as_mut().expect("it has just been seen");
        damage.answers = Default::default();
        if self.ticks.is_multiple_of(LAG_TICKS) {
            damage.applied = [damage.applied[1], self.node.store().applied()];
        }
        self.others().for_each(|peer| self.send(peer, Body::Query(0)));
    }

    /// A word that was sent before the damage, or on an earlier link, may be that of a run which has
    /// ended since, and lost its disk.
    pub(super) fn hear_status(&mut self, peer: usize, status: Status, stamp: Stamp) {
        let Some(Damage { noted_tick, .. }) = self.damage else { return };
        let is_fresh = stamp.is_after(noted_tick.max(self.peers[peer].unlinked_tick));
        self.hear_of_health(peer, is_fresh.then_some(status));
    }

    /// `None` for a peer that has sent a query or lost its link, and so may have troubles of its own.
    pub(super) fn hear_of_health(&mut self, peer: usize, status: Option<Status>) {
        if let Some(Damage { answers, .. }) = &mut self.damage {
            // One that has said that it is damaged keeps asking.
            let known = answers[peer].filter(|it| it.health == Health::Damaged);
            answers[peer] = status.or(known);
        }
    }

    pub(super) fn defers_to_sound_replicas(&self) -> bool {
        (self.damage.is_some() || self.is_owner_hung() || self.fitness.vitals.is_outdated)
            && self.node.raft.election_elapsed < STANDS_AFTER_TICKS
    }

    fn health_if_caught_up(&self, peer: usize) -> Option<Health> {
        let Damage { answers, applied: [earlier, _], .. } = self.damage.as_ref()?;
        answers[peer].filter(|it| it.last >= *earlier).map(|it| it.health)
    }
}
