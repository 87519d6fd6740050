//! Room that strangers cannot take.

use std::num::NonZeroU32;

use tallyfern_wire::envelope::{Finding, Record};
use tallyfern_wire::tower::{Grant, ToTower};
use tallyfern_wire::{Tag, codec};

use crate::site;
use crate::support::phone::{Uploader, junk};

#[tokio::test]
async fn a_channel_with_a_grant_uploads_directly_after_strangers_have_used_the_day_up() {
    let mut site = site(1).await;
    site.configs[0].max_relay_mib = NonZeroU32::new(2);
    let [granted, other] = [1, 2].map(|it| Uploader::new(Tag([it; 16]), it.into(), 0, 0));
    let _tower = site.start(0);
    let (mut relay, mut direct) = (site.connect(0).await, site.connect_as(99, 0).await);
    let grant = Grant { tag: granted.ticket.tag, diary: None, is_renewal: false };
    relay.send_frames([codec::encode(&ToTower::Grant(grant))]);
    assert_eq!(relay.receive().await, Some(Vec::new()));
    for state in 0..10 {
        direct
            .exchange(&[other.upload(&[Record { bytes: vec![1; 150_000], ..junk(state) }])])
            .await;
    }
    assert_eq!(direct.exchange(&[other.upload(&[junk(10)])]).await, [Finding::Full]);
    direct.upload(&[granted.upload(&[junk(0)])]).await;
}
