//! Getting penalties confirmed when blocks are contested.

use std::collections::BTreeSet;

use bitcoin::{Amount, ScriptBuf, Transaction, TxIn, TxOut, Witness};
use tallyfern_wire::GroupId;
use tallyfern_wire::envelope::Finding::Good;

use crate::breaches::{breach, covered_channels};
use crate::rig::{Rig, WINDOW};
use crate::support::network::seed;
use crate::support::phone::{BALANCES, Channel};

pub const COIN: u64 = 1_000_000;

/// Three towers with coins, and blocks of four slots.
pub fn rig_with_coins(coins_each: usize) -> Rig {
    let mut rig = Rig::new(3);
    for tower in 0..3 {
        let key = seed("tower", tower).coin_key().public();
        rig.ledger.faucet(&vec![(key, COIN); coins_each]).unwrap();
    }
    rig.ledger.set_block_txs(4);
    rig
}

pub fn own_funds(rig: &Rig) -> u64 {
    let coins =
        (0..3).flat_map(|tower| rig.ledger.coins(&seed("tower", tower).coin_key().public()));
    coins.map(|coin| coin.amount).sum()
}

#[test]
fn the_budget_alone_beats_a_flood_at_fifty_times_the_usual_fee_with_two_towers_dead() {
    let mut rig = rig_with_coins(1);
    let channels = covered_channels(&mut rig, 40);
    rig.kill(1);
    rig.kill(2);
    rig.ledger.flood(8, 200, 50.0).unwrap();
    breach(&mut rig, &channels);
    rig.mine(u32::from(WINDOW) - 1);
    assert!(channels.iter().all(|channel| rig.is_avenged(channel)));
    assert_eq!(own_funds(&rig), 3 * COIN);
}

#[test]
fn past_the_budget_towers_add_their_own_coins_and_do_not_outbid_each_other() {
    let mut rig = rig_with_coins(2);
    let channels = covered_channels(&mut rig, 12);
    rig.ledger.flood(8, 200, 200.0).unwrap();
    breach(&mut rig, &channels);
    rig.mine(u32::from(WINDOW) - 1);
    assert!(channels.iter().all(|channel| rig.is_avenged(channel)));

    let has_coin = |tx: &Transaction| tx.input.last().unwrap().witness.len() == 1;
    let taken = rig.offers.iter().filter(|(tx, result)| has_coin(tx) && result.is_ok());
    let taken: BTreeSet<_> = taken.map(|(tx, _)| tx.compute_txid()).collect();
    assert!(!taken.is_empty() && own_funds(&rig) < 6 * COIN);
    assert!(taken.iter().all(|&txid| rig.ledger.height_of(txid).is_some()), "one was replaced");
}

#[test]
fn a_penalty_that_is_pinned_under_a_large_cheap_copy_is_bought_free() {
    let mut rig = rig_with_coins(1);
    rig.ledger.forget_replaced();
    let anyone = ScriptBuf::from_bytes(vec![0x51]);
    let fee_source = rig.ledger.fund(anyone.to_p2wsh(), 50_000).unwrap();
    let channel = rig.open_channel();
    rig.cover(&channel, &[channel.old_penalty(0)]);
    rig.ledger.flood(8, 200, 20.0).unwrap();
    rig.publish(channel.commitment(0));

    let mut pin = rig.offers[0].0.clone();
    let witness = Witness::from_slice(&[anyone.as_bytes()]);
    pin.input.push(TxIn { previous_output: fee_source, witness, ..TxIn::default() });
    let ballast = TxOut { value: Amount::ZERO, script_pubkey: anyone.to_p2wsh() };
    pin.output.extend(vec![ballast; 200]);
    rig.ledger.submit(pin.clone()).unwrap();
    rig.mine(u32::from(WINDOW) - 1);
    assert!(rig.is_avenged(&channel));
    assert_eq!(rig.ledger.height_of(pin.compute_txid()), None);
}

#[test]
fn a_long_queue_of_penalties_does_not_bid_up_its_own_fees() {
    let mut rig = rig_with_coins(1);
    let channels = covered_channels(&mut rig, 50);
    rig.ledger.set_block_txs(1);
    breach(&mut rig, &channels);
    rig.mine(50);
    assert!(channels.iter().all(|it| rig.phone_money(it) > BALANCES / 2));
    // Half of them have a claim lock too.
    rig.mine(25);
    assert!(channels.iter().all(|it| rig.phone_money(it) > it.terms.capacity - 4000));
}

/// The vaults take 80 blocks, which is over half the window, and the claim locks 40 more.
/// There are two groups, so that neither knows all the penalties that fill the blocks.
fn breach_of_most_of_a_window() -> (Rig, Vec<Channel>) {
    let mut rig = Rig::new(2);
    rig.regroup = |directory| directory.towers[1].group = GroupId(1);
    (0..2).for_each(|tower| rig.kill(tower));
    (0..2).for_each(|tower| rig.start(tower));
    let channels = Vec::from_iter((0..160).map(|_| rig.open_channel()));
    for (at, channel) in channels.iter().enumerate() {
        let record = channel.penalty(channel.number as u64 % 2);
        assert_eq!(rig.upload(at / 80, channel, &[record]), Good);
    }
    rig.mine(1);
    rig.ledger.set_block_txs(2);
    breach(&mut rig, &channels);
    (rig, channels)
}

#[test]
fn with_no_flood_a_mass_breach_costs_no_victim_two_dear_rungs() {
    let (mut rig, channels) = breach_of_most_of_a_window();
    rig.mine(120);
    assert!(channels.iter().all(|channel| rig.is_avenged(channel)));
    let overpaid = channels.iter().filter(|it| rig.phone_money(it) < it.terms.capacity - 15_000);
    let overpaid = overpaid.count();
    assert!(overpaid == 0, "{overpaid} victims pay over 15,000");
}

/// The penalties' own dear rungs hide this flood from the quote.
#[test]
fn a_flood_that_starts_under_a_mass_of_dear_rungs_takes_no_slot_from_a_penalty() {
    let (mut rig, channels) = breach_of_most_of_a_window();
    rig.mine(76);
    rig.ledger.flood(8, 200, 20.0).unwrap();
    rig.mine(44);
    let mut late = 0;
    while !channels.iter().all(|channel| rig.is_avenged(channel)) && late < WINDOW {
        rig.mine(1);
        late += 1;
    }
    assert!(late == 0, "the last penalty is {late} blocks late");
}
