//! Plays a relay that publishes an old state, and watches what the towers do about it.

use anyhow::Context;
use bitcoin::{OutPoint, Transaction};
use tallyfern_chain::{ChainEvent, Cursor};
use tallyfern_lab::cluster::Cluster;
use tallyfern_lab::thief::Loot;
use tallyfern_wire::Height;

use super::cast::{Narrator, Person};
use crate::terminal::money;

/// Returns once the penalty has confirmed. The victim's phone takes no part.
pub async fn stage(
    cluster: &Cluster,
    victim: &Person,
    mut loot: Loot,
    narrator: Narrator,
) -> anyhow::Result<()> {
    let (name, channel, relay) = (victim.name, victim.channel()?, victim.phone.wallet().relay());
    loot.observe(channel);
    victim.guards.keys().for_each(|&state| loot.acknowledge(state));
    let guards = loot.best().and_then(|state| victim.guards.get(&state));
    let guards = guards.context("no tower has acknowledged an old state")?;
    let guards: Vec<_> = guards.iter().map(ToString::to_string).collect();
    narrator.tell(name, format_args!("left sealed records with {}", guards.join(", ")));

    let funding = channel.terms().funding;
    let (_, funding_tx) = first_tx(cluster, |tx| tx.compute_txid() == funding.txid).await?;
    let theft = loot.breach(&cluster.shape().relay_seed(relay), &funding_tx);
    let tx = theft.context("the relay has no old state to publish")?.commitment();
    for offered in cluster.chain().broadcast(vec![vec![tx]]).await? {
        offered.context("the chain refused the old state")?;
    }
    narrator.tell(relay, format_args!("publishes the channel as it was before {name} was paid"));

    let (published, tx) = first_tx(cluster, |tx| spends(tx, funding)).await?;
    let txid = tx.compute_txid();
    narrator.tell("chain", format_args!("block {published}: the old state confirms"));
    // The relay's share is the first output, and only a penalty can spend it within the window.
    let vault = OutPoint::new(txid, 0);
    let (punished, _) = first_tx(cluster, |tx| spends(tx, vault)).await?;
    let (share, window) = (money(tx.output[0].value.to_sat()), channel.terms().penalty_window);
    narrator.tell(
        "chain",
        format_args!(
            "block {punished}: PUNISHED. A tower takes the relay's {share} for {name}, \
             {} blocks before the relay could",
            (published + Height::from(window)).saturating_sub(punished)
        ),
    );
    Ok(())
}

fn spends(tx: &Transaction, output: OutPoint) -> bool {
    tx.input.iter().any(|input| input.previous_output == output)
}

/// Waits for it if need be. The demo's chain is a few dozen blocks long.
async fn first_tx(
    cluster: &Cluster,
    is_it: impl Fn(&Transaction) -> bool,
) -> anyhow::Result<(Height, Transaction)> {
    let mut events = cluster.chain().follow(Some(Cursor::genesis()));
    loop {
        if let ChainEvent::Connected(block) = events.recv().await.context("lost the chain")?
            && let Some(tx) = block.txs.iter().find(|tx| is_it(tx))
        {
            return Ok((block.height, tx.clone()));
        }
    }
}
