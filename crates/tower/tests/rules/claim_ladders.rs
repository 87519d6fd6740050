//! Claims that are signed whole, on a ledger that forgets, against a relay that has the record.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Transaction};
use tallyfern_channel::records::Remedy;
use tallyfern_channel::tx::ChainView;
use tallyfern_wire::Amount;
use tallyfern_wire::chain::Spend;
use tallyfern_wire::limits::MAX_CLAIM_HASHES;

use crate::bidding::rig_with_coins;
use crate::ladders::{burn, on_anchor, rig_without_coins};
use crate::pins::rig_that_forgets;
use crate::rig::{Rig, WINDOW};
use crate::support::phone::{CLAIM_WINDOW, CLAIMED};
use crate::support::shapes::Locked;

/// Each lock's cheapest success, and its full one.
type Rungs = [Vec<Transaction>; 2];

/// The flood lasts for the whole window, and the relay acts before each block.
fn are_all_claimed(
    mut rig: Rig,
    (locks, payments): (usize, usize),
    flood: f64,
    cheat: impl Fn(&mut Rig, &Rungs, u16),
) -> bool {
    let channel = rig.open_channel();
    let state = Locked::new(&channel, locks, payments);
    let (record, spends) = (state.claim(), &BTreeMap::<OutPoint, Spend>::new());
    let remedy = Remedy::new(&state.commitment(), record.kind, &record.bytes, WINDOW).unwrap();
    let view = |fee_rate| ChainView { spends, tip: 0, fee_rate, fee_coin: None };
    let rungs = [1, 50].map(|fee_rate| remedy.plan(0, view(fee_rate)).offers);
    rig.cover(&channel, &[record]);
    rig.publish(state.commitment());
    rig.ledger.flood(8, CLAIM_WINDOW.into(), flood).unwrap();
    for block in 1..CLAIM_WINDOW {
        cheat(&mut rig, &rungs, block);
        rig.mine(1);
    }
    rig.phone_money(&channel) == locks as u64 * CLAIMED
}

fn are_claimed_under_pins(rig: Rig, shape: (usize, usize), flood: f64, fee: Amount) -> bool {
    are_all_claimed(rig, shape, flood, |rig, [_, full], block| {
        for top in full.iter().filter(|_| block == 1) {
            let outputs = (fee as f64 / (0.6 * flood).max(1.1)) as usize / 43;
            let pin = on_anchor(burn(rig, fee, outputs.max(1)), top);
            [top.clone(), pin].into_iter().for_each(|tx| rig.ledger.submit(tx).unwrap());
        }
    })
}

#[test]
fn no_pin_on_the_anchor_keeps_a_claim_out_of_a_flood_at_fifty_times_the_usual_fee() {
    for fee in [1000, 50_000, 2_000_000] {
        assert!(are_claimed_under_pins(rig_without_coins(), (4, 1), 50.0, fee), "{fee}");
    }
}

#[test]
fn in_a_dearer_flood_a_pin_on_a_claims_anchor_is_bought_out() {
    for (shape, flood, fee) in [
        ((1, 1), 62.0, 1000),
        ((1, 1), 100.0, 40_000),
        ((2, 1), 100.0, 13_000),
        ((1, 1), 200.0, 150_000),
        ((1, MAX_CLAIM_HASHES), 2.0, 30_000),
        ((1, MAX_CLAIM_HASHES), 2.0, 90_000),
    ] {
        let is_claimed = are_claimed_under_pins(rig_that_forgets(4), shape, flood, fee);
        assert!(is_claimed, "{shape:?}: {fee} at {flood}");
    }
}

/// The quote then looks like that of other claims.
#[test]
fn a_flood_just_above_a_claims_own_rate_is_outbid() {
    for flood in [59.0, 60.0, 60.5, 61.0] {
        assert!(are_all_claimed(rig_that_forgets(4), (1, 1), flood, |_, _, _| {}), "{flood}");
    }
}

/// The relay replaces any child or late rung, a miner undoes its child, and it offers the cheap rung.
fn is_claimed_though_children_are_cycled(payments: usize, flood: f64) -> bool {
    are_all_claimed(rig_that_forgets(4), (1, payments), flood, |rig, [cheap, full], _| {
        rig.follow();
        let elsewhere = burn(rig, 2_000_000, 1);
        let child = on_anchor(elsewhere.clone(), &full[0]);
        rig.ledger.submit_package(vec![full[0].clone(), child]).ok();
        rig.ledger.force(elsewhere).unwrap();
        rig.ledger.submit(cheap[0].clone()).ok();
    })
}

#[test]
fn cycling_its_children_keeps_no_claim_out_of_a_flood_that_its_budget_covers() {
    assert!(is_claimed_though_children_are_cycled(1, 50.0));
    assert!(is_claimed_though_children_are_cycled(100, 5.0));
}

#[test]
#[should_panic(expected = "the relay can take the lock")]
fn on_a_ledger_that_forgets_cycling_its_children_keeps_no_claim_out_of_a_dearer_flood() {
    assert!(is_claimed_though_children_are_cycled(1, 100.0), "the relay can take the lock");
}

/// The relay fills blocks with its commitments, and a child takes a third slot for each lock.
#[test]
fn as_many_claims_as_a_window_has_slots_for_are_paid_in_a_flood_that_gives_each_a_child() {
    const SLOTS: usize = 16;
    for window in [5, 7, 14, 29] {
        let blocks = usize::from(window);
        let fitting = ((blocks - 3) * SLOTS).min((blocks - 1) * SLOTS * 2 / 3).div_ceil(2);
        let mut rig = rig_with_coins(64);
        rig.ledger.set_block_txs(2000);
        let channels = Vec::from_iter((0..fitting).map(|_| rig.open_channel()));
        let states =
            Vec::from_iter(channels.iter().map(|it| Locked::new(it, 1, 1).with_window(window)));
        channels.iter().zip(&states).for_each(|(channel, it)| rig.cover(channel, &[it.claim()]));
        rig.mine(1);
        rig.ledger.flood(2 * SLOTS as u32, 100, 100.0).unwrap();
        let (mut published, mut due) = (states.chunks(SLOTS), channels.chunks(SLOTS).peekable());
        for block in 1.. {
            let states = published.next().unwrap_or_default();
            states.iter().for_each(|it| rig.ledger.force(it.commitment()).unwrap());
            // What is forced takes no slot.
            rig.ledger.set_block_txs((SLOTS - states.len()).max(1) as u32);
            rig.mine(1);
            let mut last_chance = due.next_if(|_| block >= window).into_iter().flatten();
            assert!(last_chance.all(|it| rig.phone_money(it) == CLAIMED), "{window}: {block}");
            if due.peek().is_none() {
                break;
            }
        }
    }
}
