//! A lost phone's relay is retired by force, pays it out, and is switched off.

use tallyfern_wallet::phone::Obstacle;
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

#[test]
fn a_relay_that_is_called_no_more_may_still_have_the_channel() {
    let mut world = world();
    world.remove_taps();
    world.set_status(0, RelayStatus::Retired);
    world.kill_relay(0);
    world.erase_diary(OWNER);
    restore_and_stay(&mut world);
    let silent = Some(RelayId(0));
    assert_eq!(world.wallet(OWNER).lasting_obstacle(), silent.map(Obstacle::Unanswered));

    world.deposit(OWNER, 5_000_000).expect_err("it has no channel, so the coins stay plain");
    world.mine(1);
    world.open(OWNER);
    for _ in 0..80 {
        stay(&mut world, OWNER, 15_000);
    }
    world.restart_phone(OWNER);
    assert_eq!(world.wallet(OWNER).lasting_obstacle(), None, "it is still called");
    assert_eq!(world.wallet(OWNER).unanswered_relay(), silent);
}
