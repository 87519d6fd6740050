//! Losses that leave a restore no sign of a payment.

use tallyfern_wire::RelayId;
use tallyfern_wire::directory::RelayStatus;

use super::{hide, is_free, pay, restore_and_stay, stay};
use crate::diaries::{OTHER, OWNER, watch_pages, world};
use crate::shown;

#[test]
#[should_panic(expected = "its id is free")]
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
