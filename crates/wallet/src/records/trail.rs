//! What a phone signs away while towers lack its pages, so that no relay can hide it (R18).
//!
//! A backup needs the phone's signature, and a note in that names the last update which settled a
//! payment with no page. Each such payment has a receipt, which counts those of its update and names
//! the update before. A restore follows that trail back until it meets the diary.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfern_wire::backup::Receipt;
use tallyfern_wire::crypto::{Secret, digest};
use tallyfern_wire::limits::MAX_HOLDS;
use tallyfern_wire::{PaymentHash, StateNumber, Tag, codec};

use crate::records::receipts::Kind;

/// A receipt has one number for both the count and the update before.
const COUNTS: u64 = MAX_HOLDS as u64 + 1;

/// The end of one channel's trail. No update leads to state 0, so that stands for none.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Trail {
    state: StateNumber,
    before: StateNumber,
    settled: Vec<PaymentHash>,
    /// The highest number of a payment on the whole trail.
    last_payment: u64,
}

impl Trail {
    /// For the update to `state`, which settles these payments that have no page. `is_stored` tells
    /// whether towers have all payments up to a number.
    pub fn after(
        &self,
        state: StateNumber,
        settled: Vec<(u64, PaymentHash)>,
        is_stored: impl Fn(u64) -> bool,
    ) -> Self {
        if self.state == state {
            return self.clone();
        }
        let rest = if is_stored(self.last_payment) { Self::default() } else { self.clone() };
        let Some(last) = settled.iter().map(|it| it.0).max() else { return rest };
        let settled = settled.into_iter().map(|it| it.1).collect();
        Self { state, before: rest.state, settled, last_payment: last.max(rest.last_payment) }
    }

    pub fn last_update(&self) -> StateNumber {
        self.state
    }

    /// Those that go before the signature on `state`.
    pub fn receipts(
        &self,
        seed: &Secret,
        tag: Tag,
        state: StateNumber,
    ) -> Vec<(PaymentHash, Receipt)> {
        let link = self.before * COUNTS + self.settled.len() as u64;
        let settled = self.settled.iter().filter(|_| self.state == state);
        settled.map(|&it| (it, Kind::Settled(state).receipt(seed, tag, it, link))).collect()
    }
}

/// For the signature on a state that still has these debts. `None` if there is nothing to say.
pub(crate) fn note(last_update: StateNumber, debts: &BTreeSet<PaymentHash>) -> Option<[u8; 32]> {
    (last_update > 0 || !debts.is_empty())
        .then(|| digest("signature's note", &[&codec::encode(&(last_update, debts))]))
}

/// The latest update, from `state` back, of which `receipts` lack a payment. 0 if they have all.
pub(crate) fn first_gap(
    seed: &Secret,
    tag: Tag,
    mut state: StateNumber,
    receipts: impl Iterator<Item = (PaymentHash, Receipt)>,
) -> StateNumber {
    let mut links = BTreeMap::<_, Vec<_>>::new();
    receipts.for_each(|it| links.entry(it.1.state).or_default().push(it));
    for (link, given) in links.into_iter().rev() {
        let is_true = |it: &&(_, _)| it.1 == Kind::Settled(state).receipt(seed, tag, it.0, link);
        let settled = BTreeSet::from_iter(given.iter().filter(is_true).map(|it| it.0));
        if !settled.is_empty() && settled.len() as u64 == link % COUNTS {
            state = link / COUNTS;
        }
    }
    state
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trail_breaks_at_the_update_of_whichever_receipt_is_left_out() {
        let (seed, tag) = (Secret([1; 32]), codec::decode_padded(&[0; 32]).unwrap());
        let (mut trail, mut all) = (Trail::default(), Vec::new());
        for (state, numbers) in [(2, 0..2), (3, 2..2), (4, 2..3), (9, 3..6)] {
            let settled = numbers.map(|it| (it, PaymentHash([it as u8; 32]))).collect();
            trail = trail.after(state, settled, |_| false);
            all.extend(trail.receipts(&seed, tag, state));
        }
        let gap_without = |at| {
            let rest = all.iter().enumerate().filter(|it| it.0 != at).map(|it| *it.1);
            first_gap(&seed, tag, trail.last_update(), rest.clone().chain(rest))
        };
        assert_eq!(Vec::from_iter((0..7).map(gap_without)), [2, 2, 4, 9, 9, 9, 0]);
        assert_eq!(trail.after(10, Vec::new(), |_| true).last_update(), 0);
    }
}
