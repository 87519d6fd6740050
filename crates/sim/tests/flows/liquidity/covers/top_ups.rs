//! Top-ups leave the money that other saved payments need.

use super::*;

fn vanish_in_a_top_up(world: &mut World, payee: usize) {
    run_blocks(world, 20);
    let funding = |world: &World| world.wallet(payee).channel().map(|it| it.terms().funding);
    let old = funding(world);
    world.wake(payee);
    assert!(world.run_until(30_000, |it| funding(it) != old));
    world.vanish(payee);
    run_blocks(world, 4);
}

#[test]
fn a_payee_that_sleeps_on_its_top_up_strands_no_payment_of_a_full_relay() {
    let [alice, shop, payer, sleeper] = [0, 1, 3, 5];
    let mut world = rich_and_poor(10_000_000);
    assert_eq!(offer(&mut world, alice, shop, &[30_000; 40]), 1_200_000);
    let held = fill(&mut world, payer, sleeper);
    vanish_in_a_top_up(&mut world, shop);
    collect(&mut world, sleeper, held);
    collect(&mut world, shop, 1_200_000);
}

#[test]
fn a_top_up_for_letters_leaves_the_cap_of_a_payment_to_a_peer() {
    let [alice, shop, bob, payer, sleeper] = [0, 1, 2, 3, 5];
    let mut world = rich_and_poor(10_000_000);
    assert_eq!(offer(&mut world, payer, bob, &[700_000]), 700_000);
    let held = offer(&mut world, payer, sleeper, &[5_000_000]);
    let letters = offer(&mut world, alice, shop, &[30_000; 90]);
    vanish_in_a_top_up(&mut world, shop);
    collect(&mut world, sleeper, held);
    collect(&mut world, bob, 700_000);
    collect(&mut world, shop, letters);
}

#[test]
fn the_fees_of_many_top_ups_leave_the_stake_of_a_peers_letter() {
    let [alice, shop, payer] = [0, 1, 3];
    let mut world = World::new(shape(2, 200, 16_000_000));
    fund(&mut world, 0, [200_000_000]);
    run_blocks(&mut world, 20);
    assert_eq!(offer(&mut world, alice, shop, &[600_000]), 600_000);
    let wage = |rider| (rider, offer(&mut world, payer, rider, &[70_000]));
    let mut wages = Vec::from_iter((7..200).step_by(2).map(wage));
    wages.push((5, fill(&mut world, payer, 5)));
    wages.into_iter().for_each(|(rider, wage)| collect(&mut world, rider, wage));
    collect(&mut world, shop, 600_000);
}

#[test]
fn the_fees_of_top_ups_for_small_wages_strand_no_payment_of_a_full_relay() {
    let [alice, shop, payer, sleeper] = [0, 1, 3, 5];
    let mut world = World::new(shape(2, 200, 9_000_000));
    fund(&mut world, 0, [200_000_000]);
    run_blocks(&mut world, 20);
    let letter = offer(&mut world, alice, shop, &[100_000]);
    let wage = |rider| (rider, offer(&mut world, payer, rider, &[2000]));
    let wages = Vec::from_iter((7..200).step_by(2).map(wage));
    assert!(letter > 0 && wages.iter().all(|&(_, wage)| wage > 0));
    let held = fill(&mut world, payer, sleeper);
    wages.into_iter().for_each(|(rider, wage)| collect(&mut world, rider, wage));
    collect(&mut world, sleeper, held);
    collect(&mut world, shop, letter);
}

#[test]
fn payees_that_sleep_on_top_ups_for_letters_strand_no_other_letter() {
    let mut world = rich_and_poor(10_000_000);
    let letter = |payee| (payee, offer(&mut world, 0, payee, &[200_000; 10]));
    let mut saved = Vec::from_iter((1..16).step_by(2).map(letter));
    saved.retain(|&(_, amount)| amount > 0);
    let (last, amount) = saved.pop().unwrap();
    assert!(saved.len() >= 2);
    saved.iter().for_each(|&(payee, _)| vanish_in_a_top_up(&mut world, payee));
    // A full relay can be late.
    collect_within(&mut world, last, amount, 4 * PROMISE_MS);
}

#[test]
fn a_take_back_does_not_interrupt_an_offer_that_waits_for_credit() {
    let [payer, payee] = [0, 2];
    let mut world = World::new(shape(2, 4, 10_000_000));
    pay(&mut world, payer, payee, &[200_000]);
    run_blocks(&mut world, 60);
    visit(&mut world, payer);
    // The recall makes the relay short, and so it wants the payer's room.
    world.pay(payer, payee, 4_500_000, tallyfern_wallet::Expiry::After(2000)).unwrap();
    world.wake(payer);
    assert!(world.run_until(PROMISE_MS, |it| crate::shown!(it, payer, Saved) == 2));
    assert_eq!(crate::shown!(world, payer, Spliced), 0, "it has waited for a splice");
}
