//! A cluster's files: its plan, the directory and each node's config.

use std::fs;
use std::io::Write;
use std::net::Ipv6Addr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::rotation::Server;
use tallyfern_wire::secrets::ServerSecrets;

use crate::Node;
use crate::deployment::make_folder;
use crate::plan::Plan;

/// The data of the chain, or of its first replica, in a cluster's folder.
pub const CHAIN_DIR: &str = "chain";
/// Made before all other files, and turned into the plan after them.
const UNFINISHED: &str = "cluster.unfinished";
pub(crate) const SHARED_DIRECTORY: &str = "../directory.toml";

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
    pub(crate) fn applied(&self) -> PathBuf {
        self.0.join("applied")
    }

    /// All that a cluster may put in its folder.
    pub const CONTENTS: [&str; 12] = [
        UNFINISHED,
        "applied",
        "directory.toml",
        "config",
        "secrets",
        "logs",
        "data",
        "snapshots",
        "shares",
        "clock.jsonl",
        CHAIN_DIR,
        "cluster.toml",
    ];

    /// Only the files of a [`Self::write`] that was cut short may be written over. No node has run
    /// on them.
    pub fn check_is_free(&self) -> anyhow::Result<()> {
        let is_unfinished = self.0.join(UNFINISHED).exists() && !self.plan().exists();
        for taken in Self::CONTENTS.map(|name| self.0.join(name)) {
            ensure!(
                is_unfinished || !taken.exists(),
                "{} exists already; choose another folder",
                taken.display()
            );
        }
        Ok(())
    }

    /// `route` gives the address that a node must dial to reach another address.
    pub fn write(
        &self,
        plan: &Plan,
        directory: &Directory,
        route: impl Fn(Node, &str) -> String,
    ) -> anyhow::Result<()> {
        let create = |path: &Path| {
            fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))
        };
        let unfinished = self.0.join(UNFINISHED);
        create(&self.0).and_then(|()| write_file(&unfinished, "", SECRET))?;
        ["config", "logs", "data"].iter().try_for_each(|name| create(&self.0.join(name)))?;
        let authority = plan.shape.authority();
        replace_file(&self.directory(), &directory.signed_toml(&authority), PUBLIC)?;
        for node in plan.shape.nodes() {
            let route = |to: &str| route(node, to);
            let mut directory_path = PathBuf::from(SHARED_DIRECTORY);
            let seen = rerouted(directory, route);
            if seen != *directory {
                directory_path = format!("{node}.directory.toml").into();
                let path = self.config(node).with_file_name(&directory_path);
                replace_file(&path, &seen.signed_toml(&authority), PUBLIC)?;
            }
            self.write_first_secrets(plan, node)?;
            replace_file(&self.config(node), &config(plan, node, directory_path, route)?, SECRET)?;
        }
        replace_file(&unfinished, &toml::to_string(plan)?, SECRET)?;
        move_file(&unfinished, &self.plan())
    }

    pub(crate) fn write_configs_of(&self, plan: &Plan, nodes: &[Node]) -> anyhow::Result<()> {
        nodes.iter().try_for_each(|&node| {
            self.write_first_secrets(plan, node)?;
            let text = config(plan, node, SHARED_DIRECTORY.into(), str::to_owned)?;
            replace_file(&self.config(node), &text, SECRET)
        })
    }

    fn write_first_secrets(&self, plan: &Plan, node: Node) -> anyhow::Result<()> {
        let first =
            |server| ServerSecrets { seed: plan.shape.seed_of(server), link_keys: Vec::new() };
        self.write_secrets(node, first)
    }

    pub(crate) fn write_secrets(
        &self,
        node: Node,
        secrets_of: impl FnOnce(Server) -> ServerSecrets,
    ) -> anyhow::Result<()> {
        let Some(server) = node.server() else { return Ok(()) };
        let path = self.0.join(secrets_name(node));
        make_folder(&path.with_file_name(""))?;
        replace_file(&path, &toml::to_string(&secrets_of(server))?, SECRET)
    }

    pub(crate) fn replace_plan(&self, plan: &Plan) -> anyhow::Result<()> {
        replace_file(&self.plan(), &toml::to_string(plan)?, SECRET)
    }

    /// Signs the plan's directory, and puts it where nodes and new wallets read it.
    pub(crate) fn publish(&self, plan: &Plan) -> anyhow::Result<()> {
        replace_file(
            &self.directory(),
            &plan.directory().signed_toml(&plan.shape.authority()),
            PUBLIC,
        )
    }

    pub fn write_applied(&self, changes: usize) -> anyhow::Result<()> {
        replace_file(&self.applied(), &format!("{changes}\n"), PUBLIC)
    }
}

pub(crate) fn secrets_name(node: impl std::fmt::Display) -> String {
    format!("secrets/{node}.secrets")
}

/// Beside the node's config, where its user can read it while it runs.
pub(crate) fn link_keys_name(node: impl std::fmt::Display) -> String {
    format!("{node}.keys")
}

fn data_name(node: Node) -> String {
    match node {
        Node::Chain(None | Some(0)) => CHAIN_DIR.into(),
        _ => format!("data/{node}"),
    }
}

fn rerouted(directory: &Directory, route: impl Fn(&str) -> String) -> Directory {
    let mut seen = directory.clone();
    let relays = seen.relays.iter_mut().flat_map(|relay| &mut relay.addresses);
    let towers = seen.towers.iter_mut().map(|tower| &mut tower.address);
    relays.chain(towers).for_each(|address| *address = route(address));
    seen.chain = Vec::from_iter(directory.chain_addresses().map(route)).join(",");
    seen
}

pub(crate) fn config(
    plan: &Plan,
    node: Node,
    directory: PathBuf,
    route: impl Fn(&str) -> String,
) -> anyhow::Result<String> {
    let (shape, admin) = (&plan.shape, plan.admin(node));
    let mut listen = plan.public(node);
    // A name may have addresses of both families, and some phones have only IPv6.
    if listen.ip().is_unspecified() {
        listen.set_ip(Ipv6Addr::UNSPECIFIED.into());
    }
    let (listen, data_dir) = (listen.to_string(), format!("../{}", data_name(node)));
    let raft = |peer| match peer == node {
        true => plan.private(node).to_string(),
        false => route(&plan.reach_private(peer)),
    };
    let secrets = format!("../{}", secrets_name(node));
    let link_keys = admin.token.map(|_| link_keys_name(node).into());
    Ok(match node {
        Node::Chain(replica) => toml::to_string(&tallyfern_simchain::Config {
            control: plan.control(node).map(|at| at.to_string()),
            replicas: replica.map(|index| tallyfern_simchain::Replicas {
                index: index.into(),
                addresses: shape.chain_nodes().map(|it| route(&plan.reach_public(it))).collect(),
                raft_addresses: shape.chain_nodes().map(raft).collect(),
                seats: plan.seats_beside(node),
                key: plan.chain_key.unwrap_or_else(|| shape.secret.derive("chain replicas", &[])),
            }),
            admin,
            faucet_key: Some(shape.faucet_key().public()),
            directory: Some(directory),
            block_ms: shape.block_ms,
            block_txs: shape.block_txs,
            ..tallyfern_simchain::Config::new(listen, data_dir)
        })?,
        Node::Tower(id) => {
            let usual = tallyfern_tower::Config::new(id, listen, directory, data_dir, secrets);
            toml::to_string(&tallyfern_tower::Config { link_keys, admin, ..usual })?
        }
        Node::Replica(id, replica) => toml::to_string(&tallyfern_relay::Config {
            id,
            replica: replica.into(),
            listen,
            raft_addresses: shape.replicas_of(id).map(raft).collect(),
            seats: plan.seats_beside(node),
            directory,
            data_dir: data_dir.into(),
            secrets: Some(secrets.into()),
            seed: None,
            link_keys,
            trunk_balance: None,
            max_room: shape.max_room,
            assured_room: shape.assured_room,
            max_daily_loss: None,
            renew_after_blocks: None,
            push_gateway: None,
            admin,
        })?,
    })
}

pub(crate) const PUBLIC: u32 = 0o644;
pub(crate) const SECRET: u32 = 0o600;

/// For a file that is in use: a reader, or a crash, finds the old text or the new.
pub(crate) fn replace_file(path: &Path, text: &str, mode: u32) -> anyhow::Result<()> {
    let path = &tallyfern_wire::files::behind_links(path)
        .with_context(|| format!("cannot replace {}", path.display()))?;
    let next = path.with_extension("next");
    write_file(&next, text, mode)?;
    move_file(&next, path)
}

fn move_file(next: &Path, path: &Path) -> anyhow::Result<()> {
    let synced = |path: &Path| fs::File::open(path)?.sync_all();
    let replaced = synced(next).and_then(|()| fs::rename(next, path));
    replaced
        .and_then(|()| synced(&path.with_file_name(".")))
        .with_context(|| format!("cannot replace {}", path.display()))
}

fn write_file(path: &Path, text: &str, mode: u32) -> anyhow::Result<()> {
    let file = fs::File::options().write(true).create(true).truncate(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes()))
        .with_context(|| format!("cannot write {}", path.display()))
}
