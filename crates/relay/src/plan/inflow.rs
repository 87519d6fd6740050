//! What one peer has saved for this relay's phones, or may save, and the coins that this takes.

use tallyfern_admin::Tally;
use tallyfern_wire::Amount;
use tallyfern_wire::credit::Credit;
use tallyfern_wire::limits::MAX_AMOUNT;

use super::cover::trunk_cost;
use super::size::{SMALL, Size};

#[derive(Clone, Copy)]
pub(crate) struct Inflow {
    /// Those that wait, and have coins set aside.
    pub letters: Credit,
    /// The peer's credit that coins are kept for.
    pub credit: Credit,
    /// The part of that which it could not give back.
    pub drawn: Credit,
}

impl Inflow {
    /// For a promise that nobody can be asked to give back.
    pub fn promised(credit: Credit) -> Self {
        Self { letters: Credit::NONE, credit, drawn: credit }
    }

    /// For all that is saved.
    pub fn firm(&self) -> Tally {
        cost(self.letters.with(self.drawn))
    }

    /// For all that may be.
    pub fn whole(&self) -> Tally {
        cost(self.letters.with(self.credit))
    }

    /// The part of that for a new trunk, as a lock can hold any other up.
    pub fn cap(&self) -> Amount {
        cap(self.letters.with(self.credit))
    }

    pub fn has_idle_credit(&self) -> bool {
        self.whole() != self.firm()
    }

    pub fn recalled(self) -> Self {
        Self { credit: self.drawn, ..self }
    }

    pub fn with_credit(self, more: Credit) -> Self {
        Self { credit: self.credit.plus(more), ..self }
    }

    pub fn with_draw(self, draw: Credit) -> Self {
        Self { credit: self.credit.with(draw), drawn: self.drawn.with(draw), ..self }
    }

    pub fn with_letter(self, letter: Credit) -> Self {
        Self { letters: self.letters.with(letter), ..self }
    }
}

/// Room for all, as their payees may have none. The count is of the top-ups' fees.
fn cost(payments: Credit) -> Tally {
    Tally {
        count: payments.count.min(MAX_AMOUNT),
        amount: payments.sum.min(MAX_AMOUNT) + cap(payments),
    }
}

pub(super) fn cap(payments: Credit) -> Amount {
    match payments.sum.max(payments.largest) {
        0 => 0,
        _ => trunk_cost(Size::bare(payments.largest.min(MAX_AMOUNT)).cap.max(SMALL.cap)),
    }
}
