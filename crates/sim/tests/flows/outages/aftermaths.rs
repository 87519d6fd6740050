//! What is left once an operator has mended an outage or drained a relay.

use tallyfern_sim::{Death, Shape, World};
use tallyfern_simchain::{Ledger, Params};
use tallyfern_wallet::Expiry;
use tallyfern_wire::RelayId;
use tallyfern_wire::deadlines::DEFAULT_EXPIRY_BLOCKS;
use tallyfern_wire::directory::RelayStatus;

use crate::{BALANCE, LONG, closers, hold, shown, visit};

fn stay(world: &mut World, phone: usize) {
    world.wake(phone);
    world.run_for(15_000);
    world.sleep(phone);
}

#[test]
fn a_phone_keeps_its_channel_beside_a_chain_on_empty_disks() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let true_chain = std::mem::replace(&mut world.env.chain.ledger, Ledger::new(Params::default()));
    // Servers follow no such chain, and so serve nobody.
    world.env.shape.servers().into_iter().for_each(|it| world.kill(it, Death::Crash));
    for _ in 0..2 {
        world.mine(120);
        stay(&mut world, 0);
    }
    assert_eq!(world.wallet(0).holdings().total(), BALANCE, "the channel is given up");
    world.env.chain.ledger = true_chain;
    stay(&mut world, 0);
    assert_eq!(closers(&world), []);
}

#[test]
fn a_sleeping_payee_does_not_count_as_waiting_once_the_outage_is_mended() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    hold(&mut world, 0, 1, LONG);
    world.kill_relay(0);
    stay(&mut world, 1);
    assert_eq!(world.leader_status(1).phones_waiting.phones, 1);
    world.start_relay(0);
    world.run_for(60_000);
    let waiting = world.leader_status(1).phones_waiting.phones;
    visit(&mut world, 1);
    assert_eq!(shown!(world, 1, Received), 1);
    assert_eq!(waiting, 0, "the payee still counted as waiting");
}

#[test]
fn a_payer_that_always_has_a_payment_under_way_leaves_a_draining_relay() {
    let mut world = World::new(Shape::default());
    let payees = [1, 3];
    let life = Expiry::After(DEFAULT_EXPIRY_BLOCKS);
    hold(&mut world, 0, payees[0], life);
    world.set_status(0, RelayStatus::Draining);
    // It pays every three hours.
    for wake in 1..=12 {
        stay(&mut world, 0);
        hold(&mut world, 0, payees[wake % 2], life);
        visit(&mut world, payees[(wake - 1) % 2]);
        let has_stayed = closers(&world).is_empty() && world.wallet(0).relay() == RelayId(0);
        assert!(wake > 8 || has_stayed, "its channel has closed in the first day");
        world.mine(DEFAULT_EXPIRY_BLOCKS / 8);
        world.run_for(10_000);
    }
    assert_eq!(world.wallet(0).relay(), RelayId(1), "the payer has not moved");
    visit(&mut world, payees[0]);
    stay(&mut world, 0);
    assert_eq!(shown!(world, 0, Delivered), 13);
}

#[test]
fn payees_that_lose_their_coverage_count_as_waiting_only_if_they_are_several() {
    for (payees, counted) in [(1, 0), (3, 3)] {
        let mut world = World::new(Shape { phones: 4, relays: 1, ..Shape::default() });
        (1..=payees).for_each(|payee| _ = hold(&mut world, 0, payee, LONG));
        (1..=payees).for_each(|payee| world.wake(payee));
        // They have their letters, and have yet to reveal.
        world.run_for(350);
        (1..=payees).for_each(|payee| world.vanish(payee));
        world.run_for(12_000);
        let leader = world.leader_status(0);
        assert!((1..=payees).all(|payee| shown!(world, payee, Received) == 0));
        assert_eq!((leader.phones_online, leader.phones_waiting.phones), (payees as u64, counted));
    }
}
