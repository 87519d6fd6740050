//! A lost phone's relay is retired by force, pays it out, and is switched off.

use tallyfern_wire::directory::RelayStatus;

use super::*;

fn takes_orders_after(last_deed: fn(&mut World)) -> bool {
    let mut world = world();
    last_deed(&mut world);
    world.remove_taps();
    world.set_status(0, RelayStatus::Retired);
    world.run_to_height(world.height() + 40);
    world.mine(150);
    world.run_for(5000);
    world.kill_relay(0);
    let takes = [(); 2].map(|()| {
        restore_and_stay(&mut world);
        stay(&mut world, OWNER, 60_000);
        takes_new_orders(&world)
    });
    assert_eq!(takes[0], takes[1], "a second restore differs");
    takes[0]
}

fn leave_a_hold(world: &mut World) {
    world.pay(OWNER, OTHER, 1000, DAY).unwrap();
    stay(world, OWNER, 3000);
}

#[test]
fn a_removed_relay_is_not_awaited_if_it_has_closed_in_the_diarys_state() {
    assert!(takes_orders_after(|_| {}), "it has never paid");
    assert!(takes_orders_after(|it| _ = pay(it)), "it has paid");
    assert!(takes_orders_after(leave_a_hold), "its hold stands");
}

#[test]
fn a_removed_relay_leaves_a_doubt_if_it_has_closed_in_a_later_state() {
    assert!(!takes_orders_after(|it| {
        stall_pages(it);
        pay(it);
    }));
    assert!(!takes_orders_after(|it| {
        leave_a_hold(it);
        stall_pages(it);
        leave_a_hold(it);
    }));
}
