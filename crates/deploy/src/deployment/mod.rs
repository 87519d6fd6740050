//! A network on an operator's own machines. `docs/operating/deploy.md` is the manual.
//!
//! Its plan is a cluster's, but its secret is random, its directory is signed by a key that is kept
//! elsewhere, and each host gets a folder with only its own nodes' secrets.

mod applying;
mod changes;
mod draining;
mod features;
mod files;
mod installing;
mod kernel_limits;
mod key_file;
mod machines;
mod merging;
mod money;
mod node_config;
mod outdated;
mod own_disk;
mod policy;
mod preflight;
mod receipts;
mod reconciling;
mod rehearsal;
mod remote;
mod replacing;
mod replicas;
mod rotation;
mod running;
mod sealed;
mod settings;
mod sparing;
mod survey;
mod taking_back;
mod towers;

use std::fs::{self, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
pub use kernel_limits::KernelLimits;
pub use machines::Machine;
pub use money::{WithdrawalEnd, WithdrawalWish};
pub use own_disk::check_disk;
pub use preflight::check_host;
pub use remote::Shell;
pub use running::Operation;
pub use sealed::PlanCopy;
use serde::{Deserialize, Serialize};
use tallyfern_admin::Network;
use tallyfern_wire::RelayId;
use tallyfern_wire::config::read_toml;
use tallyfern_wire::crypto::{Secret, SignKey, VerifyKey};
use tallyfern_wire::directory::{Directory, Forebear};
use tallyfern_wire::features::FeatureRules;

use self::money::MoneyOrders;
use self::rotation::NewKeys;
use self::settings::Settings;
use super::admin::NodeList;
use super::plan::Plan;
use super::{Folder, Shape, Stage};
use crate::Node;

/// Version 4 has no `line`, version 3 no `chain_key` or `listings`, version 2 no `settings` and no
/// sites, and version 1 no `edits`.
const VERSION: u8 = 5;
const STATE_FILE: &str = "deployment.toml";

/// What is chosen once, besides the shape.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hosting {
    /// The hosts are loopback addresses, and the nodes run from the deployment's own folder.
    pub is_rehearsal: bool,
    /// Where each host keeps its folder.
    pub root: String,
    /// With 0, ports are this machine's free ones.
    pub first_port: u16,
    pub machines: Vec<Machine>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct State {
    version: u8,
    authority: VerifyKey,
    /// Changes to the directory that are not among the plan's.
    tower_changes: u32,
    /// A random number for each change, so that two files which have parted ways can be told apart.
    #[serde(default)]
    edits: Vec<u32>,
    /// Names each directory that it has had, oldest first. A change that can be merged makes no new one.
    #[serde(default)]
    listings: Vec<u32>,
    /// Its latest directories, and those that it has merged.
    #[serde(default)]
    line: Vec<Forebear>,
    /// What `settings.toml` had at the last change. `None` if the plan does not know.
    settings: Option<Settings>,
    #[serde(default)]
    features: FeatureRules,
    #[serde(default)]
    new_keys: NewKeys,
    #[serde(default)]
    money: MoneyOrders,
    #[serde(rename = "site")]
    hosting: Hosting,
    plan: Plan,
}

impl State {
    fn directory(&self) -> Directory {
        self.listed().following(&self.line)
    }

    fn serial(&self) -> u32 {
        self.plan.serial() + self.tower_changes
    }

    /// So that the next directory names this one.
    fn note_directory(&mut self) {
        let serial = self.serial();
        self.line.retain(|it| it.serial() != serial && it.is_recent_at(serial));
        self.line.push(self.directory().as_forebear());
        (self.version, self.listings) = (VERSION, self.listings_until_now());
    }

    /// The directory, without its forebears.
    fn listed(&self) -> Directory {
        let listed = self.plan.directory();
        let mut directory = Directory {
            authority: self.authority,
            serial: self.serial(),
            features: self.features.clone(),
            ..listed
        };
        self.new_keys.list_in(&mut directory);
        self.money.list_in(&mut directory);
        directory
    }
}

/// One process at a time has it.
pub struct Deployment {
    folder: Folder,
    state: State,
    _lock: Lock,
}

/// Closing its file is not enough while another thread's child has yet to start its program.
struct Lock(File);

impl Drop for Lock {
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

impl Deployment {
    /// Replaces the shape's secret with a random one, and writes every file.
    pub fn create(
        dir: &Path,
        key_path: &Path,
        shape: Shape,
        hosting: Hosting,
        sites: crate::Sites,
    ) -> anyhow::Result<Self> {
        hosting.check()?;
        preflight::check_is_usable(hosting.root.as_ref()).context("--root")?;
        shape.check()?;
        let shape = shape.with_witnesses()?;
        let is_free = fs::read_dir(dir).map_or(!dir.exists(), |mut it| it.next().is_none());
        ensure!(is_free, "{} is in use; name another folder with --data", dir.display());
        key_file::check_place(key_path, dir)?;
        hosting.check_sites_are_known()?;
        let shape = Shape {
            secret: Secret::random(),
            assured_room: None,
            chain_replicas: shape.replicas,
            ..shape
        };
        let (plan, seed) = (Plan::for_hosts(shape, &hosting.hosts())?, Secret::random());
        let authority = seed.identity_key();
        let mut state = State {
            version: VERSION,
            authority: authority.public(),
            tower_changes: 0,
            edits: Vec::new(),
            listings: Vec::new(),
            line: Vec::new(),
            settings: None,
            features: plan.feature_rules(),
            new_keys: NewKeys::default(),
            money: MoneyOrders::default(),
            hosting,
            plan,
        };
        state.plan.shape.nodes().into_iter().try_for_each(|node| state.settle(node))?;
        ensure!(
            state.spread().exposed().next().is_none(),
            "on three sites, a lone group of four towers would stop with the site that has two; \
             give --towers 5 or 8, or add a fourth site"
        );
        state.check_sites(&[], sites)?;

        key_file::write(key_path, seed)?;
        make_folder(dir)?;
        let mut deployment = Self { folder: Folder(dir.into()), state, _lock: lock(dir)? };
        deployment.save(Some(&authority)).map(|()| deployment)
    }

    pub fn exists(dir: &Path) -> bool {
        dir.join(STATE_FILE).exists()
    }

    /// Takes no lock.
    pub(crate) fn read_plan(dir: &Path) -> Option<Plan> {
        let state: State = read_toml(&dir.join(STATE_FILE)).ok()?;
        state.check().is_ok().then_some(state.plan)
    }

    pub fn open(dir: &Path) -> anyhow::Result<Self> {
        let deployment = Self::open_even_if_outdated(dir)?;
        deployment.check_against_folder().map(|()| deployment)
    }

    /// For [`Self::fetch`].
    pub fn open_even_if_outdated(dir: &Path) -> anyhow::Result<Self> {
        ensure!(
            Self::exists(dir),
            "there is no deployment in {}; `deploy init` makes one",
            dir.display()
        );
        let (_lock, path) = (lock(dir)?, dir.join(STATE_FILE));
        let mut state: State = read_toml(&path)?;
        ensure!(
            (1..=VERSION).contains(&state.version),
            "{}: version {} is not supported",
            path.display(),
            state.version
        );
        state.check().with_context(|| path.display().to_string())?;
        state.note_directory();
        Ok(Self { folder: Folder(dir.into()), state, _lock })
    }

    /// The key in that file, if it is this network's.
    pub fn signing_key(&self, path: &Path) -> anyhow::Result<SignKey> {
        let (key, directory) = (key_file::read(path)?, self.directory());
        let is_ours = directory.signers().any(|it| it == key.public());
        ensure!(is_ours, "{} is the key of another network", path.display());
        ensure!(
            key.public() == directory.signer(),
            "{} has been replaced by `deploy rotate`",
            path.display()
        );
        Ok(key)
    }

    pub fn directory(&self) -> Directory {
        self.state.directory()
    }

    pub fn network(&self) -> Network {
        self.node_list().into_network()
    }

    fn node_list(&self) -> NodeList {
        let mut places = tallyfern_admin::Places::default();
        for node in self.nodes() {
            places.add(&node.to_string(), self.host(node), self.site(node));
        }
        NodeList::new(&self.state.plan, |node| self.access(node), places)
    }

    pub fn is_rehearsal(&self) -> bool {
        self.state.hosting.is_rehearsal
    }

    pub fn shape(&self) -> &Shape {
        &self.state.plan.shape
    }

    pub fn stage(&self, relay: RelayId) -> Stage {
        self.state.plan.stage(relay)
    }

    /// Those that should run: the chain, the towers and then the replicas.
    pub fn nodes(&self) -> Vec<Node> {
        self.shape().nodes().into_iter().filter(|&node| !self.is_removed(node)).collect()
    }

    /// With those that a host may still have from an earlier plan.
    fn past_and_present_nodes(&self) -> Vec<Node> {
        let former_chain = (self.shape().chain_replicas > 1).then_some(Node::Chain(None));
        self.shape().nodes().into_iter().chain(former_chain).collect()
    }

    fn is_removed(&self, node: Node) -> bool {
        self.state.plan.is_removed(node)
    }

    pub fn host(&self, node: Node) -> &str {
        self.state.plan.host(node).expect("the plan was checked")
    }

    pub fn site(&self, node: Node) -> Option<&str> {
        self.state.hosting.machine(self.host(node)).ok()?.site.as_deref()
    }

    /// What phones dial, what its relay's replicas dial, and where its admin interface listens.
    pub fn addresses(&self, node: Node) -> (String, Option<String>, String) {
        let plan = &self.state.plan;
        let raft = matches!(node, Node::Replica(..) | Node::Chain(Some(_)))
            .then(|| plan.reach_private(node));
        (plan.reach_public(node), raft, self.access(node).address)
    }

    /// The nodes that these names of nodes, relays, groups, hosts and sites mean. No names mean all.
    pub fn select(&self, names: &[String]) -> anyhow::Result<Vec<Node>> {
        let means = |name: &str, node: Node| {
            let family = match node {
                Node::Chain(_) => Node::Chain(None).to_string(),
                Node::Tower(tower) => self.shape().group_of(tower).to_string(),
                Node::Replica(relay, _) => relay.to_string(),
            };
            [&node.to_string(), &family, self.host(node)]
                .into_iter()
                .chain(self.site(node))
                .any(|it| it.eq_ignore_ascii_case(name.trim()))
        };
        let mut nodes = self.nodes();
        if let Some(name) = names.iter().find(|name| !nodes.iter().any(|&node| means(name, node))) {
            return Err(anyhow!(
                "no node, relay, group, host or site with nodes is called {name:?}; see `deploy list`"
            ));
        }
        nodes.retain(|&node| names.is_empty() || names.iter().any(|name| means(name, node)));
        Ok(nodes)
    }

    /// Where each host keeps its folder.
    fn root(&self) -> &str {
        self.state.hosting.root.trim_end_matches('/')
    }

    fn host_folder(&self, host: &str) -> Folder {
        Folder(self.folder.0.join("hosts").join(host))
    }

    fn state_path(&self) -> PathBuf {
        self.folder.0.join(STATE_FILE)
    }
}

/// Only its owner can enter it.
pub(crate) fn make_folder(path: &Path) -> anyhow::Result<()> {
    let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(path);
    made.with_context(|| format!("cannot create {}", path.display()))
}

fn lock(dir: &Path) -> anyhow::Result<Lock> {
    let file = File::open(dir).with_context(|| format!("cannot open {}", dir.display()))?;
    file.try_lock()
        .map_err(|_| anyhow!("another `deploy` command is at work in {}", dir.display()))?;
    Ok(Lock(file))
}
