//! Undoing blocks, and what may then become of their transactions.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Transaction};
use tallyfern_channel::tx::recoin;
use tallyfern_wire::Height;
use tallyfern_wire::chain::{OutputStatus, USUAL_FEE_RATE, coin_script};
use tallyfern_wire::channel::Coin;

use super::World;
use crate::Party;

impl World {
    /// Gives the undone transactions, which return to the mempool.
    pub fn reorg(&mut self, depth: Height) -> Vec<Transaction> {
        self.env.trace(Party::Chain, format_args!("reorg of depth {depth}"));
        let mut undone = Vec::new();
        for height in self.height().saturating_sub(depth) + 1..=self.height() {
            for tx in self.ledger().block(height).into_iter().flat_map(|block| block.txs) {
                self.env.history.undone.entry(tx.compute_txid()).or_insert(height);
                self.env.history.broadcasts.insert(tx.compute_txid(), tx.clone());
                undone.push(tx);
            }
        }
        self.env.history.last_reorg = Some(self.height());
        self.env.chain.ledger.reorg(depth).expect("the chain is that long");
        self.env.feed_followers();
        undone
    }

    /// Nobody but their owners remembers the undone transactions.
    pub fn reorg_and_drop(&mut self, depth: Height) -> Vec<Transaction> {
        let undone = self.reorg(depth);
        self.env.trace(Party::Chain, format_args!("loses its mempool"));
        self.env.lose_mempool();
        undone
    }

    /// Puts `rival` in the next block, if it is valid.
    pub fn confirm_instead(&mut self, rival: Transaction) -> bool {
        let txid = rival.compute_txid();
        let is_valid = self.env.chain.ledger.force(rival).is_ok();
        self.env.trace(Party::Chain, format_args!("takes the rival {txid}: {is_valid}"));
        is_valid
    }

    /// All that was ever broadcast, and shares an input with `tx`.
    pub fn rivals_of(&self, tx: &Transaction) -> Vec<Transaction> {
        let spent: BTreeSet<_> = tx.input.iter().map(|input| input.previous_output).collect();
        let (txid, all) = (tx.compute_txid(), self.env.history.broadcasts.iter());
        let others = all.filter(|(other, _)| **other != txid).map(|(_, other)| other);
        let is_rival =
            |it: &&Transaction| it.input.iter().any(|input| spent.contains(&input.previous_output));
        others.filter(is_rival).cloned().collect()
    }

    /// Another spend of a relay's coin in `tx`, back to that relay.
    pub fn respend(&self, tx: &Transaction) -> Option<Transaction> {
        let shape = &self.env.shape;
        let respend = |outpoint: OutPoint| {
            let OutputStatus::Unspent { amount, .. } = self.ledger().output(outpoint) else {
                return None;
            };
            let script =
                self.transaction(outpoint.txid)?.output.swap_remove(outpoint.vout as usize);
            let mut keys =
                (0..shape.relays).map(|it| shape.seed_of(Party::Replica(it, 0)).coin_key());
            let key = keys
                .find(|key| coin_script(&key.public()).as_ref() == Some(&script.script_pubkey))?;
            recoin(&Coin { outpoint, amount, key: key.public() }, &key, &[], USUAL_FEE_RATE, 0)
        };
        tx.input.iter().find_map(|input| respend(input.previous_output))
    }
}
