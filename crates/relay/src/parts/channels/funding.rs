//! A channel before its funding is final: first offered, and then signed.

use bitcoin::{OutPoint, Transaction};
use serde::{Deserialize, Serialize};
use tallyfern_channel::Draft;
use tallyfern_wire::deadlines::{BURIED_BLOCKS, is_final};
use tallyfern_wire::{Height, Tag};

use super::record::Party;
use crate::parts::utxos::UtxoPool;
use crate::timing::UNSIGNED_FUNDING_BLOCKS;

/// All may read it, and only `Channels` can change it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Unconfirmed {
    inputs: Vec<OutPoint>,
    /// Once the guest has signed it too.
    pub tx: Option<Transaction>,
    pub replaces: Option<Tag>,
    /// The record stays, as the other side might still get the funding confirmed.
    pub abandoned: bool,
    pub spent: Option<Spent>,
}

/// The first spend of any of a funding's inputs.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Spent {
    pub height: Height,
    pub by_funding: bool,
}

impl Unconfirmed {
    pub fn new(inputs: Vec<OutPoint>, replaces: Option<Tag>) -> Self {
        Self { inputs, tx: None, replaces, abandoned: false, spent: None }
    }

    pub fn inputs(&self) -> &[OutPoint] {
        &self.inputs
    }

    pub fn is_in_a_block(&self) -> bool {
        self.spent.is_some_and(|spent| spent.by_funding)
    }

    pub fn patience(&self) -> Height {
        if self.tx.is_none() { UNSIGNED_FUNDING_BLOCKS } else { BURIED_BLOCKS }
    }

    pub fn can_confirm(&self, tip: Height) -> bool {
        self.spent.is_none_or(|spent| spent.by_funding || !is_final(spent.height, tip))
    }
}

/// A channel that the relay has answered for and not yet signed. Dropping it costs nothing.
pub(crate) struct Offered {
    pub draft: Draft,
    pub party: Party,
    pub replaces: Option<Tag>,
    /// A phone that has not answered by then loses its session, and the coins are free again.
    pub until_ms: u64,
}

/// Frees its coins.
pub(crate) fn drop_offered(offered: Option<Box<Offered>>, utxos: &mut UtxoPool) {
    offered.inspect(|offered| utxos.release_stake(offered.draft.stake()));
}
