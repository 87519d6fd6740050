//! A cluster's files: its plan, the directory and each node's config.

use std::fs;
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tallyfern_wire::RelayId;
use tallyfern_wire::config::read_toml;
use tallyfern_wire::directory::{Directory, FeeRate, RelayEntry, RelayStatus, TowerEntry};

use super::ports::Reservations;
use super::proxy::Proxies;
use super::roster::Change;
use super::{Hosts, Shape, Stage};
use crate::audit::CHAIN_DIR;
use crate::script::Node;

const PLAN_VERSION: u8 = 1;
const SHARED_DIRECTORY: &str = "../directory.toml";
const FEE: FeeRate = FeeRate { base: 1, parts_per_million: 1000 };

/// All that is needed to start the same cluster again.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Plan {
    version: u8,
    pub shape: Shape,
    /// In the order of [`Shape::nodes`].
    pub addresses: Vec<Addresses>,
    /// Oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<Change>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Addresses {
    /// How others reach the node's machine. `None` in a cluster on one machine.
    pub host: Option<String>,
    pub public: SocketAddr,
    /// The chain's control port, or a replica's Raft port.
    pub private: Option<SocketAddr>,
}

impl Plan {
    pub fn new(shape: Shape, ports: &mut Reservations) -> anyhow::Result<Self> {
        let mut addresses = Vec::new();
        for node in shape.nodes() {
            let private = (!matches!(node, Node::Tower(_))).then(|| ports.any()).transpose()?;
            addresses.push(Addresses { host: None, public: ports.any()?, private });
        }
        Ok(Self { version: PLAN_VERSION, shape, addresses, changes: Vec::new() })
    }

    pub fn for_hosts(shape: Shape, hosts: &Hosts) -> anyhow::Result<Self> {
        let addresses = hosts.place(&shape)?;
        Ok(Self { version: PLAN_VERSION, shape, addresses, changes: Vec::new() })
    }

    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let plan: Self = read_toml(path)?;
        let name = path.display();
        ensure!(plan.version == PLAN_VERSION, "{name}: version {} is not supported", plan.version);
        let nodes = plan.shape.nodes();
        let fits = |(node, at): (&Node, &Addresses)| {
            at.private.is_some() != matches!(node, Node::Tower(_))
        };
        let complete = nodes.len() == plan.addresses.len();
        ensure!(
            complete && nodes.iter().zip(&plan.addresses).all(fits),
            "{name}: the addresses do not match the nodes"
        );
        Ok(plan)
    }

    /// Where the node listens.
    pub fn public(&self, node: Node) -> SocketAddr {
        self.addresses_of(node).public
    }

    pub fn private(&self, node: Node) -> SocketAddr {
        self.addresses_of(node).private.expect("only towers have none")
    }

    pub fn host(&self, node: Node) -> Option<&str> {
        self.addresses_of(node).host.as_deref()
    }

    /// What others dial.
    pub fn reach_public(&self, node: Node) -> String {
        self.reach(node, self.public(node))
    }

    pub fn reach_private(&self, node: Node) -> String {
        self.reach(node, self.private(node))
    }

    fn reach(&self, node: Node, at: SocketAddr) -> String {
        self.host(node).map_or_else(|| at.to_string(), |host| format!("{host}:{}", at.port()))
    }

    fn addresses_of(&self, node: Node) -> &Addresses {
        let (towers, replicas) = (usize::from(self.shape.towers), usize::from(self.shape.replicas));
        &self.addresses[match node {
            Node::Chain => 0,
            Node::Tower(tower) => 1 + usize::from(tower.0),
            Node::Replica(relay, replica) => {
                1 + towers + usize::from(relay.0) * replicas + usize::from(replica)
            }
        }]
    }

    pub fn directory(&self) -> Directory {
        let shape = &self.shape;
        let relay = |id| RelayEntry {
            status: match self.stage(id) {
                Stage::Serving => RelayStatus::Serving,
                Stage::Draining => RelayStatus::Draining,
                Stage::Retired | Stage::Stopped => RelayStatus::Retired,
            },
            id,
            link_key: shape.relay_seed(id).link_key().public(),
            identity_key: shape.relay_seed(id).identity_key().public(),
            addresses: shape.replicas_of(id).map(|node| self.reach_public(node)).collect(),
            fee: FEE,
        };
        let tower = |id| TowerEntry {
            id,
            group: shape.group_of(id),
            link_key: shape.tower_seed(id).link_key().public(),
            address: self.reach_public(Node::Tower(id)),
        };
        Directory {
            authority: shape.authority().public(),
            serial: self.changes.iter().filter(|it| it.to != Stage::Stopped).count() as u32,
            chain: self.reach_public(Node::Chain),
            block_ms: shape.block_ms,
            penalty_window: shape.penalty_window,
            relays: shape.relay_ids().map(relay).collect(),
            towers: shape.tower_ids().map(tower).collect(),
        }
    }
}

/// Where everything lies in a cluster's folder.
#[derive(Clone)]
pub struct Folder(pub PathBuf);

impl Folder {
    /// Written last, so a folder that has it is complete.
    pub fn plan(&self) -> PathBuf {
        self.0.join("cluster.toml")
    }

    /// The signed directory that phones use.
    pub fn directory(&self) -> PathBuf {
        self.0.join("directory.toml")
    }

    pub fn config(&self, node: Node) -> PathBuf {
        self.0.join(format!("config/{node}.toml"))
    }

    pub fn log(&self, node: Node) -> PathBuf {
        self.0.join(format!("logs/{node}.log"))
    }

    pub fn data(&self, node: Node) -> PathBuf {
        self.0.join(data_name(node))
    }

    pub fn snapshot(&self, node: Node) -> PathBuf {
        self.0.join(format!("snapshots/{node}"))
    }

    /// Each fleet process's share of the history, until the run has merged them.
    pub fn shares(&self) -> PathBuf {
        self.0.join("shares")
    }

    /// What dates the faults of a run on several machines.
    pub fn clock(&self) -> PathBuf {
        self.0.join("clock.jsonl")
    }

    /// See [`Self::applied_changes`].
    pub(super) fn applied(&self) -> PathBuf {
        self.0.join("applied")
    }

    /// All that a cluster may put in its folder.
    pub const CONTENTS: [&str; 10] = [
        "applied",
        "directory.toml",
        "config",
        "logs",
        "data",
        "snapshots",
        "shares",
        "clock.jsonl",
        CHAIN_DIR,
        "cluster.toml",
    ];

    pub(super) fn write(
        &self,
        plan: &Plan,
        directory: &Directory,
        proxies: &Proxies,
    ) -> anyhow::Result<()> {
        for name in ["config", "logs", "data"] {
            let path = self.0.join(name);
            fs::create_dir_all(&path)
                .with_context(|| format!("cannot create {}", path.display()))?;
        }
        let authority = plan.shape.authority();
        write_file(&self.directory(), &directory.signed_toml(&authority), PUBLIC)?;
        for node in plan.shape.nodes() {
            let route = |to: &str| proxies.route(node, to);
            let mut directory_path = PathBuf::from(SHARED_DIRECTORY);
            let seen = rerouted(directory, route);
            if seen != *directory {
                directory_path = format!("{node}.directory.toml").into();
                let path = self.config(node).with_file_name(&directory_path);
                write_file(&path, &seen.signed_toml(&authority), PUBLIC)?;
            }
            write_file(&self.config(node), &config(plan, node, directory_path, route)?, SECRET)?;
        }
        write_file(&self.plan(), &toml::to_string(plan)?, SECRET)
    }

    pub(super) fn write_configs_of(&self, plan: &Plan, relay: RelayId) -> anyhow::Result<()> {
        plan.shape.replicas_of(relay).try_for_each(|node| {
            let text = config(plan, node, SHARED_DIRECTORY.into(), str::to_owned)?;
            replace_file(&self.config(node), &text, SECRET)
        })
    }

    pub(super) fn replace_plan(&self, plan: &Plan) -> anyhow::Result<()> {
        replace_file(&self.plan(), &toml::to_string(plan)?, SECRET)
    }

    /// Signs the plan's directory, and puts it where nodes and new wallets read it.
    pub(super) fn publish(&self, plan: &Plan) -> anyhow::Result<()> {
        replace_file(
            &self.directory(),
            &plan.directory().signed_toml(&plan.shape.authority()),
            PUBLIC,
        )
    }

    pub(super) fn write_applied(&self, changes: usize) -> anyhow::Result<()> {
        replace_file(&self.applied(), &format!("{changes}\n"), PUBLIC)
    }
}

fn data_name(node: Node) -> String {
    if node == Node::Chain { CHAIN_DIR.into() } else { format!("data/{node}") }
}

fn rerouted(directory: &Directory, route: impl Fn(&str) -> String) -> Directory {
    let mut seen = directory.clone();
    let relays = seen.relays.iter_mut().flat_map(|relay| &mut relay.addresses);
    let towers = seen.towers.iter_mut().map(|tower| &mut tower.address);
    relays.chain(towers).chain([&mut seen.chain]).for_each(|address| *address = route(address));
    seen
}

fn config(
    plan: &Plan,
    node: Node,
    directory: PathBuf,
    route: impl Fn(&str) -> String,
) -> anyhow::Result<String> {
    let shape = &plan.shape;
    let (listen, data_dir) = (plan.public(node).to_string(), format!("../{}", data_name(node)));
    Ok(match node {
        Node::Chain => toml::to_string(&tallyfern_chain::Config {
            control: Some(plan.private(node).to_string()),
            block_ms: shape.block_ms,
            block_txs: shape.block_txs,
            ..tallyfern_chain::Config::new(listen, data_dir)
        })?,
        Node::Tower(id) => {
            let seed = shape.tower_seed(id);
            toml::to_string(&tallyfern_tower::Config::new(id, listen, directory, data_dir, seed))?
        }
        Node::Replica(id, replica) => {
            let raft = |peer| match peer == node {
                true => plan.private(node).to_string(),
                false => route(&plan.reach_private(peer)),
            };
            toml::to_string(&tallyfern_relay::Config {
                id,
                replica: replica.into(),
                listen,
                raft_addresses: shape.replicas_of(id).map(raft).collect(),
                directory,
                data_dir: data_dir.into(),
                seed: shape.relay_seed(id),
                trunk_balance: None,
                max_room: shape.max_room,
                admin: Default::default(),
            })?
        }
    })
}

const PUBLIC: u32 = 0o644;
const SECRET: u32 = 0o600;

/// For a file that is in use: a reader, or a crash, finds the old text or the new.
fn replace_file(path: &Path, text: &str, mode: u32) -> anyhow::Result<()> {
    let next = path.with_extension("next");
    write_file(&next, text, mode)?;
    let synced = |path: &Path| fs::File::open(path)?.sync_all();
    let replaced = synced(&next).and_then(|()| fs::rename(&next, path));
    replaced
        .and_then(|()| synced(&path.with_file_name(".")))
        .with_context(|| format!("cannot replace {}", path.display()))
}

fn write_file(path: &Path, text: &str, mode: u32) -> anyhow::Result<()> {
    let file = fs::File::options().write(true).create(true).truncate(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes()))
        .with_context(|| format!("cannot write {}", path.display()))
}
