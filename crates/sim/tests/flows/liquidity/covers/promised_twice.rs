//! Whatever the order of events, two payments never count on the same coins.

use tallyfern_sim::Party;
use tallyfern_wallet::Expiry;

use super::*;
use crate::shown;

const BUYER: usize = 0;
const TRADER: usize = 1;
const FIRM: usize = 3;
const WORKER: usize = 5;
const NEIGHBOUR: usize = 7;
const PRICE: Amount = 1_200_000;

/// A relay that has rejected a payment takes its idle trunks' money back, so one pass would leave some.
fn fill_up(world: &mut World) -> Amount {
    let pass = |_| (fill(world, FIRM, WORKER), run_blocks(world, 10)).0;
    (0..3).map(pass).sum()
}

/// Its trunk is small, so that nearly all of its money is in coins.
fn poor_relay_with_coins() -> World {
    let mut world = rich_and_poor(10_000_000);
    assert_eq!(offer(&mut world, FIRM, WORKER, &[20_000_000]), 0);
    run_blocks(&mut world, 20);
    world
}

#[test]
fn relays_that_cannot_reach_each_other_do_not_save_against_the_same_coins() {
    let mut world = poor_relay_with_coins();
    world.partition(&[&[Party::Replica(0, 0)], &[Party::Replica(1, 0)]]);
    let wages = fill(&mut world, FIRM, WORKER);
    let sales = offer(&mut world, BUYER, TRADER, &[100_000; 45]);
    assert!(wages > 2_500_000 && sales >= 1_000_000, "{wages} and {sales} are saved");
    world.heal();
    run_blocks(&mut world, 10);
    collect(&mut world, WORKER, wages);
    collect(&mut world, TRADER, sales);
}

#[test]
fn a_payment_that_its_payer_signs_hours_late_keeps_its_coins() {
    let mut world = poor_relay_with_coins();
    visit(&mut world, BUYER);
    world.pay(BUYER, TRADER, PRICE, Expiry::After(20_000)).unwrap();
    world.wake(BUYER);
    let is_proposed = |it: &World| !it.hosted_channel(BUYER).newest_state().locks.is_empty();
    assert!(world.run_until(PROMISE_MS, is_proposed));
    world.vanish(BUYER);
    run_blocks(&mut world, 40);
    let wages = fill_up(&mut world);
    assert_eq!(shown!(world, BUYER, Saved), 0);
    visit(&mut world, BUYER);
    assert_eq!(shown!(world, BUYER, Saved), 1);
    assert_covered(&world);
    collect(&mut world, WORKER, wages);
    collect(&mut world, TRADER, PRICE);
}

#[test]
fn a_full_relay_does_not_promise_one_payees_room_to_its_own_payer_and_to_a_peer() {
    let mut world = rich_and_poor(10_000_000);
    pay(&mut world, TRADER, FIRM, &[2_000_000]);
    visit(&mut world, TRADER);
    let wages = fill_up(&mut world);
    // Small ones fit the trunk that is left.
    let sales = [NEIGHBOUR, BUYER].map(|it| offer(&mut world, it, TRADER, &[8000; 250]));
    collect(&mut world, WORKER, wages);
    collect(&mut world, TRADER, sales.iter().sum());
}
