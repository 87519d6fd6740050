//! Towers have lost every page since a move, the new relay is silent, and the old one tells of no move.

use tallyfern_sim::cheats::edit_hello;
use tallyfern_sim::{Action, Shape, World};
use tallyfern_wire::directory::RelayStatus;

use super::{Paid, hide, is_free, pay, restore_and_stay, stay, takes_new_orders};
use crate::diaries::{OTHER, OWNER, watch_pages};
use crate::shown;

fn paid_after_a_lost_move() -> (World, Paid) {
    let mut world = World::new(Shape { phones: 3, relays: 3, ..Shape::default() });
    pay(&mut world);
    let pages = watch_pages(&mut world);
    world.set_status(0, RelayStatus::Draining);
    stay(&mut world, OWNER, 120_000);
    assert_ne!(world.wallet(OWNER).relay().0, 0);
    let paid = pay(&mut world);
    assert_eq!(shown!(world, OTHER, Received), 2);
    let lost = Vec::from_iter(pages.borrow().iter().map(|it| it.0));
    hide(&mut world, &lost);
    (world, paid)
}

/// A relay of 0.7.0 answers no lookup in a restore's hello.
#[test]
fn an_id_from_after_a_lost_move_is_not_free_though_the_old_relay_answers_no_lookup() {
    let (mut world, paid) = paid_after_a_lost_move();
    world.kill_relay(world.wallet(OWNER).relay().0);
    world.tap(|frame, _| {
        edit_hello(frame, |hello| hello.lookups.clear());
        Action::Pass
    });
    restore_and_stay(&mut world);
    assert!(!is_free(&world, paid), "its id is free");
}

#[test]
fn an_id_from_after_a_lost_move_is_not_free_though_the_old_relay_is_gone() {
    let (mut world, paid) = paid_after_a_lost_move();
    world.set_status(0, RelayStatus::Retired);
    [0, world.wallet(OWNER).relay().0].into_iter().for_each(|it| world.kill_relay(it));
    world.restore_from_seed(OWNER);
    // The wallet gives a retired relay up after 64 calls.
    for _ in 0..80 {
        stay(&mut world, OWNER, 20_000);
        assert!(!is_free(&world, paid), "its id is free");
    }
}

#[test]
fn an_old_file_whose_payout_the_diary_explains_awaits_no_other_relay() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let image = world.image(OWNER);
    world.close(OWNER).unwrap();
    stay(&mut world, OWNER, 120_000);
    world.kill_relay(1);
    world.run_image(OWNER, image);
    world.take_over(OWNER);
    stay(&mut world, OWNER, 60_000);
    assert!(takes_new_orders(&world), "{}", world.wallet(OWNER).doubts());
}
