//! What a restored wallet or an old image gets wrong about its past.

use tallyfern_sim::World;
use tallyfern_wallet::{AcceptError, Doubt, Expiry};
use tallyfern_wire::directory::RelayStatus;

use super::{DAY, pay, restore_and_stay, sell_offline, stall_pages, stay};
use crate::diaries::{OTHER, OWNER, history, restore, world};
use crate::{AMOUNT, hold, shown, visit};

#[test]
fn a_payment_with_no_page_has_its_line_though_its_relay_has_retired() {
    let mut world = world();
    stall_pages(&mut world);
    world.pay(OWNER, OTHER, AMOUNT, DAY).unwrap();
    [OWNER, OTHER].into_iter().for_each(|phone| stay(&mut world, phone, 3000));
    assert_eq!(shown!(world, OTHER, Received), 1);
    world.remove_taps();
    world.set_status(0, RelayStatus::Retired);
    world.run_to_height(world.height() + 40);
    world.mine(150);
    world.run_for(5000);
    restore_and_stay(&mut world);
    let lines = history(&world);
    assert!(lines.iter().any(|it| it.1.starts_with("Delivered")), "the delivery has no line");
}

#[test]
fn an_old_image_that_stays_offline_for_days_does_not_call_a_delivered_payment_rejected() {
    let mut world = world();
    world.pay(OWNER, OTHER, AMOUNT, DAY).unwrap();
    let image = world.image(OWNER);
    [OWNER, OTHER].into_iter().for_each(|phone| stay(&mut world, phone, 5000));
    assert_eq!((shown!(world, OTHER, Received), shown!(world, OWNER, Rejected)), (1, 0));
    restore_and_stay(&mut world);
    world.run_image(OWNER, image);
    world.shift_clock(OWNER, 2 * 86_400_000);
    world.run_for(1000);
    assert_eq!(shown!(world, OWNER, Rejected), 0, "told as rejected: {:?}", history(&world));
}

#[test]
fn a_restore_repeats_no_event() {
    let mut world = world();
    hold(&mut world, OWNER, OTHER, DAY);
    restore_and_stay(&mut world);
    assert_eq!(shown!(world, OWNER, Saved), 1, "it is told twice");
}

#[test]
fn a_restored_trader_knows_a_ticket_that_she_has_accepted() {
    let mut world = world();
    let id = world.pay(OTHER, OWNER, AMOUNT, Expiry::After(43_200)).unwrap();
    world.want_ticket(OTHER, id);
    visit(&mut world, OTHER);
    let ticket = world.ticket(OTHER, id).unwrap();
    // So the payment stays open while her pages go to the towers.
    world.kill_relay(1);
    world.accept(OWNER, &ticket, None).unwrap();
    stay(&mut world, OWNER, 30_000);
    let knows_it = |world: &mut World| {
        matches!(world.accept(OWNER, &ticket, None), Err(AcceptError::AcceptedBefore { .. }))
    };
    assert!(knows_it(&mut world));
    restore_and_stay(&mut world);
    assert!(knows_it(&mut world), "she has forgotten it");
}

#[test]
fn a_restore_that_is_abandoned_after_a_second_leaves_no_lasting_doubt() {
    // The history's length decides which page overtakes which.
    let is_in_doubt = |&payments: &u32| {
        let mut world = world();
        (0..payments).for_each(|_| _ = pay(&mut world));
        sell_offline(&mut world, 7);
        restore_and_stay(&mut world);
        restore(&mut world);
        stay(&mut world, OWNER, 1000);
        restore_and_stay(&mut world);
        world.wallet(OWNER).doubts().has(Doubt::LostPages)
    };
    assert_eq!((0..12).find(is_in_doubt), None, "a lasting doubt");
}
