//! A payee has signed a blank draft and never heard that its relay backed it. It returns to a closed channel.

use tallyfern_sim::World;
use tallyfern_wallet::Expiry;
use tallyfern_wire::Height;
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::blank_faults::blank_shape;
use crate::common::publish_hosted;
use crate::scene::*;

/// Gives the payment's expiry too.
fn backed_unheard() -> (World, Height) {
    let mut world = new_world(blank_shape());
    let expiry = hold(&mut world, PAYER, PAYEE, Expiry::After(260));
    world.wake(PAYEE);
    lose(&mut world, DOWN, |it| matches!(it, ToPhone::Step(step) if !step.successes.is_empty()));
    world.sleep(PAYEE);
    (world, expiry)
}

#[test]
fn a_payee_that_returns_after_the_locks_window_and_before_the_cutoff_is_paid() {
    let (mut world, _) = backed_unheard();
    publish_hosted(&mut world, PAYEE);
    world.run_to_height(world.height() + 110);
    world.wake(PAYEE);
    let is_paid = world.run_until(60_000, |world| shown!(world, PAYEE, Received) == 1);
    assert!(is_paid, "it has left a lock that it could claim");
    world.finish();
}

#[test]
fn a_relay_that_was_out_until_the_refund_gives_no_signature_that_opens_the_lock() {
    let (mut world, expiry) = backed_unheard();
    world.kill_relay(1);
    world.run_to_height(expiry + 10);
    let (up, down) = (Heard::between(&mut world, UP), Heard::between(&mut world, DOWN));
    world.start_relay(1);
    let is_published = |world: &World| !closers(world).is_empty() && world.height() > expiry + 13;
    wait(&mut world, is_published);
    world.wake(PAYEE);
    world.run_for(20_000);
    assert!(up.count(|it| matches!(it, ToRelay::AskLetter(_))) > 0, "the case is not reached");
    assert_eq!(down.count(|it| matches!(it, ToPhone::Successes(..))), 0);
}
