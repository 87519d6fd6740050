//! R22: offering again the claims that a reorg has undone, whoever made them.
//!
//! A payee may claim on chain with no record at any tower, and then sleep. If its relay missed those
//! blocks, only others have the transaction. This does no more than a mempool that kept it would.

use std::collections::{BTreeSet, VecDeque};

use bitcoin::{OutPoint, Transaction};
use tallyfern_chain::Block;
use tallyfern_wire::Height;
use tallyfern_wire::chain::{is_commitment, shown_preimages};
use tallyfern_wire::deadlines::BURIED_BLOCKS;

/// Of transactions, in blocks or not. Past it the oldest in a block go.
const MAX_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(super) struct Undone {
    /// The commitments of the last 100 blocks, and the transactions that show a secret, in order.
    in_blocks: VecDeque<(Height, Transaction)>,
    /// Parents first, with the number of times that each is yet to be offered.
    waiting: VecDeque<(Height, Transaction)>,
    bytes: usize,
    is_due: bool,
}

impl Undone {
    pub fn connect(&mut self, block: &Block) {
        if !self.waiting.is_empty() {
            // It is back, or has lost to a rival.
            let spent: BTreeSet<_> = block.txs.iter().flat_map(inputs).collect();
            self.drop_waiting(|_, tx| inputs(tx).any(|input| spent.contains(&input)));
        }
        for tx in block.txs.iter().filter(|tx| is_commitment(tx) || shows_secret(tx)) {
            self.bytes += tx.total_size();
            self.in_blocks.push_back((block.height, tx.clone()));
        }
        while let Some((height, tx)) = self.in_blocks.front()
            && (height + BURIED_BLOCKS <= block.height || self.bytes > MAX_BYTES)
        {
            self.bytes -= tx.total_size();
            self.in_blocks.pop_front();
        }
    }

    pub fn rewind(&mut self, to: Height) {
        let kept = self.in_blocks.partition_point(|(height, _)| *height <= to);
        for (_, tx) in self.in_blocks.drain(kept..).rev() {
            self.waiting.push_front((BURIED_BLOCKS, tx));
        }
        // Whether a channel closes is otherwise its owners' affair.
        let claims = self.waiting.iter().filter(|(_, tx)| shows_secret(tx));
        let parents: BTreeSet<_> =
            claims.flat_map(|(_, tx)| inputs(tx)).map(|it| it.txid).collect();
        self.drop_waiting(|_, tx| !shows_secret(tx) && !parents.contains(&tx.compute_txid()));
    }

    pub fn note_new_tip(&mut self) {
        self.drop_waiting(|offers_left, _| offers_left == 0);
        self.is_due = !self.waiting.is_empty();
    }

    /// Once for each tip.
    pub fn take_offers(&mut self) -> Option<Vec<Transaction>> {
        std::mem::take(&mut self.is_due).then(|| {
            self.waiting.iter_mut().for_each(|(offers_left, _)| *offers_left -= 1);
            self.waiting.iter().map(|(_, tx)| tx.clone()).collect()
        })
    }

    fn drop_waiting(&mut self, is_over: impl Fn(Height, &Transaction) -> bool) {
        self.waiting.retain(|(offers_left, tx)| {
            let is_over = is_over(*offers_left, tx);
            self.bytes -= if is_over { tx.total_size() } else { 0 };
            !is_over
        });
    }
}

fn shows_secret(tx: &Transaction) -> bool {
    shown_preimages(tx).next().is_some()
}

fn inputs(tx: &Transaction) -> impl Iterator<Item = OutPoint> {
    tx.input.iter().map(|input| input.previous_output)
}

#[cfg(test)]
mod tests {
    use bitcoin::absolute::LockTime;
    use bitcoin::transaction::Version;
    use bitcoin::{TxIn, Witness};
    use tallyfern_chain::Ledger;

    use super::*;

    fn block(height: Height, txs: Vec<Transaction>) -> Block {
        let mut ledger = Ledger::default();
        ledger.mine(1);
        Block { height, txs, ..ledger.block(1).unwrap() }
    }

    fn claim(vout: u32, padding_bytes: usize) -> Transaction {
        let input = TxIn {
            previous_output: OutPoint { vout, ..OutPoint::null() },
            witness: Witness::from_slice(&[vec![7; 32], vec![0; padding_bytes]]),
            ..TxIn::default()
        };
        let (version, lock_time) = (Version::TWO, LockTime::ZERO);
        Transaction { version, lock_time, input: vec![input], output: Vec::new() }
    }

    fn offers(undone: &mut Undone) -> Vec<Transaction> {
        undone.note_new_tip();
        undone.take_offers().unwrap_or_default()
    }

    #[test]
    fn a_claim_is_offered_until_its_input_is_spent_or_for_100_blocks() {
        let mut undone = Undone::default();
        undone.connect(&block(5, vec![claim(0, 0), claim(1, 0)]));
        assert_eq!(offers(&mut undone), []);
        undone.rewind(4);
        assert_eq!(offers(&mut undone), [claim(0, 0), claim(1, 0)]);
        undone.connect(&block(5, vec![claim(0, 1)]));
        (1..BURIED_BLOCKS).for_each(|_| assert_eq!(offers(&mut undone), [claim(1, 0)]));
        assert_eq!(offers(&mut undone), []);
        undone.connect(&block(5 + BURIED_BLOCKS, Vec::new()));
        assert_eq!(undone.bytes, 0);
    }

    #[test]
    #[should_panic(expected = "the claim is forgotten")]
    fn anothers_large_transactions_do_not_push_a_claim_out() {
        let mut undone = Undone::default();
        undone.connect(&block(1, vec![claim(0, 0)]));
        undone.connect(&block(2, (1..=64).map(|it| claim(it, MAX_BYTES / 64)).collect()));
        undone.rewind(0);
        assert!(offers(&mut undone).contains(&claim(0, 0)), "the claim is forgotten");
    }

    #[test]
    fn the_oldest_go_when_there_are_too_many() {
        let mut undone = Undone::default();
        (1..=3).for_each(|it| undone.connect(&block(it, vec![claim(it, MAX_BYTES / 3)])));
        undone.rewind(0);
        let kept = offers(&mut undone).into_iter().map(|tx| tx.input[0].previous_output.vout);
        assert_eq!(kept.collect::<Vec<_>>(), [2, 3]);
    }
}
