//! Broken promises: all are counted, and a few of each kind are kept to show.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

const MAX_EXAMPLES: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// The history names what the script lacks, contradicts itself or leaves out a line.
    BadHistory,
    NoOutcome,
    SavedThenLost,
    TwoOutcomes,
    ReceivedTwice,
    WrongPayeeOrAmount,
    ReceivedNotDelivered,
    DeliveredNotReceived,
    DecidedLate,
    DeliveredPastCutoff,
    RefundedEarly,
    Missed,
    PayerNotTold,
    Unpunished,
    /// A breach was penalized, and its victim did not get the money.
    ThiefPaid,
    /// A revoked state that nobody was told to publish, a penalty on an honest close, or a summons
    /// with no restore.
    WrongClose,
    WrongBalance,
    ChainDisagrees,
    /// A promise is broken in a way that the manual lists, such as a wait through an outage.
    Shortfall,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Found {
    pub count: u64,
    pub examples: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Violations(BTreeMap<Kind, Found>);

impl Violations {
    pub(super) fn add(&mut self, kind: Kind, subject: impl fmt::Display, cause: impl fmt::Display) {
        let found = self.0.entry(kind).or_default();
        found.count += 1;
        if found.examples.len() < MAX_EXAMPLES {
            found.examples.push(format!("{subject}: {cause}"));
        }
    }

    pub fn total(&self) -> u64 {
        self.0.values().map(|found| found.count).sum()
    }

    pub fn kinds(&self) -> Vec<Kind> {
        self.0.keys().copied().collect()
    }
}

impl fmt::Display for Violations {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (kind, Found { count, examples }) in &self.0 {
            let name = serde_json::to_value(kind).map_err(|_| fmt::Error)?;
            writeln!(f, "  {} ({count})", name.as_str().unwrap_or_default())?;
            examples.iter().try_for_each(|example| writeln!(f, "    {example}"))?;
            if *count > examples.len() as u64 {
                writeln!(f, "    and {} more", count - examples.len() as u64)?;
            }
        }
        Ok(())
    }
}
