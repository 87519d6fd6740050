//! Choosing a block's transactions, best rate first, from the mempool and from what it has
//! replaced or refused.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use bitcoin::Txid;

use super::Ledger;
use super::mempool::{Bid, Space};
use super::rules::Offer;
use crate::Store;

/// Five minutes, so that a mass breach or a payroll's top-ups do not count as a lasting load.
const USAGE_BLOCKS: usize = 150;

impl<S: Store> Ledger<S> {
    pub fn block_slots(&self) -> u64 {
        self.params.block_txs.into()
    }

    /// The mean of the last 150 blocks. Those from before this ledger was opened count as empty.
    pub fn used_slots(&self) -> u64 {
        self.used_slots.iter().sum::<u64>() / USAGE_BLOCKS as u64
    }

    pub(super) fn count_blocks(&mut self, blocks: u32, used_slots: u64) {
        (0..blocks).take(USAGE_BLOCKS).for_each(|_| self.used_slots.push_front(used_slots));
        self.used_slots.truncate(USAGE_BLOCKS);
    }

    /// Moves the next block's transactions to those that are promised a place in it.
    pub(super) fn select(&mut self) {
        let mut space = Space::new(self.block_slots());
        let refused = self.line_up_refused();
        // One that would have been refused for its fee alone comes only with its child.
        let replaced = self.replaced.iter().enumerate().filter(|(_, (offer, bid))| {
            bid.fee >= bid.usual_fee().into() || !refused.contains(&offer.txid)
        });
        let mut line: BinaryHeap<_> =
            replaced.map(|(turn, (offer, bid))| (bid.rate(), Reverse(turn), offer.txid)).collect();
        while let Some((rate, turn, txid)) = line.pop() {
            self.select_waiting(&mut space, rate);
            if space.is_full() && space.has_left_out() {
                break;
            }
            let Some((family, whole)) = self.replaced_family(txid) else { continue };
            if whole.rate() < rate {
                line.push((whole.rate(), turn, txid));
            } else if !space.fits(whole) {
                if !space.has_left_out() && self.is_still_valid(&family) {
                    space.note_left_out(whole);
                }
            } else if self.take_back(&family) {
                self.promise_waiting(txid);
                space.fill(whole, rate);
            }
        }
        self.select_waiting(&mut space, 0);
        self.last_price = space.price();
        self.count_blocks(1, space.used_slots());
        self.mempool.end_block(space);
        refused.into_iter().for_each(|txid| self.replaced.remove(txid));
    }

    /// Puts what was refused among what was replaced. Gives those that were not there already.
    fn line_up_refused(&mut self) -> BTreeSet<Txid> {
        let mut added = BTreeSet::new();
        for (offer, bid) in std::mem::take(&mut self.refused).iter() {
            // It may have got in since, or a padded twin may.
            self.mempool.lighten(offer);
            if !self.knows(offer.txid) {
                added.extend(self.replaced.get(offer.txid).is_none().then_some(offer.txid));
                self.replaced.add(offer.clone(), *bid);
            }
        }
        added
    }

    fn select_waiting(&mut self, space: &mut Space, least_rate: u128) {
        for offer in self.mempool.take_best(space, least_rate) {
            self.promised.push(offer);
        }
    }

    /// With it, what it and all its unconfirmed ancestors pay and take.
    fn replaced_family(&self, txid: Txid) -> Option<(Vec<Offer>, Bid)> {
        let (mut family, mut whole, mut parents) = (Vec::new(), Bid::default(), BTreeSet::new());
        for (offer, bid) in self.replaced.family(txid)? {
            whole += *bid;
            parents.extend(self.mempool.parents_of(offer));
            family.push(offer.clone());
        }
        for ancestor in self.mempool.with_ancestors(parents) {
            whole += self.mempool.entry(ancestor).own;
        }
        Some((family, whole))
    }

    /// After a block: what has no rival left returns to the mempool, unless it is no longer valid.
    pub(super) fn review_replaced(&mut self) {
        self.replaced.note_block();
        for offer in Vec::from_iter(self.replaced.iter().map(|(offer, _)| offer.clone())) {
            let mut parents = offer.tx.input.iter().map(|input| input.previous_output.txid);
            let waits_for_parent = parents.any(|parent| self.replaced.get(parent).is_some());
            if !waits_for_parent && self.conflicts(&offer).is_empty() {
                self.replaced.remove(offer.txid);
                if self.has_few_ancestors(self.mempool.parents_of(&offer), 1) {
                    self.readmit(offer);
                }
            }
        }
        self.mempool.trim(self.params.max_mempool_bytes);
    }
}
