//! More at once than the relays are sized for.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_wire::RelayId;
use tallyfern_wire::deadlines::Margins;

use super::draft::{Draft, Probe, every, traffic};
use super::evidence::{Evidence, Waits};
use super::{Figure, Options, Scenario};
use crate::generate::{self, SET_UP_T};
use crate::script::{Event, Millis, RunHeight, Target};

const PROMISE_MS: u32 = 30_000;
/// A refund is due in the block after the cutoff, and may take one more.
const REFUND_BLOCKS: u32 = 2;
/// From the start to the cutoff that 20,000 payments share.
const CROWDED_CUTOFF: u32 = 8;
const STAY_MS: Millis = 40_000;

fn expiry(cutoff: u32) -> Option<RunHeight> {
    Some((cutoff + Margins::LONG.cutoff_blocks()).into())
}

/// An hour's wakes come in half a minute, on top of an ordinary day.
pub(super) fn storm(options: &Options) -> anyhow::Result<Scenario> {
    let mut draft = Draft::busy(&generate::Options {
        cycle_s: 3600,
        storm_phones: options.scaled(20_000) * 2 / 5,
        storm_at_s: Some(10),
        storm_s: 30,
        storm_near_cutoff: options.scaled(20_000),
        replay_share: 0.5,
        ..traffic(options, 20_000, 300, 70)
    })?;
    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    let (payers, payees) = (draft.phones(options.scaled(2000)), draft.phones(options.scaled(4000)));
    let cutoff_t = draft.blocks(CROWDED_CUTOFF + 1);
    let last_generated = draft.last_id;
    for payee in payees {
        for _ in 0..5 {
            draft.pay_until(
                SET_UP_T,
                rng.random_range(payers.clone()),
                payee,
                expiry(CROWDED_CUTOFF),
            );
        }
        let t = cutoff_t + rng.random_range(-3000..2000);
        draft.stay(payee, t..t + STAY_MS);
        for _ in 0..2 {
            draft.at(t + rng.random_range(100..4000), Event::Replay { phone: payee });
        }
    }
    // Releases that are sent before the cutoff arrive after it, behind those of other relays.
    for (from, to, ms) in [(0, 1, 700), (2, 0, 400), (3, 2, 2000)] {
        let [from, to] = [from, to].map(|relay| Target::Relay(RelayId(relay)));
        draft.at(cutoff_t - 4000, Event::Delay { from, to, ms });
        draft.at(cutoff_t + 6000, Event::Delay { from, to, ms: 0 });
    }
    Scenario::new(draft, move |evidence| {
        let counts = &evidence.report.counts;
        let crowd = evidence.record.payments.iter().filter(|it| it.id > last_generated);
        let (paid, lapsed): (Vec<_>, Vec<_>) = crowd.partition(|it| it.received_t.is_some());
        let waits = evidence.wake_to_paid(|_, _| true);
        Ok(vec![
            Figure::count("delivered, of the payments with one cutoff", paid).at_least(1),
            Figure::count("refunded, of the payments with one cutoff", lapsed).at_least(1),
            Figure::new("refunded in all", counts.refunded as f64),
            Figure::new("wake-to-paid p99, ms", waits.p99()),
            Figure::new("longest wake-to-paid, ms", waits.longest()).at_most(PROMISE_MS),
            slowest_refund(evidence),
            evidence.no_misses(),
            evidence.no_closes(),
            evidence.needless_elections(0)?,
            evidence.relay_memory(),
        ])
    })
}

/// Of payments whose payee slept until the cutoff: one that was released has until its expiry. Only
/// in scripted time, as the drain mines several blocks at a step.
fn slowest_refund(evidence: &Evidence) -> Figure {
    let record = &evidence.record;
    let last_height =
        record.drain_t / record.world.block_ms as Millis - RunHeight::from(REFUND_BLOCKS);
    let delays = evidence.record.refunds.iter().filter_map(|(&id, &(_, decided))| {
        let (payee, cutoff) = (evidence.payment(id).to, evidence.payment(id).saved?.cutoff.into());
        let slept = record.coverage.since(payee, 0).all(|stay| stay.from.height > cutoff);
        (slept && cutoff < last_height).then_some(decided - cutoff)
    });
    let slowest = delays.max().map(|blocks| blocks as f64);
    Figure::new("latest refund, blocks after its cutoff", slowest).at_most(REFUND_BLOCKS)
}

/// One relay, whose share is 75 payments a second, is offered 10,000.
pub(super) fn overload(options: &Options) -> anyhow::Result<Scenario> {
    const RELAY: RelayId = RelayId(0);
    const GIVE_WAY_MS: u32 = 2000;
    let (mut draft, flood) = (Draft::quiet(options, 1), 10_000..25_000);
    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    let (payers, sleepers) =
        (draft.phones(options.scaled(8000)), draft.phones(options.scaled(1000)));
    payers.clone().for_each(|payer| draft.wake(rng.random_range(0..8000), payer));
    let pay = |_| {
        let (from, to) = (rng.random_range(payers.clone()), rng.random_range(sleepers.clone()));
        draft.pay(rng.random_range(flood.clone()), from, to)
    };
    let new: Vec<_> = (0..options.scaled(150_000)).map(pay).collect();
    let claims = draft.wakers(RELAY, RELAY, every(50, flood.clone()));
    let mut refunds = Vec::new();
    for cutoff in (5..12).flat_map(|cutoff| [cutoff; 20]) {
        let payer = draft.phone_at(RELAY);
        draft.wake(0, payer);
        let probe = draft.pay_until(SET_UP_T, payer, sleepers.start, expiry(cutoff));
        refunds.push(Probe { from_t: draft.blocks(cutoff + 1), ..probe });
    }
    draft.end_t = flood.end + 30_000;
    Scenario::new(draft, move |evidence| {
        let heard =
            |probe: &Probe| (probe.from_t, evidence.record.refunds.get(&probe.id).map(|it| it.0));
        let refunds = Waits::of(refunds.iter().map(heard));
        Ok(vec![
            Figure::new("new payments: p99 until saved, ms", evidence.until_saved(&new).p99()),
            Figure::new("claims: p99 from the wake, ms", evidence.until_paid(&claims).p99())
                .at_most(GIVE_WAY_MS),
            Figure::new("refunds: p99 from the cutoff, ms", refunds.p99()).at_most(GIVE_WAY_MS),
            slowest_refund(evidence),
            evidence.no_misses(),
            evidence.no_closes(),
            evidence.needless_elections(0)?,
            evidence.relay_memory(),
        ])
    })
}
