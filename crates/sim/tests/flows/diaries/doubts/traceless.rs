//! Losses that leave a restore no sign of a payment.

use tallyfern_wallet::OrderId;
use tallyfern_wire::RelayId;
use tallyfern_wire::channel::Open;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::ToPhone;

use super::{DAY, hide, is_free, pay, restore_and_stay, stall_pages, stay};
use crate::diaries::{OTHER, OWNER, PHONE, RELAY, watch_pages, world};
use crate::{run_until_dropped, shown};

#[test]
fn an_id_is_not_free_if_its_pages_are_lost_and_the_relay_with_their_bookmark_is_silent() {
    let mut world = world();
    pay(&mut world);
    let pages = watch_pages(&mut world);
    world.set_status(0, RelayStatus::Draining);
    stay(&mut world, OWNER, 120_000);
    assert_eq!(world.wallet(OWNER).relay(), RelayId(1));
    let paid = pay(&mut world);
    assert_eq!(shown!(world, OTHER, Received), 2);
    let lost = Vec::from_iter(pages.borrow().iter().map(|it| it.0));
    hide(&mut world, &lost);
    world.kill_relay(1);
    restore_and_stay(&mut world);
    assert!(!is_free(&world, paid), "its id is free");
}

#[test]
fn a_funding_that_the_lost_phone_never_signed_holds_no_restore_up() {
    let mut world = world();
    world.restore_from_seed(OWNER);
    world.wake(OWNER);
    run_until_dropped(&mut world, |frame| {
        (frame.from, frame.to) == (RELAY, PHONE)
            && frame
                .messages()
                .iter()
                .any(|it| matches!(it, ToPhone::Open(it) if matches!(**it, Open::Fund { .. })))
    });
    world.vanish(OWNER);
    world.restore_from_seed(OWNER);
    // With no diary, the wallet asks for no channel that would replace that funding.
    stall_pages(&mut world);
    stay(&mut world, OWNER, 19_000);
    assert_eq!(world.wallet(OWNER).unanswered_relay(), None);
    world.remove_taps();
    world.finish();
}

#[test]
fn a_batch_that_has_no_page_is_known_from_its_rows_labels() {
    let (mut world, digests) = (world(), [7, u64::MAX]);
    stall_pages(&mut world);
    world.pay(OWNER, OTHER, 1000, DAY).unwrap();
    world.with_wallet(OWNER, |it| it.note_batch(digests, 1));
    [OWNER, OTHER, OWNER].into_iter().for_each(|phone| stay(&mut world, phone, 3000));
    assert_eq!(shown!(world, OTHER, Received), 1);
    world.remove_taps();
    for _ in 0..2 {
        restore_and_stay(&mut world);
        let known = &world.env.phone_stores[OWNER].past_ids;
        assert_eq!(*known, digests.map(OrderId::Batch).into_iter().collect(), "its key is free");
    }
}
