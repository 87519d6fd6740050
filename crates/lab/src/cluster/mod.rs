//! A whole network, on this machine or on several: each node a process of its own, with faults
//! staged from outside.

mod cores;
mod funds;
mod probe;
mod processes;
mod proxy;
mod rolling;
mod usage;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use tallyfern_admin::{Endpoint, Network};
use tallyfern_chain::{ChainClient, ChainControl};
use tallyfern_deploy::{Hosts, Plan};
use tallyfern_net::Reservations;
use tallyfern_wire::RelayId;
use tallyfern_wire::directory::Directory;
use tokio::time::{sleep, timeout};

pub use cores::Cores;
pub use funds::{Trunk, TrunkFinder};
pub use processes::Exit;
pub use tallyfern_deploy::{Folder, Shape};
pub use usage::Usage;

use self::processes::Processes;
use self::proxy::Proxies;
use crate::script::{Disk, Node};

const POLL_PAUSE: Duration = Duration::from_millis(25);
const READY_TIMEOUT: Duration = Duration::from_secs(120);

/// Dropping it kills every node, and so does the end of this process. Calls that act on processes
/// block: for milliseconds, or for as long as it takes to copy a disk.
pub struct Cluster {
    plan: Plan,
    /// Whose nodes this process starts, in a cluster on several machines.
    host: Option<String>,
    folder: Folder,
    directory: Arc<Directory>,
    chain: ChainClient,
    processes: Mutex<Processes>,
    proxies: Proxies,
    _ports: Reservations,
}

impl Cluster {
    /// Whether `dir` holds a cluster that [`Self::open`] can start again.
    pub fn exists(dir: &Path) -> bool {
        Folder(dir.into()).plan().exists()
    }

    /// Writes a new cluster's files, and starts nothing. `program` is the `tallyfern` binary.
    pub async fn create(dir: &Path, shape: Shape, program: &Path) -> anyhow::Result<Self> {
        Self::create_with_proxies(dir, shape, program, &BTreeSet::new()).await
    }

    /// Only between the nodes of these pairs do [`Self::partition`] and [`Self::delay`] work.
    /// Such a cluster cannot be opened again.
    pub async fn create_with_proxies(
        dir: &Path,
        shape: Shape,
        program: &Path,
        pairs: &BTreeSet<(Node, Node)>,
    ) -> anyhow::Result<Self> {
        Folder(dir.into()).check_is_free()?;
        shape.check()?;
        let mut ports = Reservations::default();
        let plan = Plan::new(shape, &mut ports)?;
        let proxies = Proxies::start(&plan, pairs).await?;
        let cluster = Self::new(dir, plan, program, ports, proxies)?;
        cluster
            .folder
            .write(&cluster.plan, &cluster.directory, |from, to| cluster.proxies.route(from, to))?;
        Ok(cluster)
    }

    /// The cluster that was written to `dir` before, at the same addresses. It starts nothing.
    pub fn open(dir: &Path, program: &Path) -> anyhow::Result<Self> {
        let plan = Plan::read(&Folder(dir.into()).plan())?;
        ensure!(plan.is_on_one_machine(), "{} is for several machines", dir.display());
        let mut ports = Reservations::default();
        for address in
            plan.addresses.iter().flat_map(|at| at.private.into_iter().chain([at.public]))
        {
            ports.take(address).map_err(|error| anyhow!("{error:#}; is the cluster running?"))?;
        }
        Self::new(dir, plan, program, ports, Proxies::default())
    }

    /// Writes the files of a cluster on several machines, and returns each node with its host.
    pub fn write_for_hosts(
        dir: &Path,
        shape: Shape,
        hosts: &Hosts,
    ) -> anyhow::Result<Vec<(Node, String)>> {
        let plan = Plan::for_hosts(shape, hosts)?.with_admin_ports(hosts)?;
        Folder(dir.into()).write(&plan, &plan.directory(), |_, to| to.into())?;
        Self::placement(dir)
    }

    /// Each node of a cluster on several machines, with its host.
    pub fn placement(dir: &Path) -> anyhow::Result<Vec<(Node, String)>> {
        let plan = Plan::read(&Folder(dir.into()).plan())?;
        let placed = |node| Some((node, plan.host(node)?.into()));
        let all: Option<_> = plan.shape.nodes().into_iter().map(placed).collect();
        all.with_context(|| format!("{} is for one machine", dir.display()))
    }

    /// A cluster on several machines. Only the nodes of `host` can be started from here, and the
    /// others are taken to run.
    pub fn attach(dir: &Path, program: &Path, host: Option<&str>) -> anyhow::Result<Self> {
        let hosts: BTreeSet<_> = Self::placement(dir)?.into_iter().map(|it| it.1).collect();
        if let Some(host) = host {
            ensure!(hosts.contains(host), "{host:?} has no nodes; the hosts are {hosts:?}");
        }
        let plan = Plan::read(&Folder(dir.into()).plan())?;
        let cluster = Self::new(dir, plan, program, Reservations::default(), Proxies::default())?;
        Ok(Self { host: host.map(Into::into), ..cluster })
    }

    /// Whether this process starts the node, and has its disk.
    pub fn is_here(&self, node: Node) -> bool {
        self.plan.host(node) == self.host.as_deref()
    }

    fn new(
        dir: &Path,
        plan: Plan,
        program: &Path,
        ports: Reservations,
        proxies: Proxies,
    ) -> anyhow::Result<Self> {
        let (folder, directory) = (Folder(dir.into()), Arc::new(plan.directory()));
        let processes = Mutex::new(Processes::new(program, folder.clone())?);
        let chain = ChainClient::new(&directory.chain);
        Ok(Self { plan, host: None, folder, directory, chain, processes, proxies, _ports: ports })
    }

    pub fn shape(&self) -> &Shape {
        &self.plan.shape
    }

    pub fn folder(&self) -> &Folder {
        &self.folder
    }

    pub fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    pub fn chain(&self) -> &ChainClient {
        &self.chain
    }

    pub fn network(&self) -> Network {
        self.plan.network_in(&self.folder)
    }

    pub fn endpoint(&self, node: Node) -> Endpoint {
        self.plan.endpoint(&self.folder, node)
    }

    /// `None` on one machine.
    pub fn host_of(&self, node: Node) -> Option<&str> {
        self.plan.host(node)
    }

    pub fn control(&self) -> ChainControl {
        let replicas = self.shape().chain_nodes().filter_map(|node| self.plan.reach_control(node));
        ChainControl::new(Vec::from_iter(replicas).join(","))
    }

    /// Starts every node that is not running, and waits until the chain, each tower and each
    /// relay answers.
    pub async fn start_all(&self) -> anyhow::Result<()> {
        self.start_chain()?;
        self.unless_a_node_exits(self.wait_for_chain()).await?;
        for node in self.shape().nodes() {
            self.start(node, Disk::Kept)?;
        }
        self.unless_a_node_exits(self.wait_until_serving()).await
    }

    fn start_chain(&self) -> anyhow::Result<()> {
        self.shape().chain_nodes().try_for_each(|node| self.start(node, Disk::Kept).map(drop))
    }

    pub async fn wait_for_chain(&self) -> anyhow::Result<()> {
        self.wait_for("the chain", async || self.chain.tip().await.is_ok()).await
    }

    /// Waits until each tower and each relay answers.
    pub async fn wait_until_serving(&self) -> anyhow::Result<()> {
        for tower in self.shape().tower_ids() {
            let answers = async || self.first_to_answer(&[Node::Tower(tower)]).await.is_some();
            self.wait_for(&tower.to_string(), answers).await?;
        }
        for relay in self.shape().relay_ids() {
            self.wait_for(&relay.to_string(), async || self.leader(relay).await.is_some()).await?;
        }
        Ok(())
    }

    pub(crate) async fn wait_for(
        &self,
        name: &str,
        answers: impl AsyncFn() -> bool,
    ) -> anyhow::Result<()> {
        let answered = async {
            while !answers().await {
                sleep(POLL_PAUSE).await;
            }
        };
        timeout(READY_TIMEOUT, answered).await.map_err(|_| {
            let logs = self.folder.0.join("logs");
            anyhow!("{name} did not answer within {READY_TIMEOUT:?}; see {}", logs.display())
        })
    }

    /// The next node that ends without being killed. It can then be started again.
    pub async fn next_exit(&self) -> Exit {
        loop {
            if let Some(exit) = self.processes.try_lock().ok().and_then(|mut all| all.take_exit()) {
                return exit;
            }
            sleep(4 * POLL_PAUSE).await;
        }
    }

    /// Fails with the [`Exit`] if a node ends before `work` does.
    pub async fn unless_a_node_exits<T>(
        &self,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        tokio::select! {
            done = work => done,
            exit = self.next_exit() => Err(exit.into()),
        }
    }

    /// Whether it runs and is not paused.
    pub fn is_serving(&self, node: Node) -> bool {
        !self.is_here(node) || self.processes().is_serving(node)
    }

    /// The replica that serves now, if one does.
    pub async fn leader(&self, relay: RelayId) -> Option<Node> {
        let serving = |&node: &Node| self.is_serving(node);
        let candidates: Vec<_> = self.shape().replicas_of(relay).filter(serving).collect();
        self.first_to_answer(&candidates).await
    }

    /// False if it runs already, and then its disk stays. So does one with no snapshot to go back to.
    pub fn start(&self, node: Node, disk: Disk) -> anyhow::Result<bool> {
        Ok(self.is_here(node) && self.processes().start(node, disk)?)
    }

    /// SIGKILL. Returns those that were running.
    pub fn kill(&self, nodes: &[Node]) -> anyhow::Result<Vec<Node>> {
        self.processes().kill(nodes)
    }

    pub fn kill_all(&self) -> anyhow::Result<()> {
        self.kill(&self.shape().nodes()).map(drop)
    }

    /// SIGSTOP or SIGCONT. False if that changes nothing.
    pub fn set_paused(&self, node: Node, paused: bool) -> anyhow::Result<bool> {
        self.processes().set_paused(node, paused)
    }

    pub fn snapshot(&self, node: Node) -> anyhow::Result<()> {
        self.processes().snapshot(node)
    }

    pub fn has_proxies(&self) -> bool {
        !self.proxies.is_empty()
    }

    /// Replaces the last partition; no sides heal it. A node belongs to the first side that has it.
    pub fn partition(&self, sides: &[Vec<Node>]) {
        self.proxies.partition(sides);
    }

    pub fn delay(&self, from: Node, to: Node, delay: Duration) {
        self.proxies.delay(from, to, delay);
    }

    /// Holds for the nodes that start later too.
    pub fn confine(&self, cores: Cores) -> anyhow::Result<()> {
        self.processes().confine(cores)
    }

    /// Of all the processes that have been this node.
    pub fn usage(&self, node: Node) -> Usage {
        self.processes().usage(node)
    }

    pub fn forget_peaks(&self) {
        self.processes().forget_peaks();
    }

    pub fn disk_bytes(&self, node: Node) -> u64 {
        usage::disk_bytes(&self.folder.data(node)).unwrap_or(0)
    }

    fn processes(&self) -> MutexGuard<'_, Processes> {
        self.processes.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
