//! Who should lead. Each replica tells the others how it fares, and the leader compares.
//!
//! Only what the replicas measure themselves counts, so no stranger can move the lead. Every gain must be
//! large, so a trouble that all three share moves nothing, and no move is undone by the next.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::doors::Door;
use super::reach::Remoteness;

/// A shorter wait is not worth a change of leader.
pub(super) const SLOW_MS: u32 = 300;
/// Waits that are alike can differ by less than this factor.
const WAIT_RATIO: u32 = 3;
/// An heir that is chosen for another cause may be this much slower.
const ALIKE_MS: u32 = 100;
/// A leader that the chain does not answer gives way to one that it answers within this.
const USABLE_CHAIN_MS: u32 = 1400;
const LEAST_GAIN_MILLICORES: u32 = 200;
/// A replica with this much has room for a leader and its phones' dials, whatever the leader's own has.
pub(super) const ENOUGH_MILLICORES: u32 = 2000;

/// What an owner measures, in either role. See [`Machine::report`](crate::Machine::report).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vitals {
    /// How long the chain takes to answer, up to [`Self::NO_ANSWER_MS`].
    pub chain_ms: u32,
    /// What the process uses now, and what is idle beside it, up to what a leader can use.
    pub millicores: u32,
    /// It spends much of its time waiting for a core.
    pub is_starved: bool,
    /// It serves as the leader, keeps up with its work, and lets every caller in.
    pub has_time: bool,
    /// It cannot run on the directory that an earlier leader has committed.
    pub is_outdated: bool,
    /// Its machine's packets queue or get lost. The others are not told.
    #[serde(skip)]
    pub is_jammed: bool,
    /// How long machines outside the group take to answer it. Two replicas are equally far from each
    /// other, so only this can tell which of a pair has the full link.
    #[serde(skip)]
    pub hosts_ms: Option<u32>,
}

impl Vitals {
    pub const NO_ANSWER_MS: u32 = 2000;

    pub(super) fn lacks_chain(self) -> bool {
        self.chain_ms >= Self::NO_ANSWER_MS
    }
}

/// Why a leader hands over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    OldDirectory,
    Damage,
    NoChain,
    Distance,
    SlowChain,
    SlowDisk,
    BusyMachine,
    /// Of replicas that are alike, the lowest index leads. Placement spreads leaders by that order.
    Order,
    ShutDoor,
}

impl Cause {
    /// It cannot go with the lead, so no rest holds it up.
    pub(super) fn is_urgent(self) -> bool {
        matches!(self, Self::OldDirectory | Self::Damage | Self::NoChain | Self::ShutDoor)
    }
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::OldDirectory => "it could not take the latest directory",
            Self::Damage => "its store was damaged",
            Self::NoChain => "the chain did not answer it",
            Self::Distance => "it was far from the other replicas",
            Self::SlowChain => "the chain was slow to answer it",
            Self::SlowDisk => "its disk was slow",
            Self::BusyMachine => "its machine was short of CPU",
            Self::Order => "it was only standing in",
            Self::ShutDoor => "callers could not reach its public port",
        })
    }
}

/// Rides on each of Raft's messages.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Fitness {
    /// It has recovered, its store is sound, and its owner responds.
    pub is_sound: bool,
    /// It has lately handed over for a trouble of its own.
    pub is_resting: bool,
    /// Its config names four, and it has heard them all.
    pub is_settled_among_four: bool,
    pub disk_ms: u32,
    pub remoteness: Remoteness,
    /// By its own measure, the election's clock counts one tick in this many.
    pub stretch: u64,
    pub vitals: Vitals,
    /// On a leader that is handing over.
    pub leaves_for: Option<Cause>,
    /// Only the others can tell, so a leader fills it in.
    #[serde(skip)]
    pub door: Door,
}

/// What a commit waits for at the followers' disks, by those that are neither leader nor heir.
#[derive(Clone, Copy)]
pub(super) struct Rest {
    at_least_ms: u32,
    at_most_ms: u32,
}

impl Rest {
    /// Of one replica in a group of three, and of two in a group of four.
    pub fn of(mut disks_ms: impl Iterator<Item = u32>) -> Self {
        let [one, other] = [(); 2].map(|()| disks_ms.next().unwrap_or(0));
        Self { at_least_ms: one.min(other), at_most_ms: one.max(other) }
    }
}

impl Fitness {
    /// What work would wait for under this leader. A commit needs its disk and half of the others.
    pub fn wait_ms(&self, rival: &Self, rest: Rest) -> u32 {
        let followers_ms = rival.disk_ms.clamp(rest.at_least_ms, rest.at_most_ms);
        let travel_ms = self.remoteness.ms_beyond(rival.remoteness);
        self.disk_ms
            .max(followers_ms)
            .saturating_add(self.vitals.chain_ms)
            .saturating_add(travel_ms)
    }

    /// Why `heir` should lead in this one's place, if it should. A more pressing cause has a lower rank.
    pub fn yields_to(&self, heir: &Self, is_earlier: bool, rest: Rest) -> Option<(usize, Cause)> {
        let (own, theirs) = (self.vitals, heir.vitals);
        let (own_ms, their_ms) = (self.wait_ms(heir, rest), heir.wait_ms(self, rest));
        let is_slower = own_ms >= SLOW_MS && own_ms / WAIT_RATIO > their_ms;
        let is_as_quick = their_ms <= own_ms.saturating_add(ALIKE_MS);
        let has_more_cores = theirs.millicores
            >= own.millicores.saturating_mul(2).saturating_add(LEAST_GAIN_MILLICORES);
        let has_enough_cores = theirs.millicores >= ENOUGH_MILLICORES.min(own.millicores / 8 * 7);
        // A move makes every phone dial again, which is worse than any wait that is kept up with.
        let falls_behind = own.is_starved && !own.has_time;
        let is_calm = own.has_time && !own.is_starved && !own.is_jammed && !heir.is_resting;
        let causes = [
            (Cause::OldDirectory, own.is_outdated),
            (Cause::Damage, !self.is_sound),
            (Cause::NoChain, own.lacks_chain() && theirs.chain_ms < USABLE_CHAIN_MS),
            (Cause::ShutDoor, self.door == Door::Shut && heir.door == Door::Open),
            (Cause::Distance, is_slower && self.remoteness.ms_beyond(heir.remoteness) > 0),
            (Cause::SlowChain, is_slower && own.chain_ms > self.disk_ms),
            (Cause::SlowDisk, is_slower),
            (
                Cause::BusyMachine,
                (is_as_quick || their_ms < SLOW_MS) && falls_behind && has_more_cores,
            ),
            (Cause::Order, is_as_quick && is_earlier && is_calm && has_enough_cores),
        ];
        let can_serve =
            heir.is_sound && !theirs.is_outdated && (!theirs.lacks_chain() || !self.is_sound);
        // Where no replica reaches another's public port, that says nothing of the callers.
        let shuts_out = heir.door == Door::Shut && self.door != Door::Shut;
        let rank = causes.iter().position(|&(_, holds)| holds && can_serve)?;
        Some((rank, causes[rank].0)).filter(|(_, cause)| cause.is_urgent() || !shuts_out)
    }
}
