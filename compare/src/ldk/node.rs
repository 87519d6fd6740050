//! One LDK node, put together as its documentation recommends, on a store in memory.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use bitcoin::secp256k1::PublicKey;
use bitcoin::{Network, Transaction};
use lightning::chain::chaininterface::{BroadcasterInterface, ConfirmationTarget, FeeEstimator};
use lightning::chain::chainmonitor::ChainMonitor;
use lightning::chain::{BestBlock, Filter};
use lightning::io;
use lightning::ln::channelmanager::{ChainParameters, ChannelManager};
use lightning::onion_message::messenger::NullMessageRouter;
use lightning::routing::gossip::NetworkGraph;
use lightning::routing::router::DefaultRouter;
use lightning::routing::scoring::FixedPenaltyScorer;
use lightning::sign::{InMemorySigner, KeysManager, NodeSigner};
use lightning::util::config::UserConfig;
use lightning::util::logger::{Logger, Record};
use lightning::util::persist::{KVStoreSync, MonitorUpdatingPersister};
use lightning::util::ser::Writeable;

/// Between full writes of a monitor. It is ldk-node's number.
const MAX_PENDING_UPDATES: u64 = 100;
const LOWEST_FEE_RATE: u32 = 253;

/// No log, no chain, and the lowest fee.
pub struct Quiet;

impl Logger for Quiet {
    fn log(&self, _: Record) {}
}

impl BroadcasterInterface for Quiet {
    fn broadcast_transactions(&self, _: &[&Transaction]) {}
}

impl FeeEstimator for Quiet {
    fn get_est_sat_per_1000_weight(&self, _: ConfirmationTarget) -> u32 {
        LOWEST_FEE_RATE
    }
}

#[derive(Default)]
pub struct Store(Mutex<HashMap<[String; 3], Vec<u8>>>);

impl KVStoreSync for Store {
    fn read(&self, first: &str, second: &str, key: &str) -> io::Result<Vec<u8>> {
        let value = self.0.lock().unwrap().get(&[first, second, key].map(String::from)).cloned();
        value.ok_or(io::ErrorKind::NotFound.into())
    }

    fn write(&self, first: &str, second: &str, key: &str, value: Vec<u8>) -> io::Result<()> {
        self.0.lock().unwrap().insert([first, second, key].map(String::from), value);
        Ok(())
    }

    fn remove(&self, first: &str, second: &str, key: &str, _lazy: bool) -> io::Result<()> {
        self.0.lock().unwrap().remove(&[first, second, key].map(String::from));
        Ok(())
    }

    fn list(&self, first: &str, second: &str) -> io::Result<Vec<String>> {
        let store = self.0.lock().unwrap();
        let within = store.keys().filter(|it| it[0] == first && it[1] == second);
        Ok(within.map(|it| it[2].clone()).collect())
    }
}

type Env = &'static Quiet;
type Keys = Arc<KeysManager>;
type Persister = MonitorUpdatingPersister<Arc<Store>, Env, Keys, Keys, Env, Env>;
type Monitor = ChainMonitor<
    InMemorySigner,
    Arc<dyn Filter + Send + Sync>,
    Env,
    Env,
    Env,
    Arc<Persister>,
    Keys,
>;
/// Never asked, as every payment brings its route.
type Router = DefaultRouter<
    Arc<NetworkGraph<Env>>,
    Env,
    Keys,
    Arc<Mutex<FixedPenaltyScorer>>,
    (),
    FixedPenaltyScorer,
>;
type Manager = ChannelManager<
    Arc<Monitor>,
    Env,
    Keys,
    Keys,
    Keys,
    Env,
    Arc<Router>,
    Arc<NullMessageRouter>,
    Env,
>;

pub struct Node {
    pub id: PublicKey,
    pub manager: Manager,
    pub monitor: Arc<Monitor>,
    store: Arc<Store>,
}

impl Node {
    pub fn new(seed: u8) -> Self {
        let (env, store): (Env, _) = (&Quiet, Arc::new(Store::default()));
        let keys = Arc::new(KeysManager::new(&[seed; 32], 1, 1, true));
        let persister = Persister::new(
            store.clone(),
            env,
            MAX_PENDING_UPDATES,
            keys.clone(),
            keys.clone(),
            env,
            env,
        );
        let storage_key = keys.get_peer_storage_key();
        let monitor =
            Monitor::new(None, env, env, env, persister.into(), keys.clone(), storage_key);
        let monitor = Arc::new(monitor);
        let graph = Arc::new(NetworkGraph::new(Network::Regtest, env));
        let scorer = Arc::new(Mutex::new(FixedPenaltyScorer::with_penalty(0)));
        let mut config =
            UserConfig { accept_forwards_to_priv_channels: true, ..Default::default() };
        config.channel_handshake_config.max_inbound_htlc_value_in_flight_percent_of_channel = 100;
        let best_block = BestBlock::from_network(Network::Regtest);
        let manager = Manager::new(
            env,
            monitor.clone(),
            env,
            Arc::new(Router::new(graph, env, keys.clone(), scorer, ())),
            Arc::new(NullMessageRouter {}),
            env,
            keys.clone(),
            keys.clone(),
            keys,
            config,
            ChainParameters { network: Network::Regtest, best_block },
            0,
        );
        Self { id: manager.get_our_node_id(), manager, monitor, store }
    }

    pub fn store_manager(&self) {
        if self.manager.get_and_clear_needs_persistence() {
            self.store.write("", "", "manager", self.manager.encode()).expect("it is in memory");
        }
    }
}
