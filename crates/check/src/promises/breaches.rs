//! Promise 4, from the blocks: each revoked commitment is penalized in time, for its victim.

use std::collections::{BTreeMap, HashMap};

use crate::blocks::{Blocks, Confirmed};
use crate::outages::first_clear;
use crate::record::{Event, Height, Op, Phone, Published};
use crate::run::Run;
use crate::verdict::{Kind, Verdict};

/// What a penalty may spend of the vault on fees.
const BUDGET: u64 = 12_000;

type Acks = HashMap<(Phone, u64), Vec<u16>>;

pub fn check(run: &Run, blocks: &Blocks, verdict: &mut Verdict) {
    let (mut published, mut acks) = (BTreeMap::new(), Acks::new());
    // The penalties of each state, and those of them that a reorg may have undone.
    let (mut penalties, mut undone) = (BTreeMap::new(), BTreeMap::new());
    for line in &run.record.history {
        match line.event {
            Event::TowerAck { phone, state, tower } => {
                acks.entry((phone, state)).or_default().push(tower);
            }
            // After a reorg, the last line counts.
            Event::Published(ref it) => drop(published.insert(it.txid, (line.height, it))),
            Event::Penalized { phone, state, txid } => {
                undone.remove(&(phone, state));
                penalties.entry((phone, state)).or_insert_with(Vec::new).push(txid);
            }
            Event::Fault(ref fault) if fault.op == "reorg" => undone.append(&mut penalties),
            _ => {}
        }
    }
    for &txid in penalties.values().chain(undone.values()).flatten() {
        let example = format_args!("penalty {txid} is in no block");
        verdict.require(blocks.get(txid).is_some(), Kind::ChainDisagrees, example);
    }
    for confirmed in blocks.all().filter(|it| it.channel_sides().is_some()) {
        if !confirmed.is_commitment() {
            verdict.count("splices and friendly closes");
            continue;
        }
        let (id, height) = (confirmed.id, confirmed.height - run.base_height);
        let line = published.remove(&id).filter(|&(at, line)| {
            at == height
                && (line.phone.is_none() || (line.by == "phone") == confirmed.is_by_guest())
        });
        let example = format_args!("no line fits commitment {id}, at height {height}");
        verdict.require(line.is_some(), Kind::ChainDisagrees, example);
        let Some((_, line)) = line else { continue };
        if line.revoked || blocks.penalty(id).is_some() {
            check_breach(run, blocks, confirmed, line, &acks, verdict);
        } else {
            verdict.count(if line.phone.is_some() {
                "closes by force"
            } else {
                "closes of trunks"
            });
        }
    }
    for id in published.keys().chain(&blocks.invalid) {
        verdict.require(false, Kind::ChainDisagrees, format_args!("{id} is missing or invalid"));
    }
}

fn check_breach(
    run: &Run,
    blocks: &Blocks,
    commitment: &Confirmed,
    line: &Published,
    acks: &Acks,
    verdict: &mut Verdict,
) {
    verdict.count("breaches");
    let name = format_args!("state {} of phone {:?}, {}", line.state, line.phone, commitment.id);
    let is_staged = line.phone.is_some_and(|phone| match commitment.is_by_guest() {
        true => run.phones[&phone].cheats,
        false => run.record.script.iter().any(|step| matches!(step.op, Op::Breach { .. })),
    });
    verdict.require(is_staged, Kind::UnprovokedBreach, name);

    let window = Height::from(run.record.world.penalty_window);
    let penalty = blocks.penalty(commitment.id);
    let Some(penalty) = penalty.filter(|it| it.height <= commitment.height + window) else {
        verdict.count("breaches with no penalty in the window");
        let height = commitment.height - run.base_height;
        return verdict.require(!guard_ran(run, line, height, acks), Kind::Unpunished, name);
    };
    verdict.keep_highest("breaches: most blocks to a penalty", penalty.height - commitment.height);
    let Some([mut thief, mut victim]) = commitment.channel_sides() else { return };
    if commitment.is_by_guest() {
        std::mem::swap(&mut thief, &mut victim);
    }
    let vault = commitment.tx.output[0].value.to_sat();
    verdict.require(penalty.pays(&victim) + BUDGET >= vault, Kind::ThiefPaid, name);
    // A second stage takes two steps.
    let spends = |from| Confirmed::outpoints(from).filter_map(|at| blocks.spender(at));
    let onward = spends(commitment)
        .flat_map(|first| spends(first).chain([first]).map(move |it| (first, it)));
    for (first, spend) in onward.filter(|(_, it)| it.pays(&thief) > 0) {
        // A tower with only the claim record pays the victim, and the relay sweeps what is left of the budget.
        verdict.count("breaches: spends that pay the thief");
        let rest = Confirmed::outpoints(first).zip(&first.tx.output).nth(1);
        let sweeps_rest = rest.is_some_and(|(at, rest)| {
            rest.script_pubkey.is_p2wsh() && blocks.spender(at).is_some_and(|it| it.id == spend.id)
        });
        let claim = if sweeps_rest { first } else { spend };
        let is_claim = claim.pays(&victim) > 0 && spend.pays(&thief) <= BUDGET;
        verdict.require(is_claim, Kind::ThiefPaid, name);
    }
}

fn guard_ran(run: &Run, line: &Published, height: Height, acks: &Acks) -> bool {
    let Some(phone) = line.phone else { return true };
    // The last blocks of the window are for the penalty to confirm.
    let last = height + Height::from(run.record.world.penalty_window) - 3;
    let ran =
        |spans: Vec<_>| first_clear(run.time_of(height)..run.time_of(last), 0, &spans).is_some();
    if line.by == "phone" {
        let relay = run.relay_at(phone, run.time_of(height));
        return ran(run.outages.spans_without(|it| it.relay_serves(relay)));
    }
    // The thief takes only acknowledged states, so missing lines excuse nothing.
    acks.get(&(phone, line.state)).is_none_or(|towers| {
        towers.iter().any(|&tower| ran(run.outages.spans_without(|it| it.tower_watches(tower))))
    })
}
