//! Penalties that are signed whole, on a ledger that forgets, against a cheat that has the record.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Witness, absolute, transaction};
use tallyfern_chain::Rejection;
use tallyfern_channel::records::Remedy;
use tallyfern_channel::tx::ChainView;
use tallyfern_wire::Amount;
use tallyfern_wire::chain::Spend;
use tallyfern_wire::channel::ChannelKind::{Phone, SoloClaimPhone};
use tallyfern_wire::envelope::Record;

use crate::bidding::{COIN, own_funds};
use crate::breaches::covered_channels;
use crate::pins::rig_that_forgets;
use crate::rig::{Rig, WINDOW};
use crate::support::phone::{CLAIMED, Channel};
use crate::support::shapes::Locked;

fn anyone() -> ScriptBuf {
    ScriptBuf::from_bytes(vec![0x51])
}

/// For the vault of state 0, as a colluding tower gives them.
fn rungs(channel: &Channel) -> [Transaction; 2] {
    let record = channel.penalty(0);
    let remedy = Remedy::new(&channel.commitment(0), record.kind, &record.bytes, WINDOW).unwrap();
    let spends = &BTreeMap::<OutPoint, Spend>::new();
    let view = |tip| ChainView { spends, tip, fee_rate: 1, fee_coin: None };
    [0, WINDOW.into()].map(|tip| remedy.plan(0, view(tip)).offers.remove(0))
}

/// Spends a new coin of the cheat's for `fee`, to so many empty outputs.
pub fn burn(rig: &mut Rig, fee: Amount, outputs: usize) -> Transaction {
    let previous_output = rig.ledger.fund(anyone().to_p2wsh(), fee).unwrap();
    let witness = Witness::from_slice(&[anyone().as_bytes()]);
    let empty = TxOut { value: bitcoin::Amount::ZERO, script_pubkey: anyone().to_p2wsh() };
    Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: vec![TxIn { previous_output, witness, ..TxIn::default() }],
        output: vec![empty; outputs],
    }
}

pub fn on_anchor(mut child: Transaction, top: &Transaction) -> Transaction {
    let previous_output = OutPoint::new(top.compute_txid(), 1);
    child.input.push(TxIn { previous_output, ..TxIn::default() });
    child
}

/// The flood lasts for the whole window.
fn breach_in_a_flood(coins_each: usize, flood: f64) -> (Rig, Channel) {
    let mut rig = if coins_each == 0 { rig_without_coins() } else { rig_that_forgets(coins_each) };
    let channel = rig.open_channel();
    rig.cover(&channel, &[channel.penalty(0)]);
    rig.ledger.flood(8, 200, flood).unwrap();
    rig.publish(channel.commitment(0));
    (rig, channel)
}

pub fn rig_without_coins() -> Rig {
    let mut rig = Rig::new(3);
    rig.ledger.forget_replaced();
    rig.ledger.set_block_txs(4);
    rig
}

#[test]
fn no_rung_takes_another_input_or_output_and_only_the_top_can_have_a_child() {
    let (mut rig, channel) = breach_in_a_flood(0, 1.0);
    let [first, top] = rungs(&channel);
    assert!(first.output.len() == 1 && top.output[1].script_pubkey == ScriptBuf::new_p2a());
    for rung in [first, top] {
        let Transaction { input, output, .. } = burn(&mut rig, 100_000, 1);
        let (mut wider, mut longer) = (rung.clone(), rung);
        wider.input.extend(input);
        longer.output.extend(output);
        for changed in [wider, longer] {
            assert!(matches!(rig.ledger.force(changed), Err(Rejection::Script { input: 0, .. })));
        }
    }
}

fn is_punished_under_a_pin(coins_each: usize, flood: f64, fee: Amount) -> bool {
    let (mut rig, channel) = breach_in_a_flood(coins_each, flood);
    let [_, top] = rungs(&channel);
    let pin = on_anchor(burn(&mut rig, fee, fee as usize / 43 / 10), &top);
    [top, pin].into_iter().for_each(|tx| rig.ledger.submit(tx).unwrap());
    rig.mine(u32::from(WINDOW) - 1);
    rig.is_avenged(&channel)
}

#[test]
fn no_pin_on_the_anchor_keeps_a_penalty_out_of_a_flood_at_fifty_times_the_usual_fee() {
    assert!([1000, 50_000, 8_000_000].into_iter().all(|it| is_punished_under_a_pin(0, 50.0, it)));
}

#[test]
fn in_a_dearer_flood_a_pin_on_the_anchor_is_bought_out() {
    for (flood, fee) in [(60.0, 1000), (60.0, 25_000), (100.0, 40_000), (200.0, 150_000)] {
        assert!(is_punished_under_a_pin(4, flood, fee), "{fee} at {flood}");
    }
}

/// The late rung pays too little to replace it.
#[test]
#[should_panic(expected = "the window has passed")]
fn on_a_ledger_that_forgets_a_pin_too_dear_to_buy_out_keeps_no_penalty_out() {
    assert!(is_punished_under_a_pin(4, 100.0, 8_000_000), "the window has passed");
}

/// Late in each block the cheat replaces any child or late rung, and a miner undoes its own child.
fn is_punished_though_children_are_cycled(flood: f64) -> bool {
    let (mut rig, channel) = breach_in_a_flood(4, flood);
    let [first, top] = rungs(&channel);
    for _ in 1..WINDOW {
        let elsewhere = burn(&mut rig, 2_000_000, 1);
        rig.ledger.submit_package(vec![top.clone(), on_anchor(elsewhere.clone(), &top)]).ok();
        rig.ledger.force(elsewhere).unwrap();
        rig.ledger.submit(first.clone()).ok();
        rig.mine(1);
    }
    rig.is_avenged(&channel)
}

#[test]
fn cycling_its_children_keeps_no_penalty_out_of_a_flood_at_fifty_times_the_usual_fee() {
    assert!(is_punished_though_children_are_cycled(50.0));
}

#[test]
#[should_panic(expected = "the window has passed")]
fn on_a_ledger_that_forgets_cycling_its_children_keeps_no_penalty_out_of_a_dearer_flood() {
    assert!(is_punished_though_children_are_cycled(60.0), "the window has passed");
}

#[test]
fn a_mass_of_top_rungs_keeps_no_claim_out() {
    let mut rig = rig_without_coins();
    let (channels, payee) = (covered_channels(&mut rig, 80), rig.open_channel());
    let state = Locked::new(&payee, 1, 1);
    rig.cover(&payee, &[state.claim()]);
    let breached = || channels.iter().filter(|it| it.number % 2 == 0);
    breached().for_each(|it| rig.ledger.force(it.commitment(0)).unwrap());
    rig.ledger.force(state.commitment()).unwrap();
    rig.ledger.mine(1);
    breached().for_each(|it| rig.ledger.submit(rungs(it)[1].clone()).unwrap());
    rig.follow();
    // The first block shows their price.
    rig.mine(2);
    assert_eq!(rig.phone_money(&payee), CLAIMED);
}

#[test]
fn records_of_both_versions_on_one_shelf_are_all_used() {
    for state in 0..4 {
        let mut rig = rig_that_forgets(1);
        let channel = rig.open_channel();
        let (old, new) = (|it| channel.old_penalty(it), |it| channel.penalty(it));
        rig.cover(&channel, &[old(0), old(1), new(2), new(3)]);
        rig.publish(channel.commitment(state));
        rig.mine(1);
        assert!(rig.is_avenged(&channel) && own_funds(&rig) == 3 * COIN, "state {state}");
    }
}

/// The cheat has both records of a revoked state with four locks, and a miner. It takes so many locks
/// by a success, and sends the dearest penalty for the rest.
#[test]
fn successes_in_a_revoked_state_leave_the_victim_both_balances_and_no_penalty_missed() {
    let shapes = [(1, 1), (4, 1), (4, 50)].into_iter();
    for (kind, (successes, fee_rate)) in shapes.flat_map(|it| [(Phone, it), (SoloClaimPhone, it)]) {
        let mut rig = rig_without_coins();
        rig.kind = kind;
        let channel = rig.open_channel();
        let state = Locked::new(&channel, 4, 1);
        rig.cover(&channel, &[state.penalty()]);
        let (commitment, spends) = (state.commitment(), &BTreeMap::<OutPoint, Spend>::new());
        let offers = |record: Record, tip, fee_rate| {
            let remedy = Remedy::new(&commitment, record.kind, &record.bytes, WINDOW).unwrap();
            remedy.plan(0, ChainView { spends, tip, fee_rate, fee_coin: None }).offers
        };
        let mut dearest = offers(state.penalty(), WINDOW.into(), 1);
        dearest.splice(1..=successes, offers(state.claim(), 0, fee_rate).drain(..successes));
        rig.publish(commitment);
        dearest.into_iter().for_each(|tx| rig.ledger.force(tx).unwrap());
        rig.mine(2);
        assert!(rig.is_avenged(&channel), "{kind:?}: {successes} at {fee_rate}");
        let breaches = rig.nodes[0].tower.as_ref().unwrap().status(rig.now_ms).breaches;
        assert_eq!((breaches.penalized.count, breaches.missed.count), (1, 0), "{kind:?}");
    }
}
