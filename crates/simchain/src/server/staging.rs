//! What control has staged. Three replicas store it, so that a failover changes none of it.

use serde::{Deserialize, Serialize};
use tallyfern_chain::Refusal;
use tallyfern_wire::{Height, codec};

use super::config::{check_block_ms, check_block_txs};
use super::records::Records;
use crate::{Read, Store};

const KEY: &[u8] = b"z";

type Ledger = crate::Ledger<Records>;
type Outcome = Result<(), Refusal>;

/// `None` leaves a setting to the config.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Staging {
    block_ms: Option<Option<u64>>,
    block_txs: Option<u32>,
    forgets_replaced: bool,
    floods: Vec<Flood>,
}

#[derive(Serialize, Deserialize)]
struct Flood {
    txs: u32,
    last_block: Height,
    fee_multiple: f64,
}

impl Staging {
    pub fn read(store: &Records) -> Self {
        store.get(KEY).and_then(|bytes| store.intact(codec::decode(&bytes))).unwrap_or_default()
    }

    pub fn write(&self, store: &mut Records) {
        store.commit([(KEY.into(), Some(codec::encode(self)))].into());
    }

    /// Stages again what earlier leaders have stored, and gives the `block_ms` that they were set to.
    pub fn resume(ledger: &mut Ledger) -> Option<Option<u64>> {
        let Self { block_ms, block_txs, forgets_replaced, floods } = Self::read(ledger.store());
        if let Some(block_txs) = block_txs {
            ledger.set_block_txs(block_txs);
        }
        if forgets_replaced {
            ledger.forget_replaced();
        }
        for Flood { txs, last_block, fee_multiple } in floods {
            // One for which there is no room is lost.
            ledger.flood(txs, last_block.saturating_sub(ledger.height()), fee_multiple).ok();
        }
        block_ms
    }

    pub fn set_block_ms(&mut self, block_ms: Option<u64>) -> Outcome {
        block_ms.map_or(Ok(()), check_block_ms).map(|()| self.block_ms = Some(block_ms))
    }

    pub fn set_block_txs(&mut self, ledger: &mut Ledger, block_txs: u32) -> Outcome {
        check_block_txs(block_txs)?;
        self.block_txs = Some(block_txs);
        ledger.set_block_txs(block_txs);
        Ok(())
    }

    pub fn forget_replaced(&mut self, ledger: &mut Ledger) -> Outcome {
        self.forgets_replaced = true;
        ledger.forget_replaced();
        Ok(())
    }

    pub fn flood(
        &mut self,
        ledger: &mut Ledger,
        txs: u32,
        blocks: u32,
        fee_multiple: f64,
    ) -> Outcome {
        ledger.flood(txs, blocks, fee_multiple)?;
        let last_block = ledger.height().saturating_add(blocks);
        self.floods.push(Flood { txs, last_block, fee_multiple });
        self.floods.retain(|flood| flood.txs > 0 && flood.last_block > ledger.height());
        Ok(())
    }

    pub fn end_floods(&mut self, ledger: &mut Ledger) -> Outcome {
        self.floods.clear();
        ledger.end_floods();
        Ok(())
    }
}
