//! The chain and its mempool. No clock, no randomness and no I/O of its own: the same calls give
//! the same blocks.

pub(crate) mod admission;
pub(crate) mod faucet;
mod flood;
mod mempool;
mod mining;
mod promised;
pub(crate) mod records;
mod replaced;
pub(crate) mod rules;
mod selection;
mod shown;
mod spends;
mod update;

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

use bitcoin::{OutPoint, Transaction, Txid};
use tallyfern_chain::median_time;
use tallyfern_chain::{Anchor, Block, ChainEvent, Cursor, Rejection};
use tallyfern_wire::chain::{Coin, OutputStatus, USUAL_FEE_RATE};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::{Amount, Height, Preimage, channel};

pub use admission::MAX_ANCESTORS;
use admission::Route;
pub use flood::MAX_FLOOD_TXS;
pub use mining::MAX_REORG_DEPTH;
use records::History;
pub use records::MAX_COINS;
use rules::Offer;

use crate::{MemoryStore, Store};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Params {
    /// A block's slots.
    pub block_txs: u32,
    /// And as much again for what the mempool has replaced. Once it has refused as much in one
    /// block, a server makes further refusals wait for the next.
    pub max_mempool_bytes: u64,
}

impl Default for Params {
    fn default() -> Self {
        Self { block_txs: 2000, max_mempool_bytes: 300 << 20 }
    }
}

#[derive(Clone)]
pub struct Ledger<S = MemoryStore> {
    store: S,
    params: Params,
    tip: records::Tip,
    mempool: mempool::Mempool,
    replaced: replaced::Replaced,
    /// Valid offers that lost only to others since the last block. They compete for the next.
    refused: replaced::Replaced,
    forgets_replaced: bool,
    /// What it took to get into the last block.
    last_price: Amount,
    /// Of the latest blocks, newest first.
    used_slots: VecDeque<u64>,
    promised: promised::Promised,
    shown: shown::Shown,
    /// All that the faucet has given.
    granted: Amount,
    floods: Vec<flood::Flood>,
}

impl Ledger {
    /// A chain in memory, at height 0.
    pub fn new(params: Params) -> Self {
        Self::open(MemoryStore::default(), params)
    }
}

impl Default for Ledger {
    fn default() -> Self {
        Self::new(Params::default())
    }
}

impl<S: Store> Ledger<S> {
    /// Carries on from `store`, with an empty mempool. It reads no history.
    pub fn open(mut store: S, params: Params) -> Self {
        records::convert_coin_index(&mut store);
        let mut promised = promised::Promised::default();
        History(&store).promised().into_iter().for_each(|tx| promised.push(Offer::new(tx)));
        promised.stored = promised.offers.len();
        let (tip, granted) = (History(&store).tip(), History(&store).granted());
        let (mempool, replaced, refused, forgets_replaced, floods) = Default::default();
        let mut ledger = Self {
            store,
            params,
            tip,
            mempool,
            replaced,
            refused,
            forgets_replaced,
            last_price: USUAL_FEE_RATE,
            used_slots: VecDeque::new(),
            promised,
            shown: shown::Shown::default(),
            granted,
            floods,
        };
        if ledger.store.get(records::MINING_KEY).is_some() {
            ledger.mine(1);
        }
        ledger
    }

    /// What would survive a crash.
    pub fn store(&self) -> &S {
        &self.store
    }

    pub(crate) fn store_mut(&mut self) -> &mut S {
        &mut self.store
    }

    pub fn set_block_txs(&mut self, block_txs: u32) {
        self.params.block_txs = block_txs;
    }

    /// From now on what is replaced or refused is gone, as at a Bitcoin node.
    pub fn forget_replaced(&mut self) {
        self.forgets_replaced = true;
    }

    /// Offers one transaction to the mempool. One that is already there, or in the chain, is Ok.
    pub fn submit(&mut self, tx: Transaction) -> Result<(), Rejection> {
        self.submit_package(vec![tx])
    }

    /// Offers transactions, parents first, that get in together or not at all. A child may pay
    /// for its parents.
    pub fn submit_package(&mut self, package: Vec<Transaction>) -> Result<(), Rejection> {
        self.offer(package, Route::Mempool)
    }

    /// Puts a valid transaction in the next block, outside its cap, whatever fee it pays.
    pub fn force(&mut self, tx: Transaction) -> Result<(), Rejection> {
        self.offer(vec![tx], Route::Forced)
    }

    fn offer(&mut self, package: Vec<Transaction>, route: Route) -> Result<(), Rejection> {
        let screened = self.screen(vec![admission::package(package, route)], route);
        let verify = |package: Result<admission::Screened, _>| package?.verify(|_, check| check());
        let verified = screened.into_iter().map(verify).collect();
        self.admit(verified, route).into_iter().collect()
    }

    pub fn tip(&self) -> Cursor {
        self.tip.cursor
    }

    pub fn height(&self) -> Height {
        self.tip.cursor.height
    }

    /// A lock time in seconds has passed when it is below this.
    pub fn median_time(&self) -> u32 {
        median_time(self.height())
    }

    /// Blocks count from 1.
    pub fn block(&self, height: Height) -> Option<Block> {
        self.history().block_after(self.history().cursor_at(height.checked_sub(1)?)?)
    }

    pub fn holds(&self, anchor: Anchor) -> bool {
        self.history().holds(anchor)
    }

    /// What a follower at `cursor` would hear: a rewind if need be, each block, then `AtTip`.
    /// If this chain never had that block, it is only `Lost`.
    pub fn events_after(&self, cursor: Cursor) -> impl Iterator<Item = ChainEvent> {
        let history = self.history();
        let to = history.fork_point(cursor);
        let first = to.and_then(|to| history.block_after(to));
        let blocks = std::iter::successors(first, move |block| history.block_after(block.cursor()));
        let rewound = to.filter(|&to| to != cursor).map(|to| ChainEvent::Rewound { to });
        let connected = blocks.map(|block| ChainEvent::Connected(Arc::new(block)));
        let last = to.map_or(ChainEvent::Lost, |_| ChainEvent::AtTip { height: self.height() });
        rewound.into_iter().chain(connected).chain([last])
    }

    pub fn output(&self, outpoint: OutPoint) -> OutputStatus {
        self.history().status(outpoint)
    }

    /// The key's confirmed, unspent plain coins: the [`MAX_COINS`] largest.
    pub fn coins(&self, key: &VerifyKey) -> Vec<Coin> {
        self.history().coins(key)
    }

    /// Those that are confirmed and unspent, with that amount and key.
    pub fn unspent(&self, coins: &[channel::Coin]) -> Vec<channel::Coin> {
        self.history().unspent(coins)
    }

    /// The height at which a transaction confirmed.
    pub fn height_of(&self, txid: Txid) -> Option<Height> {
        self.history().height_of(txid)
    }

    /// The rate, for each virtual byte, that would have got into the last block. What only waits
    /// does not count, as its sender can withdraw it unpaid.
    pub fn fee_rate(&self) -> Amount {
        self.last_price
    }

    /// The secrets with which the mempool's transactions have tried to take these outputs of commitments.
    pub fn shown(&self, outpoints: &[OutPoint]) -> Vec<(OutPoint, Preimage)> {
        // One that still waits may be older than its commitment's block, or be back from an undone one.
        let spenders: BTreeSet<_> =
            outpoints.iter().filter_map(|&it| self.mempool.spender(it)).collect();
        let inputs = spenders.into_iter().flat_map(|it| &self.mempool.entry(it).offer.tx.input);
        let waiting: HashMap<_, _> =
            inputs.filter_map(|it| Some((it.previous_output, shown::secret_of(it)?))).collect();
        let secret = |it| self.shown.get(it).or_else(|| waiting.get(&it).copied());
        outpoints.iter().filter_map(|&it| Some((it, secret(it)?))).collect()
    }

    /// Counts those promised a place in the next block too.
    pub fn mempool_len(&self) -> usize {
        self.mempool.len() + self.promised.offers.len()
    }

    pub fn in_mempool(&self, txid: Txid) -> bool {
        self.unconfirmed(txid).is_some()
    }

    fn unconfirmed(&self, txid: Txid) -> Option<&Offer> {
        let waiting = self.mempool.arrival(txid).map(|arrival| &self.mempool.entry(arrival).offer);
        waiting.or_else(|| self.promised.get(txid))
    }

    fn history(&self) -> History<'_, S> {
        History(&self.store)
    }
}
