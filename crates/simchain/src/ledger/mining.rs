//! Making blocks, and unmaking them.

use std::mem::take;

use super::Ledger;
use super::records::{GRANTED_KEY, MINING_KEY, TIP_KEY, is_of_contents};
use super::rules::Offer;
use super::update::Update;
use crate::Store;
use tallyfern_chain::{Cursor, Refusal};

/// Empty blocks stored with one write.
const EMPTY_RUN_BLOCKS: u32 = 50_000;
/// A larger block is written in pieces, between which replicas can confirm their leader.
const PIECE_BYTES: usize = 4 << 20;
pub const MAX_REORG_DEPTH: u32 = 100_000;

fn size((key, value): (&Vec<u8>, &Option<Vec<u8>>)) -> usize {
    key.len() + value.as_ref().map_or(0, Vec::len)
}

impl<S: Store> Ledger<S> {
    /// Mines `blocks` blocks and returns the new tip.
    pub fn mine(&mut self, mut blocks: u32) -> Cursor {
        while blocks > 0 {
            blocks -= self.mine_some(blocks);
        }
        self.tip()
    }

    /// Mines from 1 to `most` blocks with one write, and says how many.
    pub(crate) fn mine_some(&mut self, most: u32) -> u32 {
        self.select();
        let promised = take(&mut self.promised);
        let offers = promised.offers;
        let idle = offers.is_empty() && self.floods.is_empty();
        let blocks = if idle { most.min(EMPTY_RUN_BLOCKS) } else { 1 };
        self.count_blocks(blocks - 1, 0);

        let mut update = Update::new(&self.store, self.tip);
        update.clear_promises(promised.stored);
        (0..blocks).for_each(|_| update.connect(&offers));
        let (tip, mut writes) = update.finish();
        writes.extend(self.history().index_old_spends());
        if writes.iter().map(size).sum::<usize>() > PIECE_BYTES {
            // With these stored, the next opening can finish the block.
            let mut promises = Update::new(&self.store, self.tip);
            promises.promise(promised.stored, &offers[promised.stored..]);
            let promises = promises.finish().1;
            writes.extend(
                promises.keys().filter(|key| *key != TIP_KEY).map(|key| (key.clone(), None)),
            );
            let mark = (MINING_KEY.to_vec(), Some(Vec::new()));
            let (contents, rest): (Vec<_>, Vec<_>) =
                writes.into_iter().partition(|(key, _)| is_of_contents(key));
            self.commit_in_pieces(promises.into_iter().chain([mark]).chain(contents));
            writes = rest.into_iter().chain([(MINING_KEY.to_vec(), None)]).collect();
        }
        self.store.commit(writes);
        self.tip = tip;
        self.review_replaced();
        self.advance_floods();
        blocks
    }

    fn commit_in_pieces(&mut self, writes: impl Iterator<Item = (Vec<u8>, Option<Vec<u8>>)>) {
        let (mut piece, mut bytes) = (Vec::new(), 0);
        for (key, value) in writes {
            bytes += size((&key, &value));
            piece.push((key, value));
            if bytes >= PIECE_BYTES {
                self.store.commit(piece.drain(..).collect());
                bytes = 0;
            }
        }
        self.store.commit(piece.into_iter().collect());
    }

    /// Replaces the last `depth` blocks by as many empty ones. Their transactions return to the
    /// mempool, but for those whose relative lock now has to start again, and their descendants.
    pub fn reorg(&mut self, depth: u32) -> Result<Cursor, Refusal> {
        if depth == 0 {
            return Ok(self.tip());
        }
        let limit = self.height().min(MAX_REORG_DEPTH);
        Refusal::unless_within("a reorg's depth", depth.into(), limit.into())?;
        let heights = self.height() - depth + 1..=self.height();
        let blocks: Vec<_> = heights.filter_map(|height| self.block(height)).collect();
        let mut update = Update::new(&self.store, self.tip);
        blocks.iter().rev().for_each(|block| update.disconnect(block));
        update.tip.reorgs += 1;
        (0..depth).for_each(|_| update.connect(&[]));

        let promised = take(&mut self.promised);
        let undone = blocks.into_iter().flat_map(|block| block.txs).map(Offer::new);
        let (minted, waiting): (Vec<_>, Vec<_>) =
            undone.chain(promised.offers.clone()).partition(|offer| offer.tx.is_coinbase());
        update.clear_promises(promised.stored);
        update.promise(0, &minted);
        let (tip, writes) = update.finish();
        self.store.commit(writes);
        self.tip = tip;

        self.promised.stored = minted.len();
        minted.into_iter().for_each(|offer| self.promised.push(offer));
        let mempool = take(&mut self.mempool);
        for offer in waiting.into_iter().chain(mempool.offers().map(|(_, offer)| offer.clone())) {
            self.readmit(offer);
        }
        let forced = promised.offers.iter().filter_map(|offer| self.mempool.arrival(offer.txid));
        for offer in self.mempool.take(forced.collect()) {
            self.promised.push(offer);
        }
        self.mempool.trim(self.params.max_mempool_bytes);
        self.store_promises();
        Ok(self.tip())
    }

    /// Makes the promises for the next block durable, so that a crash breaks none.
    pub(super) fn store_promises(&mut self) {
        let (stored, offers) = (self.promised.stored, &self.promised.offers);
        if stored < offers.len() {
            let mut update = Update::new(&self.store, self.tip);
            update.promise(stored, &offers[stored..]);
            update.put(GRANTED_KEY.to_vec(), &self.granted);
            self.store.commit(update.finish().1);
            self.promised.stored = offers.len();
        }
    }
}
