//! Money that flows one way, relays that have too little of it, and phones that jam.

use std::ops::Range;

use tallyfern_wire::phone::Rejection;
use tallyfern_wire::{Amount, RelayId};

use super::draft::{Draft, Probe, every, traffic};
use super::evidence::{Evidence, unharmed};
use super::{Figure, Options, Scenario};
use crate::audit::Payment;
use crate::generate::{self, SET_UP_T};
use crate::history;
use crate::script::{Event, Millis, Pay, Phone};

const PROMISE_MS: u32 = 30_000;
/// Relays 0 and 1 serve towns. A phone's number has this bit if its relay serves villages.
const VILLAGE: Phone = 2;
/// One in this many of the villagers' payments is kept.
const RETURN_FLOW: i64 = 10;
/// For the reserves of a relay's trunks, which do not shrink with the traffic.
const TRUNK_RESERVES: Amount = 10_000_000;
const FUNDS: Amount = 40_000_000;
/// A wallet takes only a few hundred payments that are too small to pay for their split.
const FLOOD_AMOUNT: Amount = 50;

fn pay(draft: &mut Draft, t: Millis, (from, to): (Phone, Phone), amount: Amount) -> Probe {
    draft.last_id += 1;
    let id = draft.last_id;
    draft.at(t, Event::Pay(Pay { id, from, to, amount, expiry: None, expires_at: None }));
    Probe { id, from_t: t }
}

fn towns_and_villages(options: &Options, seconds: u32) -> generate::Options {
    generate::Options {
        merchants: 12,
        median_amount: 3000,
        phone_inbound: Some(1_000_000_000),
        expiring_share: 0.0,
        ..traffic(options, 2000, 160, seconds)
    }
}

/// Each relay owns a quarter more than the largest net flow of any relay.
pub(super) fn one_way(options: &Options, room: Amount) -> anyhow::Result<Scenario> {
    let traffic = generate::Options { cycle_s: 720, ..towns_and_villages(options, 80) };
    Scenario::new(one_way_draft(options, &traffic, room, 5)?, |it| Ok(one_way_figures(it)))
}

/// Each payee wakes ten times, and starts with room for about five payments. Relays can lend.
pub(super) fn one_way_steady(options: &Options) -> anyhow::Result<Scenario> {
    let traffic = generate::Options {
        cycle_s: 72,
        phone_balance: 10_000_000,
        ..towns_and_villages(options, 720)
    };
    let mut draft = one_way_draft(options, &traffic, 50_000, 16)?;
    draft.world.phone_balance = traffic.phone_balance;
    Scenario::new(draft, |evidence| {
        let mut figures = one_way_figures(evidence);
        figures.push(Figure::new("waited for a splice, of 10,000", waited(evidence)).at_most(49));
        Ok(figures)
    })
}

/// Of 10,000 payments, those whose payee was awake for half a block before it had them, in one wake
/// or several. Nothing but a splice takes that long here.
fn waited(Evidence { record, .. }: &Evidence) -> f64 {
    let awake_ms = |payment: &Payment| {
        let (saved_t, paid_t) = (payment.saved?.t, payment.received_t.unwrap_or(record.drain_t));
        let until_t = paid_t.min(record.drain_t);
        let stays = record.coverage.since(payment.to, saved_t).take_while(|it| it.from.t < until_t);
        stays.map(|it| it.until_t.min(until_t) - it.from.t.max(saved_t)).reduce(|a, b| a + b)
    };
    let waits: Vec<_> = record.payments.iter().filter_map(awake_ms).collect();
    let long = waits.iter().filter(|&&ms| ms > record.world.block_ms as Millis / 2);
    long.count() as f64 * 10_000.0 / waits.len() as f64
}

/// Each relay owns so many quarters of the largest net flow of any relay.
fn one_way_draft(
    options: &Options,
    traffic: &generate::Options,
    room: Amount,
    quarters: Amount,
) -> anyhow::Result<Draft> {
    let (world, mut draft) = (generate::checked_world(traffic)?, Draft::quiet(options, 4));
    let mut net_flow = [0i64; 4];
    generate::events(traffic, &world, |t, event| {
        let Event::Pay(Pay { id, from, to, amount, .. }) = event else {
            draft.at(t, event);
            return Ok(());
        };
        let to = if from & VILLAGE == 0 { to | VILLAGE } else { to & !VILLAGE };
        if to < world.phones && (from & VILLAGE == 0 || id % RETURN_FLOW == 0) {
            net_flow[from as usize % 4] -= amount.cast_signed();
            net_flow[to as usize % 4] += amount.cast_signed();
            pay(&mut draft, t, (from, to), amount);
        }
        Ok(())
    })?;
    let flow = net_flow.iter().map(|net| net.unsigned_abs()).max().unwrap_or(0);
    (draft.world.phones, draft.world.phone_inbound) = (world.phones, room);
    draft.world.relay_funds = Some(flow / 4 * quarters + TRUNK_RESERVES);
    draft.end_t = Millis::from(traffic.seconds) * 1000;
    Ok(draft)
}

fn one_way_figures(evidence: &Evidence) -> Vec<Figure> {
    let report = evidence.report;
    let rejected = report.counts.rejected as f64 * 10_000.0 / report.counts.payments as f64;
    vec![
        Figure::new("longest wake-to-paid, ms", report.wake_to_paid_ms.max).at_most(PROMISE_MS),
        Figure::new("rejected, of 10,000", rejected).at_most(9),
        Figure::new("refunded", report.counts.refunded as f64).at_most(0),
        evidence.no_misses(),
        evidence.no_closes(),
        Figure::new("relay capital for 1,000 payments", report.relay_capital_per_1000),
        Figure::new("chain transactions for 1,000 payments", report.chain_txs_per_1000),
    ]
}

/// Two relays with `FUNDS` each, and rich phones in pairs: a payer at relay 0 and its payee.
fn pairs(options: &Options, count: u32) -> (Draft, Vec<(Phone, Phone)>) {
    let mut draft = Draft::quiet(options, 2);
    (draft.world.relay_funds, draft.world.phone_balance) = (Some(FUNDS), FUNDS);
    let pairs: Vec<_> = draft.phones(2 * count).step_by(2).map(|it| (it, it + 1)).collect();
    pairs.iter().for_each(|&(payer, _)| draft.wake(0, payer));
    (draft, pairs)
}

/// Reasons by payment.
fn rejections(evidence: &Evidence) -> anyhow::Result<Vec<(i64, String)>> {
    let mut rejections = Vec::new();
    for line in history::Reader::open(&evidence.dir.join(history::FILE_NAME))? {
        if let history::Event::Rejected { id, reason } = line?.event {
            rejections.push((id, reason));
        }
    }
    Ok(rejections)
}

/// Sleeping payees are offered twice the relay's funds. They wake and pay back, and are paid again.
pub(super) fn shortage(options: &Options) -> anyhow::Result<Scenario> {
    let (mut draft, pairs) = pairs(options, 40);
    let mut flow = |span: Range<Millis>, is_back: bool| -> Vec<Probe> {
        let turn = |&(payer, payee): &_| if is_back { (payee, payer) } else { (payer, payee) };
        let taps = every(25, span).zip(pairs.iter().map(turn).cycle());
        taps.map(|(t, pair)| pay(&mut draft, t, pair, FUNDS / 200)).collect()
    };
    let (first, _, again) =
        (flow(0..10_000, false), flow(45_000..47_000, true), flow(75_000..77_000, false));
    pairs.iter().for_each(|&(_, payee)| draft.wake(12_000, payee));
    draft.end_t = 110_000;
    Scenario::new(draft, move |evidence| {
        let (rejections, reason) = (rejections(evidence)?, Rejection::RelayFunds.to_string());
        let is_due = |(id, said): &&(i64, String)| *id <= first.len() as i64 && *said == reason;
        Ok(vec![
            Figure::count("rejected for lack of funds", rejections.iter().filter(is_due))
                .at_least(200),
            Figure::count(
                "rejected otherwise, or later",
                rejections.iter().filter(|it| !is_due(it)),
            )
            .at_most(0),
            Figure::new("after the turn: tap to paid, ms", evidence.until_paid(&again).longest())
                .at_most(PROMISE_MS),
            evidence.no_misses(),
            evidence.no_closes(),
        ])
    })
}

/// The first trunk carries a twentieth of the funds at once. Each payment is larger than the last.
pub(super) fn large_payments(options: &Options) -> anyhow::Result<Scenario> {
    let (mut draft, pairs) = pairs(options, 4);
    pairs.iter().for_each(|&(_, payee)| draft.wake(0, payee));
    let taps = every(4000, 0..16_000).zip(pairs).zip([14, 12, 4, 2]);
    let large: Vec<_> =
        taps.map(|((t, pair), part)| pay(&mut draft, t, pair, FUNDS / part)).collect();
    let small = draft.regulars(RelayId(0), RelayId(1), every(250, 0..45_000));
    draft.end_t = 50_000;
    Scenario::new(draft, move |evidence| {
        let is_saved = |probe: &Probe| evidence.payment(probe.id).saved.is_some();
        let saved: Vec<_> = large.into_iter().filter(is_saved).collect();
        Ok(vec![
            Figure::count("large payments saved", &saved).at_least(1),
            Figure::new("those: tap to paid, ms", evidence.until_paid(&saved).longest())
                .at_most(PROMISE_MS),
            Figure::new("small ones: tap to paid, ms", evidence.until_paid(&small).longest())
                .at_most(2000),
            evidence.no_closes(),
        ])
    })
}

/// One payer fills a merchant's mailbox, and then payees release 12,000 payments and vanish.
pub(super) fn jamming(options: &Options) -> anyhow::Result<Scenario> {
    let (mut draft, spans) =
        (Draft::quiet(options, 2), [1000..10_000, 10_000..20_000, 20_000..40_000]);
    let [flooder, customer] = [(); 2].map(|()| draft.phone_at(RelayId(0)));
    let merchant = draft.phone_at(RelayId(1));
    for _ in 0..options.scaled(8000) {
        pay(&mut draft, spans[0].start, (flooder, merchant), FLOOD_AMOUNT);
    }
    [(0, customer), (0, merchant), (spans[1].start, flooder)]
        .into_iter()
        .for_each(|(t, phone)| draft.wake(t, phone));
    let payers: Vec<_> = (0..200).map(|_| draft.phone_at(RelayId(0))).collect();
    for jammer in 0..30 {
        let phone = draft.phone_at(RelayId(1));
        for &payer in payers.iter().cycle().take(options.scaled(400) as usize) {
            draft.pay(SET_UP_T, payer, phone);
        }
        // Some leave before their release, some after their reveal, and most in between.
        let (t, cut_after) = (spans[2].start + 300 * Millis::from(jammer), Some(4 + jammer % 5));
        draft.at(t, Event::wake(phone, None, cut_after));
    }
    let probes = spans.map(|span| -> Vec<_> {
        every(100, span).map(|t| draft.pay(t, customer, merchant)).collect()
    });
    draft.end_t = 45_000;
    Scenario::new(draft, move |evidence| {
        let [before, flooded, jammed] = probes.map(|probes| evidence.until_paid(&probes));
        let mut figures = Vec::from(unharmed("in the flood", &before, &flooded));
        figures.extend(unharmed("among stuck locks", &before, &jammed).into_iter().skip(1));
        let rejected = Figure::new("rejected", evidence.report.counts.rejected as f64).at_most(0);
        figures.extend([rejected, evidence.no_misses(), evidence.no_closes()]);
        Ok(figures)
    })
}
