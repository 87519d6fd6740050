//! Asking every node for its status while the script plays, as one that is killed forgets its totals.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use tallyfern_admin::{Claims, Holdup, LeaderStatus, Role, Slowest, Status, Traffic, Wait};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Usage};
use crate::report::{HostUsage, Servers, SlowestStep, Steps};
use crate::script::Node;

const PAUSE: Duration = Duration::from_secs(5);
/// A node that a fault has paused never answers.
const PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct Inquiry {
    began: Instant,
    nodes: BTreeMap<Node, Told>,
}

/// What one node has told since its first answer.
struct Told {
    last: Status,
    /// Its last answer as a leader.
    leading: Option<Status>,
    answers: u64,
    fsync_sum_ms: u64,
    usage: Usage,
    machine_packets: u64,
    traffic: Traffic,
    claims: Claims,
    least_spare_percent: Option<u8>,
}

/// With its term.
fn leader(status: &Status) -> Option<(u64, &LeaderStatus)> {
    let Role::Relay(replica) = &status.role else { return None };
    Some((replica.term, replica.leader.as_deref()?))
}

impl Told {
    fn new(first: Status) -> Self {
        Self {
            leading: leader(&first).is_some().then(|| first.clone()),
            last: first,
            answers: 0,
            fsync_sum_ms: 0,
            usage: Usage::default(),
            machine_packets: 0,
            traffic: Traffic::default(),
            claims: Claims::default(),
            least_spare_percent: None,
        }
    }

    fn add(&mut self, now: Status) {
        let (usage, before) = (now.usage, self.last.usage);
        let cpu_before_ms = if now.run == self.last.run { before.cpu_ms } else { 0 };
        self.usage.cpu_s += usage.cpu_ms.saturating_sub(cpu_before_ms) as f64 / 1000.0;
        self.usage.peak_rss_mb = self.usage.peak_rss_mb.max(usage.memory_bytes as f64 / 1e6);
        self.machine_packets += usage.machine_packets.saturating_sub(before.machine_packets);
        (self.answers, self.fsync_sum_ms) = (self.answers + 1, self.fsync_sum_ms + now.fsync_ms);
        if let Some((term, status)) = leader(&now) {
            let earlier = self.leading.as_ref().filter(|it| it.run == now.run).and_then(leader);
            let earlier = earlier.filter(|&(then, _)| then == term).map(|(_, status)| status);
            self.claims.add_since(status.claims, earlier.map(|it| it.claims).unwrap_or_default());
            self.traffic.add(&match earlier {
                Some(earlier) => status.traffic.since(&earlier.traffic),
                None => status.traffic.clone(),
            });
            let spare = status.load.map(|it| it.spare_percent());
            self.least_spare_percent = spare.into_iter().chain(self.least_spare_percent).min();
            self.leading = Some(now.clone());
        }
        self.last = now;
    }

    /// As it was over the whole run: a leader if it ever led, and with its disk's mean.
    fn typical(&self) -> Status {
        let fsync_ms = self.fsync_sum_ms / self.answers.max(1);
        Status { fsync_ms, ..self.leading.as_ref().unwrap_or(&self.last).clone() }
    }
}

impl Inquiry {
    pub async fn start(cluster: &Cluster) -> Self {
        let mut inquiry = Self { began: Instant::now(), nodes: BTreeMap::new() };
        inquiry.ask(cluster).await;
        inquiry
    }

    pub async fn keep_asking(&mut self, cluster: &Cluster) -> Infallible {
        loop {
            sleep(PAUSE).await;
            self.ask(cluster).await;
        }
    }

    pub async fn ask(&mut self, cluster: &Cluster) {
        let asked = JoinSet::from_iter(cluster.shape().nodes().into_iter().map(|node| {
            let endpoint = cluster.endpoint(node);
            async move { Some((node, timeout(PATIENCE, endpoint.status()).await.ok()?.ok()?)) }
        }));
        for (node, status) in asked.join_all().await.into_iter().flatten() {
            match self.nodes.get_mut(&node) {
                Some(told) => told.add(status),
                None => _ = self.nodes.insert(node, Told::new(status)),
            }
        }
    }

    /// By the node's own word, so without its last seconds before a kill, and with a sampled peak.
    pub fn usage(&self, node: Node) -> Usage {
        self.nodes.get(&node).map(|told| told.usage).unwrap_or_default()
    }

    pub fn servers(&self, cluster: &Cluster) -> Servers {
        let name = |node: Node| match cluster.host_of(node) {
            Some(host) => format!("{node} on {host}"),
            None => node.to_string(),
        };
        let typical =
            Vec::from_iter(self.nodes.iter().map(|(&node, it)| (name(node), it.typical())));
        let mut all = Traffic::default();
        self.nodes.values().for_each(|told| all.add(&told.traffic));
        let mut claims = Claims::default();
        self.nodes.values().for_each(|told| claims.add_since(told.claims, Claims::default()));
        let steps = |wait: fn(&Traffic) -> &Wait| {
            let by_relay = self.nodes.iter().filter_map(|(node, told)| match node {
                Node::Replica(relay, _) => Some((*relay, wait(&told.traffic))),
                _ => None,
            });
            let slowest = Slowest::of(by_relay).map(|Slowest { step, culprit, .. }| SlowestStep {
                step: step.into(),
                at: culprit.to_string(),
                nodes: culprit.nodes(typical.iter().map(|(name, it)| (name.clone(), it))),
            });
            let mean_ms = Holdup::STEPS.map(|step| (step.into(), wait(&all).mean_ms(step))).into();
            Steps { count: wait(&all).latencies().count(), mean_ms, slowest }
        };
        let slow_disks = typical.iter().filter(|(_, status)| status.has_slow_disk());
        let spare = |(&node, told): (_, &Told)| Some((name(node), told.least_spare_percent?));
        Servers {
            paid: steps(|it| &it.paid),
            saved: steps(|it| &it.saved),
            claims,
            least_spare_percent: self.nodes.iter().filter_map(spare).collect(),
            slow_fsync_ms: slow_disks.map(|(name, it)| (name.clone(), it.fsync_ms)).collect(),
            hosts: self.hosts(cluster),
        }
    }

    fn hosts(&self, cluster: &Cluster) -> BTreeMap<String, HostUsage> {
        let (mut hosts, seconds) = (BTreeMap::new(), self.began.elapsed().as_secs_f64());
        for (&node, told) in &self.nodes {
            let Some(host) = cluster.host_of(node) else { continue };
            let host: &mut HostUsage = hosts.entry(host.into()).or_default();
            host.cores += told.usage.cpu_s / seconds;
            host.memory_mb += told.usage.peak_rss_mb;
            host.packets_per_s = host.packets_per_s.max(told.machine_packets as f64 / seconds);
        }
        hosts
    }
}
