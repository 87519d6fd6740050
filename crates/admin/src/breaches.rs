//! Old states that were published, and what came of them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfern_wire::{Amount, Height, Tag};

use crate::Tally;

const LISTED: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Breach {
    /// The channel. Every node that saw the breach has the same tag.
    pub tag: Tag,
    /// Where the old state confirmed.
    pub height: Height,
    /// Before fees. A tower gives what its penalty is to take, and a relay what has been taken.
    pub penalty: Amount,
    pub outcome: BreachOutcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum BreachOutcome {
    Open,
    Penalized,
    /// The cheat kept some of the money.
    Missed,
}

/// Those whose channels the node still has records of.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Breaches {
    pub open: Tally,
    pub penalized: Tally,
    pub missed: Tally,
    /// Newest first.
    pub latest: Vec<Breach>,
}

impl Breaches {
    pub fn count(&self) -> u64 {
        [self.open, self.penalized, self.missed].into_iter().sum::<Tally>().count
    }
}

/// Keeps [`Breaches`] up to date, so that reading them takes no longer after a mass breach.
#[derive(Default)]
pub struct BreachLog {
    by_tag: BTreeMap<Tag, Breach>,
    by_height: BTreeSet<(Height, Tag)>,
    /// By outcome.
    tallies: [Tally; 3],
}

impl BreachLog {
    /// Replaces what was noted of that channel.
    pub fn note(&mut self, breach: Breach) {
        self.forget(breach.tag);
        self.by_tag.insert(breach.tag, breach);
        self.by_height.insert((breach.height, breach.tag));
        self.tallies[breach.outcome as usize] += Tally::one(breach.penalty);
    }

    pub fn forget(&mut self, tag: Tag) {
        if let Some(breach) = self.by_tag.remove(&tag) {
            self.by_height.remove(&(breach.height, tag));
            self.tallies[breach.outcome as usize] -= Tally::one(breach.penalty);
        }
    }

    pub fn summary(&self) -> Breaches {
        let [open, penalized, missed] = self.tallies;
        let latest = self.by_height.iter().rev().take(LISTED).map(|(_, tag)| self.by_tag[tag]);
        Breaches { open, penalized, missed, latest: latest.collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_breach_counts_once_however_often_it_is_noted() {
        let mut log = BreachLog::default();
        let open =
            Breach { tag: Tag([1; 16]), height: 7, penalty: 0, outcome: BreachOutcome::Open };
        let done = Breach { height: 8, penalty: 500, outcome: BreachOutcome::Penalized, ..open };
        [open, open, done, done].into_iter().for_each(|breach| log.note(breach));
        let expected =
            Breaches { penalized: Tally::one(500), latest: vec![done], ..Breaches::default() };
        assert_eq!(log.summary(), expected);
        log.forget(open.tag);
        assert_eq!(log.summary(), Breaches::default());
    }
}
