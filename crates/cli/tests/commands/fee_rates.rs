//! A relay's idea of the fee rate does not hang on when it last had a caller.

use std::sync::Arc;
use std::time::Duration;

use tallyfern_admin::{Endpoint, RelayStatus, Role};
use tallyfern_lab::cluster::{Cluster, Shape};
use tallyfern_lab::script::{Node, World};
use tallyfern_net::{Dial, Event, Limits, Switchboard};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::phone::Hello;
use tallyfern_wire::{RelayId, codec};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use crate::rig::PATIENCE;

const RELAY: RelayId = RelayId(0);
const NODE: Node = Node::Replica(RELAY, 0);

/// One relay, with no coins yet, on a chain that mines only when told to.
struct Lone {
    cluster: Cluster,
    _dir: TempDir,
}

impl Lone {
    async fn start() -> Self {
        let dir = TempDir::new().unwrap();
        let shape = Shape::from(&World { relays: 1, replicas: 1, ..World::new(1) });
        let program = env!("CARGO_BIN_EXE_tallyfern").as_ref();
        let cluster = Cluster::create(&dir.path().join("cluster"), shape, program).await.unwrap();
        cluster.start_all().await.unwrap();
        cluster.control().set_block_ms(None).await.unwrap();
        Self { cluster, _dir: dir }
    }

    async fn wait_until(&self, is_so: impl Fn(&RelayStatus) -> bool) {
        let endpoint = Endpoint::Local(self.cluster.folder().data(NODE));
        while !matches!(endpoint.status().await.unwrap().role, Role::Relay(it) if is_so(&it)) {
            sleep(Duration::from_millis(10)).await;
        }
    }

    async fn mine(&self) {
        let tip = self.cluster.control().mine(1).await.unwrap();
        self.wait_until(|relay| relay.height >= tip.height).await;
    }

    async fn call_for(&self, blocks: u32) {
        let relay = self.cluster.directory().relay(RELAY).unwrap();
        let (switchboard, mut events) = Switchboard::new();
        let connection = switchboard.dial(Dial {
            addresses: relay.addresses.clone(),
            own_key: Arc::new(Secret::random().link_key()),
            peer_key: relay.link_key,
            hello: codec::encode(&Hello::default()),
            limits: Limits::phones(),
        });
        assert!(matches!(events.recv().await, Some(Event::Frame { .. })));
        for _ in 0..blocks {
            self.mine().await;
        }
        switchboard.close(connection);
        self.wait_until(|relay| relay.leader.as_ref().is_some_and(|it| it.phones_online == 0))
            .await;
    }

    /// A relay with one coin can fund one channel at a time, and none while it tries to split it.
    async fn expect_a_new_coin_to_be_split(&self) {
        let key = self.cluster.shape().coin_key(NODE).unwrap();
        self.cluster.grant("test", &[(key, 100_000_000)]).await.unwrap();
        while self.cluster.chain().coins(&key).await.unwrap().len() < 2 {
            self.mine().await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_splits_its_coin_though_its_first_caller_stayed_for_one_block() {
    let lone = Lone::start().await;
    let story = async {
        lone.call_for(1).await;
        lone.expect_a_new_coin_to_be_split().await;
    };
    timeout(PATIENCE, story).await.expect("the coin is still whole");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_splits_its_coin_though_its_last_caller_left_while_fees_were_high() {
    let lone = Lone::start().await;
    let story = async {
        lone.cluster.control().set_block_txs(10).await.unwrap();
        lone.cluster.control().flood(20, 8, 50.0).await.unwrap();
        lone.call_for(4).await;
        lone.expect_a_new_coin_to_be_split().await;
    };
    timeout(PATIENCE, story).await.expect("the coin is still whole");
}
