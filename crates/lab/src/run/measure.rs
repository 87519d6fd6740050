//! What a run costs.

use std::time::Duration;

use tallyfern_tower::Stats;
use tokio::time::sleep;

use super::Run;
use crate::cluster::{Cluster, Usage};
use crate::report::{ByRole, Measured, Percentiles};
use crate::script::Node;

/// A tower's figures on disk are at most this old.
const STATS_AGE: Duration = Duration::from_millis(600);

/// CPU time and peak memory from one moment on.
pub(super) struct Meter {
    cpu_before_s: ByRole,
}

impl Meter {
    pub async fn start(run: &Run) -> anyhow::Result<Self> {
        run.cluster.forget_peaks();
        let fleet = run.fleet.usage(true).await?;
        Ok(Self { cpu_before_s: by_role(&run.cluster, &fleet, |usage| usage.cpu_s) })
    }

    pub async fn stop(self, run: &Run) -> anyhow::Result<Measured> {
        let (cluster, fleet) = (&run.cluster, &run.fleet.usage(false).await?);
        let (now, before) = (by_role(cluster, fleet, |usage| usage.cpu_s), self.cpu_before_s);
        let cpu_s = ByRole {
            relay: rounded(now.relay - before.relay),
            tower: rounded(now.tower - before.tower),
            chain: rounded(now.chain - before.chain),
            phones: rounded(now.phones - before.phones),
        };
        let peak_rss_mb = by_role(cluster, fleet, |usage| usage.peak_rss_mb.round());
        let mut measured = Measured { cpu_s, peak_rss_mb, ..Measured::default() };
        if !run.is_remote() {
            let shape = cluster.shape();
            let replicas = shape.relay_ids().flat_map(|relay| shape.replicas_of(relay));
            let largest = replicas.map(|node| cluster.usage(node).peak_rss_mb).fold(0.0, f64::max);
            measured.extra.insert("largest_replica_mb".into(), largest.round().into());
        }
        Ok(measured)
    }
}

fn by_role(cluster: &Cluster, fleet: &[Usage], figure: fn(Usage) -> f64) -> ByRole {
    let mut sums = ByRole { phones: fleet.iter().copied().map(figure).sum(), ..ByRole::default() };
    for node in cluster.shape().nodes() {
        *match node {
            Node::Chain => &mut sums.chain,
            Node::Tower(_) => &mut sums.tower,
            Node::Replica(..) => &mut sums.relay,
        } += figure(cluster.usage(node));
    }
    sums
}

pub(super) async fn count_towers(cluster: &Cluster, measured: &mut Measured) {
    sleep(STATS_AGE).await;
    let mut places = Vec::new();
    for tower in cluster.shape().tower_ids().map(Node::Tower) {
        let stats = Stats::read(&cluster.folder().data(tower)).unwrap_or_default();
        measured.tower_updates += stats.records_added;
        measured.tower_disk_bytes += cluster.disk_bytes(tower);
        places.push(stats.places);
    }
    let fullest = places.iter().max_by_key(|it| it.peak * 1_000_000 / it.cap_at_peak.max(1));
    let figures = [
        ("places_given", places.iter().map(|it| it.given).sum()),
        ("places_refused", places.iter().map(|it| it.refused).sum()),
        ("places_left", places.iter().map(|it| it.held).sum()),
        ("places_peak", fullest.map_or(0, |it| it.peak)),
        ("places_cap_at_peak", fullest.map_or(0, |it| it.cap_at_peak)),
    ];
    measured.extra.extend(figures.map(|(name, figure)| (name.into(), figure.into())));
}

pub(super) fn percentiles(values_ms: impl IntoIterator<Item = f32>) -> Percentiles {
    Percentiles::of(values_ms.into_iter().map(|ms| rounded(ms.into())))
}

fn rounded(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}
