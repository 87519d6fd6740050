//! What a run took of the chain, and of the relays' money.

use std::collections::{HashMap, HashSet};

use bitcoin::{ScriptBuf, Transaction, Txid};
use serde::Serialize;
use tallyfern_chain::Block;
use tallyfern_wire::chain::{coin_script, funding_leaf, is_commitment, is_exit};
use tallyfern_wire::{Amount, Height};

use crate::cluster::Shape;
use crate::script::World;

/// From the end of the set-up to the end of the drain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ChainUse {
    /// The most that all channels and trunks held at once, less the phones' own money.
    pub relay_capital: Amount,
    pub chain_txs: u64,
    /// Channels and trunks made from coins alone.
    pub openings: u64,
    pub splices: u64,
    /// Retired trunks among them.
    pub friendly_closes: u64,
}

pub struct Meter {
    base: Height,
    phones_money: Amount,
    relays: HashSet<ScriptBuf>,
    /// A channel is output 0 of its funding.
    open: HashMap<Txid, Amount>,
    in_channels: Amount,
    pub used: ChainUse,
}

impl Meter {
    pub fn new(world: &World, base: Height) -> Self {
        let shape = Shape::from(world);
        let script = |relay| coin_script(&shape.relay_seed(relay).coin_key().public());
        let relays = shape.relay_ids().filter_map(script).collect();
        let phones_money = world.phone_balance.saturating_mul(world.phones.into());
        let (open, in_channels, used) = Default::default();
        Self { base, phones_money, relays, open, in_channels, used }
    }

    pub fn read(&mut self, block: &Block) {
        for tx in &block.txs {
            self.read_tx(tx, u64::from(block.height > self.base));
        }
        let capital = self.in_channels.saturating_sub(self.phones_money);
        self.used.relay_capital = self.used.relay_capital.max(capital);
    }

    fn read_tx(&mut self, tx: &Transaction, count: u64) -> Option<()> {
        let (input, output) = (tx.input.first()?, tx.output.first()?);
        // The faucet and a flood's strangers sign nothing.
        tx.input.iter().flat_map(|input| &input.witness).find(|item| item.len() >= 32)?;
        self.used.chain_txs += count;
        if let Some(leaf) = funding_leaf(input) {
            self.in_channels -= self.open.remove(&input.previous_output.txid).unwrap_or(0);
            if is_commitment(tx) || is_exit(tx) {
                return None;
            } else if output.script_pubkey.as_bytes().ends_with(&leaf.as_bytes()[1..33]) {
                self.used.friendly_closes += count;
                return None;
            }
            self.used.splices += count;
        } else {
            let spends_coins = tx.input.iter().all(|input| input.witness.len() == 1);
            (spends_coins && !self.relays.contains(&output.script_pubkey)).then_some(())?;
            self.used.openings += count;
        }
        self.in_channels += output.value.to_sat();
        self.open.insert(tx.compute_txid(), output.value.to_sat());
        Some(())
    }
}
