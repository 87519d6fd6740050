//! With a relay that has never answered, a restored wallet scans for payouts at each wake.

use super::*;
use crate::common::publish_hosted;

const RELAY: Party = Party::Replica(1, 0);

fn scanning() -> World {
    let mut world = World::new(Shape { phones: 2, relays: 3, ..Shape::default() });
    world.kill_relay(2);
    world.restore_from_seed(PHONE);
    world.wake(PHONE);
    assert!(world.run_until(120_000, |it| it.wallet(PHONE).balance().spendable > AMOUNT));
    world
}

/// Only the chain answers in the first wake, so the scan's answer is the first news of the close.
fn hear_of_the_close_by_a_scan(world: &mut World) {
    let others = Vec::from_iter((0..world.env.shape.towers).map(Party::Tower).chain([RELAY]));
    world.partition(&[&[Party::Phone(PHONE)], &others]);
    world.restart_phone(PHONE);
    visit(world, PHONE);
    assert_eq!(shown!(world, PHONE, Closing), 1, "the case is not reached");
    world.heal();
    world.env.chain.is_mining = true;
    world.wake(PHONE);
    world.run_to_height(world.height() + 60);
}

fn assert_only_the_deposit_has_an_amount(world: &World) {
    let is_true = |it: &(_, i64)| it.1 == 0 || it.1 == BALANCE.cast_signed();
    assert!(lines(world).iter().all(is_true), "{:?}", lines(world));
}

/// The phone wakes in the block in which towers take its claim, so that coin is not final yet.
#[test]
fn a_scan_does_not_count_the_claim_of_a_close_that_it_is_first_to_see() {
    let mut world = scanning();
    world.sleep(PHONE);
    hold(&mut world, 0, PHONE, LONG);
    let settles = |it: &ToRelay| matches!(it, ToRelay::Step(step) if step.state > 1);
    world.rewrite((Party::Phone(PHONE), RELAY), move |all| all.retain(|it| !settles(it)));
    world.wake(PHONE);
    assert!(world.run_until(5000, |it| shown!(it, PHONE, Pending) == 1));
    world.kill_relay(0);
    world.run_for(1000);
    world.sleep(PHONE);
    world.remove_taps();
    assert_eq!(world.hosted_channel(PHONE).publishable().state.claims.len(), 1);
    world.env.chain.is_mining = false;
    publish_hosted(&mut world, PHONE);
    world.mine(1);
    while !world.run_until(2000, |it| it.ledger().mempool_len() > 0) {
        assert!(world.height() < 300, "towers never take the claim");
        world.mine(1);
    }
    world.mine(1);
    world.start_relay(0);
    hear_of_the_close_by_a_scan(&mut world);
    assert_eq!(shown!(world, PHONE, Received), 1);
    assert_only_the_deposit_has_an_amount(&world);
}

/// The revoked state lacks the last hold, and so pays the phone more than its balance.
#[test]
fn a_scan_does_not_count_the_payout_of_a_breach_that_it_is_first_to_see() {
    let mut world = scanning();
    hold(&mut world, PHONE, 0, LONG);
    let old = world.hosted_channel(PHONE);
    hold(&mut world, PHONE, 0, LONG);
    world.env.chain.is_mining = false;
    assert!(world.confirm_instead(Job::new(&old).commitment(world.ledger())));
    world.mine(1);
    hear_of_the_close_by_a_scan(&mut world);
    let with_amounts = Vec::from_iter(lines(&world).into_iter().filter(|it| it.1 != 0));
    let is_true = matches!(with_amounts[..], [(Deposited, _), (TransferStatus::Penalized, _)]);
    assert!(is_true, "{with_amounts:?}");
}

#[test]
fn a_scan_does_not_take_a_later_closes_refund_for_the_restores() {
    let mut world = scanning();
    world.pay(PHONE, 0, AMOUNT, Expiry::After(35)).unwrap();
    world.run_for(3000);
    world.close(PHONE).unwrap();
    while shown!(world, PHONE, Refunded) == 0 {
        assert!(world.height() < 300, "it is never refunded");
        world.wake(PHONE);
        world.run_for(2500);
        world.sleep(PHONE);
        world.mine(5);
    }
    assert_only_the_deposit_has_an_amount(&world);
}
