//! What the letters that wait add up to, and how much of that top-ups have put in place.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use tallyfern_replica::StateView;
use tallyfern_wire::credit::Credit;
use tallyfern_wire::{Amount, PhoneId, RelayId};

use super::{LetterName, Mail, Mailboxes, summand};
use crate::invariants::{Broken, holds};
use crate::plan::{SMALL, Size, class_of, largest_in};
use crate::store::{LoadError, Prefix, Sums, Table, stored};

/// Each letter's origin comes with whether coins are set aside for it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Sum {
    /// Always there, so that only the index of an earlier release is empty.
    Begun,
    Waiting(RelayId, bool),
    /// Those that a small trunk would not carry, largest first.
    OfSize(RelayId, bool, Reverse<Amount>),
}

pub(super) struct Owed(Sums<Sum>);

stored!(Owed: 0);

impl Owed {
    /// Also tells whether the letters are yet to be added up.
    pub fn open(state: &StateView) -> Result<(Self, bool), LoadError> {
        let mut sums = Sums::load(state, Prefix::OwedSums)?;
        let is_new = sums.is_empty();
        is_new.then(|| sums.set(Sum::Begun, 0, true));
        Ok((Self(sums), is_new))
    }

    pub fn clear(&mut self) {
        self.0.retain(|it| it == Sum::Begun);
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
        Self::sums(mail).for_each(|(sum, amount)| self.0.set(sum, amount, is_in));
    }

    pub fn check(&self, mut all: Vec<(Sum, Amount)>) -> Result<(), Broken> {
        all.push((Sum::Begun, 0));
        holds(self.0.are_of(all), "the letters that wait add up")
    }
}

/// The room that fundings have given payees for their letters. Those coins are spent on them.
pub(super) struct Placed(Table<PhoneId, Amount>);

stored!(Placed: 0);

impl Placed {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        Table::load(state, Prefix::PlacedRoom).map(Self)
    }

    fn set(&mut self, payee: PhoneId, room: Amount) {
        match room {
            _ if self.0.get(&payee).copied().unwrap_or(0) == room => {}
            0 => drop(self.0.remove(&payee)),
            _ => self.0.insert(payee, room),
        }
    }

    /// Whichever letter has gone may have taken that room, so the rest then need no more coins than before.
    pub fn on_letter_gone(&mut self, mail: &Mail) {
        let room = self.0.get(&mail.payee).map(|it| it.saturating_sub(mail.letter.face.amount));
        room.inspect(|&room| self.set(mail.payee, room));
    }
}

impl Mailboxes {
    /// The letters from `origin` that wait, with coins set aside or with none. `largest` is a close
    /// bound, or 0 if a small trunk carries each.
    pub fn waiting_from(&self, origin: RelayId, is_covered: bool) -> Credit {
        let sums = &self.index.owed().0;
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

    pub fn placed(&self) -> Amount {
        self.placed.0.range(..).sum()
    }

    /// For a payee whose funding has changed. The relay covers all letters of its `own` phones.
    pub fn place_room(&mut self, payee: PhoneId, room: Amount, own: RelayId) {
        let covered =
            self.of(payee).filter(|it| it.is_waiting() && (it.is_covered() || it.origin == own));
        let owed = covered.map(|it| summand(it.letter.face)).fold(0, Amount::saturating_add);
        self.placed.set(payee, room.min(owed));
    }
}
