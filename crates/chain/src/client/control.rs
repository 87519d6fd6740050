//! Staging what miners and strangers do, for labs and demos.

use std::time::Duration;

use bitcoin::Transaction;
use futures_util::future::select_ok;
use serde::de::DeserializeOwned;
use tallyfern_net::names::Route;
use tallyfern_wire::codec;

use super::{ChainError, answer_before, ask, connect_by};
use crate::protocol::{CONTROL, ControlRequest};
use crate::{Cursor, Rejection};

const CONTROL_TIMEOUT: Duration = Duration::from_secs(300);

/// A client of the control address. Each call has its own connection and is never repeated, as
/// mining twice is not mining once. An only replica forgets floods and settings at a restart.
#[derive(Clone)]
pub struct ChainControl {
    address: String,
}

impl ChainControl {
    /// `address` is `host:port`, or those of the chain's replicas, joined by commas.
    pub fn new(address: impl Into<String>) -> Self {
        Self { address: address.into() }
    }

    /// Mines up to a million blocks now, paused or not, and returns the tip.
    pub async fn mine(&self, blocks: u32) -> Result<Cursor, ChainError> {
        self.call(ControlRequest::Mine { blocks }).await
    }

    /// Puts every valid one of `txs` (parents first) in the same next block, outside its cap.
    pub async fn force(
        &self,
        txs: Vec<Transaction>,
    ) -> Result<Vec<Result<(), Rejection>>, ChainError> {
        self.call(ControlRequest::Force(txs)).await
    }

    /// See `Ledger::flood`.
    pub async fn flood(&self, txs: u32, blocks: u32, fee_multiple: f64) -> Result<(), ChainError> {
        self.call(ControlRequest::Flood { txs, blocks, fee_multiple }).await
    }

    /// Withdraws what is left of them.
    pub async fn end_floods(&self) -> Result<(), ChainError> {
        self.call(ControlRequest::EndFloods).await
    }

    /// See `Ledger::reorg`.
    pub async fn reorg(&self, depth: u32) -> Result<Cursor, ChainError> {
        self.call(ControlRequest::Reorg { depth }).await
    }

    /// The next timed block comes `block_ms` from now; `None` pauses.
    pub async fn set_block_ms(&self, block_ms: Option<u64>) -> Result<(), ChainError> {
        self.call(ControlRequest::SetBlockMs(block_ms)).await
    }

    /// `u32::MAX` lifts the cap.
    pub async fn set_block_txs(&self, block_txs: u32) -> Result<(), ChainError> {
        self.call(ControlRequest::SetBlockTxs(block_txs)).await
    }

    /// See `Ledger::forget_replaced`.
    pub async fn forget_replaced(&self) -> Result<(), ChainError> {
        self.call(ControlRequest::ForgetReplaced).await
    }

    /// Transactions that wait for a block, the faucet's and forced ones included.
    pub async fn mempool_len(&self) -> Result<usize, ChainError> {
        self.call(ControlRequest::MempoolLen).await
    }

    async fn call<T: DeserializeOwned>(&self, request: ControlRequest) -> Result<T, ChainError> {
        let frame = codec::encode(&request);
        // Only the leader greets.
        let dial = |address| Box::pin(connect_by(address, Route::Wired, &CONTROL));
        let dials = select_ok(self.address.split(',').map(dial));
        let attempt = async {
            let mut link = dials.await?.0;
            ask(&mut link, &frame).await
        };
        answer_before(tokio::time::sleep(CONTROL_TIMEOUT), &self.address, attempt).await
    }
}
