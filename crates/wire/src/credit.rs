//! Credit: how much one relay may save for another's phones, against coins that the other has set aside.
//!
//! It is the difference of two totals that only rise, so a lost or repeated message does no harm.
//! The payee's relay raises `granted`. The payer's relay raises `ended`, for each payment that the
//! other has been told of, and for what it gives back.

use serde::{Deserialize, Serialize};

use crate::Amount;

/// A measure of payments, or a bound on them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    pub sum: Amount,
    /// Each may take a top-up's fee.
    pub count: u64,
    /// One trunk's cap serves all up to this size, so payments do not use it up.
    pub largest: Amount,
}

impl Credit {
    pub const NONE: Self = Self { sum: 0, count: 0, largest: 0 };

    pub fn payment(amount: Amount) -> Self {
        Self { sum: amount, count: 1, largest: amount }
    }

    fn zip(self, other: Self, join: fn(u64, u64) -> u64) -> Self {
        Self {
            sum: join(self.sum, other.sum),
            count: join(self.count, other.count),
            largest: join(self.largest, other.largest),
        }
    }

    /// For totals. A peer can make up any figure, so this and the next saturate.
    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        self.zip(other, u64::saturating_add)
    }

    #[must_use]
    pub fn minus(self, other: Self) -> Self {
        self.zip(other, u64::saturating_sub)
    }

    #[must_use]
    pub fn at_least(self, other: Self) -> Self {
        self.zip(other, u64::max)
    }

    #[must_use]
    pub fn at_most(self, other: Self) -> Self {
        self.zip(other, u64::min)
    }

    /// These payments and those.
    #[must_use]
    pub fn with(self, other: Self) -> Self {
        Self { largest: self.largest.max(other.largest), ..self.plus(other) }
    }

    /// What these payments leave of a credit.
    #[must_use]
    pub fn without(self, payments: Self) -> Self {
        Self { largest: self.largest, ..self.minus(payments) }
    }

    pub fn holds(self, other: Self) -> bool {
        other.minus(self) == Self::NONE
    }

    /// Whether some part of it is under three quarters of the other's.
    pub fn is_well_under(self, other: Self) -> bool {
        !self.holds(other.zip(other, |it, _| it - it / 4))
    }
}

/// Each side sends both, as `deploy recover` may have lost its last commits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub granted: Credit,
    pub ended: Credit,
}

impl Totals {
    pub fn unused(self) -> Credit {
        self.granted.minus(self.ended)
    }

    #[must_use]
    pub fn merged(self, other: Self) -> Self {
        let ended = self.ended.at_least(other.ended);
        Self { granted: self.granted.at_least(other.granted).at_least(ended), ended }
    }
}

/// From the payee's relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub totals: Totals,
    /// The largest payment or sale that its settings allow.
    pub most: Amount,
    /// Asks the receiver to give back all but its open draws and this much. `Draws` answers it.
    pub recall_to: Option<Credit>,
}

/// From the payer's relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draws {
    pub totals: Totals,
    /// Its payments to the receiver's phones whose notices have no answer, and its notes that are
    /// bound to them.
    pub open: Credit,
    /// Of all its unspent notes. Any of the receiver's phones may have taken that one.
    pub largest_note: Amount,
}
