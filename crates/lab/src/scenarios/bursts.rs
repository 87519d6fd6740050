//! One phone with thousands of payments, among ordinary traffic.

use tallyfern_wire::RelayId;

use super::draft::{Draft, Probe, every, traffic};
use super::evidence::{Evidence, Waits, unharmed};
use super::{Figure, Options, Scenario};
use crate::script::{Event, Links, Millis, PaymentId, Weather};

const RELAY: RelayId = RelayId(0);
const WARM_T: Millis = 5000;
const WAKE_T: Millis = 15_000;
const PROMISE_MS: u32 = 30_000;
const BUSIEST_TILLS_RATE: u32 = 307;
const NAPS: Millis = 5;
const NAP_MS: Millis = 5000;
const NAP_CYCLE_MS: Millis = 12_000;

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

/// The busiest merchant of a full-size network, on packets. Each nap leaves it 1,500 letters.
pub(super) fn napping_till(options: &Options) -> anyhow::Result<Scenario> {
    let mut draft = Draft::quiet(options, 4);
    (draft.world.links, draft.end_t) = (Some(Links::Packets), WARM_T + NAPS * NAP_CYCLE_MS);
    let (till, payers) = (draft.phone_at(RELAY), draft.phones(options.scaled(1000)));
    payers.clone().for_each(|payer| draft.wake(0, payer));
    let weather = Weather { loss_percent: Some(3.5), ..Weather::default() };
    let wake =
        Event::Wake { phone: till, rtt_ms: Some(300), kbit_s: None, cut_after: None, weather };
    draft.at(0, wake.clone());
    for t in every(NAP_CYCLE_MS as usize, WARM_T..draft.end_t) {
        draft.at(t, Event::Sleep { phone: till, silent: false });
        draft.at(t + NAP_MS, wake.clone());
    }
    let rate = Millis::from(options.scaled(BUSIEST_TILLS_RATE));
    let times = (0..NAPS * NAP_CYCLE_MS * rate / 1000).map(|number| number * 1000 / rate);
    let mut backlogs = Vec::new();
    for (ms, payer) in times.zip(payers.cycle()) {
        let probe = draft.pay(WARM_T + ms, payer, till);
        let left_ms = NAP_MS - ms % NAP_CYCLE_MS;
        backlogs.extend((left_ms > 0).then_some(Probe { from_t: probe.from_t + left_ms, ..probe }));
    }
    draft.end_t += WARM_T;
    Scenario::new(draft, move |evidence| {
        let (backlogs, all) = (evidence.until_paid(&backlogs), evidence.wake_to_paid(|_, _| true));
        Ok(vec![
            Figure::new("from a wake until its backlog is paid, ms: p50", backlogs.p50())
                .at_most(2500),
            Figure::new("  longest", backlogs.longest()).at_most(PROMISE_MS),
            Figure::new("wake-to-paid p99 of all its payments, ms", all.p99()),
            evidence.no_misses(),
            evidence.no_closes(),
        ])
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
