//! A run's figures: `report.json`, and a summary and a page of plots for people.

mod costs;
mod page;
mod percentiles;
mod servers;
mod timeline;
mod waits;

use std::collections::BTreeMap;
use std::path::Path;
use std::{fmt, fs};

use anyhow::Context;
use serde::{Deserialize, Serialize};

pub use costs::{Costs, DiskWrites};
pub use percentiles::Percentiles;
pub use servers::{HostUsage, Servers, SlowestStep, Steps};
pub use timeline::Timeline;
pub use waits::Waits;
use waits::{Wait, waits_to_paid, waits_to_saved};

use crate::audit::{self, Audit, ChainUse, Counts, Violations};
use crate::scenarios::Figure;
use crate::script::World;

/// The report in a run's folder.
pub const FILE_NAME: &str = "report.json";
pub const PAGE_NAME: &str = "report.html";
/// The folder of the page's plots, each an SVG file.
pub const PLOTS_NAME: &str = "plots";
const VERSION: u8 = 1;
const MAX_LINK_LAG_MS: f64 = 3.0;

/// A sum over all the processes of each role.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ByRole {
    pub relay: f64,
    pub tower: f64,
    pub chain: f64,
    pub phones: f64,
}

/// What the runner measures and a history does not show.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Measured {
    /// In scripted time only.
    pub cpu_s: ByRole,
    pub peak_rss_mb: ByRole,
    #[serde(default)]
    pub disk_writes: DiskWrites,
    /// In scripted time, if all nodes ran throughout. Each tower's copy counts.
    #[serde(default)]
    pub tower_messages: Option<u64>,
    /// In scripted time, with Raft's and the chain's. Only a run on links of packets with no proxy has it.
    #[serde(default)]
    pub server_packets: Option<u64>,
    #[serde(default)]
    pub servers: Servers,
    /// Each stored copy counts.
    pub tower_updates: u64,
    pub tower_disk_bytes: u64,
    pub phone_bytes: u64,
    pub script_lag_ms: Percentiles,
    /// More keys for the report. They must not repeat its own.
    #[serde(flatten)]
    pub extra: BTreeMap<String, serde_json::Value>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub version: u8,
    pub world: World,
    #[serde(flatten)]
    pub counts: Counts,
    pub violations: u64,
    pub violations_by_kind: Violations,
    pub chain_checked: bool,
    pub scripted_s: f64,
    /// Counted when the payee has the money: the payer may sleep for an hour before it hears.
    pub delivered_per_s: f64,
    pub delivered_in_drain: u64,
    pub wake_to_paid_ms: Percentiles,
    /// Only the payments that were waiting when the payee woke, whose wait includes connecting.
    pub held_wake_to_paid_ms: Percentiles,
    /// In units of the world's `rtt_ms`, if that is not 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wake_to_paid_round_trips: Option<Percentiles>,
    pub pay_to_saved_ms: Percentiles,
    /// By reason.
    pub rejections: BTreeMap<String, u64>,
    pub waits_by_link: BTreeMap<String, Waits>,
    #[serde(flatten)]
    pub chain_use: ChainUse,
    /// Both for each 1,000 delivered payments.
    pub relay_capital_per_1000: f64,
    pub chain_txs_per_1000: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub per_payment: Option<Costs>,
    #[serde(flatten)]
    pub measured: Measured,
    #[serde(skip)]
    pub timeline: Timeline,
}

/// Audits a run's folder and writes its report there.
pub fn write(dir: &Path, measured: &Measured) -> anyhow::Result<Report> {
    write_audited(dir, &audit::audit(dir)?, measured)
}

pub(crate) fn write_audited(
    dir: &Path,
    audit: &Audit,
    measured: &Measured,
) -> anyhow::Result<Report> {
    let report = Report::new(audit, measured);
    report.save(dir).map(|()| report)
}

fn write_file(path: &Path, text: &str) -> anyhow::Result<()> {
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}

impl Report {
    fn save(&self, dir: &Path) -> anyhow::Result<()> {
        write_file(&dir.join(FILE_NAME), &(serde_json::to_string_pretty(self)? + "\n"))?;
        let plots = dir.join(PLOTS_NAME);
        fs::create_dir_all(&plots).with_context(|| format!("cannot make {}", plots.display()))?;
        for (name, plot) in &self.timeline.plots {
            write_file(&plots.join(name).with_extension("svg"), &plot.svg())?;
        }
        self.save_page(dir, "run", &[])
    }

    pub(crate) fn save_page(
        &self,
        dir: &Path,
        title: &str,
        figures: &[Figure],
    ) -> anyhow::Result<()> {
        write_file(&dir.join(PAGE_NAME), &page::render(self, title, figures))
    }

    /// What held payments up or turned them down, each with its heading.
    fn findings(&self) -> Vec<(&'static str, String)> {
        let rejected = |(reason, count): (&String, _)| {
            ("rejected", format!("{count}: {}", reason.replace(char::is_control, " ")))
        };
        let rejections = self.rejections.iter().map(rejected);
        self.measured.servers.lines().into_iter().chain(rejections).collect()
    }

    /// Why the waits cannot be trusted, if they cannot.
    fn caveat(&self) -> Option<String> {
        let lag_ms = self.measured.extra.get("link_lag_ms")?.get("p99")?.as_f64()?;
        (lag_ms > MAX_LINK_LAG_MS).then(|| {
            format!("The waits are overstated, as the lab's links lagged (p99 {lag_ms:.0} ms).")
        })
    }

    pub fn new(audit: &Audit, measured: &Measured) -> Self {
        let record = &audit.record;
        let scripted_s = record.drain_t as f64 / 1000.0;
        let wake_to_paid_ms = Percentiles::of(waits_to_paid(record).map(|wait| wait.ms as f64));
        let held = waits_to_paid(record).filter(|wait| wait.was_held);
        let received_t = || record.payments.iter().filter_map(|payment| payment.received_t);
        let in_time = received_t().filter(|t| (0..record.drain_t).contains(t)).count();
        let rtt_ms = record.world.rtt_ms;
        let per_1000 = |total: u64| match audit.counts.delivered {
            0 => 0.0,
            delivered => total as f64 * 1000.0 / delivered as f64,
        };
        Self {
            version: VERSION,
            world: record.world.clone(),
            counts: audit.counts.clone(),
            violations: audit.violations(),
            violations_by_kind: audit.found.clone(),
            chain_checked: audit.chain_checked,
            scripted_s,
            delivered_per_s: if in_time == 0 { 0.0 } else { in_time as f64 / scripted_s },
            delivered_in_drain: received_t().filter(|&t| t >= record.drain_t).count() as u64,
            wake_to_paid_ms,
            held_wake_to_paid_ms: Percentiles::of(held.map(|wait| wait.ms as f64)),
            wake_to_paid_round_trips: (rtt_ms > 0)
                .then(|| wake_to_paid_ms.in_units_of(rtt_ms.into())),
            pay_to_saved_ms: Percentiles::of(waits_to_saved(record).map(|wait| wait.ms as f64)),
            rejections: record.rejections.clone(),
            waits_by_link: Waits::by_link(record),
            chain_use: audit.chain_use,
            relay_capital_per_1000: per_1000(audit.chain_use.relay_capital),
            chain_txs_per_1000: per_1000(audit.chain_use.chain_txs),
            per_payment: Costs::of(measured, in_time),
            measured: measured.clone(),
            timeline: Timeline::of(record),
        }
    }
}

impl fmt::Display for ByRole {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { relay, tower, chain, phones } = self;
        write!(f, "relays {relay:.1}, towers {tower:.1}, chain {chain:.1}, phones {phones:.1}")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.counts)?;
        let Self { delivered_per_s, scripted_s, delivered_in_drain, measured, .. } = self;
        write!(f, "delivered     {delivered_per_s:.1}/s for {scripted_s:.0} s, ")?;
        writeln!(f, "and {delivered_in_drain} in the drain")?;
        writeln!(f, "wake to paid  ms: {}", self.wake_to_paid_ms)?;
        if let Some(round_trips) = &self.wake_to_paid_round_trips {
            writeln!(f, "              round trips: {round_trips:.1}")?;
        }
        writeln!(f, "pay to saved  ms: {}", self.pay_to_saved_ms)?;
        for (kind, waits) in self.waits_by_link.iter().filter(|_| self.waits_by_link.len() > 1) {
            writeln!(f, "wake to paid  ms: {} ({kind})", waits.wake_to_paid_ms)?;
        }
        for (heading, text) in self.findings() {
            writeln!(f, "{heading:<14}{text}")?;
        }
        let extra = |key: &str| measured.extra.get(key)?.as_u64();
        let counts = ["packets", "packets_lost", "packets_per_wake", "ip_bytes_per_wake"];
        if let [Some(all), Some(lost), Some(each), Some(bytes)] =
            counts.map(|it| extra(&format!("phone_{it}")))
        {
            writeln!(f, "packets       {lost} of {all} lost; {each} a wake, of {bytes} IP bytes")?;
        }
        let Self { relay_capital_per_1000: capital, chain_txs_per_1000: txs, .. } = self;
        writeln!(f, "per 1,000     {capital:.0} of relay capital, {txs:.1} chain transactions")?;
        writeln!(f, "script lag    ms: {}", measured.script_lag_ms)?;
        self.caveat().iter().try_for_each(|caveat| writeln!(f, "              {caveat}"))?;
        writeln!(f, "CPU           s: {}", measured.cpu_s)?;
        self.per_payment.iter().try_for_each(|costs| writeln!(f, "a payment     {costs}"))?;
        writeln!(f, "peak memory   MB: {}", measured.peak_rss_mb)?;
        audit::write_verdict(f, &self.violations_by_kind, self.chain_checked)
    }
}
