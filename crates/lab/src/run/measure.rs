//! What a run costs.

use std::convert::Infallible;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use rustix::fs::makedev;
use tallyfern_tower::Stats;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Run;
use super::inquiry::Inquiry;
use crate::cluster::{Cluster, Usage};
use crate::fleet::packets::loopback_packets;
use crate::report::{ByRole, DiskWrites, Measured, Percentiles};
use crate::script::Node;

/// A tower's figures on disk are at most this old.
const STATS_AGE: Duration = Duration::from_millis(600);
/// A node that a fault has paused never answers.
const STATUS_PATIENCE: Duration = Duration::from_secs(1);
const SECTOR_BYTES: u64 = 512;

/// CPU time, peak memory, writes and the servers' own figures, from one moment on.
pub(super) struct Meter {
    inquiry: Inquiry,
    cpu_before_s: ByRole,
    written_before: Written,
    packets_before: Option<u64>,
}

impl Meter {
    pub async fn start(run: &Run) -> anyhow::Result<Self> {
        let written_before = Written::so_far(run).await;
        let inquiry = Inquiry::start(&run.cluster).await;
        run.cluster.forget_peaks();
        let fleet = run.fleet.usage(true).await?;
        let cpu_before_s = by_role(&nodes_usage(run, &inquiry), &fleet, |usage| usage.cpu_s);
        // A proxy would count each packet twice.
        let packets_before = loopback_packets().filter(|_| !run.cluster.has_proxies());
        Ok(Self { inquiry, cpu_before_s, written_before, packets_before })
    }

    pub async fn keep_asking(&mut self, run: &Run) -> Infallible {
        self.inquiry.keep_asking(&run.cluster).await
    }

    pub async fn stop(mut self, run: &Run) -> anyhow::Result<Measured> {
        let server_packets = self.packets_before.and_then(|it| loopback_packets()?.checked_sub(it));
        let fleet = &run.fleet.usage(false).await?;
        if run.is_remote() {
            self.inquiry.ask(&run.cluster).await;
        }
        let nodes = &nodes_usage(run, &self.inquiry);
        let (now, before) = (by_role(nodes, fleet, |usage| usage.cpu_s), self.cpu_before_s);
        let cpu_s = ByRole {
            relay: rounded(now.relay - before.relay),
            tower: rounded(now.tower - before.tower),
            chain: rounded(now.chain - before.chain),
            phones: rounded(now.phones - before.phones),
        };
        let peak_rss_mb = by_role(nodes, fleet, |usage| usage.peak_rss_mb.round());
        let (written, before) = (Written::so_far(run).await, &self.written_before);
        let sent = written.tower_messages.checked_sub(before.tower_messages);
        let disk_writes = written.since(before);
        // Fsyncs are known only if no node has restarted.
        let tower_messages = disk_writes.fsyncs.and(sent);
        if !run.is_remote() {
            // Only now, as a paused node delays this, and CPU time would go on.
            self.inquiry.ask(&run.cluster).await;
        }
        let servers = self.inquiry.servers(&run.cluster);
        let mut measured = Measured {
            cpu_s,
            peak_rss_mb,
            disk_writes,
            tower_messages,
            server_packets,
            servers,
            ..Measured::default()
        };
        let replicas = nodes.iter().filter(|(node, _)| matches!(node, Node::Replica(..)));
        let largest = replicas.map(|(_, usage)| usage.peak_rss_mb).fold(0.0, f64::max);
        measured.extra.insert("largest_replica_mb".into(), largest.round().into());
        Ok(measured)
    }
}

fn nodes_usage(run: &Run, inquiry: &Inquiry) -> Vec<(Node, Usage)> {
    let usage = |node| if run.is_remote() { inquiry.usage(node) } else { run.cluster.usage(node) };
    run.cluster.shape().nodes().into_iter().map(|node| (node, usage(node))).collect()
}

/// The counters behind [`DiskWrites`], and the towers' count of their messages.
#[derive(Default)]
struct Written {
    device_bytes: Option<u64>,
    file_bytes: Option<u64>,
    /// The sum, and the run of each node that it is of.
    fsyncs: Option<(u64, Vec<u32>)>,
    tower_messages: u64,
}

impl Written {
    async fn so_far(run: &Run) -> Self {
        if run.is_remote() {
            return Self::default();
        }
        let cluster = &run.cluster;
        let servers = cluster.shape().nodes().into_iter().filter(|node| !node.is_chain());
        let towers = cluster.shape().tower_ids().map(|it| cluster.folder().data(Node::Tower(it)));
        Self {
            tower_messages: towers.map(|it| Stats::read(&it).unwrap_or_default().messages).sum(),
            device_bytes: device_bytes(&cluster.folder().0),
            file_bytes: Some(servers.map(|node| cluster.usage(node).written_bytes).sum()),
            fsyncs: timeout(STATUS_PATIENCE, fsyncs(cluster)).await.ok().flatten(),
        }
    }

    fn since(self, before: &Self) -> DiskWrites {
        let grown = |now: Option<u64>, before: Option<u64>| now?.checked_sub(before?);
        let fsyncs = self.fsyncs.zip(before.fsyncs.as_ref()).filter(|(now, then)| now.1 == then.1);
        DiskWrites {
            device_bytes: grown(self.device_bytes, before.device_bytes),
            file_bytes: grown(self.file_bytes, before.file_bytes),
            fsyncs: fsyncs.and_then(|(now, then)| now.0.checked_sub(then.0)),
        }
    }
}

/// `None` for a file system that is not on one block device.
fn device_bytes(folder: &Path) -> Option<u64> {
    let device = folder.metadata().ok()?.dev();
    let disks = procfs::diskstats().ok()?;
    let is_it = |major: i32, minor: i32| makedev(major as u32, minor as u32) == device;
    Some(disks.iter().find(|it| is_it(it.major, it.minor))?.sectors_written * SECTOR_BYTES)
}

async fn fsyncs(cluster: &Cluster) -> Option<(u64, Vec<u32>)> {
    let network = cluster.network();
    let servers = network.nodes().skip(network.chain.len()).cloned();
    let asked =
        JoinSet::from_iter(servers.map(|(_, node)| async move { node.status().await.ok() }));
    let statuses: Vec<_> = asked.join_all().await.into_iter().collect::<Option<_>>()?;
    let mut runs = Vec::from_iter(statuses.iter().map(|it| it.run));
    runs.sort_unstable();
    Some((statuses.iter().map(|it| it.fsyncs).sum(), runs))
}

fn by_role(nodes: &[(Node, Usage)], fleet: &[Usage], figure: fn(Usage) -> f64) -> ByRole {
    let mut sums = ByRole { phones: fleet.iter().copied().map(figure).sum(), ..ByRole::default() };
    for &(node, usage) in nodes {
        *match node {
            Node::Chain(_) => &mut sums.chain,
            Node::Tower(_) => &mut sums.tower,
            Node::Replica(..) => &mut sums.relay,
        } += figure(usage);
    }
    sums
}

pub(super) async fn count_towers(cluster: &Cluster, measured: &mut Measured) {
    sleep(STATS_AGE).await;
    for tower in cluster.shape().tower_ids().map(Node::Tower) {
        let stats = Stats::read(&cluster.folder().data(tower)).unwrap_or_default();
        measured.tower_updates += stats.records_added;
        measured.tower_disk_bytes += cluster.disk_bytes(tower);
    }
}

pub(super) fn percentiles(values_ms: impl IntoIterator<Item = f32>) -> Percentiles {
    Percentiles::of(values_ms.into_iter().map(|ms| rounded(ms.into())))
}

fn rounded(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}
