//! What must hold of the wallet's parts after every turn. Each part checks itself.

use std::collections::BTreeSet;

use crate::{Payment, Turn, Wallet};

/// The invariant that does not hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it is not so that {0}")]
pub struct Broken(&'static str);

pub(crate) fn holds(is_true: bool, invariant: &'static str) -> Result<(), Broken> {
    is_true.then_some(()).ok_or(Broken(invariant))
}

impl Wallet {
    /// For simulators and fuzzers. `turn` is the last poll's, as only it has the payments that finished.
    pub fn check(&self, turn: &Turn) -> Result<(), Broken> {
        turn.payments.iter().try_for_each(Payment::check)?;
        self.check_numbers()?;
        self.check_link(turn.wake_at_ms)?;
        self.check_paying()?;
        self.check_receiving()?;
        self.check_closing()?;
        self.check_towers()
    }

    /// A payment is stored in place of any other with its number.
    fn check_numbers(&self) -> Result<(), Broken> {
        let (mut numbers, mut seen) =
            (self.outgoing.numbers().chain(self.incoming.numbers()), BTreeSet::new());
        let is_own = |number| number < self.account.next_number && seen.insert(number);
        holds(numbers.all(is_own), "each payment has a number that no other will get")
    }
}
