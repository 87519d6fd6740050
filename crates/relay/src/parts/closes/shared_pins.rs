//! Pins that cost more than any one lock. One pin can hold back many, on any channel or trunk.
//!
//! The mempool does not say which pins are one. So a relay buys out one a block, with the stakes of
//! all that are stuck, and sees what that frees. Each stake is spent once, or a cheat could have
//! every lock pay for every pin.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use tallyfern_channel::closing::Bid;
use tallyfern_wire::{Amount, Height, Tag};

use super::bids::Lot;

#[derive(Default)]
pub(super) struct SharedPins {
    closes: BTreeMap<Tag, BTreeMap<Lot, PinnedLot>>,
    /// The last output that was granted a buy-out, and when.
    buyer: Option<(OutPoint, Height)>,
}

#[derive(Default)]
struct PinnedLot {
    value: Amount,
    /// The part of the value that has gone into grants.
    spent: Amount,
    granted: Amount,
    /// What its pin last cost.
    price: Amount,
    refused_at: Option<Height>,
    /// Its next refusal may be from before the buy-out got in.
    tries_again: bool,
}

impl PinnedLot {
    fn spare(&self) -> Amount {
        self.value.saturating_sub(self.spent)
    }
}

impl SharedPins {
    pub fn granted(&self, tag: Tag, lot: &[OutPoint]) -> Amount {
        self.closes.get(&tag).and_then(|it| it.get(lot)).map_or(0, |stake| stake.granted)
    }

    pub fn on_offered(&mut self, tag: Tag, bids: &[Bid]) {
        let mut old = self.closes.remove(&tag).unwrap_or_default();
        for Bid { lot, stake, .. } in bids.iter().filter(|bid| bid.stake > 0) {
            let stake = PinnedLot { value: *stake, ..old.remove(lot).unwrap_or_default() };
            self.closes.entry(tag).or_default().insert(lot.clone(), stake);
        }
    }

    /// Tells whether another's buy-out may have freed the lot since.
    pub fn on_pinned(&mut self, tag: Tag, lot: &[OutPoint], price: Amount, tip: Height) -> bool {
        let Some(stake) = self.closes.get_mut(&tag).and_then(|it| it.get_mut(lot)) else {
            return false;
        };
        (stake.price, stake.refused_at) = (price, Some(tip));
        std::mem::take(&mut stake.tries_again)
    }

    /// Lets the output whose pin is cheapest for its stake buy that out, if all that are stuck cover
    /// it. Gives their closes.
    pub fn grant(&mut self, tip: Height) -> Vec<Tag> {
        let of_close = |(&tag, lots)| stuck(lots, tip).map(move |(at, stake)| (tag, at, stake));
        let mut all: Vec<_> = self.closes.iter_mut().flat_map(of_close).collect();
        // In one block only the same buyer gets more, as its price grows with its coins.
        let buyer = self.buyer.filter(|&(_, at)| at == tip).map(|(outpoint, _)| outpoint);
        all.sort_by_key(|(_, outpoint, stake)| {
            (buyer != Some(*outpoint), (u128::from(stake.price) << 32) / u128::from(stake.value))
        });
        let spare: Amount = all.iter().map(|(.., stake)| stake.spare()).sum();
        let Some((_, outpoint, first)) = all.first_mut() else { return Vec::new() };
        let mut needed = first.price - first.granted;
        if needed > spare || buyer.is_some_and(|it| it != *outpoint) {
            return Vec::new();
        }
        (first.granted, self.buyer) = (first.price, Some((*outpoint, tip)));
        for (.., stake) in &mut all {
            let part = needed.min(stake.spare());
            (stake.spent, needed, stake.tries_again) = (stake.spent + part, needed - part, true);
        }
        all.into_iter().map(|(tag, ..)| tag).collect()
    }
}

/// The outputs that a pin keeps out now, and that cannot pay for it, alone or in their trunk's group.
fn stuck(
    lots: &mut BTreeMap<Lot, PinnedLot>,
    tip: Height,
) -> impl Iterator<Item = (OutPoint, &mut PinnedLot)> {
    let pinned_alone =
        |&outpoint: &OutPoint| lots.get(&[outpoint][..]).filter(|it| it.refused_at.is_some());
    let can_pay = |(lot, stake): &(&Lot, &PinnedLot)| {
        let value: Amount = lot.iter().filter_map(pinned_alone).map(|it| it.value).sum();
        stake.refused_at.is_some() && stake.price <= value.max(stake.granted)
    };
    let paying: BTreeSet<_> =
        lots.iter().filter(can_pay).flat_map(|(lot, _)| lot.clone()).collect();
    lots.iter_mut().filter_map(move |(lot, stake)| {
        let is_stuck = lot.len() == 1 && stake.refused_at == Some(tip) && !paying.contains(&lot[0]);
        is_stuck.then_some((lot[0], stake))
    })
}
