//! A restored wallet knows that its relay has cheated, though no diary has that relay's secrets.

use super::*;

/// The towers have punished the owner's relay. That relay gives no backup.
fn cheated() -> World {
    let mut world = world();
    hold(&mut world, OTHER, OWNER, LONG);
    visit(&mut world, OWNER);
    world.distrust(RELAY);
    assert!(world.steal(OWNER, tallyfern_wire::channel::Side::Host));
    world.rewrite((RELAY, PHONE), |all| all.retain(|it| !matches!(it, ToPhone::BackupPart(_))));
    world.run_to_height(world.height() + 5);
    world
}

#[test]
fn a_restore_reads_a_breach_from_its_penalty() {
    let mut world = cheated();
    restore(&mut world);
    assert!(world.run_until(240_000, |world| world.wallet(OWNER).channel().is_some()));
    let tag = world.wallet(OWNER).channel().unwrap().terms().tag();
    assert!(world.env.relay_stores[1].channel(tag).is_some(), "it stays with the cheat");
}

#[test]
fn a_restore_knows_who_cheated_in_a_channel_that_is_over() {
    let mut world = cheated();
    world.remove_taps();
    world.wake(OWNER);
    world.run_to_height(world.height() + 60);
    hold(&mut world, OWNER, OTHER, LONG);
    assert_eq!(shown!(world, OWNER, Moved), 1);
    // The cheat's backup would bring the old channel back.
    world.kill_relay(0);
    restore(&mut world);
    world.run_to_height(world.height() + 60);
    world.set_status(1, tallyfern_wire::directory::RelayStatus::Abandoned);
    world.kill_relay(1);
    world.sleep(OWNER);
    world.wake(OWNER);
    world.run_to_height(world.height() + 120);
    assert_eq!(shown!(world, OWNER, Moved), 1, "it goes back to the cheat");
}
