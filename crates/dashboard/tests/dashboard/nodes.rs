//! Nodes that say what the test tells them to.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::json;
use tallyfern_admin::{
    Breaches, ChainStatus, Config, Diagnosis, EXPIRY_BANDS, Endpoint, HeldBand, LeaderStatus,
    Liquidity, Network, RelayStatus, Role, Server, Source, Tally, serve,
};
use tallyfern_dashboard::Dashboard;
use tallyfern_net::own_loopback;
use tallyfern_wire::{GroupId, RelayId, TowerId, directory};
use tempfile::TempDir;
use tokio::runtime::Runtime;

pub const HOSTILE_TEXT: &str = "<b>bold</b><img src=x onerror=\"alert('&amp;')\">";
const HEIGHT: u32 = 912;

/// With no role it answers with an error.
#[derive(Clone)]
struct Script(Arc<Mutex<Option<Role>>>);

impl Source for Script {
    async fn status(&self) -> Result<Role> {
        let mut role = self.0.lock().unwrap();
        if let Some(Role::Relay(RelayStatus { leader: Some(leader), .. })) = &mut *role {
            leader.saved += 160;
            leader.delivered.count += 150;
            leader.refunded.count += 3;
            leader.all_time.delivered += 150;
            leader.all_time.refunded += 3;
            [700, 700, 1400].into_iter().for_each(|ms| leader.wake_to_paid.record(ms));
        }
        role.clone().context(HOSTILE_TEXT)
    }
}

pub struct Nodes {
    running: BTreeMap<String, (Script, Server)>,
    network: Network,
    runtime: Runtime,
    _data_dir: TempDir,
}

fn start(
    runtime: &Runtime,
    data_dir: &TempDir,
    running: &mut BTreeMap<String, (Script, Server)>,
    name: String,
    role: Role,
) -> (String, Endpoint) {
    let script = Script(Arc::new(Mutex::new(Some(role))));
    let config = Config { listen: (own_loopback(), 0).into(), token: None };
    let server = runtime.block_on(serve(config, data_dir.path(), script.clone())).unwrap();
    let endpoint = Endpoint::At(server.access.clone());
    running.insert(name.clone(), (script, server));
    (name, endpoint)
}

impl Nodes {
    /// Three replicas to a relay, of which the first leads, and three towers to a group.
    pub fn start(relays: u16, groups: u16) -> Self {
        let (runtime, data_dir) = (Runtime::new().unwrap(), TempDir::new().unwrap());
        let mut running = BTreeMap::new();
        let mut start = |name, role| start(&runtime, &data_dir, &mut running, name, role);
        let chain = ChainStatus {
            height: HEIGHT,
            block_ms: Some(2000),
            mempool_txs: 3,
            fee_rate: 1,
            block_slots: 2000,
            used_slots: 40,
            directory_serial: None,
            replica: None,
        };
        let chain = vec![start("chain".into(), Role::Chain(chain))];
        let relays = (0..relays).map(RelayId).map(|id| {
            (id, (0..3).map(|at| start(format!("{id}.{at}"), replica(id, at))).collect())
        });
        let relays = relays.collect();
        let groups = (0..groups).map(|group| {
            let ids = 3 * group..3 * group + 3;
            (GroupId(group), ids.map(|id| start(format!("tower-{id}"), tower(id))).collect())
        });
        let network = Network {
            chain,
            former_chain: None,
            relays,
            groups: groups.collect(),
            places: Default::default(),
        };
        Self { running, network, runtime, _data_dir: data_dir }
    }

    /// Each family has a node in each of three sites. Hosts `a0` to `a2` have the even families.
    /// Each group gains a fourth tower in a fourth site, from `tower-1000` on.
    pub fn in_sites(mut self) -> Self {
        let Network { relays, groups, places, .. } = &mut self.network;
        let relays = relays.iter().map(|(id, nodes)| (id.0, nodes));
        for (number, nodes) in relays.chain(groups.iter().map(|(id, nodes)| (id.0, nodes))) {
            for (at, (site, (node, _))) in ["east", "north", "west"].iter().zip(nodes).enumerate() {
                let letter = if number % 2 == 0 { 'a' } else { 'b' };
                places.add(node, &format!("{letter}{at}"), Some(site));
            }
        }
        for (group, towers) in groups {
            let (id, mut role) = (TowerId(1000 + group.0), tower(3 * group.0));
            let Role::Tower(fourth) = &mut role else { unreachable!() };
            (fourth.id, fourth.has_witnesses) = (id, true);
            let name = id.to_string();
            places.add(&name, "c0", Some("south"));
            towers.push(start(&self.runtime, &self._data_dir, &mut self.running, name, role));
        }
        self
    }

    pub fn diagnosis(&self) -> Diagnosis {
        self.runtime.block_on(self.network.overview()).diagnosis
    }

    pub fn dashboard(&self) -> Dashboard {
        self.dashboard_with(|| ())
    }

    pub fn dashboard_with(&self, before_round: impl Fn() + Send + Sync + 'static) -> Dashboard {
        let network = self.network.clone();
        let ask = move || {
            tokio::task::block_in_place(&before_round);
            Ok(network.clone())
        };
        self.runtime.block_on(Dashboard::start(0, ask)).unwrap()
    }

    pub fn tokens(&self) -> impl Iterator<Item = String> {
        self.running.values().map(|(_, server)| hex::encode(server.access.token.0))
    }

    /// The status and the body of one of a node's own pages.
    pub fn page(&self, name: &str, path: &str) -> (u16, String) {
        let access = &self.running[name].1.access;
        let request = crate::client().get(format!("http://{}{path}", access.address));
        let token = format!("Bearer {}", hex::encode(access.token.0));
        let mut answer = request.header("Authorization", token).call().unwrap();
        (answer.status().as_u16(), answer.body_mut().read_to_string().unwrap())
    }

    /// As `status` lists them.
    pub fn problems(&self) -> Vec<String> {
        self.diagnosis().problems().cloned().collect()
    }

    /// What `deploy` asks before it stops or moves a node.
    pub fn why_needed(&self, name: &str) -> Vec<String> {
        self.runtime.block_on(self.network.around(name).overview()).why_needed(name)
    }

    /// Whether `deploy` goes as far as to restart it.
    pub fn would_restart(&self, name: &str) -> bool {
        let is_reached = Cell::new(false);
        let restart = |_| {
            is_reached.set(true);
            anyhow::bail!("these nodes have no process")
        };
        self.runtime.block_on(self.network.restart(&[name], Duration::ZERO, restart)).unwrap_err();
        is_reached.get()
    }

    pub fn stop(&mut self, name: &str) {
        let (_, server) = self.running.remove(name).unwrap();
        self.runtime.block_on(server.stop());
    }

    pub fn fail(&self, name: &str) {
        self.running[name].0.0.lock().unwrap().take();
    }

    pub fn edit(&self, name: &str, change: impl FnOnce(&mut Role)) {
        change(self.running[name].0.0.lock().unwrap().as_mut().unwrap());
    }

    pub fn edit_leader(&self, name: &str, change: impl FnOnce(&mut LeaderStatus)) {
        self.edit(name, |role| {
            let Role::Relay(replica) = role else { panic!("{name} is no replica") };
            change(replica.leader.as_mut().unwrap());
        });
    }

    pub fn make_leader(&self, name: &str) {
        self.edit(name, |role| {
            let Role::Relay(replica) = role else { panic!("{name} is no replica") };
            (replica.term, replica.leader) = (2, Some(leader(replica.id)));
        });
    }
}

fn replica(id: RelayId, at: usize) -> Role {
    Role::Relay(RelayStatus {
        id,
        replica: at,
        replicas: 3,
        directory_serial: 0,
        listed_as: directory::RelayStatus::Serving,
        height: HEIGHT,
        term: 1,
        is_damaged: false,
        is_refilling: false,
        replica_away: None,
        is_growing: false,
        moves: 0,
        awaits_chain: false,
        is_cut_off_from_chain: false,
        mates_unreached: Vec::new(),
        chain_lacks_blocks: false,
        summons_blocks_left: None,
        is_recovering: false,
        is_ready: true,
        leader: (at == 0).then(|| leader(id)),
    })
}

fn leader(id: RelayId) -> Box<LeaderStatus> {
    let band = |(within_blocks, count)| HeldBand {
        within_blocks,
        payments: Tally { count, amount: count * 2500 },
    };
    let spread = u64::from(id.0) * 37 % 40;
    Box::new(LeaderStatus {
        replicas_in_step: 3,
        is_fresh: true,
        phones_online: 2400 + 9 * spread,
        channels: 50_000 + spread,
        penalty_window: 1800,
        held: EXPIRY_BANDS.into_iter().zip([30, 900, 7000, 120_000, 400]).map(band).collect(),
        liquidity: Liquidity {
            daily_loss: 0,
            loss_bound: 100_000,
            is_past_loss_bound: false,
            coins: 40_000_000_000 + spread * 900_000_000,
            trunk_spare: 780_000_000,
            owed: 100_000_000 + spread * 11_000_000,
            ..Liquidity::default()
        },
        ..LeaderStatus::default()
    })
}

fn tower(id: u16) -> Role {
    let records = 80_000_000 + u64::from(id / 3) * 1_700_000;
    let status = json!({
        "role": "tower", "id": id, "group": id / 3, "directory_serial": 0, "height": HEIGHT,
        "is_fresh": true, "is_writable": true, "is_refilled": true,
        "records": records, "record_bytes": records * 140, "quota_bytes": 1u64 << 36,
        "fullest_relay_bytes": 0, "relay_quota_bytes": 1u64 << 32, "open_cases": 0,
        "breaches": Breaches::default(),
    });
    serde_json::from_value(status).unwrap()
}
