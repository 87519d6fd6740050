//! The stored form of the chain, and the questions that it answers.
//!
//! | key | value |
//! | --- | --- |
//! | `t` | [`Tip`] |
//! | `b` height | [`Header`] |
//! | `x` height index | a transaction, as Bitcoin encodes it |
//! | `o` outpoint | [`Output`], spent or not |
//! | `a` key !amount outpoint | [`Coin`], while unspent |
//! | `c` key outpoint | the same in format 1, until the ledger is opened |
//! | `f` tag height index | nothing; that transaction spends the funding with that tag |
//! | `i` | the key of the next transaction of an earlier release to index so, or nothing once all are |
//! | `g` | all that the faucet has given |
//! | `s` block hash | the [`Cursor`] of an undone block's parent |
//! | `n` index | a transaction promised a place in the next block |
//! | `m` | nothing; it is there while those are being written as a block, in pieces |
//! | `v` `w` `z` | the server's: the format, its last write, and what control has staged |

use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, OutPoint, Transaction, TxOut, Txid, consensus};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyfern_chain::{Anchor, Block, Cursor};
use tallyfern_wire::chain::{Coin, OutputStatus, Spend};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::{Amount, Height, chain, channel, codec};

use crate::{Read, Store, Writes};

/// The most coins listed for one key.
pub const MAX_COINS: usize = 10_000;

pub(super) const TIP_KEY: &[u8] = b"t";
pub(super) const GRANTED_KEY: &[u8] = b"g";
pub(super) const MINING_KEY: &[u8] = b"m";
const COINS_CONVERTED_AT_ONCE: usize = 50_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Tip {
    pub cursor: Cursor,
    /// Goes into block hashes, so that an empty block differs from the one that it replaces.
    pub reorgs: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Header {
    pub hash: BlockHash,
    pub txs: u32,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Output {
    pub out: TxOut,
    pub height: Height,
    pub of_commitment: bool,
    /// The spender's height and place in its block.
    pub spender: Option<(Height, u32)>,
}

pub(super) fn header_key(height: Height) -> Vec<u8> {
    [b"b", &height.to_be_bytes()[..]].concat()
}

pub(super) fn tx_key(height: Height, index: u32) -> Vec<u8> {
    [b"x", &height.to_be_bytes()[..], &index.to_be_bytes()].concat()
}

pub(super) fn output_key(outpoint: OutPoint) -> Vec<u8> {
    [b"o", &outpoint.txid[..], &outpoint.vout.to_be_bytes()].concat()
}

/// Any Taproot output may be somebody's plain coin.
pub(super) fn coin_key(out: &TxOut, outpoint: OutPoint) -> Option<Vec<u8>> {
    let (script, coin) = (&out.script_pubkey, Coin { outpoint, amount: out.value.to_sat() });
    script.is_p2tr().then(|| owned_coin_key(&script.as_bytes()[2..], coin))
}

/// Largest first, as anyone can send dust.
fn owned_coin_key(owner: &[u8], coin: Coin) -> Vec<u8> {
    [b"a", owner, &(!coin.amount).to_be_bytes(), &output_key(coin.outpoint)].concat()
}

/// Moves the coins of format 1 to their place by amount. A crash leaves the rest for the next time.
pub(super) fn convert_coin_index(store: &mut impl Store) {
    let mut from = b"c".to_vec();
    loop {
        let mut writes = Writes::new();
        for (key, value) in store.range(from.clone(), b"d".to_vec()).take(COINS_CONVERTED_AT_ONCE) {
            let Some((owner, coin)) = key.get(1..33).zip(store.intact(codec::decode(&value)))
            else {
                return;
            };
            writes.insert(owned_coin_key(owner, coin), Some(value));
            from = [&key[..], &[0]].concat();
            writes.insert(key, None);
        }
        if writes.is_empty() {
            return;
        }
        store.commit(writes);
    }
}

/// Those of transactions, outputs, coins and funding spends. Connecting their block again writes them the same.
pub(super) fn is_of_contents(key: &[u8]) -> bool {
    matches!(key, [b'x' | b'o' | b'a' | b'f', ..])
}

pub(super) fn undone_key(hash: BlockHash) -> Vec<u8> {
    [b"s", &hash.as_byte_array()[..]].concat()
}

pub(super) fn promised_key(index: usize) -> Vec<u8> {
    [b"n", &(index as u64).to_be_bytes()[..]].concat()
}

/// The confirmed chain, as one store or snapshot shows it.
pub(crate) struct History<'a, R>(pub &'a R);

impl<'a, R: Read> History<'a, R> {
    fn record<T: DeserializeOwned>(&self, key: &[u8]) -> Option<T> {
        self.0.intact(codec::decode(&self.0.get(key)?))
    }

    pub(super) fn decode_tx(&self, bytes: &[u8]) -> Option<Transaction> {
        consensus::deserialize(bytes).map_err(|error| self.0.report_damage(&error)).ok()
    }

    pub(super) fn tip(&self) -> Tip {
        self.record(TIP_KEY).unwrap_or(Tip { cursor: Cursor::genesis(), reorgs: 0 })
    }

    pub fn height(&self) -> Height {
        self.tip().cursor.height
    }

    pub(super) fn granted(&self) -> Amount {
        self.record(GRANTED_KEY).unwrap_or(0)
    }

    pub fn cursor_at(&self, height: Height) -> Option<Cursor> {
        if height == 0 {
            return Some(Cursor::genesis());
        }
        self.record(&header_key(height)).map(|header: Header| Cursor { height, hash: header.hash })
    }

    /// The last block that `cursor`'s branch shares with this one. `None` if it never had that block.
    pub fn fork_point(&self, mut cursor: Cursor) -> Option<Cursor> {
        while self.cursor_at(cursor.height) != Some(cursor) {
            cursor = self.record(&undone_key(cursor.hash))?;
        }
        Some(cursor)
    }

    pub fn holds(&self, Anchor { funding, block }: Anchor) -> bool {
        self.fork_point(block).is_some() || self.status(funding) != OutputStatus::Unknown
    }

    pub fn headers_after(&self, height: Height) -> impl Iterator<Item = Header> + use<'a, R> {
        let store = self.0;
        let range = store.range(header_key(height.saturating_add(1)), b"c".to_vec());
        range.map_while(move |(_, value)| store.intact(codec::decode(&value)))
    }

    pub fn encoded_txs(
        &self,
        height: Height,
        indexes: std::ops::Range<u32>,
    ) -> impl Iterator<Item = Vec<u8>> + use<'a, R> {
        let keys = |indexes: std::ops::Range<u32>| {
            self.0.range(tx_key(height, indexes.start), tx_key(height, indexes.end))
        };
        (!indexes.is_empty()).then(|| keys(indexes)).into_iter().flatten().map(|(_, tx)| tx)
    }

    pub fn block_after(&self, parent: Cursor) -> Option<Block> {
        let height = parent.height.checked_add(1)?;
        let header: Header = self.record(&header_key(height))?;
        let txs = self.encoded_txs(height, 0..header.txs).map(|bytes| self.decode_tx(&bytes));
        Some(Block::after(parent, header.hash, txs.collect::<Option<_>>()?))
    }

    pub(super) fn promised(&self) -> Vec<Transaction> {
        let range = self.0.range(promised_key(0), b"o".to_vec());
        range.map_while(|(_, bytes)| self.decode_tx(&bytes)).collect()
    }

    pub(super) fn output(&self, outpoint: OutPoint) -> Option<Output> {
        self.record(&output_key(outpoint))
    }

    /// Every transaction has an output 0, and spent outputs are kept.
    pub fn height_of(&self, txid: Txid) -> Option<Height> {
        self.output(OutPoint::new(txid, 0)).map(|output| output.height)
    }

    pub fn status(&self, outpoint: OutPoint) -> OutputStatus {
        let Some(Output { out, height, spender, .. }) = self.output(outpoint) else {
            return OutputStatus::Unknown;
        };
        let Some((height, index)) = spender else {
            return OutputStatus::Unspent { height, amount: out.value.to_sat() };
        };
        let bytes = self.0.get(&tx_key(height, index)).unwrap_or_default();
        let spend = self.decode_tx(&bytes).map(|tx| Spend::new(height, tx));
        spend.map_or(OutputStatus::Unknown, OutputStatus::Spent)
    }

    pub fn unspent(&self, coins: &[channel::Coin]) -> Vec<channel::Coin> {
        let is_there = |coin: &channel::Coin| {
            self.output(coin.outpoint).is_some_and(|Output { out, spender, .. }| {
                spender.is_none()
                    && out.value.to_sat() == coin.amount
                    && Some(out.script_pubkey) == chain::coin_script(&coin.key)
            })
        };
        coins.iter().copied().filter(is_there).collect()
    }

    pub fn coins(&self, key: &VerifyKey) -> Vec<Coin> {
        let bound = |mark: &[u8]| [b"a", &key.0[..], mark].concat();
        let largest = self.0.range(bound(&[]), bound(&[0xff; 9])).take(MAX_COINS);
        let mut coins: Vec<Coin> =
            largest.map_while(|(_, value)| self.0.intact(codec::decode(&value))).collect();
        coins.sort_unstable_by_key(|coin| coin.outpoint);
        coins
    }
}
