//! Kills, restarts and lost disks.

use tallyfern_wire::envelope::Finding::{Denied, Good, Spent};
use tallyfern_wire::envelope::Record;

use crate::support::phone::junk;
use crate::support::sockets::until;
use crate::{expect_penalty, site};

#[tokio::test]
async fn every_acknowledged_record_survives_kills_in_mid_stream() {
    let site = site(1).await;
    let uploader = site.open_channels(1).await[0].uploader(0);
    let mut acknowledged = Vec::new();
    for round in 0..3 {
        let mut tower = site.start(0);
        let mut link = site.connect(0).await;
        let states = round * 3000..(round + 1) * 3000;
        link.send(
            &Vec::from_iter(states.map(|it| uploader.upload(&[junk(it as u64)]))),
            round * 3000,
        );
        while let Some(answers) = link.receive().await {
            let good = answers.iter().filter(|answer| answer.attestation.finding == Good);
            acknowledged.extend(good.map(|answer| answer.request.session));
            tower.kill().await.unwrap();
        }
    }
    let _tower = site.start(0);
    // Only a record that is still there can stand in another's way.
    let rival = |&state: &u64| uploader.upload(&[Record { bytes: vec![0; 96], ..junk(state) }]);
    let findings =
        site.connect(0).await.exchange(&Vec::from_iter(acknowledged.iter().map(rival))).await;
    assert!(!findings.is_empty() && findings.iter().all(|&finding| finding == Denied));
}

#[tokio::test]
async fn a_breach_is_punished_by_a_tower_that_was_dead_at_the_time() {
    let site = site(1).await;
    let channel = &site.open_channels(1).await[0];
    let mut tower = site.start(0);
    site.connect(0).await.upload(&[channel.uploader(0).upload(&[channel.penalty(1)])]).await;
    tower.kill().await.unwrap();
    site.publish(vec![channel.commitment(1)]).await;
    site.control.mine(140).await.unwrap();
    let _tower = site.start(0);
    expect_penalty(&site, channel).await;
}

#[tokio::test]
async fn a_new_tower_fills_from_its_mate_and_then_punishes_alone() {
    let site = site(2).await;
    let channel = &site.open_channels(1).await[0];
    tallyfern_tower::prefill(&site.data_dir(0), 30_000, 1).unwrap();
    let mut mate = site.start(0);
    site.connect(0).await.upload(&[channel.uploader(0).upload(&[channel.penalty(0)])]).await;
    let _tower = site.start(1);
    until("it has every record", async || site.stats(1).records == 30_001).await;
    mate.kill().await.unwrap();
    site.publish(vec![channel.commitment(0)]).await;
    expect_penalty(&site, channel).await;
}

#[tokio::test]
async fn an_empty_tower_skips_the_old_blocks_and_still_knows_what_they_spend() {
    let site = site(1).await;
    let [open, closed] = &site.open_channels(2).await[..] else { unreachable!("it asked for two") };
    site.publish(vec![closed.commitment(0)]).await;
    site.control.mine(10_000).await.unwrap();
    let _tower = site.start(0);
    let claims = [open, closed].map(|it| it.uploader(0).upload(&[it.claim(1, 20_000)]));
    assert_eq!(site.connect(0).await.exchange(&claims).await, [Good, Spent]);
    until("it says where it began", async || site.stats(0).start_height > 7000).await;
    site.connect(0).await.upload(&[open.uploader(0).upload(&[open.penalty(0)])]).await;
    site.publish(vec![open.commitment(0)]).await;
    expect_penalty(&site, open).await;
}
