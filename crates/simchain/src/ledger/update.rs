//! Connecting and undoing blocks, gathered into one atomic write.

use bitcoin::hashes::{Hash, HashEngine};
use bitcoin::{BlockHash, OutPoint, Transaction, consensus};
use serde::Serialize;
use tallyfern_chain::{Block, Cursor};
use tallyfern_wire::chain::{Coin, is_commitment};
use tallyfern_wire::{Height, codec};

use super::records::*;
use super::rules::Offer;
use super::spends::spend_keys;
use crate::{Read, Writes};

pub(super) struct Update<'a, R> {
    store: &'a R,
    writes: Writes,
    pub tip: Tip,
}

impl<'a, R: Read> Update<'a, R> {
    pub fn new(store: &'a R, tip: Tip) -> Self {
        Self { store, writes: Writes::new(), tip }
    }

    pub fn finish(mut self) -> (Tip, Writes) {
        let tip = self.tip;
        self.put(TIP_KEY.to_vec(), &tip);
        (tip, self.writes)
    }

    /// Adds a block of transactions that the ledger has already judged.
    pub fn connect(&mut self, offers: &[Offer]) {
        let height = self.tip.cursor.height + 1;
        let mut engine = BlockHash::engine();
        engine.input(&codec::encode(&self.tip));
        for (index, Offer { tx, txid, .. }) in (0..).zip(offers) {
            engine.input(&txid[..]);
            self.writes.insert(tx_key(height, index), Some(consensus::serialize(&**tx)));
            self.writes
                .extend(spend_keys(tx, &tx_key(height, index)).map(|key| (key, Some(Vec::new()))));
            self.mark_inputs(tx, Some((height, index)));
            let of_commitment = is_commitment(tx);
            for (vout, out) in (0..).zip(&tx.output) {
                let output = Output { out: out.clone(), height, of_commitment, spender: None };
                self.put_output(OutPoint::new(*txid, vout), &output);
            }
        }
        let hash = BlockHash::from_engine(engine);
        self.put(header_key(height), &Header { hash, txs: offers.len() as u32 });
        self.tip.cursor = Cursor { height, hash };
    }

    /// Undoes `block`, which must be the tip.
    pub fn disconnect(&mut self, block: &Block) {
        for (index, tx) in block.txs.iter().enumerate().rev() {
            let place = tx_key(block.height, index as u32);
            self.writes.extend(spend_keys(tx, &place).map(|key| (key, None)));
            self.writes.insert(place, None);
            let txid = tx.compute_txid();
            for (vout, out) in (0..).zip(&tx.output) {
                let outpoint = OutPoint::new(txid, vout);
                self.writes.insert(output_key(outpoint), None);
                self.writes.extend(coin_key(out, outpoint).map(|key| (key, None)));
            }
            self.mark_inputs(tx, None);
        }
        let parent = Cursor { height: block.height - 1, hash: block.parent };
        self.writes.insert(header_key(block.height), None);
        self.put(undone_key(block.hash), &parent);
        self.tip.cursor = parent;
    }

    /// Stores the transactions promised to the next block, from place `first` on.
    pub fn promise(&mut self, first: usize, offers: &[Offer]) {
        for (index, offer) in (first..).zip(offers) {
            self.writes.insert(promised_key(index), Some(consensus::serialize(&*offer.tx)));
        }
    }

    pub fn clear_promises(&mut self, count: usize) {
        self.writes.extend((0..count).map(|index| (promised_key(index), None)));
    }

    fn mark_inputs(&mut self, tx: &Transaction, spender: Option<(Height, u32)>) {
        for input in tx.input.iter().filter(|_| !tx.is_coinbase()) {
            let key = output_key(input.previous_output);
            let bytes = self.writes.get(&key).cloned().unwrap_or_else(|| self.store.get(&key));
            if let Some(output) = self.store.intact(codec::decode(&bytes.unwrap_or_default())) {
                self.put_output(input.previous_output, &Output { spender, ..output });
            }
        }
    }

    fn put_output(&mut self, outpoint: OutPoint, output: &Output) {
        self.put(output_key(outpoint), output);
        if let Some(key) = coin_key(&output.out, outpoint) {
            let coin = Coin { outpoint, amount: output.out.value.to_sat() };
            self.writes.insert(key, output.spender.is_none().then(|| codec::encode(&coin)));
        }
    }

    pub fn put(&mut self, key: Vec<u8>, value: &impl Serialize) {
        self.writes.insert(key, Some(codec::encode(value)));
    }
}
