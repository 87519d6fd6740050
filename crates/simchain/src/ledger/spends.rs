//! The index of funding spends by tag, for towers that have not read the whole chain.

use bitcoin::Transaction;
use tallyfern_chain::{Cursor, OldSpend, Refusal};
use tallyfern_channel::records::spent_tags;
use tallyfern_wire::{Height, Tag};

use super::Ledger;
use super::records::{History, tx_key};
use crate::{Read, Store, Writes};

const PROGRESS_KEY: &[u8] = b"i";
/// Of an earlier release's transactions, with each block.
const INDEXED_AT_ONCE: usize = 5000;

/// `place` is the key of `tx`.
pub(super) fn spend_keys(tx: &Transaction, place: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    spent_tags(tx).map(|tag| spend_key(tag, place))
}

fn spend_key(tag: Tag, place: &[u8]) -> Vec<u8> {
    [b"f", &tag.0[..], &place[1..]].concat()
}

impl<R: Read> History<'_, R> {
    fn has_all_spends(&self) -> bool {
        self.0.get(PROGRESS_KEY).is_some_and(|next| next.is_empty())
    }

    /// The next piece of the index, which must be written with a block.
    pub(super) fn index_old_spends(&self) -> Writes {
        let (mut writes, next) = (Writes::new(), self.0.get(PROGRESS_KEY).unwrap_or(tx_key(0, 0)));
        if next.is_empty() {
            return writes;
        }
        let mut txs = self.0.range(next, b"y".to_vec());
        for (place, bytes) in txs.by_ref().take(INDEXED_AT_ONCE) {
            let Some(tx) = self.decode_tx(&bytes) else { return Writes::new() };
            writes.extend(spend_keys(&tx, &place).map(|key| (key, Some(Vec::new()))));
        }
        writes.insert(PROGRESS_KEY.to_vec(), Some(txs.next().map(|it| it.0).unwrap_or_default()));
        writes
    }

    pub fn start(&self, depth: Height) -> Cursor {
        let height = self.height().saturating_sub(depth);
        self.cursor_at(height).filter(|_| self.has_all_spends()).unwrap_or(Cursor::genesis())
    }

    pub fn old_spends(
        &self,
        through: Cursor,
        tags: &[Tag],
    ) -> Result<Vec<Option<OldSpend>>, Refusal> {
        if self.cursor_at(through.height) != Some(through) || !self.has_all_spends() {
            return Err(Refusal::unknown_block());
        }
        let last_spend = |&tag: &Tag| {
            let [first, end] = [0, through.height + 1].map(|it| spend_key(tag, &tx_key(it, 0)));
            let (key, _) = self.0.range(first, end).last()?;
            let place = [b"x", &key[1 + size_of::<Tag>()..]].concat();
            let bytes = self.0.get(&place).filter(|it| it.len() <= OldSpend::MAX_TX_BYTES);
            let height = Height::from_be_bytes(*place[1..].first_chunk()?);
            Some(OldSpend { height, tx: bytes.and_then(|it| self.decode_tx(&it)) })
        };
        Ok(tags.iter().map(last_spend).collect())
    }
}

impl<S: Store> Ledger<S> {
    /// See [`tallyfern_chain::ChainClient::start`].
    pub fn start(&self, depth: Height) -> Cursor {
        self.history().start(depth)
    }

    pub fn old_spends(
        &self,
        through: Cursor,
        tags: &[Tag],
    ) -> Result<Vec<Option<OldSpend>>, Refusal> {
        self.history().old_spends(through, tags)
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::{OutPoint, TxIn, Witness, absolute, consensus, transaction};

    use super::*;
    use crate::MemoryStore;

    fn funding_spend(vout: u32) -> Transaction {
        let leaf = [&[32][..], &[1; 32], &[0xad, 32], &[2; 32], &[0xac]].concat();
        let witness = Witness::from_slice(&[vec![0; 64], vec![0; 64], leaf, vec![0xc0; 33]]);
        let previous_output = OutPoint { vout, ..OutPoint::null() };
        let input = vec![TxIn { previous_output, witness, ..TxIn::default() }];
        let (version, lock_time) = (transaction::Version::TWO, absolute::LockTime::ZERO);
        Transaction { version, lock_time, input, output: Vec::new() }
    }

    #[test]
    fn no_tower_starts_late_until_an_earlier_releases_spends_are_all_indexed() {
        let mut ledger = Ledger::<MemoryStore>::default();
        ledger.mine(10);
        let txs = (0..=INDEXED_AT_ONCE as u32)
            .map(|index| (tx_key(3, index), Some(consensus::serialize(&funding_spend(index)))));
        ledger.store.commit(txs.chain([(PROGRESS_KEY.to_vec(), None)]).collect());
        let tags = [0, INDEXED_AT_ONCE as u32, 9999]
            .map(|it| spent_tags(&funding_spend(it)).next().unwrap());

        ledger.mine(1);
        assert_eq!(ledger.start(5), Cursor::genesis());
        assert!(ledger.old_spends(ledger.tip(), &tags).is_err());
        ledger.mine(1);
        let heights = |depth| {
            let spends = ledger.old_spends(ledger.start(depth), &tags).unwrap();
            Vec::from_iter(spends.into_iter().map(|it| Some(it?.height)))
        };
        assert_eq!((heights(9), heights(10)), (vec![Some(3), Some(3), None], vec![None; 3]));
    }
}
