//! R25: a payment follows its payee from an abandoned relay, whose old disks lack its trunk lock.

use tallyfern_sim::{Disk, Party, RelayStore, World};
use tallyfern_wallet::Event;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::scene::*;

const PAYEES_RELAY: Party = Party::Replica(1, 0);

/// The payee has released its letter, and its wake has ended before the reveal.
fn abandoned_in_mid_claim() -> World {
    let mut world = World::new(shape(3));
    visit(&mut world, PAYEE);
    world.snapshot(PAYEES_RELAY);
    hold(&mut world, life(600));
    world.rewrite((Party::Phone(PAYEE), PAYEES_RELAY), |all| {
        all.retain(|it| matches!(it, ToRelay::Release(_) | ToRelay::Ready))
    });
    visit(&mut world, PAYEE);
    let has_lock = |tag| !world.env.hosted(tag).unwrap().1.channel.state().locks.is_empty();
    assert!(world.trunks(0, 1).into_iter().any(has_lock));
    abandon(world)
}

fn abandon(mut world: World) -> World {
    world.env.history.has_old_disks = true;
    world.kill_relay(1);
    world.remove_taps();
    world.env.relay_stores[1] = RelayStore::default();
    world.start(PAYEES_RELAY, Disk::Old);
    world.run_for(5000);
    world.set_status(1, RelayStatus::Abandoned);
    world
}

#[track_caller]
fn assert_follows(mut world: World) {
    world.wake(PAYEE);
    world.run_to_height(world.height() + 150);
    assert!(shows(&world, PAYEE, is_received), "the payment has not followed its payee");
    visit(&mut world, PAYER);
    assert!(shows(&world, PAYER, |it| matches!(it, Event::Delivered { .. })));
}

#[test]
fn a_payment_follows_a_payee_that_was_cut_off_in_mid_claim() {
    assert_follows(abandoned_in_mid_claim());
}

#[test]
fn it_follows_a_payee_that_wakes_only_after_the_abandoned_relay_has_gone() {
    let mut world = abandoned_in_mid_claim();
    world.run_to_height(world.height() + 10);
    world.kill_relay(1);
    world.restart_towers();
    world.run_to_height(world.height() + 200);
    assert_follows(world);
}

/// The payee's claim has settled while the payer's relay was down, and the word of its reveal was lost.
fn abandoned_after_settling() -> World {
    let mut world = World::new(shape(3));
    visit(&mut world, PAYEE);
    world.snapshot(PAYEES_RELAY);
    hold(&mut world, life(600));
    world.rewrite((PAYEES_RELAY, Party::Phone(PAYEE)), |all| {
        all.retain(|it| !matches!(it, ToPhone::Revealed(_)))
    });
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, is_pending));
    world.kill_relay(0);
    wait(&mut world, |world| own_channel(world, PAYEE).state().balances.guest == START + AMOUNT);
    world.run_for(1500);
    world.sleep(PAYEE);
    world.kill_relay(1);
    world.start_relay(0);
    abandon(world)
}

#[test]
fn a_payment_that_the_abandoned_relay_had_paid_is_delivered_and_not_paid_again() {
    for is_restored in [false, true] {
        let mut world = abandoned_after_settling();
        world.wake(PAYEE);
        if is_restored {
            world.run_to_height(world.height() + 5);
            world.restore_from_seed(PAYEE);
            world.wake(PAYEE);
        }
        world.run_to_height(world.height() + 150);
        let gain = world.wallet(PAYEE).holdings().total() - START;
        assert!((AMOUNT - SWEEPS..=AMOUNT).contains(&gain), "{gain}, restored: {is_restored}");
        visit(&mut world, PAYER);
        assert!(shows(&world, PAYER, |it| matches!(it, Event::Delivered { .. })), "{is_restored}");
    }
}
