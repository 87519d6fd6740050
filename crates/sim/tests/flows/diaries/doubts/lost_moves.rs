//! Towers have lost every page since a move, and neither relay tells of it.

use tallyfern_sim::{Shape, World};
use tallyfern_wire::directory::RelayStatus;

use super::{hide, is_free, pay, stay};
use crate::diaries::{OTHER, OWNER, watch_pages};
use crate::shown;

#[test]
#[should_panic(expected = "its id is free")]
fn an_id_is_not_free_if_its_pages_are_lost_its_relay_is_silent_and_the_earlier_one_is_gone() {
    let mut world = World::new(Shape { phones: 3, relays: 3, ..Shape::default() });
    pay(&mut world);
    let pages = watch_pages(&mut world);
    world.set_status(0, RelayStatus::Draining);
    stay(&mut world, OWNER, 120_000);
    let new = world.wallet(OWNER).relay().0;
    assert_ne!(new, 0);
    let paid = pay(&mut world);
    assert_eq!(shown!(world, OTHER, Received), 2);
    let lost = Vec::from_iter(pages.borrow().iter().map(|it| it.0));
    hide(&mut world, &lost);
    world.set_status(0, RelayStatus::Retired);
    [0, new].into_iter().for_each(|relay| world.kill_relay(relay));
    world.restore_from_seed(OWNER);
    world.wake(OWNER);
    let is_wrong = world.run_until(300_000, |it| is_free(it, paid));
    assert!(!is_wrong, "its id is free");
}
