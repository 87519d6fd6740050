//! Money from the faucet for relays and towers, and the trunks that relays open with it.

use std::collections::{BTreeSet, HashMap};

use anyhow::Context;
use bitcoin::{OutPoint, ScriptBuf, Transaction};
use tallyfern_chain::{ChainEvent, Coin, Cursor, MAX_FAUCET_OUTPUTS};
use tallyfern_channel::tx::host_cost;
use tallyfern_deploy::PLENTY_FOR_A_PEER;
use tallyfern_wire::chain::coin_script;
use tallyfern_wire::channel::ChannelKind;
use tallyfern_wire::crypto::{VerifyKey, digest};
use tallyfern_wire::{Amount, RelayId};

use super::{Cluster, Shape};
use crate::script::Node;

/// A trunk's funding is buried this deep before both relays surely use it.
const TRUNK_DEPTH_BLOCKS: u32 = 3;
/// Relays with limited funds that open no trunk for this long cannot afford another.
const TRUNK_PATIENCE_BLOCKS: u32 = 60;

impl Cluster {
    /// Gives relays and towers their own money, once in the chain's life, and waits until each two
    /// relays have a trunk, if they can afford it. That takes about seven blocks.
    pub async fn fund(&self) -> anyhow::Result<()> {
        let shape = self.shape();
        let relays = shape.relay_ids().map(|relay| Node::Replica(relay, 0));
        let owners = relays.chain(shape.tower_ids().map(Node::Tower));
        let grants: Vec<_> = owners.flat_map(|node| self.plan.first_coins(node)).collect();
        self.grant("own funds", &grants).await?;
        self.wait_for_trunks().await
    }

    /// Gives a relay one coin for each of `channels` channels with `room` to receive. The same
    /// `purpose` and numbers give the same coins, once.
    pub async fn fund_hosting(
        &self,
        purpose: &str,
        relay: RelayId,
        channels: usize,
        room: Amount,
    ) -> anyhow::Result<()> {
        let key = self.shape().relay_seed(relay).coin_key().public();
        let grants = vec![(key, host_cost(ChannelKind::Phone, room, 2)); channels];
        self.grant(&format!("hosting {purpose} {relay}"), &grants).await.map(drop)
    }

    /// Any number of coins from the faucet, in order. The same `purpose` and grants give the same
    /// coins, once.
    pub async fn grant(
        &self,
        purpose: &str,
        grants: &[(VerifyKey, Amount)],
    ) -> anyhow::Result<Vec<Coin>> {
        let mut coins = Vec::with_capacity(grants.len());
        for (part, grants) in (0u64..).zip(grants.chunks(MAX_FAUCET_OUTPUTS)) {
            let id = digest("lab faucet", &[&part.to_le_bytes(), purpose.as_bytes()]);
            let granted =
                self.chain().faucet_signed(&self.shape().faucet_key(), id, grants.to_vec()).await;
            coins.extend(granted.context("the faucet gave nothing")?);
        }
        Ok(coins)
    }

    async fn wait_for_trunks(&self) -> anyhow::Result<()> {
        let relays = usize::from(self.shape().relays);
        let (mut finder, mut linked) = (TrunkFinder::new(self.shape()), BTreeSet::new());
        let (mut ready_at, mut height) = (self.chain().tip().await?.height, 0);
        let is_poor = self.shape().relay_funds.is_some();
        let mut blocks = self.chain().follow(Some(Cursor::genesis()));
        while linked.len() < relays * (relays - 1) / 2 || height < ready_at {
            if let ChainEvent::Connected(block) = blocks.recv().await.context("lost the chain")? {
                height = block.height;
                for trunk in block.txs.iter().filter_map(|tx| finder.read(tx)) {
                    if linked.insert(trunk.relays) {
                        ready_at = ready_at.max(height + TRUNK_DEPTH_BLOCKS);
                    }
                }
                if is_poor && height > ready_at + TRUNK_PATIENCE_BLOCKS {
                    break;
                }
            }
        }
        Ok(())
    }
}

pub struct Trunk {
    pub funding: OutPoint,
    /// The lower number first.
    pub relays: (RelayId, RelayId),
}

/// Knows a trunk's funding from outside: it spends the coins of two relays.
pub struct TrunkFinder {
    owners: HashMap<ScriptBuf, RelayId>,
    /// Spent ones stay, as a reorg can bring their spends again.
    coins: HashMap<OutPoint, RelayId>,
    /// A smaller coin was granted to host a phone. There can be millions of those.
    least_coin: Amount,
}

impl TrunkFinder {
    pub fn new(shape: &Shape) -> Self {
        let script = |relay| coin_script(&shape.relay_seed(relay).coin_key().public());
        let owners = shape.relay_ids().filter_map(|relay| Some((script(relay)?, relay))).collect();
        let least_coin = shape.relay_funds.map_or(PLENTY_FOR_A_PEER / 4096, |_| 0);
        Self { owners, coins: HashMap::new(), least_coin }
    }

    /// Takes every transaction of the chain, in order.
    pub fn read(&mut self, tx: &Transaction) -> Option<Trunk> {
        let mut txid = None;
        let mut outpoint =
            |vout| OutPoint::new(*txid.get_or_insert_with(|| tx.compute_txid()), vout);
        for (output, vout) in tx.output.iter().zip(0..) {
            if output.value.to_sat() >= self.least_coin
                && let Some(&relay) = self.owners.get(&output.script_pubkey)
            {
                self.coins.insert(outpoint(vout), relay);
            }
        }
        let payers = || tx.input.iter().filter_map(|input| self.coins.get(&input.previous_output));
        let relays = (*payers().min()?, *payers().max()?);
        (relays.0 != relays.1).then(|| Trunk { funding: outpoint(0), relays })
    }
}
