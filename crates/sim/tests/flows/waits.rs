//! A payee waits for nothing that cannot come.

mod churn;
mod moves;
mod respites;

use tallyfern_sim::cheats::edit;
use tallyfern_sim::{Action, Frame, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::channel::Side;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::{AMOUNT, LONG, closers, hold, run_until_dropped, shown};

const PAYEE: usize = 1;
const PROMISED_MS: u64 = 30_000;

fn is_reveal(frame: &Frame) -> bool {
    let reveals = |it: &ToRelay| matches!(it, ToRelay::Upload(it) if it.reveal.is_some());
    matches!((frame.from, frame.to), (Party::Phone(PAYEE), Party::Replica(..)))
        && frame.messages().iter().any(reveals)
}

#[track_caller]
fn assert_paid_in_time(mut world: World) {
    let received = shown!(world, PAYEE, Received);
    world.wake(PAYEE);
    assert!(world.run_until(PROMISED_MS, |world| shown!(world, PAYEE, Received) > received));
    world.finish();
}

/// The payee signs a claim lock, and sleeps before it can open it.
fn with_unopened_lock(shape: Shape) -> World {
    let mut world = World::new(shape);
    hold(&mut world, 0, PAYEE, LONG);
    world.wake(PAYEE);
    let revokes = |it: &ToPhone| matches!(it, ToPhone::Step(step) if step.revocation.is_some());
    run_until_dropped(&mut world, move |frame| {
        frame.to == Party::Phone(PAYEE) && frame.messages().iter().any(revokes)
    });
    world.sleep(PAYEE);
    world
}

/// The file and the backup both have that state, and only the relay's signature opens the lock.
#[test]
fn a_restored_file_claims_a_lock_in_its_own_commitment() {
    let mut world = with_unopened_lock(Shape::default());
    world.close(PAYEE).unwrap();
    world.wake(PAYEE);
    assert!(world.run_until(5000, |world| !closers(world).is_empty()));
    world.sleep(PAYEE);
    world.run_to_height(world.height() + 3);
    let file = world.env.phone_stores[PAYEE].clone();
    world.run_copy(PAYEE, file);
    world.take_over(PAYEE);
    assert_paid_in_time(world);
}

/// A vault with nothing in it is never taken.
fn wake_payee_with_an_empty_vault() -> World {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    // Its next channel opens with nothing of its own.
    world.close(PAYEE).unwrap();
    world.wake(PAYEE);
    assert!(world.run_until(PROMISED_MS, |world| shown!(world, PAYEE, Opened) == 2));
    world.sleep(PAYEE);
    hold(&mut world, 0, PAYEE, LONG);
    world.wake(PAYEE);
    world
}

#[test]
fn a_claim_that_the_phones_own_revoked_state_leaves_out_is_paid_in_the_next_channel() {
    let mut world = wake_payee_with_an_empty_vault();
    run_until_dropped(&mut world, is_reveal);
    world.sleep(PAYEE);
    assert!(world.steal(PAYEE, Side::Guest));
    world.run_to_height(world.height() + 2);
    assert_paid_in_time(world);
}

#[test]
fn a_claim_that_its_own_breach_leaves_out_is_paid_to_a_restored_payee_in_the_next_channel() {
    let mut world = wake_payee_with_an_empty_vault();
    world.rewrite((Party::Phone(PAYEE), Party::Replica(1, 0)), |all| {
        all.retain(|it| !matches!(it, ToRelay::Upload(it) if it.reveal.is_some()))
    });
    assert!(world.run_until(PROMISED_MS, |world| shown!(world, PAYEE, Pending) == 1));
    world.sleep(PAYEE);
    world.run_for(200);
    world.remove_taps();
    assert!(world.steal(PAYEE, Side::Guest));
    world.restore_from_seed(PAYEE);
    assert_paid_in_time(world);
}

#[test]
fn a_payee_that_is_restored_after_its_own_breach_shows_a_delivered_claim_as_received() {
    let mut world = wake_payee_with_an_empty_vault();
    assert!(world.run_until(PROMISED_MS, |world| shown!(world, PAYEE, Pending) == 1));
    world.sleep(PAYEE);
    world.run_for(200);
    assert!(world.steal(PAYEE, Side::Guest));
    world.restore_from_seed(PAYEE);
    assert_paid_in_time(world);
}

#[test]
fn direct_links_that_break_do_not_have_a_payee_close_over_its_claim() {
    let mut world = World::new(Shape::default());
    hold(&mut world, 0, PAYEE, Expiry::After(50));
    let mut breaks_left = 12;
    world.tap(move |frame, _| match (frame.from, frame.to) {
        _ if is_reveal(frame) => {
            // The signature on the settlement shares its frame.
            edit(frame, |all| all.retain(|it| !matches!(it, ToRelay::Upload(_))));
            Action::Pass
        }
        (Party::Phone(PAYEE), Party::Tower(1..)) if breaks_left > 0 => {
            breaks_left -= 1;
            Action::Cut
        }
        _ => Action::Pass,
    });
    world.wake(PAYEE);
    world.run_for(PROMISED_MS);
    assert_eq!((shown!(world, PAYEE, Received), closers(&world)), (1, vec![]));
    world.remove_taps();
    world.finish();
}

/// Its own payment stays queued, as the relay's word that it is saved never comes.
#[test]
fn a_queued_payment_does_not_keep_a_moved_payee_from_its_published_lock() {
    let mut world = World::new(Shape::default());
    hold(&mut world, 0, PAYEE, LONG);
    world.rewrite((Party::Replica(1, 0), Party::Phone(PAYEE)), |all| {
        all.retain(|it| !matches!(it, ToPhone::Saved(_) | ToPhone::LockedLetter(..)))
    });
    world.wake(PAYEE);
    let is_signed = |it: &World| !it.hosted_channel(PAYEE).publishable().state.claims.is_empty();
    world.pay(PAYEE, 0, AMOUNT, LONG).unwrap();
    assert!(world.run_until(5000, is_signed));
    world.vanish(PAYEE);
    world.set_status(1, RelayStatus::Retired);
    world.run_to_height(world.height() + 3);
    world.wake(PAYEE);
    assert!(world.run_until(PROMISED_MS, |world| shown!(world, PAYEE, Opened) == 2));
    assert_eq!((shown!(world, PAYEE, Pending), shown!(world, PAYEE, Saved)), (0, 0));
    world.remove_taps();
    assert_paid_in_time(world);
}

/// Each way, between the chain and every replica of both relays.
fn assert_paid_in_time_with_a_delay_to_the_chain(delay_ms: u64) {
    let mut world = World::new(Shape::default());
    hold(&mut world, 0, PAYEE, LONG);
    let set = |world: &mut World, delay_ms| {
        for replica in [Party::Replica(0, 0), Party::Replica(1, 0)] {
            world.delay(replica, Party::Chain, delay_ms);
            world.delay(Party::Chain, replica, delay_ms);
        }
    };
    set(&mut world, delay_ms);
    world.run_for(10_000);
    world.wake(PAYEE);
    let is_paid = world.run_until(PROMISED_MS, |world| shown!(world, PAYEE, Received) == 1);
    set(&mut world, 0);
    world.finish();
    assert!(is_paid, "it is not paid until the link is faster");
}

#[test]
fn control_a_relay_that_is_1_second_from_the_chain_pays_its_payees() {
    assert_paid_in_time_with_a_delay_to_the_chain(500);
}

#[test]
fn a_relay_that_is_4_seconds_from_the_chain_pays_its_payees() {
    assert_paid_in_time_with_a_delay_to_the_chain(2000);
}

#[test]
#[should_panic(expected = "it waits for the outage's end")]
fn a_payee_is_paid_in_time_though_its_payers_relay_is_out() {
    let mut world = World::new(Shape::default());
    hold(&mut world, 0, PAYEE, LONG);
    world.kill_relay(0);
    world.wake(PAYEE);
    let is_paid = world.run_until(PROMISED_MS, |world| shown!(world, PAYEE, Received) == 1);
    world.start_relay(0);
    assert!(world.run_until(PROMISED_MS, |world| shown!(world, PAYEE, Received) == 1));
    assert!(is_paid, "it waits for the outage's end");
}

/// The blocks are full, at a rate that its commitment and its next channel's funding do not meet.
#[test]
#[should_panic(expected = "it waits for its next channel")]
fn a_payee_is_paid_in_time_though_its_channel_is_closing() {
    let mut world = World::new(Shape { block_txs: 20, ..Shape::default() });
    hold(&mut world, 0, PAYEE, LONG);
    world.flood(20, 100.0);
    world.close(PAYEE).unwrap();
    world.wake(PAYEE);
    let is_paid = world.run_until(PROMISED_MS, |world| shown!(world, PAYEE, Received) == 1);
    assert!(world.run_until(120_000, |world| shown!(world, PAYEE, Received) == 1));
    assert!(is_paid, "it waits for its next channel");
}
