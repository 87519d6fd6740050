//! Endings that take several mishaps at once, and that the checks must judge rightly.

use tallyfern_sim::{Frame, Party, Shape, World};
use tallyfern_wallet::{Direction, Expiry, IncomingStage};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::ToRelay;

use crate::{closers, hold, run_until_dropped, shown, visit};

fn one_relay() -> Shape {
    Shape { relays: 1, phones: 2, ..Shape::default() }
}

fn is_reveal(frame: &Frame) -> bool {
    let reveals = |it: &ToRelay| matches!(it, ToRelay::Upload(upload) if upload.reveal.is_some());
    frame.from == Party::Phone(1) && frame.messages().iter().any(reveals)
}

fn finds(world: &World, check: &str) -> bool {
    world.check().iter().any(|it| it.check == check)
}

#[test]
fn a_claim_outlasts_a_second_restore_after_the_others_of_its_lock_were_shown() {
    let mut world = World::new(one_relay());
    let expiry = hold(&mut world, 0, 1, Expiry::After(36));
    hold(&mut world, 0, 1, Expiry::At(expiry + 6));
    world.wake(1);
    // The receipts go with this frame, and the towers get the claim directly.
    run_until_dropped(&mut world, is_reveal);
    world.kill_relay(0);
    world.run_for(4500);
    world.sleep(1);
    // The claim is final in time for only one of its payments.
    world.run_to_height(expiry - 1);
    world.start_relay(0);
    world.run_to_height(expiry + 5);
    world.restore_from_seed(1);
    world.wake(1);
    assert!(world.run_until(30_000, |world| shown!(world, 1, Opened) == 2));
    world.run_to_height(world.height() + 40);
    visit(&mut world, 1);
    assert_eq!((shown!(world, 1, Received), shown!(world, 1, Lapsed)), (1, 0));

    world.restore_from_seed(1);
    world.finish();
    let stages = world.env.phone_stores[1].payments.values().filter_map(|it| match &it.direction {
        Direction::Incoming(got) if got.face.expiry == expiry => Some(got.stage),
        _ => None,
    });
    assert_eq!(Vec::from_iter(stages), [IncomingStage::Lapsed]);
}

#[test]
fn a_payee_that_is_restored_in_mid_claim_claims_before_its_sync_ends() {
    for (frames, pause_ms) in (3..9).flat_map(|it| [(it, 0), (it, 1000)]) {
        let mut world = World::new(one_relay());
        let expiry = hold(&mut world, 0, 1, Expiry::After(100));
        world.cut_after(1, frames);
        visit(&mut world, 1);
        world.run_for(pause_ms);
        world.restore_from_seed(1);
        world.wake(1);
        assert!(world.run_until(60_000, |it| shown!(it, 1, Restored) == 1));
        // With no channel to open, nothing else keeps the phone online.
        _ = world.leave(1);
        assert!(world.run_until(60_000, |it| it.wallet(1).is_synced()));
        world.vanish(1);
        world.run_to_height(expiry + 5);
        visit(&mut world, 0);
        let is_lost = shown!(world, 1, Pending) > 0 && shown!(world, 0, Delivered) == 0;
        assert!(!is_lost, "a claim that was cut after {frames} frames has gone back");
    }
}

#[test]
fn a_retired_relay_closes_a_channel_that_its_phone_has_yet_to_see() {
    let mut world = World::without_channels(one_relay());
    world.open(0);
    let has_signed = |world: &World| {
        let mut channels = world.env.relay_stores[0].channels();
        channels
            .any(|it| world.env.history.broadcasts.contains_key(&it.channel.terms().funding.txid))
    };
    assert!(world.run_until(30_000, has_signed));
    world.sleep(0);
    world.run_to_height(world.height() + 3);
    world.set_status(0, RelayStatus::Retired);
    assert!(world.run_until(30_000, |world| closers(world) == [Party::Replica(0, 0)]));
    assert!(world.wallet(0).channel().is_none() && !finds(&world, "unexpected close"));
}
