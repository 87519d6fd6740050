//! The run that counts: 2 million phones, a storm, and a machine that fails at its peak. And the
//! same storm at two of the hundred relays that would serve a whole country.

use std::collections::HashSet;

use super::evidence::{Evidence, Waits};
use super::{Figure, Options, Scenario, Script};
use crate::audit::Payment;
use crate::generate;
use crate::script::{Millis, Node};

pub(super) const RTT_MS: u32 = 300;
const RELAYS: u16 = 40;
/// Of four towers each.
const GROUPS: u16 = 15;
const RATE: f64 = 3000.0;
/// The phones that are awake at the start have all connected by then.
const STORM_AT_S: u32 = 40;
const STORM_S: u32 = 600;
const TILLS: u32 = 5000;
/// What one tower stores in a day, at any scale.
const TOWER_DAY_RECORDS: u64 = 5_000_000;
const PAID_MS: u32 = 4 * RTT_MS + 250;
const PAID_WITH_LOSS_MS: u32 = 2050;
const PAID_P999_MS: u32 = 4750;
/// What a failed machine may add to the run's p99.
const FAILURE_COST_MS: f64 = 1500.0;
const SAVED_MS: u32 = 1350;
/// A wait that touches this long after the kill counts as the failed machine's.
const FAILOVER_MS: Millis = 10_000;
/// With events later than this, the run was not the script's.
const SCRIPT_LAG_MS: u32 = 100;
const SET_UP_S: u32 = 600;
pub(super) const REPLICA_MB: u32 = 300;

/// A fiftieth of 40 million phones, beside the headline's 2 million.
const LARGE_SCALE: f64 = 0.4;
/// Twenty times the headline's phones make four times its payments.
const LARGE_LOAD: f64 = 0.2;
const LARGE_FAILOVER_MS: u32 = 3000;
const LARGE_REPLICA_MB: u32 = 1000;

fn traffic(options: &Options) -> generate::Options {
    let (size, load) = (options.scale, options.load.unwrap_or(1.0));
    let storm_s = options.seconds.unwrap_or(STORM_S);
    // A shorter storm is as fierce, with fewer phones.
    let in_storm = |count: f64| (count * size * f64::from(storm_s) / f64::from(STORM_S)) as u32;
    let relays = ((f64::from(RELAYS) * size).round() as u16).max(2);
    let groups = relays.saturating_mul(GROUPS).div_ceil(RELAYS);
    generate::Options {
        seed: options.seed,
        phones: options.scaled(2_000_000),
        relays,
        towers: crate::script::World::towers_for(groups, options.sites.sites),
        rate: RATE * size * load,
        // Wakes keep pace with payments, so that batches and mailboxes keep their sizes.
        cycle_s: (3600.0 / load).round() as u32,
        merchants: ((10.0 * size * load).round() as u32).max(1),
        seconds: STORM_AT_S + storm_s,
        rtt_ms: RTT_MS,
        held: Some(options.scaled(5_000_000).into()),
        tower_history: options.tower_history.unwrap_or(TOWER_DAY_RECORDS),
        storm_phones: in_storm(400_000.0).max(1),
        storm_near_cutoff: in_storm(50_000.0),
        storm_at_s: Some(STORM_AT_S),
        storm_s,
        // Halfway through the storm's first tenth, in which half of its phones wake.
        kill_machine_at_s: (!options.no_kill).then_some(STORM_AT_S + storm_s / 20),
        down_s: storm_s / 5,
        sites: options.sites,
        link: options.link,
        ..generate::Options::default()
    }
}

pub(super) fn headline(options: &Options) -> anyhow::Result<Scenario> {
    scenario(traffic(options), None, REPLICA_MB)
}

pub(super) fn small_tills(options: &Options) -> anyhow::Result<Scenario> {
    let tills = options.scaled(TILLS);
    scenario(generate::Options { tills, ..traffic(options) }, None, REPLICA_MB)
}

pub(super) fn large_relays(options: &Options) -> anyhow::Result<Scenario> {
    let (scale, load) = (LARGE_SCALE * options.scale, LARGE_LOAD * options.load.unwrap_or(1.0));
    let traffic = traffic(&Options { scale, load: Some(load), ..*options });
    let traffic = generate::Options { relays: 2, towers: 8, ..traffic };
    scenario(traffic, Some(LARGE_FAILOVER_MS), LARGE_REPLICA_MB)
}

/// With no `failover_ms`, the failed machine's phones are measured against the run's p99.
fn scenario(
    traffic: generate::Options,
    failover_ms: Option<u32>,
    replica_mb: u32,
) -> anyhow::Result<Scenario> {
    let script = Script::Generated(Box::new(traffic.clone()));
    Scenario::new(script, move |evidence| {
        let lag_ms = evidence.report.measured.script_lag_ms.p99;
        let figures = waits(evidence, &traffic, failover_ms).into_iter();
        let figures = figures.chain(costs(evidence, &traffic, replica_mb));
        Ok(figures.map(|figure| figure.with_lag(lag_ms)).collect())
    })
}

fn waits(
    evidence: &Evidence,
    traffic: &generate::Options,
    failover_ms: Option<u32>,
) -> Vec<Figure> {
    let (report, record) = (evidence.report, &evidence.record);
    let storm_t = Millis::from(STORM_AT_S) * 1000;
    let peak = storm_t..storm_t + Millis::from(traffic.storm_s) * 100;
    let at_peak = evidence.wake_to_paid(|_, from_t| peak.contains(&from_t));
    let after_peak = evidence.wake_to_paid(|_, from_t| from_t >= peak.end + FAILOVER_MS);
    let has_loss = traffic.link.loss_percent.is_some_and(|percent| percent > 0.0);
    let paid_ms = if has_loss { PAID_WITH_LOSS_MS } else { PAID_MS };
    let mut figures = vec![
        Figure::new("wake-to-paid p50, ms", report.wake_to_paid_ms.p50),
        Figure::new("wake-to-paid p99, ms", report.wake_to_paid_ms.p99).at_most(paid_ms),
        Figure::new("  of payments that waited for the wake", report.held_wake_to_paid_ms.p99),
        Figure::new("  in the storm's peak", at_peak.p99()),
        Figure::new("  after the peak", after_peak.p99()),
        Figure::new("wake-to-paid p99.9, ms", report.wake_to_paid_ms.p999).at_most(PAID_P999_MS),
    ];
    if let Some(failed) = failed_machines_waits(evidence) {
        let killed = record.kills.iter().filter(|(_, node)| matches!(node, Node::Replica(..)));
        figures.extend([
            Figure::count("replicas killed", killed).at_least(traffic.relays.div_ceil(10)),
            Figure::new("the failed machine's phones: wake-to-paid p99, ms", failed.p99()),
            Figure::new("the failed machine's phones: the longest, ms", failed.longest()).at_most(
                failover_ms.map_or(report.wake_to_paid_ms.p99 + FAILURE_COST_MS, f64::from),
            ),
        ]);
    }
    let racing = || record.payments.iter().filter(|payment| payment.expires_at.is_some());
    figures.extend([
        evidence.no_misses(),
        Figure::new("pay-to-saved p99, ms", report.pay_to_saved_ms.p99).at_most(SAVED_MS),
        Figure::new("payments delivered a second", report.delivered_per_s).at_least(traffic.rate),
        Figure::count("payments that raced their cutoff", racing()),
        Figure::count("  delivered", racing().filter(|payment| payment.received_t.is_some())),
        Figure::count("channels closed", &record.published),
    ]);
    figures
}

/// Of the payments to or from a relay that lost a replica in the first failure, around that time.
fn failed_machines_waits(evidence: &Evidence) -> Option<Waits> {
    let record = &evidence.record;
    let kill_t = record.kills.iter().map(|&(t, _)| t).min()?;
    let relay = |&(t, node): &(Millis, Node)| match node {
        Node::Replica(relay, _) if t < kill_t + FAILOVER_MS => Some(relay),
        _ => None,
    };
    let relays: HashSet<_> = record.kills.iter().filter_map(relay).collect();
    let is_hit = |payment: &Payment| {
        [payment.from, payment.to].iter().any(|&it| relays.contains(&record.world.relay_of(it)))
    };
    Some(evidence.wake_to_paid(|payment, from_t| {
        from_t < kill_t + FAILOVER_MS && payment.received_t >= Some(kill_t) && is_hit(payment)
    }))
}

pub(super) fn costs(
    evidence: &Evidence,
    traffic: &generate::Options,
    replica_mb: u32,
) -> Vec<Figure> {
    let (report, measured) = (evidence.report, &evidence.report.measured);
    let extra = |key: &str| measured.extra.get(key)?.as_f64();
    let mut figures = vec![
        Figure::new("script lag p99, ms", measured.script_lag_ms.p99).at_most(SCRIPT_LAG_MS),
        Figure::new("set-up, s", extra("set_up_s")).at_most(SET_UP_S),
        Figure::new("drain, s", extra("drain_s")),
        Figure::new("older records on each tower", traffic.tower_history as f64),
        Figure::new("phones' bytes for a payment", evidence.phone_bytes_each()),
        Figure::new("phones' cores", measured.cpu_s.phones / report.scripted_s),
    ];
    let ip_bytes = extra("phone_ip_bytes_per_wake");
    figures.extend(ip_bytes.map(|bytes| Figure::new("IP bytes a wake", bytes)));
    if let Some(largest_mb) = extra("largest_replica_mb") {
        let servers_s = measured.cpu_s.relay + measured.cpu_s.tower + measured.cpu_s.chain;
        let delivered = report.delivered_per_s * report.scripted_s;
        let each = report.per_payment;
        figures.extend([
            Figure::new("servers' cores", servers_s / report.scripted_s),
            Figure::new("server CPU for a delivered payment, µs", servers_s * 1e6 / delivered),
            Figure::new("fsyncs for a delivered payment", each.and_then(|it| it.fsyncs)),
            Figure::new(
                "kB to the device for a delivered payment",
                each.and_then(|it| it.device_kb),
            ),
            Figure::new("memory of the largest replica, MB", largest_mb).at_most(replica_mb),
        ]);
    }
    figures
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenarios::{Name, tests::options};

    #[test]
    fn the_full_size_has_the_briefs_40_relays_and_60_towers() {
        let generate::Options { relays, towers, .. } = traffic(&options(Name::Headline, 1.0, 1));
        assert_eq!((relays, towers), (40, 60));
    }
}
