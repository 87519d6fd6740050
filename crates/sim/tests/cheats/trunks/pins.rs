//! A guest keeps its success in the mempool through a flood, to take a lock after the refund.

use bitcoin::OutPoint;
use tallyfern_channel::tx::{payout, recoin};
use tallyfern_sim::World;
use tallyfern_sim::cheats::Job;
use tallyfern_wallet::Expiry;
use tallyfern_wire::Amount;
use tallyfern_wire::chain::{self, shown_preimages};
use tallyfern_wire::channel::{Coin, Side};

use super::trunk;
use crate::scene::*;
use crate::sitting_payees::sit_on_a_claim_lock;

/// The success has a cheap child with so many outputs. Gives what the host has paid for its timeout.
fn pin_a_trunk_lock(outputs: usize) -> Amount {
    let mut world = World::new(shape(2));
    world.env.chain.ledger.forget_replaced();
    let (_, preimage, expiry) = sit_on_a_claim_lock(&mut world);
    let channel = trunk(&world, 1);
    assert_eq!(channel.state().locks[0].offered_by, Side::Host);
    world.kill_relay(1);
    world.run_to_height(MARGINS.trunk_close(expiry) - 1);
    wait(&mut world, |world| is_spent(world, &channel));
    flood_until(&mut world, expiry + 8, 8.0);
    let success = Job::new(&channel).knowing(&[preimage]).commitment(world.ledger());
    assert_eq!(shown_preimages(&success).next(), Some(preimage));
    let (key, lock) = (channel.keys().signer(), success.input[0].previous_output);
    let (outpoint, amount) = (OutPoint::new(success.compute_txid(), 0), success.output[0].value);
    let coin = Coin { outpoint, amount: amount.to_sat(), key: key.public() };
    let child = recoin(&coin, key, &vec![1; outputs], 1, 0).unwrap();
    world.env.chain.ledger.submit_package(vec![success, child]).unwrap();

    world.run_to_height(expiry - 1);
    let timeout = spender(&world, lock).expect("the timeout is final by the expiry");
    assert_eq!(shown_preimages(&timeout).count(), 0);
    AMOUNT - timeout.output[0].value.to_sat()
}

#[test]
fn control_a_timeout_replaces_a_success_that_waits_in_the_mempool() {
    assert!(pin_a_trunk_lock(0) < 10_000);
}

#[test]
fn a_relay_buys_a_pin_on_a_trunk_lock_out_before_the_expiry() {
    assert!((43_000..46_000).contains(&pin_a_trunk_lock(1000)), "it pays what the pin asks");
}

/// Beside the usual payment the trunk has a `second`. The guest's one success takes that, or `both`,
/// and has descendants that cost about 43,000 times `rate`. Gives what the host's timeouts have paid.
fn pin_among_two_locks(second: Amount, both: bool, rate: Amount) -> Amount {
    let mut world = World::new(shape(2));
    world.env.chain.ledger.forget_replaced();
    world.pay(PAYER, PAYEE, second, Expiry::At(world.height() + NEAR)).unwrap();
    let (_, _, expiry) = sit_on_a_claim_lock(&mut world);
    let channel = trunk(&world, 1);
    assert_eq!(channel.state().locks.len(), 2);
    world.kill_relay(1);
    let key = channel.keys().signer();
    let own = world.env.shape.seed_of(ACCOMPLICE).coin_key();
    world.env.chain.ledger.faucet(&[(own.public(), START)]).unwrap();
    world.run_to_height(MARGINS.trunk_close(expiry) - 1);
    wait(&mut world, |world| is_spent(world, &channel));
    flood_until(&mut world, expiry + 8, 8.0);

    let known = (0..=u64::from(both)).map(|at| payment_secret(&world, PAYER, at).preimage());
    let success = Job::new(&channel).knowing(&Vec::from_iter(known)).commitment(world.ledger());
    let first_of = |tx: &bitcoin::Transaction| chain::Coin {
        outpoint: OutPoint::new(tx.compute_txid(), 0),
        amount: tx.output[0].value.to_sat(),
    };
    let coins = [(first_of(&success), key.clone()), (world.ledger().coins(&own.public())[0], own)];
    let merger = payout(&coins, None, &key.public()).unwrap();
    let chain::Coin { outpoint, amount } = first_of(&merger);
    let child = recoin(&Coin { outpoint, amount, key: key.public() }, key, &[1; 1000], rate, 0);
    world.env.chain.ledger.submit_package(vec![success, merger, child.unwrap()]).unwrap();

    world.run_to_height(expiry - 1);
    let commitment = spender(&world, channel.terms().funding).unwrap();
    let is_lock =
        |value: Amount| [AMOUNT, second].iter().any(|it| (*it..it + 500).contains(&value));
    let locks = (0..).zip(&commitment.output).filter(|(_, it)| is_lock(it.value.to_sat()));
    let locks = locks.map(|(vout, _)| OutPoint::new(commitment.compute_txid(), vout));
    let mut timeouts: Vec<_> = locks.filter_map(|lock| spender(&world, lock)).collect();
    timeouts.retain(|tx| shown_preimages(tx).next().is_none());
    timeouts.dedup();
    AMOUNT + second - timeouts.iter().map(|tx| tx.output[0].value.to_sat()).sum::<Amount>()
}

#[test]
fn a_pin_on_a_small_lock_does_not_burn_its_neighbour() {
    let lost = pin_among_two_locks(5000, false, 4);
    assert!(lost < 5000 + 10_000, "a pin on a lock of 5,000 has cost {lost}");
}

#[test]
fn a_relay_buys_out_a_pin_on_two_trunk_locks_that_is_dearer_than_either() {
    let lost = pin_among_two_locks(100_000, true, 5);
    assert!((215_000..225_000).contains(&lost), "{lost}");
}
