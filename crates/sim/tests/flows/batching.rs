//! What a busy network gathers into one batch or one frame, and what never waits for that.

use std::cell::RefCell;
use std::rc::Rc;

use serde::de::DeserializeOwned;
use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::tower::ToTower;

use crate::overloads::slow_commits;
use crate::{AMOUNT, hold, shown, visit};

const RTT_MS: u64 = 300;
const DAY: Expiry = Expiry::After(43_200);
const PAYEE: usize = 0;
/// Each has a relay of its own, with its number.
const PAYERS: [usize; 3] = [1, 2, 3];

/// The messages of each frame that a relay sends `to` from now on.
fn frames_to<T: DeserializeOwned + 'static>(
    world: &mut World,
    to: Party,
) -> Rc<RefCell<Vec<Vec<T>>>> {
    let frames = Rc::<RefCell<Vec<_>>>::default();
    let seen = frames.clone();
    world.tap(move |frame, _| {
        if frame.to == to && matches!(frame.from, Party::Replica(..)) {
            seen.borrow_mut().push(frame.messages());
        }
        Action::Pass
    });
    frames
}

/// The payee's relay has had a lock from each of these slow relays, and has another letter from each.
fn with_letters_from_relays_delayed_by(delays_ms: [u64; 3]) -> World {
    let mut world = World::new(Shape { relays: 4, phone_rtt_ms: RTT_MS, ..Shape::default() });
    for (relay, delay_ms) in (1..).zip(delays_ms) {
        world.delay(world.leader(relay).unwrap(), world.leader(0).unwrap(), delay_ms);
    }
    PAYERS.into_iter().for_each(|payer| _ = hold(&mut world, payer, PAYEE, DAY));
    visit(&mut world, PAYEE);
    PAYERS.into_iter().for_each(|payer| _ = hold(&mut world, payer, PAYEE, DAY));
    world
}

fn batches_in_a_visit(world: &mut World) -> usize {
    let frames = frames_to::<ToPhone>(world, Party::Phone(PAYEE));
    let before = shown!(world, PAYEE, Received);
    world.wake(PAYEE);
    assert!(world.run_until(10_000, |it| shown!(it, PAYEE, Received) == before + PAYERS.len()));
    let drafts = frames.take().into_iter().flatten().filter_map(|message| match message {
        ToPhone::Draft(step) => step.changes,
        _ => None,
    });
    drafts.filter(|changes| !changes.claims.is_empty()).count()
}

#[test]
fn a_wake_has_one_batch_though_every_relay_is_slow() {
    let mut world = with_letters_from_relays_delayed_by([100, 180, 260]);
    assert_eq!(batches_in_a_visit(&mut world), 1);
    world.finish();
}

#[test]
fn a_wake_has_one_batch_though_its_own_relay_is_slow() {
    let mut world = World::new(Shape { replicas: 3, phone_rtt_ms: RTT_MS, ..Shape::default() });
    slow_commits(&mut world, 0, 200);
    PAYERS.into_iter().for_each(|payer| _ = hold(&mut world, payer, PAYEE, DAY));
    assert_eq!(batches_in_a_visit(&mut world), 1);
    world.finish();
}

#[test]
fn one_slow_relay_costs_the_others_payments_a_round_trip_at_most() {
    let mut world = with_letters_from_relays_delayed_by([0, 0, 700]);
    world.wake(PAYEE);
    // The dial, the claim's four, and the wait.
    assert!(world.run_until(6 * RTT_MS + 100, |it| shown!(it, PAYEE, Received) == 5));
    world.finish();
}

#[test]
fn acknowledgements_reach_the_phone_with_their_quorum() {
    let mut world = World::new(Shape { phone_rtt_ms: RTT_MS, ..Shape::default() });
    (1..3).for_each(|tower| world.delay(Party::Tower(tower), world.leader(0).unwrap(), 40));
    let frames = frames_to::<ToPhone>(&mut world, Party::Phone(0));
    hold(&mut world, 0, 1, DAY);
    let is_answer =
        |it: &&ToPhone| matches!(it, ToPhone::Attestation { .. } | ToPhone::PageAttestation { .. });
    let counts = Vec::from_iter(frames.take().iter().map(|it| it.iter().filter(is_answer).count()));
    assert!(counts.iter().sum::<usize>() >= 6 && counts.iter().all(|it| it % 2 == 0), "{counts:?}");
    world.finish();
}

#[test]
fn a_busy_relay_sends_a_tower_many_records_and_pages_in_a_frame() {
    const PHONES: usize = 64;
    const TAPS: usize = 30;
    let shape = Shape { phones: PHONES + 1, relays: 1, phone_rtt_ms: RTT_MS, ..Shape::default() };
    let mut world = World::new(shape);
    (0..PHONES).for_each(|phone| world.wake(phone));
    world.run_until_quiet();
    let frames = frames_to::<ToTower>(&mut world, Party::Tower(0));
    for payer in 0..TAPS {
        world.pay(payer, PHONES, AMOUNT, DAY).unwrap();
        world.run_for(20);
    }
    world.run_for(4 * RTT_MS);
    assert!((0..TAPS).all(|payer| shown!(world, payer, TowerAck) >= 2));
    let frames = frames.take();
    let uploads = frames.iter().flatten().filter(|it| matches!(it, ToTower::Upload { .. }));
    assert_eq!(uploads.count(), TAPS);
    assert!(frames.len() < TAPS / 2, "{} frames", frames.len());
    world.finish();
}
