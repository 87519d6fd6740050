//! Many revoked states at once, from a relay or from its phones.

use std::collections::HashSet;

use tallyfern_wire::chain::is_commitment;
use tallyfern_wire::{RelayId, TowerId};

use super::draft::Draft;
use super::evidence::Evidence;
use super::{Figure, Options, Scenario};
use crate::audit::CHAIN_DIR;
use crate::script::{Disk, Event, Millis, Node, Phone, RunHeight};

const RELAY: RelayId = RelayId(0);
const SHORT_WINDOW: u16 = 150;
/// Blocks that a penalty may take beyond those that the penalties fill.
const SLACK_BLOCKS: u32 = 2;
const TOWERS_AWAY_BLOCKS: u32 = 60;
const REORG_DEPTH: u32 = 6;
const FLOOD_FEE: f64 = 50.0;
/// For the victims' visits, at a thousand a second.
const STAY_MS: Millis = 4000;
/// The vault, the anchor, the other side's balance and the holds' seal.
const PLAIN_OUTPUTS: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Hardship {
    None,
    VictimsWake,
    Spread,
    OneTowerLeft,
    TowersLate,
    Flood,
    Reorg,
}

fn with_relays(options: &Options, relays: u16) -> Draft {
    let mut draft = Draft::quiet(options, relays);
    // Blocks shrink with the breach, so that it fills as many.
    draft.world.block_txs = options.scaled(draft.world.block_txs);
    draft
}

fn shorten_window(draft: &mut Draft) {
    (draft.world.penalty_window, draft.world.block_ms) = (SHORT_WINDOW, 1000);
}

/// Gives a third of the victims a plain revoked state, a third one with a hold, and a third one
/// with a hold and a claim lock. Returns when all sleep again.
fn use_channels(draft: &mut Draft, victims: &[Phone]) -> Millis {
    let sleepers = draft.phones(victims.len().div_ceil(500) as u32);
    let mut t = 0;
    for (number, &phone) in (0..).zip(victims) {
        let sleeper = sleepers.start + number % sleepers.len() as Phone;
        draft.hold(phone, sleeper);
        match number % 3 {
            0 => continue,
            1 => drop(draft.pay(t, phone, sleeper)),
            _ => drop(draft.hold(sleeper, phone)),
        }
        draft.stay(phone, t..t + STAY_MS);
        t += 1;
    }
    t + STAY_MS
}

pub(super) fn mass(options: &Options, count: u32, hardship: Hardship) -> anyhow::Result<Scenario> {
    use Hardship::*;
    // Victims that wake move to the other relay.
    let relays = if hardship == VictimsWake { 2 } else { 1 };
    let (mut draft, channels) = (with_relays(options, relays), options.scaled(count));
    let victims: Vec<_> = (0..channels).map(|_| draft.phone_at(RELAY)).collect();
    let t = use_channels(&mut draft, &victims) + 1000;
    let floor = channels.div_ceil(draft.world.block_txs);
    let has_short_window = matches!(hardship, OneTowerLeft | TowersLate | Flood | Reorg);
    if has_short_window {
        shorten_window(&mut draft);
    }
    let towers = (0..draft.world.towers).map(|tower| (tower, Node::Tower(TowerId(tower))));
    let mut blocks = floor + SLACK_BLOCKS;
    match hardship {
        None => {}
        VictimsWake => {
            let wake_t = t + draft.blocks(2);
            for (t, phone) in (wake_t..).zip(victims) {
                draft.stay(phone, t..t + STAY_MS);
            }
        }
        Spread => blocks += floor,
        OneTowerLeft => {
            towers.filter(|(place, _)| place % 4 > 0).for_each(|(_, it)| draft.kill(t - 500, it));
        }
        TowersLate => {
            for (_, tower) in towers {
                draft.kill(t - 500, tower);
                draft.start(t + draft.blocks(TOWERS_AWAY_BLOCKS), tower, Disk::Kept);
            }
            blocks += TOWERS_AWAY_BLOCKS;
        }
        Flood => {
            blocks = SHORT_WINDOW.into();
            let txs = draft.world.block_txs;
            draft.at(t - 500, Event::Flood { txs, blocks: blocks + 10, fee: FLOOD_FEE });
        }
        Reorg => {
            draft.at(t + draft.blocks(REORG_DEPTH), Event::Reorg { depth: REORG_DEPTH });
            blocks += REORG_DEPTH + floor;
        }
    }
    draft.at(t, Event::Breach { relay: RELAY, channels, spread: hardship == Spread });
    // The thief takes some seconds to sign.
    draft.end_t = t + draft.blocks(blocks) + 5000 + Millis::from(channels / 4);
    let target = if has_short_window { SHORT_WINDOW.into() } else { blocks };
    Scenario::new(draft, move |evidence| {
        let mut figures = penalties(evidence, channels, target);
        figures.extend(slots(evidence, !matches!(hardship, Spread | Flood | Reorg))?);
        Ok(figures)
    })
}

/// The replica that is left may be the leader or a follower.
pub(super) fn cheats(options: &Options) -> anyhow::Result<Scenario> {
    let (mut draft, count) = (with_relays(options, 1), options.scaled(5000));
    shorten_window(&mut draft);
    let (cheats, payee) = (draft.phones(count), draft.phones(1).start);
    draft.kill(0, Node::Replica(RELAY, 0));
    draft.kill(0, Node::Replica(RELAY, 1));
    for phone in cheats {
        draft.hold(phone, payee);
        draft.at(2000, Event::Cheat { phone });
    }
    draft.end_t = draft.blocks(40);
    Scenario::new(draft, move |evidence| Ok(penalties(evidence, count, SHORT_WINDOW.into())))
}

/// The drain lifts the faults, so a penalty in it does not count.
fn penalties(evidence: &Evidence, breaches: u32, target_blocks: u32) -> Vec<Figure> {
    let (record, counts) = (&evidence.record, &evidence.report.counts);
    let in_time = record.penalized.values().filter_map(|lines| lines.last());
    let in_time = in_time.filter(|penalty| penalty.at.t < record.drain_t);
    let slowest = (counts.penalized > 0).then_some(counts.slowest_penalty_blocks as f64);
    let first = record.published.values().map(|breach| breach.at.height).min();
    let last = record.penalized.values().flatten().map(|penalty| penalty.at.height).max();
    let all = first.zip(last).map(|(first, last)| (last - first) as f64);
    vec![
        Figure::new("breaches", counts.breaches as f64).at_least(breaches),
        Figure::count("penalized before the faults were lifted", in_time).at_least(breaches),
        Figure::new("slowest penalty, blocks after its breach", slowest),
        Figure::new("last penalty, blocks after the first breach", all).at_most(target_blocks),
    ]
}

/// Looks at the blocks from the first penalty up to the last one's, which has room for anything.
fn slots(evidence: &Evidence, is_uncontested: bool) -> anyhow::Result<Vec<Figure>> {
    let record = &evidence.record;
    let penalties = || record.penalized.values().flatten();
    let txids: HashSet<_> = penalties().filter_map(|penalty| penalty.txid).collect();
    let heights = || penalties().map(|penalty| penalty.at.height);
    let span = heights().min().unwrap_or(0)..heights().max().unwrap_or(0);
    let (mut with_claims, mut others, mut empty) = (0, 0, 0);
    for block in tallyfern_simchain::read_blocks(&evidence.dir.join(CHAIN_DIR))? {
        let block = block?;
        let height =
            RunHeight::from(block.height) - RunHeight::from(record.base_height.unwrap_or(0));
        let commitments = block.txs.iter().filter(|tx| is_commitment(tx));
        with_claims += commitments.filter(|tx| tx.output.len() > PLAIN_OUTPUTS).count();
        if span.contains(&height) {
            others += block.txs.iter().filter(|tx| !txids.contains(&tx.compute_txid())).count();
            empty += (record.world.block_txs as usize).saturating_sub(block.txs.len());
        }
    }
    let others = Figure::new("slots that went to anything but a penalty meanwhile", others as f64);
    Ok(vec![
        Figure::new("revoked states with a claim lock", with_claims as f64).at_least(1),
        if is_uncontested { others.at_most(0) } else { others },
        Figure::new("slots left empty meanwhile", empty as f64),
    ])
}
