//! The notes that a lost phone has spent, or may have, on sales that nobody has told of.
//!
//! A sale with no coverage can have no page before it. So only its notes show that it was made.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::sha256;
use tallyfern_wire::{Amount, PaymentHash};

use crate::records::note::PurseId;
use crate::records::outgoing::Outgoing;
use crate::records::purse::pay_exactly;

/// Notes that add up in more ways than this are taken to pay any price up to their sum.
const MAX_SUMS: usize = 4096;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SuspectNotes(BTreeMap<PaymentHash, (PurseId, Amount)>);

impl SuspectNotes {
    fn entry(note: &Outgoing) -> Option<(PurseId, Amount)> {
        note.purse().filter(|_| !note.has_failed()).map(|purse| (purse, note.face.amount))
    }

    pub fn is_news(&self, note: &Outgoing) -> bool {
        self.0.get(&note.face.hash).copied() != Self::entry(note)
    }

    /// It is suspect unless its money is back or its sale is known.
    pub fn judge(&mut self, note: &Outgoing) {
        match Self::entry(note) {
            Some(entry) => self.0.insert(note.face.hash, entry),
            None => self.0.remove(&note.face.hash),
        };
    }

    /// Its price is known, but its order's id is not. It counts as a purse of one note.
    pub fn add_sale(&mut self, price: Amount) {
        self.0.insert(PaymentHash(sha256(&price.to_le_bytes())), (PurseId::MAX - price, price));
    }

    pub fn clear(&mut self, hash: &PaymentHash) {
        self.0.remove(hash);
    }

    /// The sum of all, if some of one purse add up to `price`. `None` stands for any price.
    pub fn sum_if_paying(&self, price: Option<Amount>) -> Option<Amount> {
        let mut purses = BTreeMap::<_, Vec<_>>::new();
        self.0.values().for_each(|&(purse, amount)| purses.entry(purse).or_default().push(amount));
        purses.values_mut().for_each(|notes| notes.sort_unstable());
        let pays = |notes: &Vec<_>| price.is_none_or(|price| may_pay(notes, price));
        purses.values().any(pays).then(|| purses.values().flatten().sum())
    }
}

/// The purse may have had only some of these left, so any subset counts.
fn may_pay(notes: &[Amount], price: Amount) -> bool {
    if pay_exactly(notes, |it| *it, price).is_some() {
        return true;
    }
    let mut sums = BTreeSet::from([0]);
    for note in notes {
        sums.extend(Vec::from_iter(sums.iter().map(|it| it + note).filter(|&it| it <= price)));
        if sums.len() > MAX_SUMS {
            return price <= notes.iter().sum();
        }
    }
    sums.contains(&price)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notes_may_have_paid_just_the_sums_of_their_subsets() {
        let paid = Vec::from_iter((1..=12).filter(|&price| may_pay(&[3, 3, 5], price)));
        assert_eq!(paid, [3, 5, 6, 8, 11]);
        let many = Vec::from_iter((0..40).map(|it| 1 << it));
        assert!(may_pay(&many, (1 << 40) - 1) && !may_pay(&many, 1 << 40));
    }
}
