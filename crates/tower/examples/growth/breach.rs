//! A mass breach on a chain of 2-second blocks with 2,000 slots.

use std::time::Instant;

use tallyfern_wire::chain::OutputStatus;

use crate::support::phone::Channel;
use crate::support::sockets::{Site, until};

const BLOCK_MS: u64 = 2000;

/// One in four has a claim lock.
pub fn stolen_state(channel: &Channel) -> u64 {
    channel.number.is_multiple_of(4).into()
}

pub async fn run(site: &Site, victims: &[Channel]) {
    let vaults: Vec<_> = victims.iter().map(|it| it.vault(stolen_state(it))).collect();
    site.publish(victims.iter().map(|it| it.commitment(stolen_state(it))).collect()).await;
    let (published, height) = (Instant::now(), site.chain.tip().await.unwrap().height);
    site.control.set_block_ms(Some(BLOCK_MS)).await.unwrap();

    // The mempool fills far faster than blocks drain it, so its peak marks the last first offer.
    let (mut first, mut peak) = (None, (0, published.elapsed()));
    until("every penalty has been offered", async || {
        let waiting = site.control.mempool_len().await.unwrap();
        first = first.or((waiting > 0).then(|| published.elapsed()));
        if waiting > peak.0 {
            peak = (waiting, published.elapsed());
        }
        waiting == 0 && (first.is_some() || victims.is_empty())
    })
    .await;
    let mut last = height;
    until("every penalty has confirmed", async || {
        site.chain.outputs(&vaults).await.unwrap().iter().all(|status| match status {
            OutputStatus::Spent(spend) => {
                last = last.max(spend.height);
                true
            }
            _ => false,
        })
    })
    .await;
    let (count, first, blocks) = (victims.len(), first.unwrap_or_default(), last - height);
    println!(
        "breach: {count} channels; first offer after {first:.2?}, {} waiting after {:.2?}, \
         last confirmed after {blocks} blocks",
        peak.0, peak.1
    );
}
