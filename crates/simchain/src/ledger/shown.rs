//! The secrets that the mempool's transactions have shown, even those that are gone from it. It
//! stands for a reader of a Bitcoin node's feed of accepted transactions, and changes no block.

use std::collections::{HashMap, VecDeque};

use bitcoin::{OutPoint, Transaction, TxIn};
use tallyfern_wire::{Height, Preimage};

use super::records::Output;

/// To push one out takes as many confirmed outputs, and a paying spend of them all.
const MAX_SHOWN: usize = 1 << 18;

/// The item below a P2WSH script.
pub(super) fn secret_of(input: &TxIn) -> Option<Preimage> {
    input.witness.second_to_last()?.try_into().ok().map(Preimage)
}

#[derive(Clone, Default)]
pub(super) struct Shown {
    secrets: HashMap<OutPoint, Preimage>,
    oldest_first: VecDeque<OutPoint>,
}

impl Shown {
    pub fn get(&self, outpoint: OutPoint) -> Option<Preimage> {
        self.secrets.get(&outpoint).copied()
    }

    /// Only for the P2WSH outputs of confirmed commitments. `spent` has one for each input.
    pub fn note(&mut self, tx: &Transaction, spent: &[Output], tip: Height) {
        for (input, output) in tx.input.iter().zip(spent) {
            if output.of_commitment
                && output.height <= tip
                && output.out.script_pubkey.is_p2wsh()
                && let Some(secret) = secret_of(input)
                && self.secrets.insert(input.previous_output, secret).is_none()
            {
                self.oldest_first.push_back(input.previous_output);
            }
        }
        let excess = self.oldest_first.len().saturating_sub(MAX_SHOWN);
        self.oldest_first.drain(..excess).for_each(|oldest| _ = self.secrets.remove(&oldest));
    }
}
