//! One phone with thousands of payments, among ordinary traffic.

use tallyfern_wire::RelayId;

use super::draft::{Draft, Probe, traffic};
use super::evidence::{Evidence, Waits, unharmed};
use super::{Figure, Options, Scenario};
use crate::script::{Event, Millis, PaymentId};

const RELAY: RelayId = RelayId(0);
const WARM_T: Millis = 5000;
const WAKE_T: Millis = 15_000;
const PROMISE_MS: u32 = 30_000;

fn among_bystanders(options: &Options) -> anyhow::Result<Draft> {
    Draft::busy(&traffic(options, 4000, 300, 50))
}

pub(super) fn till(options: &Options, payments: u32, rtt_ms: u32) -> anyhow::Result<Scenario> {
    let mut draft = among_bystanders(options)?;
    let (last_bystander, till) = (draft.last_id, draft.phone_at(RELAY));
    let payers = draft.phones(options.scaled(payments / 10)).cycle();
    let pay = |payer| Probe { from_t: WAKE_T, ..draft.hold(payer, till) };
    let probes: Vec<_> = payers.take(options.scaled(payments) as usize).map(pay).collect();
    draft.at(WAKE_T, Event::wake(till, Some(rtt_ms), None));
    Scenario::new(draft, move |evidence| {
        let waits = evidence.until_paid(&probes);
        Ok(figures(evidence, "from the wake until all are paid, ms", &waits, last_bystander))
    })
}

pub(super) fn payroll(options: &Options) -> anyhow::Result<Scenario> {
    let mut draft = among_bystanders(options)?;
    let (last_bystander, employer) = (draft.last_id, draft.phone_at(RELAY));
    let workers = draft.phones(options.scaled(5000));
    let mut wages = Vec::new();
    for (t, worker) in (0..WAKE_T).cycle().zip(workers) {
        wages.push(Probe { from_t: WAKE_T, ..draft.pay(t, employer, worker) });
    }
    draft.wake(WAKE_T, employer);
    Scenario::new(draft, move |evidence| {
        let waits = evidence.until_saved(&wages);
        Ok(figures(evidence, "from the wake until all are saved, ms", &waits, last_bystander))
    })
}

fn figures(
    evidence: &Evidence,
    name: &str,
    burst: &Waits,
    last_bystander: PaymentId,
) -> Vec<Figure> {
    let until_t = WAKE_T + burst.longest().unwrap_or(0.0).min(PROMISE_MS.into()) as Millis;
    let [before, during] = [WARM_T..WAKE_T, WAKE_T..until_t].map(|span| {
        evidence.wake_to_paid(|payment, t| payment.id <= last_bystander && span.contains(&t))
    });
    let mut figures = vec![Figure::new(name, burst.longest()).at_most(PROMISE_MS)];
    figures.extend(unharmed("bystanders", &before, &during));
    figures.extend([evidence.no_misses(), evidence.no_closes()]);
    figures
}
