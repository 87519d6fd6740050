//! Three replicas, over real sockets and disks.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use tallyfern_admin::Endpoint;
use tallyfern_chain::{ChainClient, ChainControl, ChainEvent, Cursor};
use tallyfern_net::{Reservations, own_loopback};
use tallyfern_simchain::{Config, Replicas, Server, read_blocks};
use tallyfern_wire::crypto::Secret;
use tempfile::TempDir;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::conversion::{write_old_store, write_old_store_of};
use crate::server::{Chain, PATIENCE, config, next};
use crate::txs::*;

/// Stands for a client among the replicas' indexes.
pub const CLIENT: usize = 3;

/// The links between these pairs carry nothing, and stay open.
type Cuts = Vec<[usize; 2]>;

pub struct Three {
    servers: [Option<Server>; 3],
    pub configs: Vec<Config>,
    pub client: ChainClient,
    control: ChainControl,
    pub cuts: watch::Sender<Cuts>,
    _held: (Reservations, TempDir),
}

/// Gives its address.
async fn proxy(target: String, [a, b]: [usize; 2], cuts: &watch::Sender<Cuts>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, cuts) = (listener.local_addr().unwrap(), cuts.subscribe());
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let (far, mut cuts) = (TcpStream::connect(&target).await, cuts.clone());
            let Ok(mut far) = far else { continue };
            tokio::spawn(async move {
                let is_cut = |cuts: &Cuts| cuts.contains(&[a, b]) || cuts.contains(&[b, a]);
                tokio::select! {
                    biased;
                    _ = cuts.wait_for(is_cut) => {}
                    _ = copy_bidirectional(&mut near, &mut far) => return,
                }
                cuts.wait_for(|cuts| !is_cut(cuts)).await.ok();
            });
        }
    });
    address.to_string()
}

pub async fn eventually<T>(attempt: impl AsyncFn() -> Option<T>) -> T {
    let attempts = async {
        loop {
            match attempt().await {
                Some(value) => return value,
                None => sleep(Duration::from_millis(20)).await,
            }
        }
    };
    timeout(PATIENCE, attempts).await.expect("it never happens")
}

impl Three {
    pub async fn plan() -> Self {
        let (folder, mut ports, host) =
            (TempDir::new().unwrap(), Reservations::default(), own_loopback());
        let [public, raft, control] =
            [(); 3].map(|()| [(); 3].map(|()| ports.any_on(host).unwrap().to_string()));
        let (cuts, mut configs) = (watch::Sender::default(), Vec::new());
        let seen_by = async |from, mut addresses: [String; 3]| {
            for to in (0..3).filter(|&to| to != from) {
                addresses[to] = proxy(addresses[to].clone(), [from, to], &cuts).await;
            }
            addresses
        };
        for index in 0..3 {
            let addresses = seen_by(index, public.clone()).await;
            let raft_addresses = seen_by(index, raft.clone()).await;
            configs.push(Config {
                listen: public[index].clone(),
                control: Some(control[index].clone()),
                data_dir: folder.path().join(index.to_string()),
                replicas: Some(Replicas {
                    index,
                    addresses: addresses.into(),
                    raft_addresses: raft_addresses.into(),
                    seats: Vec::new(),
                    key: Secret([7; 32]),
                }),
                ..config(&folder)
            });
        }
        let client = ChainClient::new(seen_by(CLIENT, public).await.join(","));
        let control = ChainControl::new(control.join(","));
        Self { servers: Default::default(), configs, client, control, cuts, _held: (ports, folder) }
    }

    pub async fn running() -> Self {
        let mut three = Self::plan().await;
        three.start(0..3).await;
        three.wait_until_all_have(three.mine_to(1).await).await;
        three
    }

    pub async fn start(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            self.servers[index] = Some(Server::start(self.configs[index].clone()).await.unwrap());
        }
    }

    pub async fn stop(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            self.servers[index].take().unwrap().stop().await;
        }
    }

    pub fn disk(&self, index: usize) -> PathBuf {
        self.configs[index].data_dir.clone()
    }

    pub async fn leader(&self) -> usize {
        eventually(async || self.client.leader().await.ok()).await.into()
    }

    /// An election may end a call to mine, before or after its block.
    pub async fn mine_to(&self, height: u32) -> Cursor {
        eventually(async || match self.client.tip().await.ok()? {
            tip if tip.height >= height => Some(tip),
            tip => self.control.mine(height - tip.height).await.ok(),
        })
        .await
    }

    pub async fn wait_until_all_have(&self, tip: Cursor) {
        for endpoint in [0, 1, 2].map(|index| Endpoint::Local(self.disk(index))) {
            let is_there = |it: &tallyfern_admin::Status| it.height() == tip.height;
            eventually(async || endpoint.status().await.ok().filter(is_there)).await;
        }
    }

    pub async fn assert_all_end_at(mut self, tip: Cursor) {
        self.wait_until_all_have(tip).await;
        self.stop(0..3).await;
        for index in 0..3 {
            let last = read_blocks(&self.disk(index)).unwrap().last();
            assert_eq!(last.unwrap().unwrap().cursor(), tip);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_leader_is_killed_in_turn_and_no_block_or_grant_is_undone() {
    let mut three = Three::running().await;
    let (mut events, owner) = (three.client.follow(Some(Cursor::genesis())), key(1).public());
    let mut tip = Cursor::genesis();
    for round in 1..=3 {
        let grant =
            async |it: &Three| it.client.faucet_once([round; 32], vec![(owner, COIN)]).await;
        let (coins, leader) = (grant(&three).await.unwrap(), three.leader().await);
        three.stop([leader]).await;
        tip = three.mine_to(u32::from(round) + 1).await;
        assert_eq!(three.client.coins(&owner).await.unwrap().len(), usize::from(round));
        assert_eq!(grant(&three).await.unwrap(), coins);
        three.start([leader]).await;
        three.wait_until_all_have(tip).await;
    }
    let mut heights = Vec::new();
    while heights.len() < 4 {
        match next(&mut events).await {
            ChainEvent::Connected(block) => heights.push(block.height),
            event => assert!(!matches!(event, ChainEvent::Rewound { .. })),
        }
    }
    assert_eq!(heights, [1, 2, 3, 4]);
    three.assert_all_end_at(tip).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_is_cut_off_gives_no_tip_and_announces_no_block() {
    let three = Three::running().await;
    let leader = three.leader().await;
    let Config { listen, control, .. } = three.configs[leader].clone();
    let (beside_it, its_control) = (ChainClient::new(listen), ChainControl::new(control.unwrap()));
    let before = beside_it.tip().await.unwrap();
    three.cuts.send_replace((0..=CLIENT).map(|other| [leader, other]).collect());
    let mut events = beside_it.follow(Some(before));
    let stale_tip = tokio::spawn(async move { beside_it.tip().await });
    let lone_block = tokio::spawn(async move { its_control.mine(1).await });
    let tip = three.mine_to(6).await;
    lone_block.abort();
    assert!(!matches!(lone_block.await, Ok(Ok(_))), "it mines alone");
    three.cuts.send_replace(Vec::new());
    assert!(!stale_tip.await.unwrap().is_ok_and(|it| it != tip), "it gives an old tip");
    loop {
        match next(&mut events).await {
            ChainEvent::AtTip { height } => break assert_eq!(height, tip.height),
            event => assert!(!matches!(event, ChainEvent::Rewound { .. })),
        }
    }
    three.assert_all_end_at(tip).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_lacks_the_leader_or_its_address_goes_through_a_follower() {
    let three = Three::running().await;
    let tip = three.client.tip().await.unwrap();
    for blocked in 0..3 {
        three.cuts.send_replace(vec![[CLIENT, blocked], [CLIENT, (blocked + 1) % 3]]);
        assert_eq!(three.client.tip().await.unwrap(), tip);
        let phone = ChainClient::on_phone(&three.configs[blocked].listen);
        assert_eq!(
            phone.look(Vec::new(), &[], &[key(1).public(); 300]).await.unwrap().tip.height,
            1
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn followers_serve_though_only_their_raft_links_reach_the_leader() {
    let mut three = Three::plan().await;
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    for config in &mut three.configs {
        config.replicas.as_mut().unwrap().addresses.fill(silent.local_addr().unwrap().to_string());
    }
    three.start(0..3).await;
    let tip = three.mine_to(1).await;
    for config in &three.configs {
        let client = ChainClient::new(&config.listen);
        assert_eq!(eventually(async || client.tip().await.ok()).await, tip);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_a_cap_and_a_reorg_outlast_their_leader() {
    let mut three = Three::running().await;
    three.control.set_block_txs(5).await.unwrap();
    three.control.flood(20, 1000, 50.0).await.unwrap();
    let (mined, dear) = (three.mine_to(2).await, three.client.fee_rate().await.unwrap());
    let replaced = three.control.reorg(1).await.unwrap();
    three.stop([three.leader().await]).await;
    assert!(replaced != mined && three.client.tip().await.unwrap() == replaced);
    three.mine_to(3).await;
    assert_eq!(three.client.fee_rate().await.unwrap(), dear);
    three.control.end_floods().await.unwrap();
    three.mine_to(4).await;
    assert!(three.client.fee_rate().await.unwrap() < dear);
}

/// The last blocks are on two disks, and the leader's loses them while all three are down.
#[tokio::test(flavor = "multi_thread")]
async fn no_block_is_lost_with_a_disk_that_is_empty_old_damaged_or_without_its_last_writes() {
    for harm in ["empty", "old", "damaged", "blank end"] {
        let mut three = Three::running().await;
        three.stop(0..3).await;
        let copy = |disk: PathBuf| disk.with_extension("old");
        for disk in [0, 1, 2].map(|index| three.disk(index)) {
            assert!(
                Command::new("cp")
                    .arg("-a")
                    .arg(&disk)
                    .arg(copy(disk.clone()))
                    .status()
                    .unwrap()
                    .success()
            );
        }
        three.start(0..3).await;
        three.wait_until_all_have(three.mine_to(2).await).await;
        let leader = three.leader().await;
        three.cuts.send_replace((0..=CLIENT).map(|other| [(leader + 1) % 3, other]).collect());
        let (disk, logs) = (three.disk(leader), ["0.wal", "1.wal"]);
        let logs_before = logs.map(|name| fs::read(disk.join(name)).unwrap());
        let tip = three.mine_to(9).await;
        three.stop(0..3).await;
        if let "empty" | "old" = harm {
            fs::remove_dir_all(&disk).unwrap();
        }
        match harm {
            "old" => fs::rename(copy(disk.clone()), &disk).unwrap(),
            "damaged" => fs::remove_file(disk.join(logs[0])).unwrap(),
            "blank end" => logs
                .iter()
                .zip(logs_before)
                .for_each(|(it, old)| fs::write(disk.join(it), old).unwrap()),
            _ => {}
        }
        three.cuts.send_replace(Vec::new());
        three.start(0..3).await;
        assert_eq!(eventually(async || three.client.tip().await.ok()).await, tip, "{harm}");
        assert_eq!(disk.join("damaged-1").exists(), harm == "damaged");
        three.assert_all_end_at(tip).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_only_replica_of_this_release_or_an_older_one_becomes_three() {
    for is_old in [false, true] {
        let mut three = Three::plan().await;
        let tip = if is_old {
            write_old_store(&three.disk(0)).tip()
        } else {
            let only = Chain::start(Config { replicas: None, ..three.configs[0].clone() }).await;
            let tip = only.control.mine(3).await.unwrap();
            only.server.stop().await;
            tip
        };
        // The two empty ones must not begin a chain of their own.
        three.start([2, 1, 0]).await;
        three.wait_until_all_have(tip).await;
        three.wait_until_all_have(three.mine_to(4).await).await;
        three.stop([0]).await;
        let later = three.mine_to(5).await;
        let mut events = three.client.follow(Some(tip));
        assert!(matches!(next(&mut events).await, ChainEvent::Connected(_)), "it is another chain");
        three.start([0]).await;
        three.assert_all_end_at(later).await;
    }
}

/// Until the third has started, the second keeps every entry since the conversion.
#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_an_older_release_does_not_pass_for_the_store_that_was_converted() {
    let mut three = Three::plan().await;
    write_old_store_of(4, &three.disk(0));
    three.start([0, 1]).await;
    let tip = three.mine_to(6).await;
    three.stop([0]).await;
    fs::remove_dir_all(three.disk(0)).unwrap();
    write_old_store_of(3, &three.disk(0));
    three.start([0]).await;
    assert_eq!(three.mine_to(6).await, tip);
    three.start([2]).await;
    three.assert_all_end_at(tip).await;
}
