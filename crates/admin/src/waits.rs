//! What a relay's payments have waited for, and whose machine that is.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use tallyfern_wire::{GroupId, RelayId};

use crate::{Latencies, Role, Status};

/// A node may say any number, and must not stop those who add it up.
fn total(all: impl IntoIterator<Item = u64>) -> u64 {
    all.into_iter().fold(0, u64::saturating_add)
}

/// What a payment can wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Holdup {
    /// Its turn in the relay's line.
    Door,
    /// The relay's replicas, before a message may leave.
    Commit,
    /// The other relay's lock or verdict.
    Trunk(RelayId),
    /// With no group, the phone's question did not pass through the relay.
    Towers(Option<GroupId>),
    /// More room in the channel.
    Splice,
    /// The phone, and the way to it and back.
    Phone,
}

impl Holdup {
    pub const STEPS: [&str; 6] = ["door", "commits", "trunks", "towers", "splices", "phones"];

    /// One of [`Self::STEPS`].
    pub fn step(self) -> &'static str {
        Self::STEPS[match self {
            Self::Door => 0,
            Self::Commit => 1,
            Self::Trunk(_) => 2,
            Self::Towers(_) => 3,
            Self::Splice => 4,
            Self::Phone => 5,
        }]
    }
}

/// Milliseconds by what they were spent waiting for, each holdup once and in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdups(Vec<(Holdup, u64)>);

impl Holdups {
    pub fn add(&mut self, holdup: Holdup, ms: u64) {
        match self.0.binary_search_by_key(&holdup, |&(it, _)| it) {
            Ok(at) => self.0[at].1 = self.0[at].1.saturating_add(ms),
            Err(at) if ms > 0 => self.0.insert(at, (holdup, ms)),
            Err(_) => {}
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (Holdup, u64)> {
        self.0.iter().copied()
    }

    pub fn in_step_ms(&self, step: &str) -> u64 {
        total(self.iter().filter(|(holdup, _)| holdup.step() == step).map(|(_, ms)| ms))
    }

    fn ms(&self, holdup: Holdup) -> u64 {
        self.iter().find(|&(it, _)| it == holdup).map_or(0, |(_, ms)| ms)
    }
}

/// One kind of wait, over many payments. The holdups add up to the waits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    latencies: Latencies,
    holdups: Holdups,
}

impl Wait {
    /// One payment's.
    pub fn record(&mut self, holdups: &Holdups) {
        self.latencies.record(holdups.iter().map(|(_, ms)| ms).sum());
        holdups.iter().for_each(|(holdup, ms)| self.holdups.add(holdup, ms));
    }

    pub fn latencies(&self) -> &Latencies {
        &self.latencies
    }

    pub fn holdups(&self) -> &Holdups {
        &self.holdups
    }

    /// For each payment.
    pub fn mean_ms(&self, step: &str) -> u64 {
        self.holdups.in_step_ms(step) / self.latencies.count().max(1)
    }

    fn add(&mut self, other: &Self) {
        self.latencies = self.latencies.plus(&other.latencies);
        other.holdups.iter().for_each(|(holdup, ms)| self.holdups.add(holdup, ms));
    }

    fn since(&self, earlier: &Self) -> Self {
        let mut holdups = Holdups::default();
        for (holdup, ms) in self.holdups.iter() {
            holdups.add(holdup, ms.saturating_sub(earlier.holdups.ms(holdup)));
        }
        Self { latencies: self.latencies.since(&earlier.latencies), holdups }
    }
}

/// How a relay's phones have fared. A wait counts once it has ended, or its phone has given up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// From the payee's hello, or the letter if that came later, until the verdict leaves.
    pub paid: Wait,
    /// From the payer's hello, or the offer if that was tapped later, until `saved` leaves.
    pub saved: Wait,
    /// For each record and page of a phone, from the relay until a quorum of towers has answered.
    pub stored: Wait,
}

impl Traffic {
    pub fn add(&mut self, other: &Self) {
        self.paid.add(&other.paid);
        self.saved.add(&other.saved);
        self.stored.add(&other.stored);
    }

    /// What has been added since `earlier`, a copy of the same totals.
    pub fn since(&self, earlier: &Self) -> Self {
        Self {
            paid: self.paid.since(&earlier.paid),
            saved: self.saved.since(&earlier.saved),
            stored: self.stored.since(&earlier.stored),
        }
    }
}

/// Whose work a payment waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Culprit {
    Relay(RelayId),
    Towers(Option<GroupId>),
    Chain,
}

impl Culprit {
    /// Those of its nodes that have slow disks, or else those that serve.
    pub fn nodes<'a, N>(self, all: impl Iterator<Item = (N, &'a Status)>) -> Vec<N> {
        let own = all.filter(|(_, status)| match (self, &status.role) {
            (Self::Relay(relay), Role::Relay(it)) => it.id == relay,
            (Self::Towers(group), Role::Tower(it)) => group.is_none_or(|group| it.group == group),
            (Self::Chain, Role::Chain(_)) => true,
            _ => false,
        });
        let (slow, others): (Vec<_>, Vec<_>) = own.partition(|(_, it)| it.has_slow_disk());
        let serves = |it: &Status| it.membership().is_none_or(|it| it.replicas_in_step.is_some());
        let named = match slow.is_empty() {
            true => others.into_iter().filter(|(_, it)| serves(it)).collect(),
            false => slow,
        };
        named.into_iter().map(|(node, _)| node).collect()
    }
}

impl fmt::Display for Culprit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Relay(relay) => write!(f, "{relay}"),
            Self::Towers(Some(group)) => write!(f, "{group}"),
            Self::Towers(None) => f.write_str("the towers"),
            Self::Chain => f.write_str("the chain"),
        }
    }
}

/// The servers' step on which a network's payments have spent the most time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slowest {
    pub step: &'static str,
    /// For each payment of all the relays.
    pub mean_ms: u64,
    /// Of that step's time, the most was spent on this one.
    pub culprit: Culprit,
}

impl Slowest {
    /// `None` if nothing has waited for a server.
    pub fn of<'a>(waits: impl IntoIterator<Item = (RelayId, &'a Wait)>) -> Option<Self> {
        let (mut steps, mut payments) = (BTreeMap::<_, BTreeMap<_, u64>>::new(), 0);
        for (relay, wait) in waits {
            payments = total([payments, wait.latencies.count()]);
            for (holdup, ms) in wait.holdups.iter() {
                let culprit = match holdup {
                    Holdup::Door | Holdup::Commit => Culprit::Relay(relay),
                    Holdup::Trunk(peer) => Culprit::Relay(peer),
                    Holdup::Towers(group) => Culprit::Towers(group),
                    Holdup::Splice => Culprit::Chain,
                    Holdup::Phone => continue,
                };
                let sum_ms = steps.entry(holdup.step()).or_default().entry(culprit).or_default();
                *sum_ms = sum_ms.saturating_add(ms);
            }
        }
        let total_ms = |culprits: &BTreeMap<_, u64>| total(culprits.values().copied());
        let (step, culprits) = steps.into_iter().max_by_key(|(_, it)| total_ms(it))?;
        let (&culprit, _) = culprits.iter().max_by_key(|(_, ms)| **ms)?;
        Some(Self { step, mean_ms: total_ms(&culprits) / payments.max(1), culprit })
    }
}

/// How busy a leader has been in the last few seconds, in percent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// The time for which its one thread of logic ran, or waited for a core.
    pub logic_percent: u8,
    /// Of the cores that it may use, by any process.
    pub cores_percent: u8,
}

impl Load {
    /// What is left of whichever runs out first.
    pub fn spare_percent(self) -> u8 {
        100u8.saturating_sub(self.logic_percent.max(self.cores_percent))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wait(payments: &[&[(Holdup, u64)]]) -> Wait {
        let mut wait = Wait::default();
        for payment in payments {
            let mut holdups = Holdups::default();
            payment.iter().for_each(|&(holdup, ms)| holdups.add(holdup, ms));
            wait.record(&holdups);
        }
        wait
    }

    #[test]
    fn the_slowest_step_is_a_servers_and_a_trunks_time_is_the_other_relays() {
        let [first, second, third] = [0, 1, 2].map(RelayId);
        let here = wait(&[&[(Holdup::Phone, 9000), (Holdup::Trunk(third), 500)]]);
        let there = wait(&[&[(Holdup::Commit, 600), (Holdup::Trunk(first), 300)]]);
        let slowest = Slowest::of([(first, &here), (second, &there)]);
        let culprit = Culprit::Relay(third);
        assert_eq!(slowest, Some(Slowest { step: "trunks", mean_ms: 400, culprit }));
        assert_eq!(Slowest::of([(first, &wait(&[&[(Holdup::Phone, 1)]]))]), None);
    }

    #[test]
    fn totals_less_an_earlier_copy_are_what_came_since() {
        let (early, late) = (&[(Holdup::Door, 5)][..], &[(Holdup::Splice, 7)][..]);
        assert_eq!(wait(&[early, late]).since(&wait(&[early])), wait(&[late]));
    }
}
