//! A guest keeps its success in the mempool through a flood, to take a lock after the refund.

use bitcoin::OutPoint;
use tallyfern_channel::tx::recoin;
use tallyfern_sim::World;
use tallyfern_sim::cheats::Job;
use tallyfern_wire::Amount;
use tallyfern_wire::chain::shown_preimages;
use tallyfern_wire::channel::{Coin, Side};

use super::trunk;
use crate::scene::*;
use crate::sitting_payees::sit_on_a_claim_lock;

/// The success has a cheap child with so many outputs. Gives what the host has paid for its timeout.
fn pin_a_trunk_lock(outputs: usize) -> Amount {
    let mut world = World::new(shape(2));
    let (_, preimage, expiry) = sit_on_a_claim_lock(&mut world);
    let channel = trunk(&world, 1);
    assert_eq!(channel.state().locks[0].offered_by, Side::Host);
    world.kill_relay(1);
    wait(&mut world, |world| is_spent(world, &channel));
    world.flood(30, 8.0);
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
