//! What the servers have said of themselves in scripted time.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use tallyfern_admin::{Claims, Holdup};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Servers {
    pub paid: Steps,
    pub saved: Steps,
    #[serde(default)]
    pub claims: Claims,
    /// By leader, of its logic's thread or its cores, over its busiest seconds.
    pub least_spare_percent: BTreeMap<String, u8>,
    /// The mean, for each node whose disk was slow.
    pub slow_fsync_ms: BTreeMap<String, u64>,
    /// Of a run on several machines.
    pub hosts: BTreeMap<String, HostUsage>,
}

/// One of the two waits, as the relays saw it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Steps {
    pub count: u64,
    pub mean_ms: BTreeMap<String, u64>,
    pub slowest: Option<SlowestStep>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SlowestStep {
    pub step: String,
    /// The relay, the group or the chain that took the most of it.
    pub at: String,
    pub nodes: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HostUsage {
    /// Both of its nodes, and not of the rest of the machine.
    pub cores: f64,
    pub memory_mb: f64,
    /// Of the whole machine, in and out.
    pub packets_per_s: f64,
}

fn listed<T: fmt::Display>(items: impl IntoIterator<Item = T>) -> String {
    Vec::from_iter(items.into_iter().map(|it| it.to_string())).join(", ")
}

impl Servers {
    /// Each with its heading.
    pub(super) fn lines(&self) -> Vec<(&'static str, String)> {
        let mut lines = Vec::new();
        for (heading, steps) in [("steps to paid", &self.paid), ("steps to save", &self.saved)] {
            let mean = |step| Some(format!("{step} {}", steps.mean_ms.get(step)?));
            let means = listed(Holdup::STEPS.into_iter().filter_map(mean));
            lines.extend((steps.count > 0).then(|| (heading, format!("mean ms: {means}"))));
            lines.extend(steps.slowest.as_ref().map(|SlowestStep { step, at, nodes }| {
                ("  the slowest", format!("{step}, most of all at {at} ({})", listed(nodes)))
            }));
        }
        let Claims { short, long, missed } = self.claims;
        lines.extend((100 * short).checked_div(short + long).map(|percent| {
            (
                "short way",
                format!("{percent}% of {} batches of claims, {missed} missed", short + long),
            )
        }));
        let slow = self.slow_fsync_ms.iter().map(|(node, ms)| format!("{node} {ms} ms"));
        let least = self.least_spare_percent.iter().min_by_key(|&(_, percent)| percent);
        let least = least.map(|(node, percent)| format!("{percent}% at the least, at {node}"));
        lines.extend([("slow disks", listed(slow)), ("capacity left", listed(least))]);
        for (name, HostUsage { cores, memory_mb, packets_per_s }) in &self.hosts {
            let used = format!("{cores:.1} cores, {memory_mb:.0} MB, {packets_per_s:.0} packets/s");
            lines.push(("host", format!("{name}: {used}")));
        }
        lines.retain(|(_, text)| !text.is_empty());
        lines
    }
}
