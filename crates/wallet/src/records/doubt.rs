//! Why a wallet may be unable to tell whether an id has been used.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};
use tallyfern_wire::{Amount, RelayId};

use crate::records::ids::OrderId;

/// Grants store these, so a new one goes at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Doubt {
    UnreadTowers,
    /// It alone knows the payments that no page had reached.
    SilentRelay(RelayId),
    LostPages,
    /// A relay's backup has so much less money than the diary and the backup's payments explain.
    Unexplained(Amount),
    /// The sum of the notes that may have paid for a sale with no coverage.
    Notes(Amount),
    ReadOnly,
    /// The words have had a channel, and no page is from before the restore that learnt so.
    NoDiary,
    /// Only the state that it publishes shows whether its backup has left a payment out.
    Unclosed(RelayId),
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::UnreadTowers => {
                f.write_str("the restore has yet to hear from the towers that would know")
            }
            Self::SilentRelay(relay) => {
                write!(f, "{relay} has not told of the lost phone's last payments")
            }
            Self::LostPages => f.write_str("the towers lack some of the lost phone's history"),
            Self::Unexplained(sum) => write!(f, "no known payment explains {sum} that was spent"),
            Self::Notes(sum) => {
                write!(f, "the lost phone may have spent {sum} in notes while it had no coverage")
            }
            Self::ReadOnly => f.write_str("this file is read-only, and another may have paid"),
            Self::NoDiary => f.write_str("the lost phone left no history at the towers"),
            Self::Unclosed(relay) => write!(f, "{relay} has yet to close the lost phone's channel"),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubts(BTreeSet<Doubt>);

impl Doubts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Doubt> {
        self.0.iter().copied()
    }

    pub fn has(&self, doubt: Doubt) -> bool {
        self.0.contains(&doubt)
    }

    /// Whether a user who was shown these has seen all the risks of `others`.
    pub(crate) fn covers(&self, others: &Self) -> bool {
        let covers = |shown, other| match (shown, other) {
            (Doubt::Notes(shown), Doubt::Notes(sum))
            | (Doubt::Unexplained(shown), Doubt::Unexplained(sum)) => sum <= shown,
            _ => shown == other,
        };
        others.iter().all(|other| self.iter().any(|shown| covers(shown, other)))
    }
}

impl FromIterator<Doubt> for Doubts {
    fn from_iter<I: IntoIterator<Item = Doubt>>(doubts: I) -> Self {
        Self(doubts.into_iter().collect())
    }
}

impl fmt::Display for Doubts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.iter().map(|it| it.to_string())).join("; "))
    }
}

/// An id, with as much of its order as decides which doubts apply.
#[derive(Clone, Copy, Debug)]
pub enum AskedId {
    /// With its price, if the caller knows it.
    Payment(u64, Option<Amount>),
    Refund(u64),
    /// A batch's row.
    Row(u64),
    Withdrawal(u64),
}

impl AskedId {
    pub(crate) fn id(self) -> OrderId {
        match self {
            Self::Payment(id, _) | Self::Refund(id) | Self::Row(id) => OrderId::Payment(id),
            Self::Withdrawal(id) => OrderId::Withdrawal(id),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum IdUse {
    Used,
    Free,
    Unknown(Doubts),
}
