//! The relays and the rate of a whole country, with few phones. What the mesh itself costs shows
//! beside a run with fewer relays.

use super::headline::{REPLICA_MB, RTT_MS, costs};
use super::{Figure, Options, Scenario, Script};
use crate::generate;
use crate::script::Millis;
use crate::script::json::within;

const RELAYS: u16 = 100;
const SECONDS: u32 = 120;
const RELAY_PHONES: u32 = 3000;
const RELAY_RATE: f64 = 120.0;
/// As in the headline run, a wake comes with 5.4 payments, so that batches have the same sizes.
const CYCLE_S: f64 = 135.0;
/// A larger mesh has more regions, and not busier merchants.
const REGION_RELAYS: u16 = 20;

pub(super) fn many_relays(options: &Options) -> anyhow::Result<Scenario> {
    let (relays, load) = (options.relays.unwrap_or(RELAYS), options.load.unwrap_or(1.0));
    within("--relays", relays, 2..=200).map_err(anyhow::Error::msg)?;
    let traffic = generate::Options {
        seed: options.seed,
        phones: options.scaled(RELAY_PHONES * u32::from(relays)),
        relays,
        towers: crate::script::World::towers_for(relays.div_ceil(2), options.sites.sites),
        rate: RELAY_RATE * f64::from(relays) * options.scale * load,
        cycle_s: (CYCLE_S / load).round() as u32,
        merchants: relays.div_ceil(2).into(),
        regions: relays.div_ceil(REGION_RELAYS).into(),
        seconds: options.seconds.unwrap_or(SECONDS),
        rtt_ms: RTT_MS,
        tower_history: options.tower_history.unwrap_or(0),
        sites: options.sites,
        link: options.link,
        ..generate::Options::mostly_online()
    };
    Scenario::new(Script::Generated(Box::new(traffic.clone())), move |evidence| {
        let (report, merchants) = (evidence.report, traffic.merchant_count());
        // The phones that are awake at the start connect in the script's first tenth.
        let settled_t = Millis::from(traffic.seconds) * 1000 / 4;
        let settled = evidence.wake_to_paid(|_, from_t| from_t >= settled_t);
        let of_merchants = evidence.wake_to_paid(|payment, _| payment.to < merchants);
        let mut figures = vec![
            Figure::new("relays", f64::from(relays)),
            Figure::new("payments offered a second", traffic.rate),
            Figure::new("payments delivered a second", report.delivered_per_s),
            Figure::new("wake-to-paid p50, ms", report.wake_to_paid_ms.p50),
            Figure::new("wake-to-paid p99, ms", report.wake_to_paid_ms.p99),
            Figure::new("  after the script's first quarter", settled.p99()),
            Figure::new("  of merchants", of_merchants.p99()),
            Figure::new("pay-to-saved p99, ms", report.pay_to_saved_ms.p99),
            evidence.no_misses(),
            evidence.no_closes(),
        ];
        figures.extend(costs(evidence, &traffic, REPLICA_MB));
        Ok(figures)
    })
}
