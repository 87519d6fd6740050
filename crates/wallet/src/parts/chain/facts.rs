//! What one answer of the chain says.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use tallyfern_wire::chain::{Coin, OutputStatus, Spend, USUAL_FEE_RATE};
use tallyfern_wire::deadlines::is_final;
use tallyfern_wire::{Amount, Height};

pub(crate) struct Facts {
    pub tip: Height,
    pub fee_rate: Amount,
    pub spends: BTreeMap<OutPoint, Spend>,
    pub(super) statuses: BTreeMap<OutPoint, OutputStatus>,
}

impl Facts {
    /// `None` if it was not asked.
    pub fn status(&self, outpoint: &OutPoint) -> Option<&OutputStatus> {
        self.statuses.get(outpoint)
    }

    pub fn final_spend(&self, outpoint: &OutPoint) -> Option<&Spend> {
        self.spends.get(outpoint).filter(|spend| is_final(spend.height, self.tip))
    }

    /// Whether the usual fee got into the last block.
    pub fn has_room(&self) -> bool {
        self.fee_rate <= USUAL_FEE_RATE
    }

    pub fn is_unspent(&self, coin: &Coin) -> bool {
        let status = self.status(&coin.outpoint);
        matches!(status, Some(OutputStatus::Unspent { amount, .. }) if *amount == coin.amount)
    }
}
