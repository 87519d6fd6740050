//! R22: offering again the claims that a reorg has undone, whoever made them.
//!
//! A payee may claim on chain with no record at any tower, and then sleep. If its relay missed those
//! blocks, only others have the transaction. This does no more than a mempool that kept it would.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bitcoin::{OutPoint, Transaction, TxIn, Txid};
use tallyfern_chain::Block;
use tallyfern_wire::Height;
use tallyfern_wire::chain::{is_commitment, shown_preimages};
use tallyfern_wire::deadlines::BURIED_BLOCKS;

use crate::archive::Archive;
use crate::store::{Result, Store};

/// Of transactions in memory. Past it the oldest go to the disk.
const MAX_BYTES: usize = 16 << 20;
/// More than 100 blocks have slots for.
const MAX_TXS: usize = 1 << 18;
/// By which a transaction is known. A phone's claim has one.
const MAX_INPUTS: usize = 4;
/// Of one batch of offers.
const BATCH_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Undone {
    /// The commitments of the last 100 blocks, and the transactions that show a secret, in order.
    in_blocks: VecDeque<(Height, Kept)>,
    /// Parents first, with the number of times that each is yet to be offered.
    waiting: VecDeque<(Height, Kept)>,
    in_memory: BTreeMap<u64, Transaction>,
    bytes: usize,
    last_number: u64,
    /// Those that are yet to be offered in this pass.
    due: VecDeque<u64>,
}

struct Kept {
    number: u64,
    txid: Txid,
    /// Those that show a secret, or a commitment's.
    inputs: Vec<OutPoint>,
    shows_secret: bool,
}

impl Undone {
    pub fn connect<S: Store>(&mut self, archive: &mut Archive<S>, block: &Block) {
        if !self.waiting.is_empty() {
            // It is back, or has lost to a rival.
            let inputs = block.txs.iter().flat_map(|tx| &tx.input);
            let spent: BTreeSet<_> = inputs.map(|input| input.previous_output).collect();
            self.drop_waiting(archive, |_, it| it.inputs.iter().any(|input| spent.contains(input)));
        }
        for tx in block.txs.iter().filter(|tx| is_commitment(tx) || shows_secret(tx)) {
            let kept = self.keep(tx);
            self.in_blocks.push_back((block.height, kept));
        }
        while let Some((height, kept)) = self.in_blocks.front()
            && (height + BURIED_BLOCKS <= block.height
                || self.in_blocks.len() + self.waiting.len() > MAX_TXS)
        {
            self.forget(archive, kept.number);
            self.in_blocks.pop_front();
        }
        while self.bytes > MAX_BYTES
            && let Some((number, tx)) = self.in_memory.pop_first()
        {
            self.bytes -= tx.total_size();
            archive.put_overflow(number, &tx);
        }
    }

    pub fn rewind<S: Store>(&mut self, archive: &mut Archive<S>, to: Height) {
        let kept = self.in_blocks.partition_point(|(height, _)| *height <= to);
        for (_, kept) in self.in_blocks.drain(kept..).rev() {
            self.waiting.push_front((BURIED_BLOCKS, kept));
        }
        // Whether a channel closes is otherwise its owners' affair.
        let claims = self.waiting.iter().filter(|(_, it)| it.shows_secret);
        let parents: BTreeSet<_> =
            claims.flat_map(|(_, it)| &it.inputs).map(|it| it.txid).collect();
        self.drop_waiting(archive, |_, it| !it.shows_secret && !parents.contains(&it.txid));
        self.due.clear();
    }

    /// A pass that takes longer than a block goes on, so that the last get their turn.
    pub fn note_new_tip<S: Store>(&mut self, archive: &mut Archive<S>) {
        if self.due.is_empty() {
            self.drop_waiting(archive, |offers_left, _| offers_left == 0);
            self.waiting.iter_mut().for_each(|(offers_left, _)| *offers_left -= 1);
            self.due = self.waiting.iter().map(|(_, it)| it.number).collect();
        }
    }

    pub fn take_offers<S: Store>(&mut self, archive: &Archive<S>) -> Result<Vec<Transaction>> {
        let (mut offers, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES
            && let Some(number) = self.due.pop_front()
        {
            let tx = match self.in_memory.get(&number) {
                Some(tx) => Some(tx.clone()),
                None => archive.overflow(number)?,
            };
            bytes += tx.as_ref().map_or(0, Transaction::total_size);
            offers.extend(tx);
        }
        Ok(offers)
    }

    fn keep(&mut self, tx: &Transaction) -> Kept {
        self.last_number += 1;
        self.bytes += tx.total_size();
        self.in_memory.insert(self.last_number, tx.clone());
        let shows_secret = shows_secret(tx);
        let counts = |it: &&TxIn| !shows_secret || it.witness.iter().any(|item| item.len() == 32);
        let inputs = tx.input.iter().filter(counts).take(MAX_INPUTS).map(|it| it.previous_output);
        let (number, txid) = (self.last_number, tx.compute_txid());
        Kept { number, txid, inputs: inputs.collect(), shows_secret }
    }

    fn forget<S: Store>(&mut self, archive: &mut Archive<S>, number: u64) {
        match self.in_memory.remove(&number) {
            Some(tx) => self.bytes -= tx.total_size(),
            None => archive.delete_overflow(number),
        }
    }

    fn drop_waiting<S: Store>(
        &mut self,
        archive: &mut Archive<S>,
        is_over: impl Fn(Height, &Kept) -> bool,
    ) {
        for (offers_left, kept) in std::mem::take(&mut self.waiting) {
            match is_over(offers_left, &kept) {
                true => self.forget(archive, kept.number),
                false => self.waiting.push_back((offers_left, kept)),
            }
        }
    }
}

fn shows_secret(tx: &Transaction) -> bool {
    shown_preimages(tx).next().is_some()
}

#[cfg(test)]
mod tests {
    use bitcoin::Witness;
    use bitcoin::absolute::LockTime;
    use bitcoin::transaction::Version;
    use tallyfern_simchain::Ledger;

    use super::*;
    use crate::archive::DiskState;
    use crate::{MemoryStore, Quotas};

    fn archive() -> Archive<MemoryStore> {
        Archive::open(MemoryStore::default(), Quotas::UNLIMITED).unwrap()
    }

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

    fn offers(undone: &mut Undone, archive: &mut Archive<MemoryStore>) -> Vec<Transaction> {
        undone.note_new_tip(archive);
        let batches = std::iter::repeat_with(|| undone.take_offers(archive).unwrap());
        batches.take_while(|batch| !batch.is_empty()).flatten().collect()
    }

    #[test]
    fn a_claim_is_offered_until_its_input_is_spent_or_for_100_blocks() {
        let (mut undone, archive) = (Undone::default(), &mut archive());
        undone.connect(archive, &block(5, vec![claim(0, 0), claim(1, 0)]));
        assert_eq!(offers(&mut undone, archive), []);
        undone.rewind(archive, 4);
        assert_eq!(offers(&mut undone, archive), [claim(0, 0), claim(1, 0)]);
        undone.connect(archive, &block(5, vec![claim(0, 1)]));
        (1..BURIED_BLOCKS).for_each(|_| assert_eq!(offers(&mut undone, archive), [claim(1, 0)]));
        assert_eq!(offers(&mut undone, archive), []);
        undone.connect(archive, &block(5 + BURIED_BLOCKS, Vec::new()));
        assert_eq!(undone.bytes, 0);
    }

    #[test]
    fn anothers_large_transactions_do_not_push_a_claim_out() {
        let (mut undone, archive) = (Undone::default(), &mut archive());
        undone.connect(archive, &block(1, vec![claim(0, 0)]));
        undone.connect(archive, &block(2, (1..=64).map(|it| claim(it, MAX_BYTES / 64)).collect()));
        undone.rewind(archive, 0);
        assert!(offers(&mut undone, archive).contains(&claim(0, 0)), "the claim is forgotten");
        assert!(undone.bytes <= MAX_BYTES && archive.overflow(1).unwrap().is_some());
        undone.connect(archive, &block(1, vec![claim(0, 0)]));
        assert_eq!(archive.overflow(1).unwrap(), None);
    }

    #[test]
    fn the_oldest_go_when_there_are_too_many_and_the_disk_is_full() {
        let (mut undone, archive) = (Undone::default(), &mut archive());
        archive.disk = DiskState::Low;
        (1..=3).for_each(|it| undone.connect(archive, &block(it, vec![claim(it, MAX_BYTES / 3)])));
        undone.rewind(archive, 0);
        let kept =
            offers(&mut undone, archive).into_iter().map(|tx| tx.input[0].previous_output.vout);
        assert_eq!(kept.collect::<Vec<_>>(), [2, 3]);
    }
}
