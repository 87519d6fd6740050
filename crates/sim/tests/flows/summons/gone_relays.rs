//! What an exit costs a relay that was only down, and the wallet that took it.

use tallyfern_wallet::phone::PaymentStatus;
use tallyfern_wallet::{AskedId, Expiry};

use super::*;

fn after_an_exit() -> World {
    let mut world = world(1);
    hold(&mut world, 0, 1, LONG);
    [1, 0].into_iter().for_each(|phone| visit(&mut world, phone));
    world.kill_relay(0);
    world.restore_from_seed(0);
    let exit = ring(&mut world);
    world.mine(exit - world.height());
    world.wake(0);
    world.run_for(120_000);
    assert_eq!(exits(&world), 1);
    world
}

#[test]
fn a_restore_summons_though_no_relay_answers_at_all() {
    for restore in [World::take_over, World::restore_from_seed] {
        let mut world = world(1);
        (0..2).for_each(|relay| world.kill_relay(relay));
        restore(&mut world, 0);
        let exit = ring(&mut world);
        world.mine(exit - world.height());
        world.wake(0);
        assert!(world.run_until(60_000, |world| exits(world) == 1));
    }
}

#[test]
fn a_relay_that_is_back_after_the_exit_reopens_no_line_and_repeats_no_close() {
    for is_collected in [false, true] {
        let mut world = world(1);
        hold(&mut world, 0, 1, Expiry::After(900));
        is_collected.then(|| visit(&mut world, 1));
        world.kill_relay(0);
        world.restore_from_seed(0);
        let exit = ring(&mut world);
        world.mine(exit - world.height());
        world.wake(0);
        assert!(world.run_until(120_000, |it| left_elsewhere(it, 0) == 1));
        world.run_for(20_000);
        let told = [shown!(world, 0, Saved), shown!(world, 0, Closed)];
        world.start_relay(0);
        let status = |world: &World| {
            world.env.phone_stores[0].payments.values().find_map(|it| Some(it.outgoing()?.status()))
        };
        let mut seen = vec![status(&world)];
        assert!(!world.run_until(600_000, |world| {
            seen.extend(Some(status(world)).filter(|it| seen.last() != Some(it)));
            false
        }));
        let end = is_collected.then_some(PaymentStatus::Delivered);
        assert_eq!(
            seen,
            Vec::from_iter([PaymentStatus::Elsewhere].into_iter().chain(end).map(Some))
        );
        assert_eq!([shown!(world, 0, Saved), shown!(world, 0, Closed)], told);
    }
}

#[test]
#[should_panic(expected = "the phone keeps the relay's side")]
fn a_relay_that_is_back_after_the_exit_has_its_side_again() {
    let mut world = after_an_exit();
    world.start_relay(0);
    world.run_for(240_000);
    assert!(worth(&world) <= BALANCE, "the phone keeps the relay's side: {}", worth(&world));
}

#[test]
#[should_panic(expected = "it still refuses a new id")]
fn a_restore_stops_doubting_after_an_exit_from_a_relay_that_is_gone() {
    let mut world = after_an_exit();
    world.mine(200);
    world.run_for(120_000);
    assert!(world.wallet(0).balance().spendable > AMOUNT);
    let doubts = world.wallet(0).doubts_about(AskedId::Payment(u64::MAX, Some(AMOUNT)));
    assert!(doubts.is_empty(), "it still refuses a new id: {doubts}");
}
