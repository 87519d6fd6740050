//! Offers that ride on the hello.

use tallyfern_sim::{Party, Shape};
use tallyfern_wallet::Expiry;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::tower::ToTower;

use crate::hellos::{record_hellos, replay};
use crate::scene::*;

/// The wallet that is in use would never sign for that hold, and a proposal stands.
#[test]
fn an_offer_from_an_old_image_of_the_phone_is_not_proposed() {
    let mut world = new_world(shape());
    let old = world.image(PAYEE);
    hold(&mut world, PAYEE, PAYER, DAY);
    let new = world.image(PAYEE);
    world.run_image(PAYEE, old);
    let id = world.pay(PAYEE, PAYER, AMOUNT, DAY).unwrap();
    // The image turns read-only, and its order is never sent.
    world.env.history.orders.remove(&id);
    visit(&mut world, PAYEE);
    assert!(world.wallet(PAYEE).read_only().is_some());
    world.run_image(PAYEE, new);
    world.pay(PAYEE, PAYER, AMOUNT, DAY).unwrap();
    world.wake(PAYEE);
    wait(&mut world, |world| shown!(world, PAYEE, Saved) == 2);
}

fn is_look_again(message: &ToPhone) -> bool {
    matches!(message, ToPhone::LookAgain(_))
}

#[test]
fn an_offer_whose_greeting_was_lost_keeps_its_terms_until_the_next() {
    let mut world = new_world(shape());
    let expiry = world.height() + 43_200 + 43_200 / 200;
    world.pay(PAYEE, PAYER, AMOUNT, DAY).unwrap();
    world.wake(PAYEE);
    lose(&mut world, DOWN, is_welcome);
    world.sleep(PAYEE);
    world.run_to_height(world.height() + 10);
    let down = Heard::between(&mut world, DOWN);
    visit(&mut world, PAYEE);
    assert!(last_expiry(&world, PAYEE).abs_diff(expiry) <= 2);
    assert_eq!(down.count(|it| matches!(it, ToPhone::Rejected(..))), 0, "it is no duplicate");
    finish_with_no_close(&mut world);
}

#[test]
fn an_offer_in_a_hello_that_comes_late_is_saved_once() {
    for blocks in [5, 175] {
        let mut world = new_world(shape());
        world.pay(PAYEE, PAYER, AMOUNT, LONG).unwrap();
        let hellos = record_hellos(&mut world, false);
        world.wake(PAYEE);
        world.sleep(PAYEE);
        replay(&mut world, &hellos.borrow()[0]);
        assert!(world.hosted_channel(PAYEE).pending_changes().is_some());
        world.run_to_height(world.height() + blocks);
        visit(&mut world, PAYEE);
        let shown = (shown!(world, PAYEE, Saved), shown!(world, PAYEE, Rejected));
        assert_eq!(shown, (1, 0));
        finish_with_no_close(&mut world);
    }
}

#[test]
fn a_hold_that_lapsed_in_an_unseen_draft_is_offered_again() {
    let mut world = new_world(shape());
    hold(&mut world, PAYER, PAYEE, DAY);
    // The lock of a first draft is kept, so the next greeting has a draft.
    miss_draft(&mut world);
    world.pay(PAYEE, PAYER, AMOUNT, LONG).unwrap();
    miss_draft(&mut world);
    assert_eq!(world.hosted_channel(PAYEE).draft_changes().unwrap().added.len(), 1);
    world.run_to_height(world.height() + 175);
    visit(&mut world, PAYEE);
    assert_eq!((shown!(world, PAYEE, Saved), shown!(world, PAYEE, Received)), (1, 1));
    assert_eq!(shown!(world, PAYEE, Rejected), 0);
    finish_with_no_close(&mut world);
}

#[test]
fn a_guess_that_the_chain_has_outrun_is_made_again() {
    let mut world = new_world(shape());
    world.mine(20);
    world.run_for(100);
    let down = Heard::between(&mut world, DOWN);
    let height = world.height();
    assert!(hold(&mut world, PAYEE, PAYER, LONG) >= height + 200);
    assert_eq!(down.count(is_look_again), 1);
    finish_with_no_close(&mut world);
}

#[test]
fn an_offer_in_a_hello_waits_while_towers_are_out() {
    let mut world = new_world(shape());
    (0..3).for_each(|tower| world.set_paused(Party::Tower(tower), true));
    let down = Heard::between(&mut world, DOWN);
    world.pay(PAYEE, PAYER, AMOUNT, DAY).unwrap();
    world.wake(PAYEE);
    world.run_for(2000);
    assert_eq!((down.count(is_look_again), shown!(world, PAYEE, Saved)), (1, 0));
    finish_with_no_close(&mut world);
    assert_eq!(shown!(world, PAYEE, Rejected), 0);
}

#[test]
fn a_block_during_the_greeting_does_not_get_the_shortest_offer_rejected() {
    let mut world = new_world(Shape { block_ms: 60_000, ..shape() });
    (0..3).for_each(|tower| world.delay(PAYEES_RELAY, Party::Tower(tower), 80));
    let asked = Heard::<ToTower>::between(&mut world, (PAYEES_RELAY, Party::Tower(0)));
    world.pay(PAYEE, PAYER, AMOUNT, Expiry::After(world.margins().cutoff_blocks())).unwrap();
    world.wake(PAYEE);
    wait(&mut world, |_| asked.count(|it| matches!(it, ToTower::Ask { .. })) == 1);
    world.mine(1);
    world.run_until_quiet();
    assert_eq!((shown!(world, PAYEE, Saved), shown!(world, PAYEE, Rejected)), (1, 0));
}

#[test]
fn an_offer_for_a_payee_that_has_left_a_retired_relay_is_made_again() {
    let mut world = new_world(shape());
    world.set_status(0, RelayStatus::Draining);
    world.wake(PAYER);
    assert!(world.run_until(60_000, |world| shown!(world, PAYER, Opened) == 2));
    visit(&mut world, PAYER);
    world.set_status(0, RelayStatus::Retired);
    world.run_for(5000);
    let down = Heard::between(&mut world, DOWN);
    hold(&mut world, PAYEE, PAYER, DAY);
    visit(&mut world, PAYER);
    assert_eq!((down.count(is_look_again), shown!(world, PAYER, Received)), (1, 1));
}
