//! The cluster on this machine that `up` and `demo` run.

use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use tallyfern_chain::ChainError;
use tallyfern_deploy::Stage;
use tallyfern_lab::cluster::{Cluster, Shape};
use tallyfern_wire::{Amount, Height, RelayId};

use crate::terminal::warn;

/// Opening a channel ties up one of its relay's coins for a block.
const HOSTING_COINS: usize = 256;
/// The room to receive that one of those coins can give a channel.
const HOSTING_ROOM: Amount = 10_000_000;
const POLL_PAUSE: Duration = Duration::from_millis(50);

pub async fn create(dir: &Path, shape: Shape) -> anyhow::Result<Cluster> {
    Cluster::create(dir, shape, &this_program()?).await
}

pub fn open(dir: &Path) -> anyhow::Result<Cluster> {
    Cluster::open(dir, &this_program()?)
}

pub fn this_program() -> anyhow::Result<std::path::PathBuf> {
    std::env::current_exe().context("cannot find this program's own file")
}

/// Returns once phones can open channels, and pay across relays. Safe to repeat.
pub async fn fund(cluster: &Cluster) -> anyhow::Result<()> {
    // Own funds come first: a trunk that a relay opened with hosting coins is too small to be
    // recognized, and would be waited for in vain. Only a cluster that has been ready is changed.
    if !cluster.was_changed() {
        cluster.fund().await?;
    }
    cluster.fund_added().await?;
    let height = cluster.chain().tip().await?.height;
    for relay in cluster.shape().relay_ids().filter(|&it| cluster.stage(it) == Stage::Serving) {
        let missing = missing_coins(cluster, relay).await?;
        match cluster.fund_hosting(&format!("at {height}"), relay, missing, HOSTING_ROOM).await {
            // The faucet is finite, and the relay has its own funds.
            Err(error) if matches!(error.downcast_ref(), Some(ChainError::Refused(_))) => {
                warn(format_args!("warning: {relay} was not topped up: {error:#}"));
            }
            given => given?,
        }
    }
    let granted_by = cluster.chain().tip().await?.height;
    wait_until_above(cluster, granted_by).await.map(drop)
}

/// Gives the chain's height, once it is above `height`.
pub async fn wait_until_above(cluster: &Cluster, height: Height) -> anyhow::Result<Height> {
    loop {
        let tip = cluster.chain().tip().await?.height;
        if tip > height {
            return Ok(tip);
        }
        tokio::time::sleep(POLL_PAUSE).await;
    }
}

async fn missing_coins(cluster: &Cluster, relay: RelayId) -> anyhow::Result<usize> {
    let coins =
        cluster.chain().coins(&cluster.shape().relay_seed(relay).coin_key().public()).await?;
    // Larger coins are for trunks, and smaller ones are change.
    let for_hosting = HOSTING_ROOM..2 * HOSTING_ROOM;
    let left = coins.iter().filter(|coin| for_hosting.contains(&coin.amount)).count();
    Ok(HOSTING_COINS.saturating_sub(left))
}
