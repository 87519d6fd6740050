//! A payment whose claim lock has timed out with a nearer one.

use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::{Expiry, IncomingStage};
use tallyfern_wire::Height;
use tallyfern_wire::phone::ToRelay;

use crate::{AMOUNT, hold, run_until_dropped, shown};

const PAYEE: usize = 1;

fn stay(world: &mut World) {
    world.restart_phone(PAYEE);
    world.wake(PAYEE);
    world.run_for(60_000);
    world.sleep(PAYEE);
}

fn stages(world: &World) -> Vec<IncomingStage> {
    let all = world.env.phone_stores[PAYEE].payments.values().filter_map(|it| it.incoming());
    let mut all = Vec::from_iter(all);
    all.sort_by_key(|it| it.face.expiry);
    all.into_iter().map(|it| it.stage).collect()
}

/// Its payer's relay is down, so it cannot be claimed again yet. Gives its expiry too.
fn unlocked() -> (World, Height) {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let near = hold(&mut world, 0, PAYEE, Expiry::After(36));
    let far = hold(&mut world, 0, PAYEE, Expiry::After(300));
    world.wake(PAYEE);
    run_until_dropped(&mut world, |frame| {
        let reveals = |it: &ToRelay| matches!(it, ToRelay::Upload(it) if it.reveal.is_some());
        frame.from == Party::Phone(PAYEE) && frame.messages().iter().any(reveals)
    });
    world.sleep(PAYEE);
    world.run_to_height(near + 20);
    world.kill_relay(0);
    stay(&mut world);
    assert_eq!(stages(&world), [IncomingStage::Lapsed, IncomingStage::Pending]);
    assert_eq!(world.wallet(PAYEE).balance().pending, AMOUNT);
    (world, far)
}

#[test]
fn a_payment_that_outlives_its_lock_stays_pending_until_it_is_received() {
    let (mut world, _) = unlocked();
    world.start_relay(0);
    stay(&mut world);
    assert_eq!(stages(&world), [IncomingStage::Lapsed, IncomingStage::Received]);
    assert_eq!((shown!(world, PAYEE, Pending), shown!(world, PAYEE, Lapsed)), (2, 1));
    world.finish();
}

#[test]
fn a_payment_that_outlives_its_lock_lapses_at_its_own_time_with_or_without_a_channel() {
    for closes in [false, true] {
        let (mut world, expiry) = unlocked();
        if closes {
            world.close(PAYEE).unwrap();
            stay(&mut world);
        }
        world.start_relay(0);
        world.run_to_height(expiry);
        stay(&mut world);
        assert_eq!(stages(&world), [IncomingStage::Lapsed; 2]);
        assert_eq!((shown!(world, PAYEE, Lapsed), world.wallet(PAYEE).balance().pending), (2, 0));
        world.finish();
    }
}

#[test]
fn a_payment_that_outlives_its_lock_does_not_lapse_in_a_file_whose_successor_has_received_it() {
    let (mut world, expiry) = unlocked();
    let first = world.image(PAYEE);
    world.start_relay(0);
    world.restore_from_seed(PAYEE);
    stay(&mut world);
    assert_eq!(shown!(world, PAYEE, Received), 1);
    world.run_to_height(expiry);
    world.run_image(PAYEE, first);
    stay(&mut world);
    assert_ne!(stages(&world), [IncomingStage::Lapsed; 2]);
    world.take_over(PAYEE);
    stay(&mut world);
    assert_eq!(stages(&world), [IncomingStage::Lapsed, IncomingStage::Received]);
}
