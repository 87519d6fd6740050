//! Claim records that take two towers to open, between real processes (R15).

use std::num::NonZero;

use tallyfern_wire::Height;
use tallyfern_wire::envelope::{Finding, Record};

use crate::site;
use crate::support::gated::{gate, gated};
use crate::support::phone::{CLAIMED, Channel, junk, junk_claim};
use crate::support::sockets::{Site, until};

async fn expect_claims(site: &Site, channels: &[Channel]) {
    let are_offered = async || site.control.mempool_len().await.unwrap() as usize >= channels.len();
    until("the claims are offered", are_offered).await;
    site.control.mine(1).await.unwrap();
    for channel in channels {
        let coins = site.chain.coins(&channel.phone_key()).await.unwrap();
        assert_eq!(coins.iter().map(|coin| coin.amount).sum::<u64>(), CLAIMED);
    }
}

#[tokio::test]
async fn a_key_outlasts_a_kill_and_reaches_a_tower_that_refills() {
    let site = site(3).await;
    let channels = site.open_channels(1).await;
    let mut first = site.start(0);
    site.connect(0).await.upload(&[channels[0].uploader(0).upload(&[gated(&channels[0])])]).await;
    first.kill().await.unwrap();
    let [mut first, mut second] = [0, 1].map(|tower| site.start(tower));
    until("the mate has the record", async || site.stats(1).records == 1).await;
    first.kill().await.unwrap();
    let _third = site.start(2);
    until("the third has a copy", async || site.stats(2).records == 1).await;
    second.kill().await.unwrap();
    site.publish(vec![channels[0].commitment(1)]).await;
    expect_claims(&site, &channels).await;
}

/// One tower is down, and the second has no room. The first has 12 MB of junk ahead of the records.
#[tokio::test]
async fn a_full_mate_opens_the_records_of_many_closes_past_a_heap_of_junk() {
    let mut site = site(3).await;
    site.configs[1].max_relay_mib = NonZero::new(1);
    let channels = site.open_channels(500).await;
    let (fillers, victims) = channels.split_at(200);
    let _towers = [0, 1].map(|tower| site.start(tower));
    let large = |it: &Channel| {
        let record = Record { bytes: vec![1; 60_000], ..junk_claim(1, Height::MAX) };
        it.uploader(0).upload(&[gate(it, record, 3..6)])
    };
    let filler = |state| Record { bytes: vec![0; 500], ..junk(state) };
    let filling =
        Vec::from_iter((0..3000).map(|it| fillers[0].uploader(1).upload(&[filler(it + 2)])));
    let mut link = site.connect(1).await;
    until("it is full", async || link.exchange(&filling).await.contains(&Finding::Full)).await;
    let claims = victims.iter().map(|it| it.uploader(0).upload(&[it.penalty(0), gated(it)]));
    site.connect(0).await.upload(&Vec::from_iter(fillers.iter().map(large).chain(claims))).await;
    site.publish(channels.iter().map(|it| it.commitment(1)).collect()).await;
    expect_claims(&site, victims).await;
}

#[tokio::test]
async fn towers_take_a_record_after_its_commitment_has_confirmed() {
    let site = site(3).await;
    let channels = site.open_channels(1).await;
    site.publish(vec![channels[0].commitment(1)]).await;
    let _towers = [0, 2].map(|tower| site.start(tower));
    let upload = channels[0].uploader(2).upload(&[gated(&channels[0])]);
    let mut link = site.connect(2).await;
    let is_taken = async || link.exchange(std::slice::from_ref(&upload)).await == [Finding::Taken];
    until("it takes the record", is_taken).await;
    expect_claims(&site, &channels).await;
}
