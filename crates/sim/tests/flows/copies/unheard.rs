//! The words are restored on another phone, and the old phone's relay never hears of that.

use super::*;

fn stay(world: &mut World, ms: u64) {
    world.wake(0);
    world.run_for(ms);
    world.sleep(0);
}

/// A close's payout lies beside the next channel. In the relay's outage another phone takes that
/// payout, and is lost. Gives the payout.
fn outrun(world: &mut World) -> u64 {
    world.close(0).unwrap();
    world.wake(0);
    let has_next = |it: &World| shown!(it, 0, Opened) == 2 && it.wallet(0).channel().is_some();
    assert!(world.run_until(60_000, has_next));
    world.kill_relay(0);
    assert!(world.run_until(600_000, |it| it.wallet(0).balance().on_chain > 0));
    stay(world, 20_000);
    let (old, payout) = (world.image(0), world.wallet(0).balance().on_chain);
    world.restore_from_seed(0);
    stay(world, 60_000);
    assert_eq!(world.wallet(0).balance().spendable, payout, "the case is not reached");
    world.run_image(0, old);
    payout
}

#[test]
fn a_phone_whose_payout_is_taken_turns_read_only_though_it_has_a_channel() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let payout = outrun(&mut world);
    stay(&mut world, 30_000);
    assert_eq!(world.wallet(0).read_only(), Some(ReadOnly::Superseded));
    world.start_relay(0);
    world.take_over(0);
    stay(&mut world, 120_000);
    assert_eq!(world.wallet(0).balance().spendable, payout);
}
