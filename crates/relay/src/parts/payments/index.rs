//! The stored indexes of the payments.

use std::cmp::Reverse;

use tallyfern_admin::Tally;
use tallyfern_replica::StateView;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Amount, PaymentHash, PhoneId, RelayId};

use super::expiries::Expiries;
use super::record::Payment;
use crate::invariants::{Broken, holds};
use crate::plan::{SMALL, Size, class_of, largest_in};
use crate::store::{Indexer, Lists, LoadError, Prefix, Sums, stored};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
enum Sum {
    /// In an index that has none of the sums after `UnspentNotes`.
    UndecidedOf07(RelayId),
    /// By the payee's relay.
    Decided(RelayId),
    UnspentNotes,
    Undecided(RelayId),
    /// Those that a small trunk would not carry, largest first. Unspent notes have no relay.
    OfSize(Option<RelayId>, Reverse<Amount>),
    /// Up to 0.9.0.
    RoomLacking(RelayId),
    /// By the relay of their one payee.
    BoundNotes(RelayId),
    /// Undecided bound notes, by the sizes of their purses, largest first. Only unspent ones have an amount.
    InPurses(RelayId, Reverse<Amount>),
}

/// What the indexes need to know of one payment.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Entry {
    payer: PhoneId,
    face: Face,
    relay: RelayId,
    is_undecided: bool,
    is_unspent_note: bool,
    bound_at: Option<RelayId>,
    purse_size: Option<Amount>,
}

impl Entry {
    pub fn of(payment: &Payment) -> Self {
        Self {
            payer: payment.payer,
            face: payment.face,
            relay: payment.payee_relay,
            is_undecided: payment.outcome().is_none(),
            is_unspent_note: payment.unspent_note().is_some(),
            bound_at: payment.unspent_note().and_then(|it| it.binding).map(|it| it.relay),
            purse_size: payment.purse_size().filter(|_| payment.outcome().is_none()),
        }
    }

    fn sums(self) -> impl Iterator<Item = (Sum, Amount)> {
        let by_relay = if self.is_undecided { Sum::Undecided } else { Sum::Decided };
        let sums = [by_relay(self.relay)].into_iter();
        let sums = sums.chain(self.is_unspent_note.then_some(Sum::UnspentNotes));
        let (amount, to) = (self.face.amount, (!self.is_unspent_note).then_some(self.relay));
        let is_large = self.is_undecided && Size::bare(amount).cap > SMALL.cap;
        let sums =
            sums.chain(is_large.then(|| Sum::OfSize(to, Reverse(*class_of(amount).start()))));
        let in_purse = self.purse_size.map(|size| {
            let sum =
                Sum::InPurses(self.bound_at.unwrap_or(self.relay), Reverse(*class_of(size).end()));
            (sum, if self.is_unspent_note { amount } else { 0 })
        });
        sums.chain(self.bound_at.map(Sum::BoundNotes)).map(move |sum| (sum, amount)).chain(in_purse)
    }
}

pub(super) struct PaymentIndex {
    by_payer: Lists<PhoneId, PaymentHash>,
    unspent_notes: Lists<PhoneId, PaymentHash>,
    expiries: Expiries,
    sums: Sums<Sum>,
}

stored!(PaymentIndex: by_payer, unspent_notes, expiries, sums);

impl PaymentIndex {
    pub fn open(state: &StateView, indexer: &Indexer) -> Result<Self, LoadError> {
        let mut index = Self {
            by_payer: Lists::open(state, Prefix::PaymentsByPayer)?,
            unspent_notes: Lists::open(state, Prefix::UnspentNotesByPayer)?.often_unused()?,
            expiries: Expiries::open(state)?,
            sums: Sums::load(state, Prefix::PaymentSums)?,
        };
        if index.sums.range(..Sum::Decided(RelayId(0))).next().is_some() {
            index.sums.clear();
            index.expiries.clear_sums();
            indexer.start_over(Prefix::Payments);
        }
        index.sums.retain(|it| !matches!(it, Sum::RoomLacking(_)));
        Ok(index)
    }

    pub fn is_empty(&self) -> bool {
        self.sums.is_empty()
    }

    /// For one payment, which is added, changed or removed. Only what differs is written.
    pub fn replace(&mut self, old: Option<Entry>, new: Option<Entry>) {
        let Some(Entry { payer, face, .. }) = old.or(new).filter(|_| old != new) else { return };
        let turned = |is: fn(Entry) -> bool| {
            Some(new.is_some_and(is)).filter(|&now| now != old.is_some_and(is))
        };
        turned(|_| true).inspect(|&is_in| self.by_payer.set(payer, face.hash, is_in));
        turned(|it| it.is_undecided).inspect(|&is_in| self.expiries.set(face, is_in));
        turned(|it| it.is_unspent_note).inspect(|&is| self.unspent_notes.set(payer, face.hash, is));
        for (entry, is_in) in [(old, false), (new, true)] {
            for (sum, amount) in entry.into_iter().flat_map(Entry::sums) {
                self.sums.set(sum, amount, is_in);
            }
        }
    }

    pub fn by_payer(&self) -> &Lists<PhoneId, PaymentHash> {
        &self.by_payer
    }

    pub fn unspent_notes_of(&self, payer: &PhoneId) -> usize {
        self.unspent_notes.count(payer)
    }

    pub fn unspent_notes(&self) -> &Lists<PhoneId, PaymentHash> {
        &self.unspent_notes
    }

    pub fn in_notes(&self) -> Tally {
        self.sums.get(Sum::UnspentNotes)
    }

    pub fn expiries(&self) -> &Expiries {
        &self.expiries
    }

    pub fn expiries_mut(&mut self) -> &mut Expiries {
        &mut self.expiries
    }

    pub fn held_for(&self, relay: RelayId) -> Amount {
        self.sums.get(Sum::Undecided(relay)).amount
    }

    pub fn count_for(&self, relay: RelayId) -> u64 {
        self.sums.get(Sum::Undecided(relay)).count
    }

    pub fn mean_held_for(&self, relay: RelayId) -> Amount {
        let held = self.sums.get(Sum::Undecided(relay));
        held.amount / held.count.max(1)
    }

    /// A bound on the largest undecided payment to `relay`, or else on the largest unspent note.
    pub fn largest(&self, relay: Option<RelayId>) -> Amount {
        let [first, last] = [Amount::MAX, 0].map(|it| Sum::OfSize(relay, Reverse(it)));
        self.sums.range(first..=last).next().map_or(0, largest_in)
    }

    /// The sum of the undecided payments to `relay` that may be over `amount`, unless a small trunk
    /// carries them.
    pub fn held_over(&self, relay: RelayId, amount: Amount) -> Amount {
        let [first, last] = [Amount::MAX, *class_of(amount).start()]
            .map(|it| Sum::OfSize(Some(relay), Reverse(it)));
        let over = self.sums.range(first..=last).filter(|&it| largest_in(it) > amount);
        over.map(|it| it.amount).sum()
    }

    /// A bound on the largest purse or sale that is bound to `relay`'s phones, and what the notes add
    /// up to whose purses have no size, as they are from 0.9.0.
    pub fn purses_at(&self, relay: RelayId) -> (Amount, Amount) {
        let [first, last] = [Amount::MAX, 0].map(|it| Sum::InPurses(relay, Reverse(it)));
        let largest = match self.sums.first_in(first..=last) {
            Some(Sum::InPurses(_, Reverse(size))) => size,
            _ => 0,
        };
        let sized: Amount = self.sums.range(first..=last).map(|it| it.amount).sum();
        (largest, self.notes_bound_at(relay).amount.saturating_sub(sized))
    }

    pub fn notes_bound_at(&self, relay: RelayId) -> Tally {
        self.sums.get(Sum::BoundNotes(relay))
    }

    /// The highest that a payment names.
    pub fn last_relay(&self) -> Option<RelayId> {
        let relays = self.sums.iter().map(|(sum, _)| match sum {
            Sum::Undecided(relay) | Sum::Decided(relay) => Some(relay),
            _ => None,
        });
        relays.max().flatten()
    }

    /// `all` are those of every record.
    pub fn check(&self, all: &[Entry]) -> Result<(), Broken> {
        let sums = all.iter().flat_map(|it| it.sums());
        holds(self.sums.are_of(sums.collect()), "the sums are those of the payments")?;
        let pair = |it: &Entry| (it.payer, it.face.hash);
        let payers = all.iter().map(pair).collect();
        holds(self.by_payer.has_just(payers), "each payer has just its own payments")?;
        let unspent_notes = all.iter().filter(|it| it.is_unspent_note).map(pair).collect();
        holds(self.unspent_notes.has_just(unspent_notes), "each payer has just its own notes")?;
        self.expiries.check(all.iter().filter(|it| it.is_undecided).map(|it| it.face).collect())
    }
}
