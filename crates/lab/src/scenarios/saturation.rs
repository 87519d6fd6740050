//! What a payment costs the servers when they have no time to spare.

use super::draft::{Draft, traffic};
use super::evidence::Evidence;
use super::{Figure, Options, Scenario};
use crate::generate;

const RATE: u32 = 4000;
const CYCLE_S: u32 = 60;
/// As in the headline run, a wake comes with 5.4 payments, so that batches have the same sizes.
const PHONES: u32 = RATE * CYCLE_S * 10 / 54;
const TARGET_US: u32 = 1400;

pub(super) fn saturation(options: &Options) -> anyhow::Result<Scenario> {
    let usual = traffic(options, PHONES, RATE, 30);
    let traffic = generate::Options { relays: 2, towers: 4, cycle_s: CYCLE_S, ..usual };
    Scenario::new(Draft::busy(&traffic)?, move |evidence| {
        let mut figures = vec![Figure::new("payments offered a second", traffic.rate)];
        figures.extend(server_costs(evidence));
        figures.push(Figure::new("wake-to-paid p99, ms", evidence.report.wake_to_paid_ms.p99));
        Ok(figures)
    })
}

fn server_costs(evidence: &Evidence) -> [Figure; 9] {
    let (report, record) = (evidence.report, &evidence.record);
    let saved = record.payments.iter().filter_map(|payment| payment.saved);
    let saved = saved.filter(|saved| (0..record.drain_t).contains(&saved.t)).count();
    let saved_per_s = saved as f64 / report.scripted_s;
    // A relay under overload puts new payments last, and half a payment must not count as one.
    let payments = saved_per_s.min(report.delivered_per_s) * report.scripted_s;
    let each_us = |cpu_s: f64| (payments > 0.0).then(|| cpu_s * 1e6 / payments);
    let cpu_s = report.measured.cpu_s;
    let servers_s = cpu_s.relay + cpu_s.tower + cpu_s.chain;
    [
        Figure::new("payments saved a second", saved_per_s),
        Figure::new("payments delivered a second", report.delivered_per_s),
        Figure::new("server CPU for a payment, µs", each_us(servers_s)).at_most(TARGET_US),
        Figure::new("  of it in relays, µs", each_us(cpu_s.relay)),
        Figure::new("  of it in towers, µs", each_us(cpu_s.tower)),
        Figure::new("payments a second for each server core", payments / servers_s),
        Figure::new("server cores in use", servers_s / report.scripted_s),
        Figure::new("phones' CPU for a payment, µs", each_us(cpu_s.phones)),
        Figure::new("phones' bytes for a payment", evidence.phone_bytes_each()),
    ]
}
