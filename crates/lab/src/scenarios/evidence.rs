//! What a finished run shows.

use std::path::Path;

use anyhow::Context;

use super::Figure;
use super::draft::Probe;
use crate::audit::{Payment, Record};
use crate::cluster::{Folder, Shape};
use crate::report::{Percentiles, Report};
use crate::script::{Millis, PaymentId};

/// What a replica logs when it has won an election.
const ELECTED: &str = "replica leads";

pub(super) struct Evidence<'a> {
    pub dir: &'a Path,
    pub report: &'a Report,
    pub record: Record,
}

/// Times in milliseconds. What never happened took for ever.
pub(super) struct Waits(Percentiles);

impl Waits {
    pub fn of(spans: impl IntoIterator<Item = (Millis, Option<Millis>)>) -> Self {
        let wait = |(from_t, until_t): (_, Option<Millis>)| {
            until_t.map_or(f64::INFINITY, |until_t| (until_t - from_t) as f64)
        };
        Self(Percentiles::of(spans.into_iter().map(wait)))
    }

    pub fn p50(&self) -> Option<f64> {
        self.0.any().map(|it| it.p50)
    }

    pub fn p99(&self) -> Option<f64> {
        (self.0.count > 0).then_some(self.0.p99)
    }

    pub fn longest(&self) -> Option<f64> {
        (self.0.count > 0).then_some(self.0.max)
    }
}

impl Evidence<'_> {
    pub fn payment(&self, id: PaymentId) -> &Payment {
        &self.record.payments[id as usize - 1]
    }

    pub fn until_paid(&self, probes: &[Probe]) -> Waits {
        Waits::of(probes.iter().map(|probe| (probe.from_t, self.payment(probe.id).received_t)))
    }

    pub fn until_saved(&self, probes: &[Probe]) -> Waits {
        let saved_t = |probe: &Probe| self.payment(probe.id).saved.map(|saved| saved.t);
        Waits::of(probes.iter().map(|probe| (probe.from_t, saved_t(probe))))
    }

    /// As in the report, for the payments that `counts`, given when their wait began.
    pub fn wake_to_paid(&self, counts: impl Fn(&Payment, Millis) -> bool) -> Waits {
        Waits::of(self.record.payments.iter().filter_map(|payment| {
            let paid_t = payment.received_t.filter(|&t| t < self.record.drain_t)?;
            let woke_t = self.record.coverage.start_before(payment.to, paid_t)?;
            let from_t = woke_t.max(payment.saved?.t).min(paid_t);
            counts(payment, from_t).then_some((from_t, Some(paid_t)))
        }))
    }

    /// Beyond each relay's first, and the `needed` ones.
    pub fn needless_elections(&self, needed: usize) -> anyhow::Result<Figure> {
        let (shape, folder) = (Shape::from(&self.record.world), Folder(self.dir.into()));
        let mut elections = 0;
        for node in shape.relay_ids().flat_map(|relay| shape.replicas_of(relay)) {
            let log = std::fs::read_to_string(folder.log(node));
            elections += log.with_context(|| format!("{node}'s log"))?.matches(ELECTED).count();
        }
        let needless = elections.checked_sub(usize::from(shape.relays) + needed);
        Ok(Figure::new("needless elections", needless.map(|count| count as f64)).at_most(0))
    }

    pub fn no_closes(&self) -> Figure {
        Figure::count("channels closed", &self.record.published).at_most(0)
    }

    /// Also those that the audit excuses.
    pub fn no_misses(&self) -> Figure {
        Figure::new("payments missed", self.report.counts.missed as f64).at_most(0)
    }

    /// With the drain, and without the locking of the payments that were held at the start.
    pub fn phone_bytes_each(&self) -> f64 {
        self.report.measured.phone_bytes as f64 / self.report.counts.payments.max(1) as f64
    }

    pub fn relay_memory(&self) -> Figure {
        Figure::new(
            "peak memory of all replicas together, MB",
            self.report.measured.peak_rss_mb.relay,
        )
    }
}

/// Bystanders are unharmed if their p99 grows by no more than a quarter and a round trip.
pub(super) fn unharmed(who: &str, before: &Waits, during: &Waits) -> [Figure; 2] {
    let limit = before.p99().unwrap_or(0.0) * 1.25 + f64::from(super::draft::RTT_MS);
    [
        Figure::new(format!("{who}: wake-to-paid p99 before, ms"), before.p99()),
        Figure::new(format!("{who}: wake-to-paid p99 meanwhile, ms"), during.p99()).at_most(limit),
    ]
}
