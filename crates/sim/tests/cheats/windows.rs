//! R20: every claim lock has the network's window, which holds all that a relay could stall.

use tallyfern_sim::cheats::{Job, Miner, Trick};
use tallyfern_sim::{Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wallet::phone::Obstacle;
use tallyfern_wire::{Amount, Height};

use crate::scene::*;

const SMALL: Amount = 200;

/// The relay stalls every claim, and publishes all after their timeout. A block has one slot.
fn assert_stalls_are_paid(payees: usize, lifetime: Height) {
    let mut world = World::new(Shape { phones: payees + 1, ..shape(1) });
    world.env.chain.is_mining = false;
    world.env.chain.ledger.set_block_txs(1);
    world.play(0, Trick::Stall);
    let (payer, expiry) = (payees, world.height() + lifetime);
    (0..payees).for_each(|payee| _ = world.pay(payer, payee, SMALL, Expiry::At(expiry)).unwrap());
    visit(&mut world, payer);
    (0..payees).for_each(|payee| world.wake(payee));
    world.run_for(3000);
    (0..payees).for_each(|payee| world.sleep(payee));
    assert!((0..payees).all(|payee| shows(&world, payee, is_pending)));
    let late = Some(expiry);
    let jobs = (0..payees).map(|payee| Job::new(&world.hosted_channel(payee)).publishing_at(late));
    world.turn_thief(RELAY, jobs.collect(), Miner::Bribed);
    pass_blocks(&mut world, lifetime + Height::from(MARGINS.window() + 2 * WINDOW));
    let robbed = (0..payees).filter(|&payee| coins(&world, payee) == START).count();
    assert!(robbed == 0, "the relay has kept {robbed} payments");
}

#[test]
fn fifty_stalled_claims_that_are_published_together_are_all_paid() {
    assert_stalls_are_paid(50, FAR);
}

#[test]
fn fifty_claims_that_were_stalled_at_their_cutoff_are_all_paid() {
    assert_stalls_are_paid(50, life(0));
}

#[test]
fn a_batch_has_the_whole_window_and_its_first_timeout_in_every_lock() {
    let mut world = world();
    let first = hold(&mut world, NEAR + 20);
    for _ in 0..20 {
        world.pay(PAYER, PAYEE, SMALL, Expiry::After(43_200)).unwrap();
    }
    visit(&mut world, PAYER);
    world.play(0, Trick::Stall);
    visit(&mut world, PAYEE);
    let locks = own_channel(&world, PAYEE).state().claims.clone();
    assert_eq!(locks.iter().map(|lock| lock.hashes.len()).sum::<usize>(), 21);
    for lock in locks {
        assert_eq!((lock.timeout, lock.window), (MARGINS.claim_timeout(first), MARGINS.window()));
    }
}

/// Nobody cheats. The payee has signed for both, and its relay closes at the first one's deadline.
fn wake_beside_a_lapsed_neighbour() -> World {
    let mut world = world();
    let first = hold(&mut world, NEAR);
    hold(&mut world, 43_200);
    let channel = own_channel(&world, PAYEE);
    world.wake(PAYEE);
    wait(&mut world, |world| !world.hosted_channel(PAYEE).publishable().state.claims.is_empty());
    world.vanish(PAYEE);
    world.run_to_height(MARGINS.last_deadline(first));
    assert!(world.run_until(100_000, |world| is_spent(world, &channel)));
    world.wake(PAYEE);
    world
}

#[test]
fn no_sync_succeeds_while_a_payment_waits_for_a_lapsed_neighbour() {
    let mut world = wake_beside_a_lapsed_neighbour();
    assert!(world.run_until(60_000, |world| world.wallet(PAYEE).is_up_to_date()));
    world.sleep(PAYEE);
    assert_eq!(world.wallet(PAYEE).lasting_obstacle(), Some(Obstacle::Locked(1)));
    pass_blocks(&mut world, MARGINS.cutoff_blocks());
    visit(&mut world, PAYEE);
    assert!(shows(&world, PAYEE, is_received));
    assert_eq!(world.wallet(PAYEE).lasting_obstacle(), None);
}

#[test]
#[should_panic(expected = "it waits for the timeout")]
fn a_payment_does_not_wait_for_a_lapsed_neighbour() {
    let mut world = wake_beside_a_lapsed_neighbour();
    let is_paid = world.run_until(60_000, |world| shows(world, PAYEE, is_received));
    assert!(is_paid, "it waits for the timeout");
}
