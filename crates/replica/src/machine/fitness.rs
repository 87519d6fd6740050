//! A leader that holds up its group makes way, though Raft finds nothing wrong with it.

use raft::StateRole;

use super::Machine;
use super::election::MAX_WRITE_TICKS;

/// For how long an owner may give no sign of life.
const OWNER_TICKS: u64 = 300;
/// Between one replica's hand-overs for its disk.
const DISK_PAUSE_TICKS: u64 = 600;
/// A shorter wait for its own disk is not worth a change of leader.
pub(super) const SLOW_TICKS: u64 = 10;
/// An entry can wait for the write under way, so disks that are alike differ by less.
const MAX_RATIO: u64 = 3;
/// Lost time is forgiven at one tick in this many.
const FORGIVEN_EVERY: u64 = 4;
const MAX_DOUBLINGS: u32 = 6;
const REMEMBERED_TICKS: u64 = 2 * 60 * 60 * 20;

/// Doubles a wait at each use. The cause may lie in the work, and so go with the lead.
#[derive(Default)]
struct Backoff {
    uses: u32,
    used_tick: u64,
}

impl Backoff {
    fn factor(&self) -> u64 {
        1 << self.uses.min(MAX_DOUBLINGS)
    }

    fn note_use(&mut self, now: u64) {
        *self = Self { uses: self.uses.saturating_add(1), used_tick: now };
    }

    fn tick(&mut self, now: u64) {
        if now - self.used_tick > REMEMBERED_TICKS {
            self.uses = 0;
        }
    }
}

#[derive(Default)]
pub(super) struct Fitness {
    /// `None` for an owner that has never given one, which is not watched.
    pulse_tick: Option<u64>,
    has_resigned_for_owner: bool,
    owner_backoff: Backoff,
    race: Option<Race>,
    /// The end of the log at the last poll.
    last_index: u64,
    /// For how long commits have waited for this leader's disk alone.
    lost_ticks: u64,
    /// The term of its last hand-over, which may be tried again, and the end of the pause.
    disk_pause: (u64, u64),
    disk_backoff: Backoff,
    attempts: usize,
    /// `None` for an owner that has never named any, to which all are alike.
    heirs: Option<Vec<usize>>,
}

/// Of one entry, to the leader's disk and to those of both followers.
struct Race {
    index: u64,
    started_tick: u64,
    committed_tick: Option<u64>,
}

impl Machine {
    /// The owner is alive. Once it has said so, it must keep saying so, or this replica stops leading.
    pub fn pulse(&mut self) {
        self.fitness.pulse_tick = Some(self.ticks);
        if std::mem::take(&mut self.fitness.has_resigned_for_owner) {
            self.fitness.owner_backoff.note_use(self.ticks);
        }
    }

    /// From now on a slow disk makes it hand over only to these. See [`crate::Standing::seeks_heir`].
    pub fn name_heirs(&mut self, heirs: Vec<usize>) {
        self.fitness.heirs = Some(heirs);
    }

    /// Early, so that the owner has its answer in time.
    pub(super) fn seeks_heir(&self) -> bool {
        self.fitness.lost_ticks > MAX_WRITE_TICKS / 4
    }

    /// Counted in ticks, so a stall of the whole process is none of the owner's.
    pub(super) fn is_owner_hung(&self) -> bool {
        let Fitness { pulse_tick, owner_backoff, .. } = &self.fitness;
        let is_overdue = |at| self.ticks - at > OWNER_TICKS * owner_backoff.factor();
        self.peers.len() > 1 && pulse_tick.is_some_and(is_overdue)
    }

    pub(super) fn tick_fitness(&mut self) {
        self.fitness.owner_backoff.tick(self.ticks);
        self.fitness.disk_backoff.tick(self.ticks);
        if self.ticks.is_multiple_of(FORGIVEN_EVERY) {
            self.fitness.lost_ticks = self.fitness.lost_ticks.saturating_sub(1);
        }
        // It may have to take over, to pass on its log.
        if self.node.raft.state != StateRole::Leader || self.is_taking_over() {
            return;
        }
        if self.is_owner_hung() {
            self.fitness.has_resigned_for_owner = true;
            self.resign("its owner does not respond");
        } else if self.fitness.lost_ticks > MAX_WRITE_TICKS {
            self.hand_over_for_disk();
        }
    }

    /// An entry that commits before the leader has stored it is on both other disks.
    pub(super) fn time_own_disk(&mut self) {
        let (log, now, fitness) = (&self.node.raft.raft_log, self.ticks, &mut self.fitness);
        if self.node.raft.state != StateRole::Leader {
            return (fitness.race, fitness.lost_ticks) = (None, 0);
        }
        if let Some(race) = fitness.race.as_mut().filter(|it| it.index <= log.committed) {
            race.committed_tick.get_or_insert(now);
        }
        if let Some(race) = fitness.race.take_if(|it| it.index <= log.persisted) {
            let own = now - race.started_tick;
            let theirs = race.committed_tick.unwrap_or(now) - race.started_tick;
            if own >= SLOW_TICKS {
                fitness.lost_ticks = (fitness.lost_ticks + own).saturating_sub(MAX_RATIO * theirs);
            }
        }
        let index = log.last_index();
        // Only a new entry, so that neither side has a start.
        if fitness.race.is_none() && index > fitness.last_index {
            fitness.race = Some(Race { index, started_tick: now, committed_tick: None });
        }
        fitness.last_index = index;
    }

    fn hand_over_for_disk(&mut self) {
        let heirs = self.fitness.heirs.clone().unwrap_or_else(|| self.others().collect());
        let (term, fitness) = (self.node.raft.term, &mut self.fitness);
        let (last_term, until_tick) = fitness.disk_pause;
        if heirs.is_empty() || last_term != term && self.ticks < until_tick {
            fitness.lost_ticks = MAX_WRITE_TICKS;
            return;
        }
        // If one fails to take over, the other is next.
        let heir = heirs[fitness.attempts % heirs.len()];
        (fitness.attempts, fitness.lost_ticks) = (fitness.attempts + 1, 0);
        // An heir that the owner has chosen may have a link that this one lacks.
        if self.node.raft.lead_transferee.is_some() || !self.may_inherit(heir) {
            return;
        }
        if last_term != term {
            let fitness = &mut self.fitness;
            let pause = DISK_PAUSE_TICKS * fitness.disk_backoff.factor();
            fitness.disk_pause = (term, self.ticks + pause);
            fitness.disk_backoff.note_use(self.ticks);
        }
        tracing::warn!("this leader's disk is the slowest by far");
        self.hand_over(term, heir);
    }
}
