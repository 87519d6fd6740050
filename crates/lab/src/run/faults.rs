//! The events that act on nodes, the network and the chain.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tallyfern_chain::ChainError;
use tallyfern_wire::Height;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, sleep_until, timeout};

use super::{Run, say};
use crate::cluster::Cluster;
use crate::history::{self, Fault, FaultOp};
use crate::script::{Disk, Event, Node, Target};

/// An event that names a leader in mid-election waits for one.
const LEADER_TIMEOUT: Duration = Duration::from_secs(3);
const LEADER_RETRY: Duration = Duration::from_millis(20);
/// A node that keeps dying by itself is then left dead until the drain.
pub(super) const MAX_RESTARTS: u32 = 5;

pub(super) struct Faults<'a> {
    run: &'a Run,
    partitioned: bool,
    /// The senders and receivers of each delay that stands.
    delays: BTreeSet<(Vec<Node>, Vec<Node>)>,
    flood_until: Height,
    pub lags_ms: Vec<f32>,
}

impl<'a> Faults<'a> {
    pub fn new(run: &'a Run) -> Self {
        Self {
            run,
            partitioned: false,
            delays: BTreeSet::new(),
            flood_until: 0,
            lags_ms: Vec::new(),
        }
    }

    /// In order, up to `end`. Phones go on while one of these takes time.
    pub async fn stage(
        &mut self,
        mut events: mpsc::Receiver<(Instant, Event)>,
    ) -> anyhow::Result<()> {
        while let Some((due, event)) = events.recv().await {
            if due > Instant::now() {
                sleep_until(due.into()).await;
            }
            self.lags_ms.push(due.elapsed().as_secs_f32() * 1000.0);
            self.apply(event).await?;
        }
        Ok(())
    }

    async fn apply(&mut self, event: Event) -> anyhow::Result<()> {
        let (world, control) = (&self.run.world, self.run.cluster.control());
        match event {
            Event::Kill { node } => self.kill(self.resolve(node).await).await?,
            Event::Pause { node } => self.set_paused(self.resolve(node).await, true).await?,
            // A leader that is dead or paused serves no more, so these mean whichever replica is.
            Event::Resume { node } => self.set_paused(node.nodes(world), false).await?,
            Event::Start { node, disk } => start(self.run, node.nodes(world), disk).await?,
            Event::Snapshot { node } => {
                let snapshot = |cluster: &Cluster, node| cluster.snapshot(node).map(|()| true);
                let nodes = each(self.run, self.resolve(node).await, snapshot).await?;
                record(self.run, Fault::new(FaultOp::Snapshot, nodes));
            }
            Event::Partition { sides } => self.partition(&sides).await,
            Event::Heal => self.heal(),
            Event::Delay { from, to, ms } => self.delay(from, to, ms).await,
            Event::Flood { txs, blocks, fee } => {
                let until = self.run.recorder.tip().saturating_add(blocks);
                self.flood_until = self.flood_until.max(until);
                self.on_chain(FaultOp::Flood, control.flood(txs, blocks, fee)).await;
            }
            Event::Reorg { depth } if depth > 0 => {
                self.on_chain(FaultOp::Reorg, control.reorg(depth)).await;
            }
            _ => {}
        }
        Ok(())
    }

    /// For the drain.
    pub async fn lift(&mut self) -> anyhow::Result<()> {
        self.heal();
        for (from, to) in std::mem::take(&mut self.delays) {
            self.set_delay(from, to, 0);
        }
        let nodes = self.run.cluster.shape().nodes();
        self.set_paused(nodes.clone(), false).await?;
        start(self.run, nodes, Disk::Kept).await?;
        self.run.cluster.wait_for_chain().await?;
        if self.flood_until > self.run.recorder.tip() {
            self.run.cluster.control().end_floods().await?;
        }
        Ok(())
    }

    async fn resolve(&self, target: Target) -> Vec<Node> {
        let (cluster, candidates) = (&self.run.cluster, target.nodes(&self.run.world));
        if candidates.len() == 1 || !matches!(target, Target::Leader(_) | Target::ChainLeader) {
            return candidates;
        }
        let elected = async {
            loop {
                let leader = match target {
                    Target::Leader(relay) => cluster.leader(relay).await,
                    _ => cluster.chain_leader().await,
                };
                match leader {
                    Some(leader) => return vec![leader],
                    None => sleep(LEADER_RETRY).await,
                }
            }
        };
        timeout(LEADER_TIMEOUT, elected).await.unwrap_or_else(|_| {
            say(format_args!("warning: there is no leader, so {target} means no node"));
            Vec::new()
        })
    }

    async fn kill(&self, nodes: Vec<Node>) -> anyhow::Result<()> {
        let cluster = self.run.cluster.clone();
        // The line is dated from the signal, as a large process takes a while to go.
        let mut line = self.run.recorder.line(history::Event::Drain);
        let killed = spawn_blocking(move || cluster.kill(&nodes)).await??;
        if !killed.is_empty() {
            line.event = history::Event::Fault(Fault::new(FaultOp::Kill, killed));
            self.run.recorder.write(line);
        }
        Ok(())
    }

    async fn set_paused(&self, nodes: Vec<Node>, paused: bool) -> anyhow::Result<()> {
        let changed = each(self.run, nodes, move |cluster, node| cluster.set_paused(node, paused));
        let op = if paused { FaultOp::Pause } else { FaultOp::Resume };
        record(self.run, Fault::new(op, changed.await?));
        Ok(())
    }

    async fn partition(&mut self, named: &[Vec<Target>]) {
        let mut sides = vec![Vec::new(); named.len()];
        for (side, targets) in sides.iter_mut().zip(named) {
            for &target in targets {
                side.extend(self.resolve(target).await);
            }
        }
        self.run.cluster.partition(&sides);
        self.partitioned = true;
        let targets = |side: &Vec<Node>| side.iter().map(|&node| node.into()).collect();
        let fault = Fault::new(FaultOp::Partition, sides.concat());
        let fault = Fault { sides: sides.iter().map(targets).collect(), ..fault };
        self.run.recorder.record(history::Event::Fault(fault));
    }

    fn heal(&mut self) {
        if std::mem::take(&mut self.partitioned) {
            self.run.cluster.partition(&[]);
            let fault = Fault::new(FaultOp::Heal, Vec::<Node>::new());
            self.run.recorder.record(history::Event::Fault(fault));
        }
    }

    async fn delay(&mut self, from: Target, to: Target, ms: u32) {
        if ms > 0 {
            let (from, to) = (self.resolve(from).await, self.resolve(to).await);
            self.delays.insert((from.clone(), to.clone()));
            return self.set_delay(from, to, ms);
        }
        // The leader may have changed since the delay began.
        let (from, to) = (from.nodes(&self.run.world), to.nodes(&self.run.world));
        let within = |some: &[Node], all: &[Node]| some.iter().all(|node| all.contains(node));
        let ended = self.delays.extract_if(.., |(a, b)| within(a, &from) && within(b, &to));
        let mut ended: BTreeSet<_> = ended.collect();
        ended.insert((from, to));
        ended.into_iter().for_each(|(from, to)| self.set_delay(from, to, 0));
    }

    fn set_delay(&self, from: Vec<Node>, to: Vec<Node>, ms: u32) {
        for (&from, &to) in from.iter().flat_map(|from| to.iter().map(move |to| (from, to))) {
            let delay = self.run.world.distance(from, to) + Duration::from_millis(ms.into());
            self.run.cluster.delay(from, to, delay);
        }
        record(self.run, Fault { ms: Some(ms), ..Fault::new(FaultOp::Delay, [from, to].concat()) });
    }

    async fn on_chain<T>(&self, op: FaultOp, call: impl Future<Output = Result<T, ChainError>>) {
        let leader = self.resolve(Target::ChainLeader).await;
        if !leader.iter().any(|&node| self.run.cluster.is_serving(node)) {
            return say(format_args!("warning: no {op:?} while the chain is dead or paused"));
        }
        match call.await {
            Ok(_) => record(self.run, Fault::new(op, [Target::Chain])),
            Err(error) => say(format_args!("warning: no {op:?}: {error}")),
        }
    }
}

/// Reports each node that dies by itself, and starts it again as an operator's supervisor would.
pub(super) async fn mind_crashes(run: &Run) -> anyhow::Result<Infallible> {
    let mut crashes = BTreeMap::<Node, u32>::new();
    loop {
        let exit = run.cluster.next_exit().await;
        say(format_args!("warning: {exit}"));
        run.crashes.fetch_add(1, Relaxed);
        record(run, Fault::new(FaultOp::Kill, [exit.node]));
        let count = crashes.entry(exit.node).or_default();
        *count += 1;
        if *count <= MAX_RESTARTS {
            start(run, vec![exit.node], Disk::Kept).await?;
        }
    }
}

async fn start(run: &Run, nodes: Vec<Node>, disk: Disk) -> anyhow::Result<()> {
    let started = each(run, nodes, move |cluster, node| cluster.start(node, disk)).await?;
    if started.contains(&Node::Chain(None)) {
        // The next event may be meant for it. If it does not come up, that event says so.
        run.cluster.wait_for_chain().await.ok();
    }
    record(run, Fault { disk: Some(disk), ..Fault::new(FaultOp::Start, started) });
    Ok(())
}

/// Returns the nodes for which `act` changed something.
async fn each(
    run: &Run,
    nodes: Vec<Node>,
    act: impl Fn(&Cluster, Node) -> anyhow::Result<bool> + Send + 'static,
) -> anyhow::Result<Vec<Node>> {
    let cluster = run.cluster.clone();
    let change = move |node| act(&cluster, node).map(|done| done.then_some(node)).transpose();
    spawn_blocking(move || nodes.into_iter().filter_map(change).collect()).await?
}

fn record(run: &Run, fault: Fault) {
    if !fault.nodes.is_empty() {
        run.recorder.record(history::Event::Fault(fault));
    }
}
