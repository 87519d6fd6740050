//! A full relay saves a payment against its payee's room, and counts that room only once.

use tallyfern_wallet::Expiry;

use super::*;
use crate::liquidity::scene::received;

const BUYER: usize = 0;
const SHOP: usize = 1;
const FIRM: usize = 3;
const WORKER: usize = 5;
const ROOM: Amount = 4_000_000;
const PRICE: Amount = 3_000_000;

fn fill_up(world: &mut World) -> Amount {
    (0..3).map(|_| (fill(world, FIRM, WORKER), run_blocks(world, 10)).0).sum()
}

fn make_room(world: &mut World) {
    pay(world, SHOP, FIRM, &[ROOM]);
    // A relay that is short would take it back.
    run_blocks(world, 60);
    visit(world, SHOP);
    assert!(world.hosted_channel(SHOP).room() >= ROOM);
}

/// With the wages that fill it. The shop has `ROOM`, and sleeps.
fn full_relay() -> (World, Amount) {
    let mut world = World::new(Shape { penalty_window: 100, ..shape(2, 8, 10_000_000) });
    fund(&mut world, 0, [200_000_000]);
    run_blocks(&mut world, 20);
    make_room(&mut world);
    let wages = fill_up(&mut world);
    (world, wages)
}

/// The payer loses coverage before it has signed. Gives the payment's id.
fn propose(world: &mut World, payer: usize) -> u64 {
    visit(world, payer);
    let id = world.pay(payer, SHOP, PRICE, Expiry::After(20_000)).unwrap();
    world.wake(payer);
    let is_proposed = |it: &World| !it.hosted_channel(payer).newest_state().locks.is_empty();
    assert!(world.run_until(PROMISE_MS, is_proposed));
    world.vanish(payer);
    id
}

#[test]
fn a_restored_payee_waits_for_the_room_that_her_payment_counted_on_and_strands_no_other() {
    let (mut world, wages) = full_relay();
    assert_eq!(offer(&mut world, 7, SHOP, &[PRICE]), PRICE);
    world.restore_from_seed(SHOP);
    world.wake(SHOP);
    run_blocks(&mut world, 30);
    collect(&mut world, WORKER, wages);
    collect_within(&mut world, SHOP, PRICE, 10 * PROMISE_MS);
}

#[test]
fn a_restored_payee_spends_the_coins_of_an_earlier_payment_only_once() {
    const EACH: Amount = 600_000;
    let mut world = World::new(Shape { penalty_window: 200, ..shape(2, 8, 10_000_000) });
    fund(&mut world, 0, [200_000_000]);
    run_blocks(&mut world, 20);
    make_room(&mut world);
    assert_eq!(offer(&mut world, 7, SHOP, &[EACH]), EACH);
    let wages = fill_up(&mut world);
    assert_eq!(offer(&mut world, 7, SHOP, &[EACH; 5]), 5 * EACH);
    world.restore_from_seed(SHOP);
    world.wake(SHOP);
    run_blocks(&mut world, 80);
    collect(&mut world, WORKER, wages);
    let rest = 6 * EACH - received(&world, SHOP);
    collect_within(&mut world, SHOP, rest, 20 * PROMISE_MS);
}

#[test]
fn a_payment_that_is_signed_late_has_coins_if_another_has_taken_its_room() {
    let mut world = rich_and_poor(10_000_000);
    make_room(&mut world);
    assert_eq!(offer(&mut world, FIRM, SHOP, &[2_000_000]), 2_000_000);
    let wages = fill_up(&mut world);
    propose(&mut world, 7);
    world.kill_relay(1);
    world.start_relay(1);
    run_blocks(&mut world, 4);
    collect(&mut world, SHOP, 2_000_000);
    let more = fill_up(&mut world);
    visit(&mut world, 7);
    assert_covered(&world);
    collect(&mut world, WORKER, wages + more);
    collect(&mut world, SHOP, PRICE);
}

#[test]
fn room_that_a_cancelled_payment_counted_on_frees_no_coins_and_serves_the_next() {
    let (mut world, wages) = full_relay();
    let id = propose(&mut world, 7);
    assert_eq!(offer(&mut world, FIRM, SHOP, &[PRICE]), 0);
    world.cancel(7, id);
    visit(&mut world, 7);
    let more = fill_up(&mut world);
    assert!(more < 500_000, "{more} is saved");
    assert_eq!(offer(&mut world, FIRM, SHOP, &[PRICE]), PRICE);
    collect(&mut world, WORKER, wages + more);
    collect(&mut world, SHOP, PRICE);
}

#[test]
fn a_peers_payments_fill_a_payees_room_and_free_no_coins_beyond_it() {
    let mut world = rich_and_poor(8_000_000);
    make_room(&mut world);
    let sales = offer(&mut world, BUYER, SHOP, &[100_000; 70]);
    assert!(sales >= ROOM + 1_000_000, "{sales} is saved");
    let wages = fill_up(&mut world);
    collect(&mut world, WORKER, wages);
    collect(&mut world, SHOP, sales);
}

#[test]
fn a_payment_over_the_most_room_is_delivered_though_another_takes_its_room_first() {
    const MAX_ROOM: Amount = 10_000_000_000;
    let (phone_balance, trunk_balance) = (10 * MAX_ROOM, 100 * MAX_ROOM);
    for payer in [BUYER, FIRM] {
        let mut world =
            World::new(Shape { phone_balance, trunk_balance, ..shape(2, 4, 100 * MAX_ROOM) });
        [MAX_ROOM, 1000].into_iter().for_each(|it| pay(&mut world, SHOP, 2, &[it]));
        visit(&mut world, SHOP);
        assert_eq!(offer(&mut world, payer, SHOP, &[MAX_ROOM + 1; 2]), MAX_ROOM + 1);
        world.pay(2, SHOP, 50_000, Expiry::After(10_000)).unwrap();
        visit(&mut world, 2);
        collect(&mut world, SHOP, MAX_ROOM + 50_001);
    }
}

#[test]
#[should_panic(expected = "is not paid")]
fn a_payee_that_is_restored_just_before_the_cutoff_is_paid_though_her_room_is_locked() {
    let (mut world, _) = full_relay();
    world.pay(7, SHOP, PRICE, Expiry::After(world.margins().cutoff_blocks() + 70)).unwrap();
    visit(&mut world, 7);
    assert_eq!(crate::shown!(world, 7, Saved), 1);
    world.restore_from_seed(SHOP);
    collect_within(&mut world, SHOP, PRICE, 4 * PROMISE_MS);
}

/// The relay has so little slack that a restored shop gets no channel. Gives the wages that fill it.
fn relay_with_no_slack(price: Amount) -> (World, Amount) {
    let mut world =
        World::new(Shape { penalty_window: 100, assures_room: false, ..shape(2, 10, 8_000_000) });
    pay(&mut world, SHOP, FIRM, &[price]);
    run_blocks(&mut world, 60);
    visit(&mut world, SHOP);
    let wages = fill_up(&mut world);
    collect(&mut world, WORKER, wages);
    let wages = (0..2).map(|_| (run_blocks(&mut world, 10), fill(&mut world, 9, WORKER)).1).sum();
    (world, wages)
}

#[test]
fn a_restored_payee_waits_at_a_full_relay_that_could_not_send_her_payment_after_her() {
    const PRICE: Amount = 700_000;
    let (mut world, wages) = relay_with_no_slack(PRICE);
    assert_eq!(offer(&mut world, 7, SHOP, &[PRICE]), PRICE);
    world.restore_from_seed(SHOP);
    collect_within(&mut world, SHOP, PRICE, 10 * PROMISE_MS);
    collect(&mut world, WORKER, wages);
}

#[test]
fn a_relay_closes_for_no_stale_room_that_a_payment_near_its_cutoff_counts_on() {
    let mut world = World::new(Shape { penalty_window: 200, ..shape(1, 6, 5_000_000) });
    world.pay(BUYER, SHOP, PRICE, Expiry::After(3800)).unwrap();
    visit(&mut world, BUYER);
    world.wake(SHOP);
    assert!(world.run_until(10_000, |it| it.leader_status(0).liquidity.coins < PRICE));
    world.sleep(SHOP);
    run_blocks(&mut world, 4);
    world.mine(3600);
    run_blocks(&mut world, 10);
    let wages = fill_up(&mut world);
    collect(&mut world, SHOP, PRICE);
    collect(&mut world, WORKER, wages);
}
