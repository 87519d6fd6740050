//! A plain sync, after all the towers of a group have lost records.

use tallyfern_sim::{Death, Disk, World};

use crate::scene::*;

fn sync(world: &mut World) {
    world.wake(PAYEE);
    assert!(world.run_until(30_000, |it| it.wallet(PAYEE).is_synced()));
    world.sleep(PAYEE);
}

#[test]
fn a_sync_that_finds_records_lost_ends_only_once_the_old_states_have() {
    let mut world = world();
    hold(&mut world, FAR);
    sync(&mut world);
    let channel = own_channel(&world, PAYEE);
    TOWERS.into_iter().for_each(|tower| world.kill(tower, Death::Crash));
    TOWERS.into_iter().for_each(|tower| world.start(tower, Disk::Empty));
    world.run_for(5000);
    sync(&mut world);
    assert!(is_spent(&world, &channel));
}
