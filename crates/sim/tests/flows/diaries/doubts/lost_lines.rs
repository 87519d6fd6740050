//! Payments whose end a restored wallet or an old image does not learn.

use tallyfern_wallet::Expiry;
use tallyfern_wire::directory::RelayStatus;

use super::{DAY, pay, restore_and_stay, stall_pages, stay, takes_new_orders};
use crate::diaries::{OTHER, OWNER, history, world};
use crate::{AMOUNT, hold, shown, visit};

#[test]
#[should_panic(expected = "the delivery has no line")]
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
#[should_panic(expected = "told as rejected")]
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
#[should_panic(expected = "it is told twice")]
fn a_restore_repeats_no_event() {
    let mut world = world();
    hold(&mut world, OWNER, OTHER, DAY);
    restore_and_stay(&mut world);
    assert_eq!(shown!(world, OWNER, Saved), 1, "it is told twice");
}

#[test]
#[should_panic(expected = "it counts as a new sale")]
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
    let before = world.accept(OWNER, &ticket, None).unwrap_err();
    restore_and_stay(&mut world);
    let again = world.accept(OWNER, &ticket, None);
    assert!(again.is_err(), "it counts as a new sale, though the lost phone said: {before}");
}

#[test]
#[should_panic(expected = "a lasting doubt")]
fn a_restore_that_is_abandoned_at_any_frame_leaves_no_lasting_doubt() {
    let is_in_doubt = |&(restores, frames): &(u32, u32)| {
        let mut world = world();
        for _ in 0..restores {
            pay(&mut world);
            restore_and_stay(&mut world);
        }
        super::sell_offline(&mut world, 7);
        world.restore_from_seed(OWNER);
        world.cut_after(OWNER, frames);
        stay(&mut world, OWNER, 10_000);
        restore_and_stay(&mut world);
        world.wallet(OWNER).doubts().to_string().contains("towers lack")
    };
    let _ = takes_new_orders;
    let all =
        Vec::from_iter((0..3).flat_map(|it| (10..70).map(move |f| (it, f))).filter(is_in_doubt));
    assert_eq!(all, [], "a lasting doubt");
}
