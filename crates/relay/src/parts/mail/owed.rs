//! What the letters that wait add up to.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use tallyfern_replica::StateView;
use tallyfern_wire::credit::Credit;
use tallyfern_wire::{Amount, PhoneId, RelayId};

use super::{LetterName, Mail, Mailboxes, summand};
use crate::invariants::{Broken, holds};
use crate::plan::{SMALL, Size, class_of, largest_in};
use crate::store::{LoadError, Prefix, Sums, Table, stored};

/// Shorter ones are not counted, so that the usual payment writes no row for that.
const LONG_MAILBOX: usize = 16;

/// Each letter's origin comes with whether coins are set aside for it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Sum {
    /// Always there, so that only the index of an earlier release is empty.
    Begun,
    Waiting(RelayId, bool),
    /// Those that a small trunk would not carry, largest first.
    OfSize(RelayId, bool, Reverse<Amount>),
    /// Its amount counts the letters of long mailboxes, but for the first of each.
    Later,
}

pub(super) struct Owed {
    sums: Sums<Sum>,
    /// The payees of an earlier release's letters, until the relay has looked at their channels.
    /// Each has the count of her letters.
    unplaced: Table<PhoneId, usize>,
}

stored!(Owed: sums, unplaced);

impl Owed {
    /// Also tells whether the letters are yet to be added up.
    pub fn open(state: &StateView) -> Result<(Self, bool), LoadError> {
        let mut sums = Sums::load(state, Prefix::OwedSums)?;
        let is_new = sums.is_empty();
        is_new.then(|| sums.set(Sum::Begun, 0, true));
        Ok((Self { sums, unplaced: Table::load(state, Prefix::UnplacedPayees)? }, is_new))
    }

    pub fn clear(&mut self) {
        self.sums.retain(|it| it == Sum::Begun);
        let payees = Vec::from_iter(self.unplaced.iter().map(|(&payee, _)| payee));
        payees.iter().for_each(|it| _ = self.unplaced.remove(it));
    }

    /// For the letter with which a mailbox has so many.
    pub fn count_later(&mut self, letters: usize, is_in: bool) {
        later(letters).inspect(|&count| self.sums.set(Sum::Later, count, is_in));
    }

    /// For each letter, while they are added up anew.
    pub fn find_payee(&mut self, payee: PhoneId) {
        let letters = self.unplaced.get(&payee).map_or(1, |it| it + 1);
        self.unplaced.insert(payee, letters);
        self.count_later(letters, true);
    }

    pub fn sums(mail: &Mail) -> impl Iterator<Item = (Sum, Amount)> + use<> {
        let (origin, is_covered, amount) =
            (mail.origin, mail.is_covered(), summand(mail.letter.face));
        let of_size = (Size::bare(amount).cap > SMALL.cap)
            .then(|| Sum::OfSize(origin, is_covered, Reverse(*class_of(amount).start())));
        let all = [Sum::Waiting(origin, is_covered)].into_iter().chain(of_size);
        mail.is_waiting().then_some(all).into_iter().flatten().map(move |sum| (sum, amount))
    }

    pub fn set(&mut self, mail: &Mail, is_in: bool) {
        Self::sums(mail).for_each(|(sum, amount)| self.sums.set(sum, amount, is_in));
    }

    pub fn check(
        &self,
        mut all: Vec<(Sum, Amount)>,
        mut payees: Vec<PhoneId>,
    ) -> Result<(), Broken> {
        payees.sort_unstable();
        let counts = payees.chunk_by(|one, next| one == next).flat_map(|it| 1..=it.len());
        all.extend(counts.filter_map(later).map(|count| (Sum::Later, count)));
        all.push((Sum::Begun, 0));
        holds(self.sums.are_of(all), "the letters that wait add up")
    }
}

/// What the letter with which a mailbox has so many adds to [`Sum::Later`].
fn later(letters: usize) -> Option<u64> {
    (letters >= LONG_MAILBOX).then_some(if letters == LONG_MAILBOX {
        letters as u64 - 1
    } else {
        1
    })
}

impl Mailboxes {
    /// The letters from `origin` that wait, with coins set aside or with none. `largest` is a close
    /// bound, or 0 if a small trunk carries each.
    pub fn waiting_from(&self, origin: RelayId, is_covered: bool) -> Credit {
        let sums = &self.index.owed().sums;
        let [first, last] = [Amount::MAX, 0].map(|it| Sum::OfSize(origin, is_covered, Reverse(it)));
        let (all, largest) =
            (sums.get(Sum::Waiting(origin, is_covered)), sums.range(first..=last).next());
        Credit { sum: all.amount, count: all.count, largest: largest.map_or(0, largest_in) }
    }

    pub fn set_covered(&mut self, name: impl LetterName, is_covered: bool) {
        if let Some(key) = self.get(name).filter(|it| it.is_covered() != is_covered).map(Mail::key)
        {
            self.change_owed(key, |it| it.has_coins = Some(is_covered));
        }
    }

    /// How many top-ups the letters can need: one for each, or for a whole mailbox if that is long.
    pub fn most_top_ups(&self) -> u64 {
        (self.len() as u64).saturating_sub(self.index.owed().sums.get(Sum::Later).amount)
    }

    /// Some of the payees whose letters an earlier release has left, each only once.
    pub fn take_unplaced(&mut self, most: usize) -> Vec<PhoneId> {
        let unplaced = &mut self.index.owed_mut().unplaced;
        let payees = Vec::from_iter(unplaced.iter().map(|(&payee, _)| payee).take(most));
        payees.iter().for_each(|it| _ = unplaced.remove(it));
        payees
    }
}
