//! A relay with all three replicas dead.

use std::collections::BTreeSet;
use std::ops::Range;

use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::{Height, RelayId};

use super::draft::{Draft, Probe, every, traffic};
use super::evidence::{Evidence, unharmed};
use super::{Figure, Options, Scenario};
use crate::generate::{self, SET_UP_T};
use crate::script::{Disk, Millis, Phone, RunHeight, Target};

const DEAD: RelayId = RelayId(0);
const PEERS: [RelayId; 3] = [RelayId(1), RelayId(2), RelayId(3)];
const WARM_T: Millis = 6000;
const DOWN: Range<Millis> = 20_000..80_000;
const SECONDS: u32 = 115;
const BLOCK_MS: u64 = 1000;
/// So quick that a payment's cutoff and its expiry both fall within the outage.
const QUICK_BLOCK_MS: u64 = 40;
/// The cutoff comes 2 s after the relay dies, and the expiry 10 s before it is back.
const EXPIRES_AT: Height = 550 + Margins::LONG.cutoff_blocks();
const SERVED_MS: u32 = 30_000;

struct Outage {
    /// The only phones whose channels may close.
    in_mid_claim: BTreeSet<Phone>,
    in_flight: Vec<Probe>,
    locked_meanwhile: Vec<Probe>,
    afterwards: Vec<Probe>,
}

pub(super) fn for_a_minute(options: &Options) -> anyhow::Result<Scenario> {
    stage(options, None)
}

pub(super) fn past_expiry(options: &Options) -> anyhow::Result<Scenario> {
    stage(options, Some(EXPIRES_AT.into()))
}

fn stage(options: &Options, expires_at: Option<RunHeight>) -> anyhow::Result<Scenario> {
    let mut draft = Draft::busy(&generate::Options {
        block_ms: if expires_at.is_some() { QUICK_BLOCK_MS } else { BLOCK_MS },
        ..traffic(options, 8000, 500, SECONDS)
    })?;
    draft.kill(DOWN.start, Target::Relay(DEAD));
    draft.start(DOWN.end, Target::Relay(DEAD), Disk::Kept);
    let (mut payees, mut in_flight) = (BTreeSet::new(), Vec::new());
    let (mut locked_meanwhile, mut afterwards) = (Vec::new(), Vec::new());
    for peer in PEERS {
        for (payer, payee) in [(DEAD, peer), (peer, DEAD)] {
            // Wakes so close together that the relay dies at every step of some claim.
            let payer = draft.phone_at(payer);
            for t in every(10, DOWN.start - 400..DOWN.start) {
                let payee = draft.phone_at(payee);
                in_flight.push(draft.pay_until(SET_UP_T, payer, payee, expires_at));
                draft.wake(t, payee);
                payees.insert(payee);
            }
        }
        let meanwhile = every(1000, DOWN.start + 100..DOWN.end);
        locked_meanwhile.extend(draft.regulars(peer, DEAD, meanwhile));
        afterwards.extend(draft.wakers(DEAD, peer, [DOWN.end]));
        afterwards.extend(draft.wakers(peer, DEAD, [DOWN.end]));
    }
    let in_mid_claim = if expires_at.is_some() { payees } else { BTreeSet::new() };
    let outage = Outage { in_mid_claim, in_flight, locked_meanwhile, afterwards };
    Scenario::new(draft, move |evidence| Ok(outage.figures(evidence)))
}

impl Outage {
    fn figures(&self, evidence: &Evidence) -> Vec<Figure> {
        let world = &evidence.record.world;
        let closes = || evidence.record.published.keys().map(|(close, _)| close);
        let (excused, needless): (Vec<_>, Vec<_>) =
            closes().filter_map(|it| it.phone).partition(|it| self.in_mid_claim.contains(it));
        // A trunk's name begins with the lower of its relays.
        let (own, foreign): (Vec<_>, Vec<_>) = (closes().filter(|close| close.phone.is_none()))
            .partition(|close| close.to_string().starts_with("trunk \"0-"));
        let is_late = |probe: &&Probe| {
            evidence.payment(probe.id).received_t.is_none_or(|paid_t| paid_t > DOWN.end)
        };
        let elsewhere = |span: Range<Millis>| {
            evidence.wake_to_paid(|payment, from_t| {
                let is_apart = [payment.from, payment.to].map(|it| world.relay_of(it) != DEAD);
                is_apart == [true; 2] && span.contains(&from_t)
            })
        };
        let saved = evidence.until_saved(&self.locked_meanwhile).longest();
        let served = evidence.until_paid(&self.afterwards).longest();
        let caught = self.in_flight.iter().filter(is_late);
        let mut figures = vec![
            Figure::count("claims that the outage caught", caught).at_least(1),
            Figure::count("channels closed of payees in mid-claim at a deadline", excused),
            Figure::count("channels closed of other phones", needless).at_most(0),
            Figure::count("trunks closed of the dead relay", own),
            Figure::count("trunks closed between other relays", foreign).at_most(0),
            Figure::new("longest wait to lock a payment to its phones, ms", saved).at_most(1000),
            Figure::new("from its start until every trunk has paid again, ms", served)
                .at_most(SERVED_MS),
        ];
        figures.extend(unharmed("other relays", &elsewhere(WARM_T..DOWN.start), &elsewhere(DOWN)));
        figures
    }
}
