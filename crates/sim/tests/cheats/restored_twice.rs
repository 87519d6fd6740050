//! A file that is told to restore, though it has restored and has yet to open its next channel.

use tallyfern_sim::{Party, World};
use tallyfern_wallet::Event;
use tallyfern_wire::phone::ToRelay;

use crate::scene::*;

fn restores(world: &World) -> Vec<bool> {
    let found = world.events(PAYEE).filter_map(|it| match it {
        Event::Restored { found } => Some(*found),
        _ => None,
    });
    found.collect()
}

/// The relay has forgotten the closed channel, and names only its index, which the file has passed.
#[test]
fn a_second_restore_of_a_file_with_no_channel_finds_its_relay_and_opens_one() {
    let mut world = world();
    let ends = (Party::Phone(PAYEE), RELAY);
    world.rewrite(ends, |all| all.retain(|it| !matches!(it, ToRelay::Request { .. })));
    assert_swept(cash_out(&mut world, PAYEE), START, "the close");
    edit_backups(&mut world, PAYEE, |backup| backup.channels.clear());
    lose_phone(&mut world, PAYEE);
    world.wake(PAYEE);
    wait(&mut world, |world| world.wallet(PAYEE).balance().on_chain > 0);
    assert_eq!(restores(&world), [true]);

    world.take_over(PAYEE);
    wait(&mut world, |world| restores(world).len() == 2);
    assert_eq!(restores(&world), [true, true]);
    world.remove_taps();
    world.sleep(PAYEE);
    world.wake(PAYEE);
    wait(&mut world, |world| world.wallet(PAYEE).balance().spendable > START - SWEEPS);
}
