//! Two replicas whose third is away, of which one may be on a slow host.

use std::fs;
use std::net::SocketAddr;

use tallyfern_admin::{Endpoint, Role};
use tallyfern_chain::{ChainClient, ChainControl, Cursor};
use tallyfern_net::{Reservations, own_loopback};
use tallyfern_wire::crypto::{DhPublic, Secret};
use tallyfern_wire::directory::{Directory, FeeRate, RelayEntry, RelayStatus, TowerEntry};
use tallyfern_wire::{GroupId, RelayId, TowerId};
use tokio::net::TcpListener;

use crate::replicas::{CLIENT, Three, eventually};
use crate::txs::key;

async fn away_by(three: &Three, index: usize) -> Option<Option<usize>> {
    let status = Endpoint::Local(three.disk(index)).status().await.ok()?;
    let Role::Chain(chain) = status.role else { return None };
    Some(chain.replica?.replica_away)
}

/// Gives the leader, its partner and the third, and the tip once the mark has committed.
async fn pair_up(three: &mut Three) -> ([usize; 3], Cursor) {
    let third = (three.leader().await + 1) % 3;
    three.stop([third]).await;
    eventually(async || away_by(three, (third + 1) % 3).await.flatten()).await;
    let (tip, leader) = (three.mine_to(2).await, three.leader().await);
    ([leader, 3 - leader - third, third], tip)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pairs_leader_answers_while_its_partner_is_silent_but_announces_no_block() {
    let mut three = Three::running().await;
    let ([leader, partner, third], tip) = pair_up(&mut three).await;
    three.cuts.send_replace(vec![[leader, partner], [leader, third]]);
    // The other two are a majority, and still elect nobody.
    three.start([third]).await;
    let control = ChainControl::new(three.configs[leader].control.clone().unwrap());
    let lone_block = tokio::spawn(async move { control.mine(1).await });
    let client = ChainClient::new(&three.configs[leader].listen);
    for _ in 0..100 {
        assert_eq!(client.tip().await.unwrap(), tip);
        let look = client.look(Vec::new(), &[bitcoin::OutPoint::null()], &[key(1).public()]).await;
        assert_eq!(look.unwrap().tip, tip);
    }
    assert!(!lone_block.is_finished());
    three.cuts.send_replace(Vec::new());
    let later = three.mine_to(4).await;
    three.assert_all_end_at(later).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn once_the_third_is_back_a_leader_that_is_cut_off_gives_no_tip() {
    let mut three = Three::running().await;
    let ([.., third], _) = pair_up(&mut three).await;
    three.start([third]).await;
    three.wait_until_all_have(three.mine_to(3).await).await;
    let leader = three.leader().await;
    three.cuts.send_replace((0..=CLIENT).map(|other| [leader, other]).collect());
    let beside_it = ChainClient::new(&three.configs[leader].listen);
    let stale_tip = tokio::spawn(async move { beside_it.tip().await });
    let tip = three.mine_to(6).await;
    three.cuts.send_replace(Vec::new());
    assert!(!stale_tip.await.unwrap().is_ok_and(|it| it != tip), "it gives an old tip");
}

fn directory_with_tower_at(address: String) -> String {
    let (key, link_key) = (Secret([1; 32]).identity_key(), DhPublic([9; 32]));
    let relay = RelayEntry {
        id: RelayId(0),
        link_key,
        identity_key: key.public(),
        addresses: Vec::new(),
        fee: FeeRate { base: 0, parts_per_million: 0 },
        status: RelayStatus::Serving,
    };
    let directory = Directory {
        authority: key.public(),
        serial: 0,
        chain: String::new(),
        block_ms: 2000,
        penalty_window: 1800,
        relays: vec![relay],
        towers: vec![TowerEntry { id: TowerId(0), group: GroupId(0), link_key, address }],
        group_changes: Vec::new(),
        margins: Default::default(),
        currency: None,
        features: Default::default(),
        rotations: Default::default(),
        treasury: Default::default(),
        later: Default::default(),
    };
    directory.signed_toml(&key)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pairs_lead_moves_to_the_one_that_reaches_the_towers_hosts() {
    let tower = TcpListener::bind((own_loopback(), 0)).await.unwrap();
    let address = tower.local_addr().unwrap();
    tokio::spawn(async move { while tower.accept().await.is_ok() {} });
    assert_pairs_lead_moves_to_the_one_that_knows(address).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_whose_tower_is_stopped_counts_as_reached() {
    let mut ports = Reservations::default();
    assert_pairs_lead_moves_to_the_one_that_knows(ports.any_on(own_loopback()).unwrap()).await;
}

async fn assert_pairs_lead_moves_to_the_one_that_knows(tower: SocketAddr) {
    let mut three = Three::running().await;
    let file = |three: &Three, index| three.disk(index).with_extension("toml");
    three.stop(0..3).await;
    for index in 0..3 {
        three.configs[index].directory = Some(file(&three, index));
    }
    three.start(0..3).await;
    three.wait_until_all_have(three.mine_to(1).await).await;
    let ([_, partner, _], tip) = pair_up(&mut three).await;
    fs::write(file(&three, partner), directory_with_tower_at(tower.to_string())).unwrap();
    eventually(async || (three.leader().await == partner).then_some(())).await;
    assert_eq!(three.client.tip().await.unwrap(), tip);
}
