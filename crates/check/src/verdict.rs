//! What a check found, and how much it had to look at.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

const MAX_EXAMPLES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Stuck,
    TwoOutcomes,
    PaidTwice,
    WrongPayeeOrAmount,
    ReceivedNotDelivered,
    DeliveredNotReceived,
    DecidedLate,
    RefundedEarly,
    PayerNotTold,
    SavedThenLost,
    NotPaidIn30s,
    PaidPastCutoff,
    Unpunished,
    ThiefPaid,
    UnprovokedBreach,
    NeedlessClose,
    NeverReopened,
    UnansweredSummons,
    WrongBalance,
    MoneyNotOnChain,
    ChainDisagrees,
    ImpossibleLine,
    ScriptNotPlayed,
    /// A promise is broken in a way that the manual lists, such as a wait through an outage.
    Shortfall,
}

impl Kind {
    fn promise(self) -> &'static str {
        use Kind::*;
        match self {
            Stuck | TwoOutcomes | PaidTwice | WrongPayeeOrAmount | ReceivedNotDelivered
            | DeliveredNotReceived | DecidedLate | RefundedEarly | PayerNotTold => "promise 1",
            SavedThenLost => "promise 2",
            NotPaidIn30s | PaidPastCutoff => "promise 3",
            Unpunished | ThiefPaid => "promise 4",
            UnprovokedBreach | WrongBalance | MoneyNotOnChain => "promise 5",
            NeedlessClose | NeverReopened | UnansweredSummons => "the protocol",
            ChainDisagrees | ImpossibleLine | ScriptNotPlayed => "the record",
            Shortfall => "promises 1 and 3",
        }
    }
}

#[derive(Default)]
pub struct Verdict {
    violations: BTreeMap<Kind, (u64, Vec<String>)>,
    figures: BTreeMap<&'static str, i64>,
}

impl Verdict {
    pub fn kinds(&self) -> Vec<Kind> {
        self.violations.keys().copied().collect()
    }

    pub fn figure(&self, name: &str) -> i64 {
        self.figures.get(name).copied().unwrap_or(0)
    }

    pub(crate) fn require(&mut self, holds: bool, kind: Kind, example: fmt::Arguments) {
        if !holds {
            let (count, examples) = self.violations.entry(kind).or_default();
            *count += 1;
            if examples.len() < MAX_EXAMPLES {
                examples.push(example.to_string());
            }
        }
    }

    pub(crate) fn count(&mut self, name: &'static str) {
        *self.figures.entry(name).or_default() += 1;
    }

    pub(crate) fn keep_highest(&mut self, name: &'static str, value: i64) {
        self.figures.entry(name).and_modify(|it| *it = value.max(*it)).or_insert(value);
    }
}

impl Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (name, value) in &self.figures {
            writeln!(out, "{value:>8}  {name}")?;
        }
        for (kind, (count, examples)) in &self.violations {
            writeln!(out, "{}: {count} {kind:?}", kind.promise())?;
            examples.iter().try_for_each(|example| writeln!(out, "    {example}"))?;
        }
        let total: u64 = self.violations.values().map(|(count, _)| count).sum();
        writeln!(out, "{total} violations")
    }
}
