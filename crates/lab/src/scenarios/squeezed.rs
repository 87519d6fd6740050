//! A tenth of the headline's network, about as short of CPU as the whole is with a site lost.

use super::evidence::Evidence;
use super::headline::{REPLICA_MB, RTT_MS, costs};
use super::{Figure, Options, Scenario, Script};
use crate::generate::{self, SiteOptions};

const SERVER_CORES: f64 = 4.0;
const STORM_AT_S: u32 = 20;
const WAIT_MS: u32 = 2000;

/// The storm's first minute, and 20 s to recover.
fn traffic(options: &Options) -> generate::Options {
    generate::Options {
        seed: options.seed,
        // Fewer phones wake more often, so the set-up is short, and batches keep their sizes.
        phones: options.scaled(80_000),
        cycle_s: 1440,
        relays: 4,
        towers: 8,
        sites: SiteOptions { sites: Some(3), site_rtt_ms: Some(20) },
        server_cores: Some((SERVER_CORES * options.scale).ceil() as u16),
        rate: 300.0 * options.scale,
        merchants: 1,
        tills: options.scaled(500),
        seconds: STORM_AT_S + 80,
        rtt_ms: RTT_MS,
        storm_phones: options.scaled(40_000),
        storm_near_cutoff: options.scaled(2500),
        storm_at_s: Some(STORM_AT_S),
        storm_is_cut_off: true,
        lose_site_at_s: Some(STORM_AT_S + 30),
        down_s: 40,
        ..generate::Options::default()
    }
}

pub(super) fn storm(options: &Options) -> anyhow::Result<Scenario> {
    scenario(traffic(options), |figure| figure.at_most(WAIT_MS))
}

/// Far more than the cores can do at once, so only the promise's 30 s bound the waits.
pub(super) fn stampede(options: &Options) -> anyhow::Result<Scenario> {
    scenario(generate::Options { storm_is_cut_off: false, ..traffic(options) }, |figure| figure)
}

fn scenario(traffic: generate::Options, limit: fn(Figure) -> Figure) -> anyhow::Result<Scenario> {
    Scenario::new(Script::Generated(Box::new(traffic.clone())), move |evidence: &Evidence| {
        let (report, mut figures) = (evidence.report, Vec::new());
        for (name, wait) in
            [("wake-to-paid", report.wake_to_paid_ms), ("pay-to-saved", report.pay_to_saved_ms)]
        {
            figures.extend([
                Figure::new(format!("{name} p50, ms"), wait.p50),
                limit(Figure::new(format!("{name} p99, ms"), wait.p99)),
                Figure::new(format!("{name}: the longest, ms"), wait.max),
            ]);
        }
        figures.extend([
            Figure::new("payments delivered a second", report.delivered_per_s),
            Figure::new("payments rejected", report.counts.rejected as f64).at_most(0),
            evidence.no_misses(),
            evidence.no_closes(),
        ]);
        figures.extend(costs(evidence, &traffic, REPLICA_MB));
        Ok(figures)
    })
}
