//! Words that are restored again, before the first restore's business has ended.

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

/// No verdict can come while the payer's relay is cut off, so the diary has the payment as pending.
#[test]
fn a_claim_that_a_restored_payee_took_on_chain_is_received_after_its_next_restore() {
    let mut world = World::new(shape(2));
    let host = Party::Replica(1, 0);
    hold(&mut world, FAR);
    let settles = |it: &ToRelay| matches!(it, ToRelay::Step(step) if step.state > 1);
    world.rewrite((Party::Phone(PAYEE), host), move |all| all.retain(|it| !settles(it)));
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, is_pending));
    world.partition(&[&[RELAY], &[host]]);
    world.run_for(500);
    lose_phone(&mut world, PAYEE);
    world.remove_taps();
    world.wake(PAYEE);
    pass_blocks(&mut world, 20);
    assert!(!shows(&world, PAYEE, is_received));

    lose_phone(&mut world, PAYEE);
    world.wake(PAYEE);
    pass_blocks(&mut world, 10);
    world.heal();
    wait(&mut world, |world| shows(world, PAYEE, is_received));
    world.finish();
}
