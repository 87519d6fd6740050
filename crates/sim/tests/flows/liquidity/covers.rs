//! A payment is saved just if both relays' money covers it, beside all that they have saved.

mod absent_peers;
mod credit;
mod failovers;
mod floats;
mod lost_floats;
mod mailboxes;
mod misjudged;
mod payees;
mod promised_twice;
mod rooms;
mod top_ups;
mod withdrawals;

use tallyfern_sim::{Shape, World};
use tallyfern_wire::Amount;

use super::scene::{
    PROMISE_MS, assert_covered, collect, collect_within, fill, fund, offer, pay, run_blocks, shape,
    vanish_in_mid_claim, withdraw_all,
};
use crate::visit;

const PHONES: usize = 30;

/// Even phones are at a rich relay, and odd ones at a relay with `funds`.
fn rich_and_poor(funds: Amount) -> World {
    let mut world = World::new(shape(2, PHONES, funds));
    fund(&mut world, 0, [200_000_000]);
    run_blocks(&mut world, 20);
    world
}

#[test]
fn payments_in_one_update_do_not_all_count_on_the_same_room() {
    let [alice, shop] = [0, 1];
    let mut world = World::new(shape(1, 2, 10_000_000));
    pay(&mut world, shop, alice, &[8_000_000]);
    run_blocks(&mut world, 20);
    visit(&mut world, shop);
    assert_eq!(offer(&mut world, alice, shop, &[6_000_000; 3]), 6_000_000);
    collect(&mut world, shop, 6_000_000);
}

#[test]
fn payments_in_one_update_do_not_all_count_on_the_same_coins() {
    let [alice, shop] = [0, 1];
    let mut world = World::new(shape(1, 2, 10_000_000));
    assert_eq!(offer(&mut world, alice, shop, &[6_000_000; 3]), 6_000_000);
    collect(&mut world, shop, 6_000_000);
}

#[test]
fn payments_to_several_payees_do_not_count_on_the_same_coins_across_a_restart() {
    let mut world = World::new(shape(1, 3, 5_000_000));
    assert_eq!(offer(&mut world, 0, 1, &[3_000_000]), 3_000_000);
    world.kill_relay(0);
    world.start_relay(0);
    run_blocks(&mut world, 4);
    assert_eq!(offer(&mut world, 0, 2, &[3_000_000, 1_000_000]), 1_000_000);
    collect(&mut world, 2, 1_000_000);
    collect(&mut world, 1, 3_000_000);
}

#[test]
fn a_payee_that_sleeps_after_its_top_up_gets_no_other_payment_rejected() {
    let mut world = World::new(shape(1, 3, 5_000_000));
    offer(&mut world, 0, 1, &[3_000_000]);
    world.wake(1);
    assert!(world.run_until(10_000, |it| it.leader_status(0).liquidity.coins < 3_000_000));
    world.sleep(1);
    run_blocks(&mut world, 4);
    pay(&mut world, 0, 2, &[1_000_000]);
    collect(&mut world, 1, 3_000_000);
}

#[test]
fn a_poor_relays_payee_that_has_the_room_is_paid_more_than_that_relay_owns() {
    let [alice, shop] = [0, 1];
    let mut world = World::new(Shape {
        phone_room: 6_000_000,
        trunk_balance: 4_000_000,
        ..shape(2, 2, 3_000_000)
    });
    withdraw_all(&mut world, 1);
    fund(&mut world, 0, [200_000_000]);
    // A lock can hold any trunk up, so it needs coins for the cap of another.
    fund(&mut world, 1, [1_000_000]);
    run_blocks(&mut world, 20);
    let spare = world.leader_status(1).liquidity.free;
    assert!(spare < 5_000_000, "the relay has {spare}");
    pay(&mut world, alice, shop, &[100_000; 50]);
}

#[test]
fn a_peers_payments_are_saved_only_as_far_as_their_payee_can_get_room() {
    let mut world = rich_and_poor(3_000_000);
    let saved = offer(&mut world, 0, 1, &[100_000; 60]);
    assert!((1_300_000..3_500_000).contains(&saved), "{saved} is saved");
    collect(&mut world, 1, saved);
}

#[test]
fn no_payment_is_saved_that_is_over_the_most_room_of_its_payees_relay() {
    const MAX_ROOM: Amount = 10_000_000_000;
    let (phone_balance, trunk_balance) = (10 * MAX_ROOM, 100 * MAX_ROOM);
    let mut world =
        World::new(Shape { phone_balance, trunk_balance, ..shape(2, 3, 100 * MAX_ROOM) });
    for payee in [1, 2] {
        assert_eq!(offer(&mut world, 0, payee, &[MAX_ROOM + 1, MAX_ROOM]), MAX_ROOM);
        collect(&mut world, payee, MAX_ROOM);
    }
}

#[test]
fn money_on_a_trunk_that_a_lock_pins_makes_no_room() {
    let [stray, payer, shop] = [0, 1, 3];
    let mut world = rich_and_poor(10_000_000);
    offer(&mut world, payer, stray, &[100]);
    vanish_in_mid_claim(&mut world, stray);
    run_blocks(&mut world, 10);
    assert_eq!(offer(&mut world, payer, shop, &[9_000_000, 6_000_000]), 6_000_000);
    collect(&mut world, shop, 6_000_000);
}

#[test]
fn a_lock_that_pins_a_trunk_strands_no_payment_that_was_saved_before() {
    let [alice, sleeper, bob, stray, carol] = [0, 1, 2, 3, 5];
    // From a peer, to a peer, and between two of the poor relay's phones.
    for (payer, payee) in [(alice, sleeper), (carol, bob), (carol, sleeper)] {
        for blocks in [0, 10] {
            let mut world = rich_and_poor(5_800_000);
            assert_eq!(offer(&mut world, alice, stray, &[100]), 100);
            let saved =
                offer(&mut world, payer, payee, &[1_500_000]) + fill(&mut world, payer, payee);
            assert!(saved > 500_000, "{saved} is saved");
            run_blocks(&mut world, blocks);
            vanish_in_mid_claim(&mut world, stray);
            collect(&mut world, payee, saved);
        }
    }
}

#[test]
fn a_peer_hears_at_once_that_a_payment_has_taken_what_was_stated() {
    let mut world = rich_and_poor(10_000_000);
    // Both are offered within one block.
    assert_eq!(offer(&mut world, 3, 5, &[6_000_000]), 6_000_000);
    assert_eq!(offer(&mut world, 0, 1, &[1_000_000]), 0);
}

#[test]
fn a_relay_that_has_rejected_a_payment_takes_its_idle_trunks_back_for_it() {
    let mut world = World::new(shape(2, 6, 10_000_000));
    run_blocks(&mut world, 20);
    assert_eq!(offer(&mut world, 3, 5, &[7_800_000]), 0);
    run_blocks(&mut world, 15);
    pay(&mut world, 3, 5, &[7_800_000]);
}

#[test]
fn a_relay_that_is_full_still_makes_room_for_many_small_letters_at_once() {
    let [alice, shop, payer, sleeper] = [0, 1, 3, 5];
    let mut world = rich_and_poor(10_000_000);
    assert_eq!(offer(&mut world, alice, shop, &[5000; 100]), 500_000);
    let halves = Vec::from_iter((10..24).rev().map(|bits| 1 << bits));
    let held = offer(&mut world, payer, sleeper, &halves);
    run_blocks(&mut world, 20);
    collect(&mut world, shop, 500_000);
    collect(&mut world, sleeper, held);
}

#[test]
fn while_the_payees_relay_is_down_its_peers_save_what_their_credit_allows() {
    let mut world = World::new(shape(3, 9, 5_000_000));
    (0..2).for_each(|relay| fund(&mut world, relay, [200_000_000]));
    run_blocks(&mut world, 20);
    world.kill_relay(2);
    let saved =
        [(0, 2), (1, 5)].map(|(from, to)| (to, offer(&mut world, from, to, &[100_000; 40])));
    assert!(saved.iter().all(|&(_, amount)| amount >= 900_000), "{saved:?} is saved");
    world.start_relay(2);
    run_blocks(&mut world, 5);
    saved.into_iter().for_each(|(payee, amount)| collect(&mut world, payee, amount));
}

#[test]
fn a_new_leader_keeps_to_what_a_peer_granted_before_it_went_down() {
    let mut world = rich_and_poor(3_000_000);
    (0..2).for_each(|relay| world.kill_relay(relay));
    world.start_relay(0);
    run_blocks(&mut world, 4);
    assert_eq!(offer(&mut world, 0, 1, &[5_000_000, 150_000]), 150_000);
    world.start_relay(1);
    run_blocks(&mut world, 5);
    collect(&mut world, 1, 150_000);
}

/// Phones of the poor relay pay once each, and sleep with the money that it has earned back.
fn drain(world: &mut World, shop: usize) {
    for payer in (5..PHONES).step_by(2) {
        let saved = offer(world, payer, shop, &[100_000; 10]);
        collect(world, shop, saved);
    }
}

#[test]
fn later_payments_leave_the_cap_that_a_sleepers_payment_needs() {
    let [sleeper, payer, shop] = [0, 1, 2];
    let mut world = rich_and_poor(11_000_000);
    assert_eq!(offer(&mut world, payer, sleeper, &[900_000]), 900_000);
    drain(&mut world, shop);
    collect(&mut world, sleeper, 900_000);
}

#[test]
fn later_payments_leave_the_cap_and_the_room_that_a_sleepers_letter_needs() {
    let [alice, sleeper, shop] = [0, 1, 3];
    let mut world = rich_and_poor(10_000_000);
    assert_eq!(offer(&mut world, alice, sleeper, &[1_500_000]), 1_500_000);
    drain(&mut world, shop);
    collect(&mut world, sleeper, 1_500_000);
}

#[test]
fn a_withdrawal_leaves_a_traders_relay_enough_for_the_notes_that_she_has_accepted() {
    let [buyer, trader] = [0, 1];
    let mut world = World::new(Shape { phone_balance: 5_000_000, ..shape(2, 2, 20_000_000) });
    fund(&mut world, 0, [30_000_000]);
    run_blocks(&mut world, 10);
    world.keep_purse(buyer, 3_000_000, 100_000, Some(trader)).unwrap();
    visit(&mut world, buyer);
    let code = world.pay_from_purse(buyer, trader, 2_000_000).unwrap();
    world.accept_notes(trader, &code).unwrap();
    assert!(withdraw_all(&mut world, 1) > 1_000_000);
    collect(&mut world, trader, 2_000_000);
}
