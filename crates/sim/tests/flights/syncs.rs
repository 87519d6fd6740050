//! The check that a synced payee has left nothing behind.

use tallyfern_sim::World;
use tallyfern_wire::phone::ToPhone;

use crate::scene::*;

/// What the checks find once the payee has synced and the world is drained.
fn found(mut world: World) -> Vec<&'static str> {
    world.wake(PAYEE);
    wait(&mut world, |world| world.wallet(PAYEE).is_up_to_date());
    world.sleep(PAYEE);
    world.remove_taps();
    world.drain();
    assert_eq!(shown!(world, PAYEE, Received), 2, "the drain makes one more");
    world.check().iter().map(|it| it.check).collect()
}

#[test]
fn a_welcome_that_comes_without_a_waiting_letter_is_found_though_a_later_wake_collects() {
    for is_hidden in [false, true] {
        let mut world = new_world(shape());
        hold(&mut world, PAYER, PAYEE, LONG);
        let tells_of_it = |it: &ToPhone| is_draft(it) || matches!(it, ToPhone::Letter(_));
        world.rewrite(DOWN, move |all| all.retain(|it| !(is_hidden && tells_of_it(it))));
        assert_eq!(found(world), Vec::from_iter(is_hidden.then_some("synced unpaid")));
    }
}
